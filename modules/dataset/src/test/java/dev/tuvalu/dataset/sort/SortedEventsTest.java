package dev.tuvalu.dataset.sort;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.primitives.Bytes;
import dev.tuvalu.dataset.EventSchema;
import dev.tuvalu.dataset.InputFiles;
import dev.tuvalu.dataset.InputOptions;
import dev.tuvalu.dataset.TestSchemas;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.compress.archivers.ArchiveEntry;
import org.apache.commons.compress.archivers.ArchiveOutputStream;
import org.apache.commons.compress.archivers.ArchiveStreamFactory;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SortedEventsTest {
    private static final String PLAIN_CSV = "user,clip,action\n0,18446744073709551615,skip\n7,8,like\n";
    private static final List<String> EXPECTED_EVENTS = List.of("[0, -1] skip", "[7, 8] like");
    private static final EventSchema SCHEMA =
            TestSchemas.createSchema(List.of("user", "clip"), ImmutableSortedMap.of("like", true, "skip", false));
    private static final InputOptions SKIP_INVALID = new InputOptions(
            Map.of(), List.of(), true, true, InputOptions.Values.DEFAULTS, InputOptions.Events.DEFAULTS);

    private SortedEvents.Summary summary;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                PLAIN_CSV,
                "user,clip,action\n0.0,-1,0\nuser,clip,action\n7.00,0.8E1,TRUE\n",
                " [\n{\"user\":0,\"clip\":-1,\"action\":false},\n{\"user\":7.0,\n\"clip\":8,\"action\":1}]",
                "\uFEFFuser,clip,action\r\n0,18446744073709551615,skip\r\n7,8,like",
                "Action\tnote\t CLIP \tUser\nSKIP\ta,b\t18446744073709551615\t0\nLike\t\t8\t 7\n",
                "My \"export\"\n\nuser;clip;action\n\n0;18446744073709551615;skip;\n;;\n7;8;like\n \n",
                "\"user\",\"clip\",\"action\",\"note\"\n\"0\",\"18446744073709551615\",skip,\"a\nb\"\n7,8,like\n",
                "\uFEFF{\"user\":0,\"clip\":18446744073709551615,\"action\":\"skip\"}\r\n\r\n"
                        + "{\"Action\":\"LIKE\",\"extra\":{\"user\":NaN},\"clip\":\"8\",\"user\":7}"
            })
    void readsEqualEventsFromEveryForm(String text) throws IOException {
        assertThat(readEvents(text.getBytes(UTF_8))).isEqualTo(EXPECTED_EVENTS);
    }

    @Test
    void readsUtf16OnlyWithByteOrderMark() throws IOException {
        assertThat(readEvents(("\uFEFF" + PLAIN_CSV).getBytes(UTF_16LE))).isEqualTo(EXPECTED_EVENTS);
        assertThatIOException()
                .isThrownBy(() -> readEvents(PLAIN_CSV.getBytes(UTF_16LE)))
                .withMessageContaining("UTF-16 without a byte order mark");
    }

    @ParameterizedTest
    @ValueSource(strings = {"gz", "zstd", "bzip2", "xz", "lz4-framed"})
    void readsEveryConcatenatedCompressedStream(String format) throws IOException {
        byte[] content = Bytes.concat(
                compressText(format, PLAIN_CSV.substring(0, 25)), compressText(format, PLAIN_CSV.substring(25)));

        assertThat(readEvents(content)).isEqualTo(EXPECTED_EVENTS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"zip", "tar"})
    void refusesArchiveWithRemedy(String format) throws IOException {
        Path file = writeFile("events.csv", PLAIN_CSV);
        var bytes = new ByteArrayOutputStream();
        try (ArchiveOutputStream<ArchiveEntry> archive =
                new ArchiveStreamFactory().createArchiveOutputStream(format, bytes)) {
            archive.putArchiveEntry(archive.createArchiveEntry(file, "events.csv"));
            archive.write(file);
            archive.closeArchiveEntry();
        }

        assertThatIOException()
                .isThrownBy(() -> readEvents(bytes.toByteArray()))
                .withMessageContaining("archive; extract");
    }

    @ParameterizedTest
    @MethodSource("listMalformedFiles")
    void refusesMalformedFileWithLocation(String text, String expectedMessage) {
        assertThatIOException()
                .isThrownBy(() -> readEvents(text.getBytes(UTF_8)))
                .withMessageContainingAll("events", expectedMessage);
    }

    static Stream<Arguments> listMalformedFiles() {
        return Stream.of(
                Arguments.of(PLAIN_CSV + "\n1,1.23E+18,skip", "line 5, column 2 (clip): \"1.23E+18\""),
                Arguments.of(PLAIN_CSV + "1,1.23457E+11,skip", "may have lost digits"),
                Arguments.of(PLAIN_CSV + "1,9007199254740992.0,skip", "may have lost digits"),
                Arguments.of(PLAIN_CSV + "1,12.000,skip", "\"12.000\" may have a thousands separator"),
                Arguments.of(
                        "# events\n{\"user\":1,\"clip\":2}", "line 2 is JSON, but the file begins with \"# events\""),
                Arguments.of("timestamp,user,clip,action\n45322.5,1,2,skip", "is a fraction of an unknown unit"),
                Arguments.of(PLAIN_CSV + "1,2.5,skip", "\"2.5\" is not an integer"),
                Arguments.of(PLAIN_CSV + "1,1e-999999999,skip", "is not an integer"),
                Arguments.of(PLAIN_CSV + "-9223372036854775809,2,skip", "line 4, column 1 (user)"),
                Arguments.of(PLAIN_CSV + "18446744073709551616,2,skip", "line 4, column 1 (user)"),
                Arguments.of(PLAIN_CSV + "1,2,dance", "line 4, column 3 (action): \"dance\" is not one of"),
                Arguments.of(PLAIN_CSV + "1,2,\"a\r\nb\"", "(action): \"a\\r\\nb\" is not one of"),
                Arguments.of(PLAIN_CSV + "1,2", "line 4, column 3 (action): the value is missing"),
                Arguments.of(PLAIN_CSV + "1,234,5,skip", "line 4 has 4 values"),
                Arguments.of(PLAIN_CSV + "1,2,\"skip\n3,4,skip", "after line 3 has unbalanced quotes"),
                Arguments.of("user,action\n1,skip", "lacks the columns [clip]"),
                Arguments.of("", "is empty"),
                Arguments.of(
                        "U;I;A\n1;2;skip", "it has [\"U\", \"I\", \"A\"]; select a column with --column user=NAME"),
                Arguments.of("1::2::skip", "it has [\"1\", \"2\", \"skip\"]"),
                Arguments.of("{\"uid\":1,\"clip\":2,\"action\":\"skip\"}", "it has [\"uid\", \"clip\", \"action\"]"),
                Arguments.of("user,clip,action,title\n1,2,skip,\"a \\\" b\"", "in Spark, set the option escape"),
                Arguments.of("timestamp_ms,user,clip,action\n1.6E+12,1,2,skip", "line 2, column 1 (timestamp_ms)"),
                Arguments.of("timestamp_ms,user,clip,action\n01/02/2024 10:00,1,2,skip", "ISO 8601"),
                Arguments.of("timestamp_ms,user,clip,action\n2023-02-30T10:00Z,1,2,skip", "ISO 8601"),
                Arguments.of(
                        "timestamp_ms,user,clip,action\n,1,2,skip\n5,1,2,skip",
                        "line 2, column 1: the timestamp is missing"),
                Arguments.of("[{\"user\":1,\"clip\":2,\"action\":\"skip\"},", "line 1"),
                Arguments.of("[{\"user\":1,\"clip\":2,\"action\":\"skip\"},[]]", "expected a JSON object"),
                Arguments.of("user,clip,action,User\n", "\"user\" more than once"),
                Arguments.of("\n{\"user\":1.23e18,\"clip\":1,\"action\":\"skip\"}", "line 2, column 9 (user)"),
                Arguments.of("{\"user\":1,\"action\":\"skip\"}", "(clip): the value is missing"),
                Arguments.of("{\"user\":1,\"user\":2}", "\"user\" more than once"),
                Arguments.of("{\"user\":1,", "line 1"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"gz", "zstd", "bzip2", "xz"})
    void refusesTruncatedOrExtendedCompressedFileEvenWhenSkipping(String format) throws IOException {
        byte[] compressed = compressText(format, PLAIN_CSV + "7,8,like\n".repeat(30_000));

        for (byte[] content : List.of(
                Arrays.copyOf(compressed, compressed.length - 3),
                Bytes.concat(compressed, PLAIN_CSV.getBytes(UTF_8)))) {
            Path file = Files.write(directory.resolve("events"), content);
            assertThatIOException()
                    .isThrownBy(() -> readEvents(SKIP_INVALID, file))
                    .withMessageContainingAll("events", "unreadable");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1706702400250",
                "1706702400250.0",
                "1706702400.25",
                "1706702400250999",
                "2024-01-31T12:00:00.25Z",
                "2024-01-31 12:00:00.250",
                "2024/01/31 12:00:00.250",
                "2024-01-31 12:00:00.250000 UTC",
                "2024-01-31T17:30:00.250+05:30",
                "2024-01-31 04:00:00.25-08",
                "2024-01-31 13:00:00.25 +0100"
            })
    void readsEqualTimeFromEveryForm(String timestamp) throws IOException {
        Path file = writeFile("events", "Timestamp Ms,user,clip,action\n" + timestamp + ",1,2,skip");
        List<Long> timestamps = new ArrayList<>();

        try (SortedEvents history = SortedEvents.loadFiles(List.of(file), SCHEMA, InputOptions.DEFAULTS)) {
            history.forEachEvent("test", event -> timestamps.add(history.getTimestampMillis(event)));
        }

        assertThat(timestamps).containsExactly(1_706_702_400_250L);
    }

    @Test
    void keepsInputOrderWhenTimestampsAreIgnored() throws IOException {
        Path file = writeFile("events", "timestamp_ms,user,clip,action\n9,0,-1,skip\nyesterday,7,8,like");

        assertThat(readEvents(selectColumns(Map.of("timestamp_ms", "")), file)).isEqualTo(EXPECTED_EVENTS);
        assertThat(summary.notices()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "user,USER_ID,ITEM_ID,action,at\nx,7,8,like,2\nx,0,-1,skip,1",
                "{\"USER_ID\":7,\"ITEM_ID\":8,\"action\":\"like\",\"at\":2}\n"
                        + "{\"at\":1,\"action\":\"skip\",\"ITEM_ID\":-1,\"USER_ID\":0}"
            })
    void readsSelectedColumns(String text) throws IOException {
        InputOptions options = selectColumns(Map.of("user", "USER_ID", "clip", "item_id", "timestamp_ms", "at"));

        assertThat(readEvents(options, writeFile("events", text))).isEqualTo(EXPECTED_EVENTS);
    }

    @Test
    void refusesSelectionOfUnknownFieldOrAbsentColumn() throws IOException {
        Path file = writeFile("events", PLAIN_CSV);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> readEvents(selectColumns(Map.of("usr", "user")), file))
                .withMessageContainingAll("\"usr\"", "[user, clip, action, timestamp_ms, weight, skip, late]");
        assertThatIOException()
                .isThrownBy(() -> readEvents(selectColumns(Map.of("timestamp_ms", "at")), file))
                .withMessageContaining("lacks the columns [at]");
    }

    @ParameterizedTest
    @ValueSource(strings = {",", "\t", "::"})
    void readsFileWithDeclaredHeader(String delimiter) throws IOException {
        Path file = writeFile("events", "-1 0 a;b skip\n8 7 c like\n".replace(" ", delimiter));
        var options = new InputOptions(
                Map.of(),
                List.of("clip", "user", "note", "action"),
                true,
                false,
                InputOptions.Values.DEFAULTS,
                InputOptions.Events.DEFAULTS);

        assertThat(readEvents(options, file)).isEqualTo(EXPECTED_EVENTS);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "timestamp_ms,user,clip,action\n,1,2,skip\n1,0,-1,skip\n1,2,3,dance\n1,2,,skip\n1,2,3,4,skip\n2,7,8,like",
                """
                {"user":0,"clip":-1,"action":"skip"}
                {"user":1,"clip":2,"act
                {"user":null,"clip":2,"action":"skip"}
                {"user":1,"user":1,"clip":2,"action":"skip"}
                42
                {"user":7,"clip":8,"action":"like"}
                """
            })
    void skipsAndCountsInvalidRows(String text) throws IOException {
        assertThat(readEvents(SKIP_INVALID, writeFile("events", text))).isEqualTo(EXPECTED_EVENTS);
        assertThat(summary.eventCount()).isEqualTo(2);
        assertThat(summary.skippedCount()).isEqualTo(4);
        assertThat(String.join("\n", summary.notices())).contains("skipped invalid rows", "line 2");
    }

    @Test
    void refusesToSkipEveryRow() throws IOException {
        Path file = writeFile("events", "user,clip,action\n1,2,click\n3,4,click");

        assertThatIOException()
                .isThrownBy(() -> readEvents(SKIP_INVALID, file))
                .withMessageContainingAll("all 2 rows are invalid", "line 2");
    }

    @Test
    void reportsInputWithOneLabel() throws IOException {
        readEvents("user,clip,action\n1,2,like".getBytes(UTF_8));

        assertThat(summary.notices()).anyMatch(notice -> notice.startsWith("every action is positive"));
    }

    @Test
    void readsPartsOfDirectoryInNameOrder() throws IOException {
        writeFile("parts/day=2/part-0", "{\"user\":7,\"clip\":8,\"action\":\"like\"}");
        writeFile("parts/day=1/part-1", "action,clip,user\nskip,-1,0");
        writeFile("parts/day=1/part-0", "");
        writeFile("parts/day=1/.part-1.crc", "checksum");
        writeFile("parts/_temporary/part-0", PLAIN_CSV);

        assertThat(readEvents(InputOptions.DEFAULTS, directory.resolve("parts")))
                .isEqualTo(EXPECTED_EVENTS);
        assertThat(summary.notices())
                .contains("files without rows: 1; the first is " + directory.resolve("parts/day=1/part-0"));
    }

    @Test
    void sortsAcrossFiles() throws IOException {
        Path later = writeFile("a", "timestamp_ms,user,clip,action\n2,7,8,like");
        Path earlier = writeFile("b", "timestamp_ms,user,clip,action\n1,0,-1,skip");

        assertThat(readEvents(InputOptions.DEFAULTS, later, earlier)).isEqualTo(EXPECTED_EVENTS);
    }

    @ParameterizedTest
    @CsvSource({
        "1700000000000000001, 1700000000000000002, 1",
        "1700000000000000001, 1700000000000000002, 150000",
        "900000000000000001, 900000000000000002, 1",
        "-1700000000000000002, -1700000000000000001, 1",
        "1700000000.000000001, 1700000000.000000002, 150000",
        "2024-01-31T11:59:59.999999999Z, 2024-01-31T12:00:00Z, 1",
        "2024-01-31T12:00:00.000000009Z, 2024-01-31T12:00:00.00000001Z, 1",
        "10000000000000000000, 20000000000000000000, 1"
    })
    void sortsByExactTimestamps(String earlier, String later, int pairCount) throws IOException {
        String rows = (later + ",7,8,like\n" + earlier + ",0,-1,skip\n").repeat(pairCount);

        List<String> events = readEvents(("timestamp,user,clip,action\n" + rows).getBytes(UTF_8));

        assertThat(events.indexOf(EXPECTED_EVENTS.getLast())).isEqualTo(pairCount);
        assertThat(summary.notices())
                .contains("sorted the events by time; events that were out of order: " + pairCount)
                .noneMatch(notice -> notice.contains("timestamps are equal"));
    }

    @Test
    void refusesRepeatedFileAndDirectoryWithoutParts() throws IOException {
        Path part = writeFile("parts/part-0", PLAIN_CSV);
        Path marker = writeFile("failed/_SUCCESS", "");

        assertThatIOException()
                .isThrownBy(() -> readEvents(InputOptions.DEFAULTS, part.getParent(), part))
                .withMessageContaining("occurs twice");
        assertThatIOException()
                .isThrownBy(() -> readEvents(InputOptions.DEFAULTS, part, marker.getParent()))
                .withMessageContaining("failed: the directory has no file");
    }

    private static InputOptions selectColumns(Map<String, String> columnNames) {
        return new InputOptions(
                columnNames, List.of(), true, false, InputOptions.Values.DEFAULTS, InputOptions.Events.DEFAULTS);
    }

    private Path writeFile(String name, String text) throws IOException {
        Path file = directory.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.writeString(file, text);
    }

    private List<String> readEvents(byte[] content) throws IOException {
        return readEvents(InputOptions.DEFAULTS, Files.write(directory.resolve("events"), content));
    }

    private List<String> readEvents(InputOptions options, Path... paths) throws IOException {
        var events = new ArrayList<String>();
        try (SortedEvents history = SortedEvents.loadFiles(InputFiles.listFiles(List.of(paths)), SCHEMA, options)) {
            summary = history.getSummary();
            history.forEachEvent(
                    "test",
                    event -> events.add(Arrays.toString(event.getIds()) + " "
                            + SCHEMA.getActionNames().get(event.getOutcome().actionIndex())));
        }
        return events;
    }

    private static byte[] compressText(String format, String text) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var output = new CompressorStreamFactory().createCompressorOutputStream(format, bytes)) {
            output.write(text.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }
}
