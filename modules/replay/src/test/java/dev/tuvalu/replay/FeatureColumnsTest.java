package dev.tuvalu.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tuvalu.api.StringIds;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.dataset.Event;
import dev.tuvalu.dataset.EventSchema;
import dev.tuvalu.dataset.InputOptions;
import dev.tuvalu.dataset.sort.SortedEvents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Optional features, lists, string IDs, labels and weights in event files. */
class FeatureColumnsTest {
    private static final EventSchema SCHEMA = TestSchemas.parseSchema("""
            model { features = [user, author, tags], objectives = [finish, like] }
            features { user.id_type = string, author.optional = true, tags.max_ids = 3 }
            """);
    private static final String HEADER = "user,author,tags,finish,like,weight,action\n";
    private static final String CSV = HEADER + "zoë,,4 9,1,0,2.5,\n42,7,,,true,,skip\na b,8,5,,,,view\n";

    @TempDir
    Path directory;

    private List<String> notices;

    @Test
    void convertsRowsToColumns() throws IOException {
        SendEventsRequest batch = replayFile(CSV, Map.of());

        assertThat(batch.getColumns(0).getIdsList()).isEqualTo(StringIds.hashIds(List.of("zoë", "42", "a b")));
        assertThat(batch.getColumns(1).getIdCountsList()).containsExactly(0, 1, 1);
        assertThat(batch.getColumns(2).getIdCountsList()).containsExactly(2, 0, 1);
        assertThat(batch.getColumns(2).getIdsList()).containsExactly(4L, 9L, 5L);
        assertThat(batch.getLabels(0).getValues().toByteArray()).containsExactly(1, 2, 2);
        assertThat(batch.getLabels(1).getValues().toByteArray()).containsExactly(0, 1, 2);
        assertThat(batch.getActionNamesList()).containsExactly("", "view");
        assertThat(batch.getActions().toByteArray()).containsExactly(0, 0, 1);
        assertThat(batch.getWeightsList()).containsExactly(2.5f, 1f, 1f);
    }

    @Test
    void readsTheSameBatchFromJson() throws IOException {
        assertThat(replayFile("""
                {"user": "zoë", "author": NaN, "tags": [4, "9"], "labels": {"finish": 1, "like": 0, "x": 1}, "weight": 2.5}
                {"user": 42, "author": 7, "tags": [], "like": true}
                {"user": "a b", "author": 8, "tags": [5], "labels": null, "action": "view"}
                """, Map.of())).isEqualTo(replayFile(CSV, Map.of()));
    }

    @Test
    void givesFilesThatDifferInOneValueDifferentSources() throws IOException {
        var sourceNames = new ArrayList<String>();
        for (String row : List.of("a,,4 9,1,0,", "a,4,9,1,0,", "a,,4 9,1,,", "a,,4 9,1,1,", "a,,4 9,1,0,2")) {
            sourceNames.add(replayFile(HEADER + row, Map.of()).getSource().getName());
        }

        assertThat(sourceNames).doesNotHaveDuplicates();
    }

    @Test
    void readsSkipFlagsUnlessTheirColumnIsIgnored() throws IOException {
        String csv = "user,tags,action,skip\na,1,view,TRUE\nb,2,skip,\nc,3,skip,0\n";

        SendEventsRequest batch = replayFile(csv, Map.of());
        SendEventsRequest ignored = replayFile(csv, Map.of("skip", ""));

        assertThat(batch.getSkips().toByteArray()).containsExactly(1, 2, 0);
        assertThat(ignored.getSkips()).isEmpty();
        assertThat(ignored.getSource().getName()).isNotEqualTo(batch.getSource().getName());
        assertThatIOException()
                .isThrownBy(() -> replayFile(csv.replace("TRUE", "4.5"), Map.of()))
                .withMessageContaining("(skip): \"4.5\" is not 0, 1, false or true; --column skip= ignores the column");
    }

    @Test
    void columnOfAnObjectiveNamedSkipHasOnlyLabels() throws IOException {
        Path file = Files.writeString(directory.resolve("events"), "user,clip,author,category,skip\n1,2,3,4,1");
        var outcomes = new ArrayList<Event.Outcome>();

        try (var history = loadFile(file, TestSchemas.parseSchema("model.objectives = [like, skip]"), Map.of())) {
            history.forEachEvent("Reading", event -> outcomes.add(event.getOutcome()));
        }

        assertThat(outcomes.getFirst().positiveMask()).isEqualTo(2);
        assertThat(outcomes.getFirst().skip()).isNull();
    }

    @Test
    void reportsAbsentColumnsAndIgnoresWeightsOnRequest() throws IOException {
        SendEventsRequest batch =
                replayFile("user,tags,done,weight\na,1,0,heavy\nb,2,1,3\n", Map.of("finish", "done", "weight", ""));

        assertThat(batch.getWeightsList()).isEmpty();
        assertThat(String.join("\n", notices))
                .contains("no event has an ID of author", "objective like")
                .doesNotContain("objective finish");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a,,1 2 3 4,1,0,1 | (tags): "1 2 3 4" has 4 IDs; the feature's max_ids is 3
            a,,1 x,1,0,1 | has the element "x", which is not an integer
            a,,1;2,1,0,1 | --list-separator
            7.0,,1,1,0,1 | floating-point number
            \\N,,1,1,0,1 | --null
            a,NA,1,1,0,1 | --null
            ,,1,1,0,1 | (user): the value is missing
            a\uFFFD,,1,1,0,1 | is not valid UTF-8
            a,,1,2,0,1 | (finish): "2" is not false, true or a number from 0 to 1, because objectives.finish.max_value is not set
            a,,1,,,1 | neither an action nor a label
            a,,1,1,0,-1 | (weight): "-1" is not a number above 0
            a,,1,1,0,1e7 | (weight)
            {"user": "a", "tags": [], "finish": 1, "weight": NaN} | (weight): "NaN"
            {"user": ["a"], "tags": [], "finish": 1} | is not a string
            {"user": "a", "tags": [[1]], "finish": 1} | (tags)
            {"user": "a", "finish": 1} | (tags): the value is missing
            """)
    void refusesInvalidValueByName(String row, String expectedMessage) {
        assertThatIOException()
                .isThrownBy(() -> replayFile(row.startsWith("{") ? row : HEADER + row, Map.of()))
                .withMessageContaining(expectedMessage);
    }

    @Test
    void refusesHeaderWithoutActionOrLabel() {
        assertThatIOException()
                .isThrownBy(() -> replayFile("user,tags\na,1\n", Map.of()))
                .withMessageContaining("lacks the columns [finish, like, action]");
    }

    @ParameterizedTest
    @CsvSource({"like, 1, 2", "finish, 2, 1", "skip, 0, 0", "1, 1, 2"})
    void anActionLabelsTheObjectiveOfItsName(String action, int positiveMask, int omittedMask) throws IOException {
        Path file =
                Files.writeString(directory.resolve("events"), "user,clip,author,category,action\n1,2,3,4," + action);
        var outcomes = new ArrayList<Event.Outcome>();

        try (var history = loadFile(file, TestSchemas.parseSchema("model.objectives = [like, finish]"), Map.of())) {
            history.forEachEvent("Reading", event -> outcomes.add(event.getOutcome()));
        }

        assertThat(outcomes.getFirst().positiveMask()).isEqualTo(positiveMask);
        assertThat(outcomes.getFirst().omittedMask()).isEqualTo(omittedMask);
    }

    private static SortedEvents loadFile(Path file, EventSchema schema, Map<String, String> columnNames)
            throws IOException {
        return SortedEvents.loadFiles(
                List.of(file),
                schema,
                new InputOptions(
                        columnNames,
                        List.of(),
                        true,
                        false,
                        InputOptions.Values.DEFAULTS,
                        InputOptions.Events.DEFAULTS));
    }

    private SendEventsRequest replayFile(String content, Map<String, String> columnNames) throws IOException {
        Path file = Files.writeString(directory.resolve("events"), content);
        try (var history = loadFile(file, SCHEMA, columnNames)) {
            notices = history.getSummary().notices();
            return ReplayedBatches.listBatches(history).getFirst();
        }
    }
}
