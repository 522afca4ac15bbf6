package dev.tuvalu.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tuvalu.api.v1.SendEventsRequest;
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
import org.junit.jupiter.params.provider.ValueSource;

/** Fractional labels, amounts, weights per objective and late events in files. */
class LabelColumnsTest {
    private static final EventSchema SCHEMA = TestSchemas.parseSchema(
            "model { features = [user, clip], objectives = [watch, like] }, objectives.watch.max_value = 300");
    private static final String HEADER = "user,clip,watch,like,weight_like,late,action\n";
    private static final String CSV = HEADER + "1,2,12.5,1,10,true,\n";

    @TempDir
    Path directory;

    @Test
    void convertsRowsToColumns() throws IOException {
        SendEventsRequest batch = replayText(CSV + "1,2,900,.25,,0,\n1,2,,,2,,skip\n");

        assertThat(batch.getLabels(0).getNumbersList()).containsExactly(12.5f, 900f, 0f);
        assertThat(batch.getLabels(1).getValues().toByteArray()).containsExactly(1, 3, 2);
        assertThat(batch.getLabels(1).getWeightsList()).containsExactly(10f, 1f, 2f);
        assertThat(batch.getLate().toByteArray()).containsExactly(1, 0, 0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"user\": 1, \"clip\": 2, \"labels\": {\"watch\": 12.5, \"like\": true}, \"weights\": {\"like\": 10}, \"late\": true}",
                "{\"user\": 1, \"clip\": 2, \"watch\": 1.25e1, \"like\": 1.0, \"weight_like\": 10.0, \"weight_watch\": null, \"late\": 1}",
                "user\tclip\tlabels.watch\tlabels.like\tweights.like\tLATE\n1\t2\t12.50\tt\t10\tTRUE",
                "user\tclip\tlabels\tweights\tlate\n1\t2\t{'watch': 12.5, 'like': 1}\t{'watch': None, 'like': 10}\tTrue"
            })
    void readsTheSameBatchInEveryNotation(String text) throws IOException {
        assertThat(replayText(text)).isEqualTo(replayText(CSV));
    }

    @Test
    void readsDecimalFlags() throws IOException {
        String header = "user,clip,watch,late,skip\n";

        assertThat(replayText(header + "1,2,5,0.000,1.00\n1,2,5,1.000,0e0"))
                .isEqualTo(replayText(header + "1,2,5,0,1\n1,2,5,1,0"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"np.int64(1)", "np.True_"})
    void readsNumPyScalarsInObjects(String like) throws IOException {
        assertThat(replayText("user\tclip\tlabels\tweights\tlate\n1\t2\t{'watch': np.float64(12.5), 'like': " + like
                        + "}\t{'watch': np.float64(nan), np.str_('like'): np.float32(10.0)}\t1"))
                .isEqualTo(replayText(CSV));
    }

    @Test
    void objectiveWeightOfZeroOmitsItsLabel() throws IOException {
        String text = HEADER + "1,2,12.5,1,0,,\n1,3,4,1,2,,\n1,4,,1,0.0,1,like\n1,5,7,-1,0,,\n1,6,1,,0,,";

        assertThat(replayText(text)).isEqualTo(replayText(HEADER + "1,2,12.5,,,,\n1,3,4,1,2,,\n1,5,7,,,,\n1,6,1,,,,"));
        assertThat(listNotices(text, Map.of()))
                .anyMatch(notice -> notice.startsWith("omitted labels with the weight 0: 3"))
                .anyMatch(notice -> notice.startsWith("skipped events whose labels all have the weight 0: 1"));
    }

    @Test
    void readsTheSameBatchFromParquetStructs() throws IOException {
        assertThat(replayFile(Path.of("../dataset/src/test/resources/parquet/amounts.parquet"), SCHEMA, Map.of()))
                .isEqualTo(replayText(CSV));
    }

    @Test
    void givesFilesThatDifferInOneValueDifferentSources() throws IOException {
        var sourceNames = new ArrayList<String>();
        for (String values : List.of("1,1,,", "2,1,,", "3,1,,", "1,0.5,,", "1,1,2,", "1,1,3,", "1,1,,1")) {
            sourceNames.add(
                    replayText(HEADER + "1,2," + values + ",").getSource().getName());
        }

        assertThat(sourceNames).doesNotHaveDuplicates();
    }

    @Test
    void explicitDefaultsAndIgnoredColumnsKeepTheSource() throws IOException {
        SendEventsRequest expected = replayText("user,clip,watch,like\n1,2,1,0");

        assertThat(replayText(HEADER + "1,2,1.0,-0.0,1,false,")).isEqualTo(expected);
        assertThat(replayFile(
                        writeFile(HEADER + "1,2,1,0,heavy,3 days,"), SCHEMA, Map.of("weight_like", "", "late", "")))
                .isEqualTo(expected);
    }

    @Test
    void aFeatureOrAnObjectiveKeepsItsColumn() throws IOException {
        EventSchema schema =
                TestSchemas.parseSchema("model { features = [weight_like, weights], objectives = [like, late] }");

        SendEventsRequest batch = replayFile(writeFile("weight_like,weights,late\n5,6,1"), schema, Map.of());

        assertThat(batch.getLate()).isEmpty();
        assertThat(batch.getLabelsList())
                .singleElement()
                .matches(labels -> labels.getObjective().equals("late"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            -1,0,,,       | (watch): "-1" is not a finite amount of at least 0
            NaN,0,,,      | (watch): "NaN" is not a finite amount
            1e99,0,,,     | (watch): "1e99" is not a finite amount
            12f,0,,,      | (watch): "12f"
            1,1.5,,,      | (like): "1.5" is not false, true or a number from 0 to 1
            1,1,-1,,      | (weight_like): "-1" is not a number above 0
            ,,0,,like     | (weight_like): "0" omits a label, but the row has none
            1,1,,0.5,     | (late): "0.5" is not 0, 1, false or true
            "1,5",1,,,    | decimal comma
            1,1,,maybe,   | (late): "maybe" is not 0, 1, false or true; --column late= ignores the column
            ,,,true,like  | (late): "true" requires a label of [watch, like]
            """)
    void refusesAnInvalidValueByItsColumn(String values, String expectedMessage) {
        assertThatIOException()
                .isThrownBy(() -> replayText(HEADER + "1,2," + values))
                .withMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1e6,2", "1e-44,1e-44"})
    void refusesAWeightProductOutsideTheRange(String weights) {
        assertThatIOException()
                .isThrownBy(() -> replayText("user,clip,like,weight,weight_like\n1,2,1," + weights))
                .withMessageContainingAll("(weight_like)", "times the weight");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            weight_lik  | 10                     | weight_lik
            weights.lik | 10                     | weights.lik
            labels.lik  | 1                      | labels.lik
            weights     | {'like': 2, 'lik': 10} | weights.lik
            """)
    void notesAColumnOfAnUnknownObjective(String header, String value, String expectedName) throws IOException {
        assertThat(listNotices("user\tclip\tlike\t" + header + "\n1\t2\t1\t" + value, Map.of()))
                .anyMatch(notice -> notice.contains("[\"" + expectedName + "\"], which belong to no objective"));
    }

    @Test
    void notesJsonFieldsOfAnUnknownObjective() throws IOException {
        String text = "{'user': 1, 'clip': 2, 'labels': {'like': 1, 'buy': 0}, 'weights': {'lik': 10}}";

        assertThat(listNotices(text.replace('\'', '"'), Map.of()))
                .anyMatch(notice -> notice.contains("[\"labels.buy\", \"weights.lik\"]"));
    }

    @Test
    void notesTheWeightOfAMappedLabelColumnUnlessItIsMapped() throws IOException {
        String text = "user,clip,is_like,weight_is_like,weight_watch\n1,2,1,10,3";

        assertThat(listNotices(text, Map.of("like", "is_like")))
                .anyMatch(notice -> notice.contains("[\"weight_is_like\"]"));
        assertThat(listNotices(text, Map.of("like", "is_like", "weight_like", "weight_is_like", "weight_watch", "")))
                .noneMatch(notice -> notice.contains("no objective"));
    }

    private List<String> listNotices(String text, Map<String, String> columnNames) throws IOException {
        try (var history = loadFile(writeFile(text), SCHEMA, columnNames)) {
            return history.getSummary().notices();
        }
    }

    private SendEventsRequest replayText(String text) throws IOException {
        return replayFile(writeFile(text), SCHEMA, Map.of());
    }

    private Path writeFile(String text) throws IOException {
        return Files.writeString(directory.resolve("events"), text);
    }

    private static SendEventsRequest replayFile(Path file, EventSchema schema, Map<String, String> columnNames)
            throws IOException {
        try (var history = loadFile(file, schema, columnNames)) {
            return ReplayedBatches.listBatches(history).getFirst();
        }
    }

    private static SortedEvents loadFile(Path file, EventSchema schema, Map<String, String> columnNames)
            throws IOException {
        var options = new InputOptions(
                columnNames, List.of(), true, false, InputOptions.Values.DEFAULTS, InputOptions.Events.DEFAULTS);
        return SortedEvents.loadFiles(List.of(file), schema, options);
    }
}
