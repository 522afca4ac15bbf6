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
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Numeric features in event files. */
class NumericColumnsTest {
    private static final EventSchema SCHEMA = TestSchemas.parseSchema(
            "model.features = [clip, duration], features.duration { type = number, optional = true }");
    private static final String HEADER = "clip,duration,action\n";

    @TempDir
    Path directory;

    @Test
    void readsTheSameBatchFromCsvAndJson() throws IOException {
        SendEventsRequest batch = replayFile(HEADER + "1,12,skip\n2,,skip\n3, -.5 ,skip\n4,1.5E+30,skip\n");

        assertThat(batch.getColumns(1).getNumbersList()).containsExactly(12.0, -0.5, 1.5e30);
        assertThat(batch.getColumns(1).getIdCountsList()).containsExactly(1, 0, 1, 1);
        assertThat(replayFile("""
                {"clip": 1, "duration": 12.0, "action": "skip"}
                {"clip": 2, "duration": null, "action": "skip"}
                {"clip": 3, "duration": "-0.5", "action": "skip"}
                {"clip": 4, "duration": 15e29, "action": "skip"}
                """)).isEqualTo(batch);
    }

    @Test
    void givesFilesThatDifferInOneNumberDifferentSources() throws IOException {
        assertThat(replayFile(HEADER + "1,12.25,skip").getSource().getName())
                .isNotEqualTo(replayFile(HEADER + "1,12.26,skip").getSource().getName());
    }

    @ParameterizedTest
    @ValueSource(strings = {"NaN", "Infinity", "-inf", "1e999", "0x1p3", "2d", "12s", "1-2"})
    void refusesTextThatIsNoFiniteNumber(String text) {
        assertThatIOException()
                .isThrownBy(() -> replayFile(HEADER + "1,2,skip\n1," + text + ",skip"))
                .withMessageContainingAll("line 3", "(duration): \"" + text + "\" is not a finite number");
    }

    @ParameterizedTest
    @ValueSource(strings = {"NaN", "Infinity", "[1]", "true"})
    void refusesAJsonValueThatIsNoFiniteNumber(String value) {
        assertThatIOException()
                .isThrownBy(() -> replayFile("{\"clip\": 1, \"action\": \"skip\", \"duration\": " + value + "}"))
                .withMessageContainingAll("(duration)", "is not a finite number");
    }

    @ParameterizedTest
    @ValueSource(strings = {"14,25", "-1.200,5", "1.200.000"})
    void namesTheNotationOfARefusedNumber(String text) {
        assertThatIOException()
                .isThrownBy(() -> replayFile("clip;duration;action\n1;" + text + ";skip"))
                .withMessageContainingAll("(duration)", "decimal comma", "thousands separator");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ; | 850    | 34.500 | true
            ; | 1.200  | 34.500 | true
            , | 850    | 34.500 | true
            , | 1.200  | 34.500 | false
            ; | 0.250  | 34.500 | false
            ; | 34.500 | 12.25  | false
            ; | 850    | 34500  | false
            """)
    void notesAColumnWhosePointsMayBeThousandsSeparators(String delimiter, String first, String second, boolean hasNote)
            throws IOException {
        String content = (HEADER + "1," + first + ",skip\n2," + second + ",like").replace(",", delimiter);

        assertThat(listNotices(content, Set.of()))
                .filteredOn(notice -> notice.contains("thousands separator") && notice.contains("(duration)"))
                .hasSize(hasNote ? 1 : 0);
    }

    @ParameterizedTest
    @CsvSource({"-1, -1.0, true", "-1.0, -1, true", "-999, -9.99e2, true", "-1, -1, false", "-1, -1.5, false"})
    void notesAnotherNotationOfANullNumber(String nullText, String value, boolean hasNote) throws IOException {
        assertThat(listNotices(HEADER + "1," + value + ",skip", Set.of(nullText, "NA")))
                .filteredOn(notice -> notice.contains("--null " + value))
                .hasSize(hasNote ? 1 : 0);
    }

    @Test
    @ExpectedToFail(value = "--null compares texts", withExceptions = AssertionError.class)
    void nullNumberMatchesInEveryNotation() throws IOException {
        try (var history = loadFile(HEADER + "1,-1.0,skip\n2,5,like", Set.of("-1"))) {
            assertThat(ReplayedBatches.listBatches(history)
                            .getFirst()
                            .getColumns(1)
                            .getNumbersList())
                    .containsExactly(5.0);
        }
    }

    @Test
    @ExpectedToFail(value = "Every point is read as a decimal point", withExceptions = AssertionError.class)
    void readsThousandsSeparatorsAmongSemicolons() throws IOException {
        SendEventsRequest batch = replayFile("clip;duration;action\n1;850;skip\n2;34.500;like");

        assertThat(batch.getColumns(1).getNumbersList()).containsExactly(850.0, 34_500.0);
    }

    private List<String> listNotices(String content, Set<String> nullTexts) throws IOException {
        try (var history = loadFile(content, nullTexts)) {
            return history.getSummary().notices();
        }
    }

    private SendEventsRequest replayFile(String content) throws IOException {
        try (var history = loadFile(content, Set.of())) {
            return ReplayedBatches.listBatches(history).getFirst();
        }
    }

    private SortedEvents loadFile(String content, Set<String> nullTexts) throws IOException {
        Path file = Files.writeString(directory.resolve("events"), content);
        var values = new InputOptions.Values(nullTexts, null, false);
        var options = new InputOptions(Map.of(), List.of(), true, false, values, InputOptions.Events.DEFAULTS);
        return SortedEvents.loadFiles(List.of(file), SCHEMA, options);
    }
}
