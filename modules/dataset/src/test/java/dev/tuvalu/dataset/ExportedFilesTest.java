package dev.tuvalu.dataset;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tuvalu.api.StringIds;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.dataset.InputOptions.Events;
import dev.tuvalu.dataset.InputOptions.Values;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files and directories as data frames, databases and table formats write them. */
class ExportedFilesTest {
    private static final EventSchema SCHEMA = TestSchemas.parseSchema("""
            model { features = [user, tags], objectives = [finish, like] }
            features { user { id_type = string, optional = true }, tags { id_type = string, max_ids = 2 } }
            """);
    private static final String HEADER = "user\ttags\tfinish\n";
    private static final String CLEAN = HEADER + "ann\tsurf jazz\t1";

    @TempDir
    Path directory;

    private SortedEvents.Summary summary;

    @ParameterizedTest
    @ValueSource(strings = {"['surf', 'jazz']", "[\"surf\", null, \"jazz\"]", "[surf, jazz]", "{surf,jazz}"})
    void readsABracketedList(String list) throws IOException {
        assertThat(loadText(HEADER + "ann\t" + list + "\t1")).isEqualTo(loadText(CLEAN));
    }

    @ParameterizedTest
    @ValueSource(chars = {'|', ',', ';'})
    void readsAnotherListSeparatorOnlyWhenItIsNamed(char separator) throws IOException {
        String text = HEADER + "ann\tsurf" + separator + " jazz\t1";

        assertThatIOException().isThrownBy(() -> loadText(text)).withMessageContaining("--list-separator");
        assertThat(loadText(text, new Values(Set.of(), separator, false), Events.DEFAULTS))
                .isEqualTo(loadText(CLEAN));
    }

    @Test
    void readsANullMarkerAsMissingOrAsAnIdOnRequest() throws IOException {
        String text = HEADER + "NA\tsurf NA\t1";

        assertThat(loadText(text, new Values(Set.of("NA"), null, false), Events.DEFAULTS))
                .isEqualTo(loadText(HEADER + "\tsurf\t1"));
        assertThat(loadText(text, new Values(Set.of(), null, true), Events.DEFAULTS)
                        .getColumns(0)
                        .getIdsList())
                .containsExactly(StringIds.hashId("NA"));
    }

    @Test
    void truncatesListsAndSuppliesTheActionOnRequest() throws IOException {
        assertThat(loadText("user,tags\nann,old surf jazz", Values.DEFAULTS, new Events(null, "view", true)))
                .isEqualTo(loadText("user,tags,action\nann,surf jazz,view"));
    }

    @Test
    void sortsByDatesAndSkipsAnEventWithTheWeightZero() throws IOException {
        SendEventsRequest batch =
                loadText("timestamp,tags,finish,weight\n2024-02-02,b,1,1\n2024-02-03,c,1,0\n2024-02-01,a,1,1");

        assertThat(batch.getColumns(1).getIdsList()).isEqualTo(StringIds.hashIds(List.of("a", "b")));
        assertThat(summary.skippedCount()).isEqualTo(1);
        assertThat(summary.notices()).anyMatch(notice -> notice.startsWith("skipped events with the weight 0: 1"));
    }

    @Test
    void takesColumnsFromTheNamesOfDirectories() throws IOException {
        writeFile("table/user=a%2Fb+/tags=x/part-0", "finish\n1");
        writeFile("table/user=__HIVE_DEFAULT_PARTITION__/tags=y/part-0", "{\"finish\": 0}");

        assertThat(loadPath("table", InputOptions.DEFAULTS)).isEqualTo(loadText(HEADER + "\ty\t0\na/b+\tx\t1"));
    }

    @ParameterizedTest
    @CsvSource({
        "_delta_log/0.json, table, _delta_log",
        "_delta_log/0.json, table/day=1, _delta_log",
        ".hoodie/a, table, .hoodie",
        "metadata/v1.metadata.json, table, v1.metadata.json"
    })
    void refusesTheDirectoryOfATableWithALog(String logFile, String argument, String expectedName) throws IOException {
        writeFile("table/day=1/part-0", CLEAN);
        writeFile("table/" + logFile, "{}");

        assertThatIOException()
                .isThrownBy(() -> loadPath(argument, InputOptions.DEFAULTS))
                .withMessageContaining(expectedName + " is the log");
    }

    @Test
    void refusesARenamedColumnAndNotesAnAddedOne() throws IOException {
        writeFile("days/1", "tags,finish\nx,1");
        writeFile("days/2", "user,tags,finish\nann,x,1");
        loadPath("days", InputOptions.DEFAULTS);
        assertThat(summary.notices()).anyMatch(notice -> notice.contains("days/1 lacks the columns [user]"));

        writeFile("days/3", "user_id,tags,finish\nann,x,1");

        assertThatIOException()
                .isThrownBy(() -> loadPath("days", InputOptions.DEFAULTS))
                .withMessageContainingAll("days/3 lacks the columns [user]", "user_id");
    }

    @Test
    void refusesANamedColumnThatNoJsonObjectHas() throws IOException {
        writeFile("events", "{\"tags\": [], \"labels\": {\"finish\": 1}, \"w\": 2}");
        var options =
                new InputOptions(Map.of("weight", "weights"), List.of(), true, false, Values.DEFAULTS, Events.DEFAULTS);

        assertThatIOException()
                .isThrownBy(() -> loadPath("events", options))
                .withMessageContaining("lacks the columns [weights]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAnEndlessJsonRecord(boolean skipInvalid) throws IOException {
        writeFile("events", "{\"tags\": [" + "1,".repeat(10 << 20));
        var options = new InputOptions(Map.of(), List.of(), true, skipInvalid, Values.DEFAULTS, Events.DEFAULTS);

        assertThatIOException()
                .isThrownBy(() -> loadPath("events", options))
                .withMessageContaining("exceeds 16777216 characters");
    }

    @Test
    void readsLabelsFromAParquetStructAndOmitsNullElements() throws IOException {
        assertThat(loadPath(
                        Path.of("src/test/resources/parquet/nested.parquet")
                                .toAbsolutePath()
                                .toString(),
                        InputOptions.DEFAULTS))
                .isEqualTo(loadText(CLEAN));
    }

    private void writeFile(String name, String text) throws IOException {
        Files.createDirectories(directory.resolve(name).getParent());
        Files.writeString(directory.resolve(name), text);
    }

    private SendEventsRequest loadText(String text) throws IOException {
        return loadText(text, Values.DEFAULTS, Events.DEFAULTS);
    }

    private SendEventsRequest loadText(String text, Values values, Events events) throws IOException {
        writeFile("events", text);
        return loadPath("events", new InputOptions(Map.of(), List.of(), true, false, values, events));
    }

    private SendEventsRequest loadPath(String name, InputOptions options) throws IOException {
        try (var events =
                SortedEvents.loadFiles(InputFiles.listFiles(List.of(directory.resolve(name))), SCHEMA, options)) {
            summary = events.getSummary();
            return ReplayedBatches.listBatches(events, directory).getFirst();
        }
    }
}
