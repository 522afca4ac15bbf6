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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    private SendEventsRequest replayFile(String content) throws IOException {
        Path file = Files.writeString(directory.resolve("events"), content);
        try (var history = SortedEvents.loadFiles(List.of(file), SCHEMA, InputOptions.DEFAULTS)) {
            return ReplayedBatches.listBatches(history).getFirst();
        }
    }
}
