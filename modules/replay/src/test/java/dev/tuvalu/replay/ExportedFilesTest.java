package dev.tuvalu.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tuvalu.api.StringIds;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.dataset.EventSchema;
import dev.tuvalu.dataset.InputFiles;
import dev.tuvalu.dataset.InputOptions;
import dev.tuvalu.dataset.InputOptions.Events;
import dev.tuvalu.dataset.InputOptions.Values;
import dev.tuvalu.dataset.sort.SortedEvents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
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

    private static final String LABELS_ROW = "user\ttags\taction\tLabels\nann\tsurf jazz\tview\t";
    private static final InputOptions SKIP_INVALID =
            new InputOptions(Map.of(), List.of(), true, true, Values.DEFAULTS, Events.DEFAULTS);

    @TempDir
    Path directory;

    private EventSchema schema = SCHEMA;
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
        "_delta_log/0.json, table/day=1/part-0, _delta_log",
        "metadata/v1.metadata.json, table, v1.metadata.json",
        "metadata/00002-a.metadata.json, table/day=1, 00002-a.metadata.json",
        "manifest/manifest-list-a-0, table/day=1/part-0, manifest-list-a-0"
    })
    void refusesTheDirectoryOfATableWithALog(String logFile, String argument, String expectedName) throws IOException {
        writeFile("table/day=1/part-0", CLEAN);
        writeFile("table/" + logFile, "{}");

        assertThatIOException()
                .isThrownBy(() -> loadPath(argument, InputOptions.DEFAULTS))
                .withMessageContaining(expectedName + " is the log");
    }

    @Test
    void refusesALinkIntoATableButReadsAFileBesideOtherMetadata() throws IOException {
        writeFile("table/data/part-0", CLEAN);
        writeFile("table/metadata/v1.metadata.json", "{}");
        writeFile("metadata/events.metadata.json", "{}");
        Files.createSymbolicLink(directory.resolve("link"), directory.resolve("table/data"));

        assertThatIOException()
                .isThrownBy(() -> loadPath("link", InputOptions.DEFAULTS))
                .withMessageContaining("v1.metadata.json is the log");
        assertThat(loadText(CLEAN).getColumns(0).getIdsList()).containsExactly(StringIds.hashId("ann"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"7,23456E+18", "7E+18", "7.E+18", "17,0", "7301234567890120000", "7,301,234,567,890,120,000"})
    void refusesARoundedStringId(String id) {
        assertThatIOException()
                .isThrownBy(() -> loadText(HEADER + id + "\tsurf\t1"))
                .withMessageContainingAll("line 2, column 1 (user)", "export the column as text");
    }

    @Test
    void refusesAFileWhoseIntegerIdsAllEndInZerosAfter15Digits() throws IOException {
        schema = TestSchemas.parseSchema("model.features = [user, clip]");
        writeFile("days/1", "user,clip,action\n1,730123456789012345,like\n1,730123456789012000,like");
        writeFile("days/2", "user,clip,action\n1000000000000000000,730123456789012000,like");
        loadPath("days", InputOptions.DEFAULTS);
        assertThat(summary.notices()).anyMatch(notice -> notice.matches(".*days/2.*clip.*after 15 digits.*"));

        writeFile("days/3", "user,clip,action\n1,730123456789012000,like\n1,5,like\n1,730123456789013000,like");

        assertThatIOException()
                .isThrownBy(() -> loadPath("days", SKIP_INVALID))
                .withMessageContainingAll("days/3: line 2, column 2 (clip)", "may have lost digits");
        loadPath(
                "days",
                new InputOptions(Map.of(), List.of(), true, false, new Values(Set.of(), null, true), Events.DEFAULTS));
        assertThat(summary.eventCount()).isEqualTo(6);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"user\": \"ann\", \"tags\": \"surf jazz\", \"action\": \"view\", \"LABELS\": {\"Finish\": 1}}",
                LABELS_ROW + "{'finish': True, 'like': None}",
                LABELS_ROW + "{FINISH=1}",
                LABELS_ROW + "{finish -> 1, other -> 0}",
                LABELS_ROW + "[('finish', 1.0)]",
                "user\ttags\taction\tlabels.finish\nann\tsurf jazz\tview\t1",
                "user\ttags\tlabels\tfinish\nann\tsurf jazz\tfunny\tt"
            })
    void readsLabelsInEveryNotation(String text) throws IOException {
        assertThat(loadText(text)).isEqualTo(loadText(CLEAN));
    }

    @ParameterizedTest
    @ValueSource(strings = {"labels-upper-case", "labels-map"})
    void readsLabelsFromAParquetColumn(String fixture) throws IOException {
        assertThat(loadFixtures(fixture)).isEqualTo(loadText(CLEAN));
    }

    @ParameterizedTest
    @ValueSource(strings = {"[1, 0]", "{1, 0}", "1", "['finish']", "{'finish': 1.5}"})
    void refusesUnreadableLabelsUnlessTheyAreIgnored(String labels) throws IOException {
        assertThatIOException()
                .isThrownBy(() -> loadText(LABELS_ROW + labels))
                .withMessageContainingAll("(labels)", "--column labels=");
        var options = new InputOptions(Map.of("labels", ""), List.of(), true, false, Values.DEFAULTS, Events.DEFAULTS);
        assertThat(loadPath("events", options).getActionNamesList()).contains("view");
    }

    @Test
    void readsParquetFilesWithEmptyRowGroups() throws IOException {
        assertThat(loadFixtures("only-empty-row-group", "empty-row-groups"))
                .isEqualTo(loadText(CLEAN + "\nann\tsurf jazz\t1"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            '1,ann,x,\n1,Birch, Ada,x,'   | line 3 has 5 values
            '1,Birch, Ada,x,\n1,ann,x,'   | line 2 has 5 values
            '1,ann,x,,\n1,Birch, Ada,x,,' | line 3 has 6 values
            """)
    void refusesASurplusDelimiterBeforeAnEmptyLastColumn(String rows, String expectedMessage) {
        assertThatIOException()
                .isThrownBy(() -> loadText("finish,user,tags,referrer\n" + rows))
                .withMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "user,tags,finish,like\nann,x,1,0,\nbob,y,0,1,",
                "\uFEFFuser,tags,finish,like\nann,x,1,0\n\uFEFF\"user\",tags,finish,like\nbob,y,0,1",
                "user,tags,finish,like\nann,x,1,0\nUser,Tags,Like,Finish\nbob,y,1,0",
                "user,tags,finish,like\nann,x,1,0\nday,like,tags,user,finish\n2,1,y,bob,0",
                "\uFEFF{\"user\":\"ann\",\"tags\":\"x\",\"finish\":1,\"like\":0}\n"
                        + "\uFEFF{\"user\":\"bob\",\"tags\":\"y\",\"finish\":0,\"like\":1}"
            })
    void readsJoinedFilesAndUniformTrailingDelimiters(String text) throws IOException {
        SendEventsRequest expected = loadText("user,tags,finish,like\nann,x,1,0\nbob,y,0,1");

        assertThat(loadText(text)).isEqualTo(expected);
        assertThat(loadPath("events", SKIP_INVALID)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            '\nuser_id,tags,like,finish' | line 3 is a header that lacks the columns [user]
            '\nuid,tag_ids,like,finish'  | line 3 is a header that lacks the columns [user, tags]
            'user,tags,like,finish'      | line 2 is a header that lacks the columns [user]
            'day,user,tags,like,finish'  | line 2 has a header after other values
            """)
    void refusesAnIncompatibleSecondHeaderEvenWhenSkipping(String header, String expectedMessage) throws IOException {
        writeFile("events", "user,tags,finish,like\nann,x,1,0" + header + "\nbob,y,1,0");

        assertThatIOException()
                .isThrownBy(() -> loadPath("events", SKIP_INVALID))
                .withMessageContaining(expectedMessage);
    }

    @Test
    void refusesIdsThatAreRoundedToFloat64() throws IOException {
        String rows = HEADER + "7301234567890121000\tx\t1\n7301234567890122000\tx\t1\n";

        assertThatIOException().isThrownBy(() -> loadText(rows)).withMessageContaining("may have lost digits");
        loadText(rows + "7301234567890121100\tx\t1");
        assertThat(summary.eventCount()).isEqualTo(3);
    }

    @Test
    void refusesASurplusDelimiterBeforeAnEmptyLastLabel() {
        assertThatIOException()
                .isThrownBy(() -> loadText("user,tags,finish,like\nann,x,1,0\nBirch, Ada,,1,"))
                .withMessageContaining("line 3 has 5 values");
    }

    @Test
    void readsARecordWhoseUnusedValuesAreColumnNames() throws IOException {
        assertThat(loadText("user,tags,finish,actor,object,goal\nann,x,1,user,tags,like"))
                .isEqualTo(loadText("user,tags,finish\nann,x,1"));
    }

    @Test
    void readsJsonPartsWhoseAnonymousEventsHaveAFieldOfAnotherType() throws IOException {
        String anonymousEvent = "{\"tags\":[],\"like\":0,\"referrer\":\"search\"}";
        writeFile("parts/0", "{\"user\":\"17\",\"tags\":[],\"like\":1}\n" + anonymousEvent);
        writeFile("parts/1", anonymousEvent);

        loadPath("parts", InputOptions.DEFAULTS);

        assertThat(summary.eventCount()).isEqualTo(3);
    }

    @Test
    void readsJsonPartsThatOmitNullFields() throws IOException {
        writeFile("parts/0", "{\"user\":\"ann\",\"tags\":[],\"like\":1}\n{\"tags\":[],\"like\":0,\"referrer\":1}");
        writeFile("parts/1", "{\"tags\":[],\"like\":0,\"referrer\":1,\"device\":1}");
        writeFile("parts/2", "{\"user\":\"bob\",\"tags\":[],\"like\":1,\"Device\":1}");

        loadPath("parts", InputOptions.DEFAULTS);

        assertThat(summary.eventCount()).isEqualTo(4);
    }

    @Test
    void notesTruncatedListsEmptyWeightsAndValuesFromDirectories() throws IOException {
        writeFile("user=ann/exports/events", "tags,finish,weight\na b c,1,");

        loadPath(
                "user=ann/exports",
                new InputOptions(Map.of(), List.of(), true, false, Values.DEFAULTS, new Events(null, null, true)));

        assertThat(String.join("\n", summary.notices()))
                .contains("truncated to max_ids: 1", "empty weights, which are read as 1: 1", "supplies the user");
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
                        Path.of("../dataset/src/test/resources/parquet/nested.parquet")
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
        return loadPaths(List.of(directory.resolve(name)), options);
    }

    private SendEventsRequest loadFixtures(String... names) throws IOException {
        return loadPaths(
                Stream.of(names)
                        .map(name -> Path.of("../dataset/src/test/resources/parquet", name + ".parquet"))
                        .toList(),
                InputOptions.DEFAULTS);
    }

    private SendEventsRequest loadPaths(List<Path> paths, InputOptions options) throws IOException {
        try (var events = SortedEvents.loadFiles(InputFiles.listFiles(paths), schema, options)) {
            summary = events.getSummary();
            return ReplayedBatches.listBatches(events).getFirst();
        }
    }
}
