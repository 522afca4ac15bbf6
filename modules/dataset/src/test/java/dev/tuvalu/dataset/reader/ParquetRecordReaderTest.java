package dev.tuvalu.dataset.reader;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.primitives.Bytes;
import dev.tuvalu.api.NumericValues;
import dev.tuvalu.dataset.EventSchema;
import dev.tuvalu.dataset.InputOptions;
import dev.tuvalu.dataset.TestSchemas;
import dev.tuvalu.dataset.sort.SortedEvents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The fixtures come from another implementation of the format, through {@code parquet/generate.py}. */
class ParquetRecordReaderTest {
    private static final List<String> FEATURES = List.of("user", "clip");
    private static final List<String> EXPECTED_EVENTS =
            List.of("1706702400250 [4000000000, -1] false", "1706702401250 [7, 8] true");

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"snappy-row-groups", "zstd-unsigned", "gzip-floating-point", "int96-decimal"})
    void readsEqualEventsFromEveryTypeAndCodec(String fixture) throws IOException {
        assertThat(readEvents(FEATURES, locateFixture("no-rows"), locateFixture(fixture)))
                .isEqualTo(EXPECTED_EVENTS);
    }

    @ParameterizedTest
    @CsvSource({
        "null-id, row 2 (user), the value is missing",
        "brotli, unsupported feature, rewrite it with the codec snappy",
        "list-id, row 1 (user), is not an integer",
        "rounded-float, row 2 (user), may have lost digits",
        "rounded-double, row 2 (user), may have lost digits"
    })
    void refusesFileWithCause(String fixture, String expectedSubject, String expectedDetail) {
        assertThatIOException()
                .isThrownBy(() -> readEvents(FEATURES, locateFixture(fixture)))
                .withMessageContainingAll(expectedSubject, expectedDetail);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"list-id | max_ids = 2 | [8, -1] [7, 8]", "null-id | optional = true | [-1] [7, 8]"})
    void readsListsAndMissingValues(String fixture, String userSetting, String expectedIds) throws IOException {
        EventSchema schema = TestSchemas.parseSchema("model.features = [user, clip], features.user." + userSetting);
        var ids = new StringJoiner(" ");
        try (var history = SortedEvents.loadFiles(List.of(locateFixture(fixture)), schema, InputOptions.DEFAULTS)) {
            history.forEachEvent("", event -> ids.add(Arrays.toString(event.getIds())));
        }

        assertThat(ids).hasToString(expectedIds);
    }

    @ParameterizedTest
    @ValueSource(strings = {"zstd-unsigned", "gzip-floating-point", "int96-decimal"})
    void readsANumericFeatureFromEveryType(String fixture) throws IOException {
        EventSchema schema = TestSchemas.parseSchema("model.features = [user, clip], features.user.type = number");
        var numbers = new ArrayList<Double>();
        try (var history = SortedEvents.loadFiles(List.of(locateFixture(fixture)), schema, InputOptions.DEFAULTS)) {
            history.forEachEvent("", event -> numbers.add(NumericValues.decodeNumber(event.getIds()[0])));
        }

        assertThat(numbers).containsExactly(4e9, 7.0);
    }

    @Test
    void readsColumnWithDotInName() throws IOException {
        assertThat(readEvents(List.of("viewer.id", "clip"), locateFixture("dotted-name")))
                .isEqualTo(EXPECTED_EVENTS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"unused-struct", "unused-structs"})
    void ignoresANestedFieldWithTheNameOfAUsedColumn(String fixture) throws IOException {
        assertThat(readEvents(FEATURES, locateFixture(fixture))).isEqualTo(EXPECTED_EVENTS);
    }

    @Test
    void ignoresTheCodecOfAnUnusedColumnBesideAnAmbiguousName() throws IOException {
        assertThat(readEvents(FEATURES, locateFixture("unused-brotli"))).isEqualTo(EXPECTED_EVENTS);
    }

    @Test
    void ignoresTheCodecOfAnUnusedColumnBesideANameWithADot() throws IOException {
        assertThat(readEvents(List.of("viewer.id", "clip"), locateFixture("dotted-name-brotli")))
                .isEqualTo(EXPECTED_EVENTS);
    }

    @Test
    void listsColumnsWhenOneIsMissing() {
        assertThatIOException()
                .isThrownBy(() -> readEvents(List.of("author"), locateFixture("no-rows")))
                .withMessageContainingAll("lacks the columns [author]", "\"title\", \"action\", \"Clip\"");
    }

    @Test
    void refusesTruncatedOrCorruptFile() throws IOException {
        byte[] content = Files.readAllBytes(locateFixture("snappy-row-groups"));
        Path truncated = Files.write(directory.resolve("truncated"), Arrays.copyOf(content, content.length - 9));
        content[Bytes.indexOf(content, new byte[] {7, 0, 0, 0, 0, 0, 0, 0})]++;
        Path corrupt = Files.write(directory.resolve("corrupt"), content);

        for (Path file : List.of(truncated, corrupt)) {
            assertThatIOException()
                    .isThrownBy(() -> readEvents(FEATURES, file))
                    .withMessageContaining(file + ": the Parquet file is damaged");
        }
    }

    @Test
    @Timeout(120)
    void refusesAPageHeaderWithAWrongSizeWithoutLooping() throws IOException {
        byte[] content = Files.readAllBytes(locateFixture("snappy-row-groups"));
        // A byte of the first page header, which belongs to the column "title".
        content[23] ^= 1;
        Path file = Files.write(directory.resolve("events"), content);
        var columns = new Columns();
        columns.addOptionalColumn("title");

        assertThatIOException()
                .isThrownBy(() -> {
                    try (var reader = ParquetRecordReader.openFile(file, columns)) {
                        reader.readRecord();
                    }
                })
                .withMessageContaining("is damaged");
    }

    @Test
    void refusesFileWithFewerRowsThanItsFooterStates() throws IOException {
        byte[] content = Files.readAllBytes(locateFixture("snappy-row-groups"));
        // In Thrift's compact encoding: num_rows = 2, then a list of 2 row groups.
        content[Bytes.indexOf(content, new byte[] {0x16, 0x04, 0x19, 0x2C}) + 1] = 0x06;
        Path file = Files.write(directory.resolve("events"), content);

        assertThatIOException()
                .isThrownBy(() -> readEvents(FEATURES, file))
                .withMessageContaining("read 2 rows; expected 3");
    }

    @Test
    void refusesCompressedFileWithRemedy() throws IOException {
        Path file = directory.resolve("events.parquet.gz");
        try (var output = new GZIPOutputStream(Files.newOutputStream(file))) {
            Files.copy(locateFixture("no-rows"), output);
        }

        assertThatIOException()
                .isThrownBy(() -> readEvents(FEATURES, file))
                .withMessageContaining("pass it as an uncompressed regular file");
    }

    /** Changes the type of the column "user" in a fixture's stored Arrow schema, which alone identifies a duration. */
    @Test
    void reportsAUsedColumnWhoseArrowTypeIsADuration() throws IOException {
        int userTypeOffset = 327;
        byte durationTypeId = 18;
        String content = Pattern.compile("/{5}[A-Za-z0-9+/=]+")
                .matcher(Files.readString(locateFixture("nested"), ISO_8859_1))
                .replaceFirst(match -> {
                    byte[] arrowSchema = Base64.getDecoder().decode(match.group());
                    arrowSchema[userTypeOffset] = durationTypeId;
                    return Base64.getEncoder().encodeToString(arrowSchema);
                });
        Path file = Files.writeString(directory.resolve("events"), content, ISO_8859_1);
        EventSchema schema = TestSchemas.parseSchema(
                "model { features = [user], objectives = [finish] }, features.user { side = candidate, id_type = string }");

        try (var history = SortedEvents.loadFiles(List.of(file), schema, InputOptions.DEFAULTS)) {
            assertThat(history.getSummary().notices())
                    .anyMatch(notice -> notice.contains("user") && notice.contains("duration"));
        }
    }

    private static Path locateFixture(String name) {
        return Path.of("src/test/resources/parquet", name + ".parquet");
    }

    private static List<String> readEvents(List<String> features, Path... files) throws IOException {
        var schema = TestSchemas.createSchema(features, ImmutableSortedMap.of("like", true, "skip", false));
        List<String> events = new ArrayList<>();
        try (SortedEvents history = SortedEvents.loadFiles(List.of(files), schema, InputOptions.DEFAULTS)) {
            history.forEachEvent(
                    "test",
                    event -> events.add("%d %s %s"
                            .formatted(
                                    history.getTimestampMillis(event),
                                    Arrays.toString(event.getIds()),
                                    event.getOutcome().isPositive(0))));
        }
        return events;
    }
}
