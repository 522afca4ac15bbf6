package dev.tuvalu.model.learning;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.typesafe.config.Config;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.DenseNetwork;
import dev.tuvalu.model.ModelSettings;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * In a sequence of one user's events, a lowercase letter is a skip of that category and an uppercase letter a positive
 * event. A plus sign separates the pushes of a step, and a space separates steps.
 */
class SkipRunsTest {
    /** Leaves runs as the only cause of a noticeable change of the user's embedding. */
    private static final String NEGLIGIBLE_GRADIENTS = "cluster.shards = 1, model.request.embedding_variance = 1e-6\n";

    @ParameterizedTest
    @ValueSource(strings = {"B aaa", "B a a a", "B a+a+a", "B a a+aB", "BaaaA", "B AAaaa", "b b a aa"})
    void detectsARunInAnyBatchesAndSteps(String sequence) {
        assertThat(hasRunInLastStep("", sequence)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"B aa", "B aaAa", "B a a b a", "B aa+B+a", "B AAA", "B aaa a", "aaa"})
    void ignoresOtherSequencesAndTheOnlyCategory(String sequence) {
        assertThat(hasRunInLastStep("", sequence)).isFalse();
    }

    @Test
    void ignoresFrequentRunsUntilOtherEventsHavePassed() {
        String frequentRuns = "aaabbb".repeat(10);

        assertThat(hasRunInLastStep("", frequentRuns + " aaa")).isFalse();
        assertThat(hasRunInLastStep("", frequentRuns + "B".repeat(200) + " aaa"))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "features.category.responsive = false",
                "features.user.responsive = false",
                "features.user.embedding_variance = 0"
            })
    void needsAResponsivePairWhoseUserEmbeddingLearns(String overrides) {
        assertThat(hasRunInLastStep(overrides, "B aaa")).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 40})
    void worksAtOtherDimensions(int dimension) {
        assertThat(hasRunInLastStep("model.dimension = " + dimension, "B aaa")).isTrue();
    }

    private static boolean hasRunInLastStep(String overrides, String sequence) {
        Config config = TestTrainer.parseConfig(NEGLIGIBLE_GRADIENTS + overrides);
        Schema schema = Schema.fromConfig(config);
        ModelSettings settings = ModelSettings.fromConfig(config);
        var batch = new TrainingBatch(schema, settings);
        var accumulator = new GradientAccumulator(schema, settings);
        var update = new float[schema.dimension() + 1];
        int state = 0;
        long eventCount = 0;
        for (String step : Splitter.on(' ').split(sequence)) {
            accumulator.clear();
            for (String push : Splitter.on('+').split(step)) {
                var events = new EventBatch(schema);
                push.chars()
                        .forEach(letter -> events.add(
                                new long[] {1, 2, 3, Character.toLowerCase(letter)}, Character.isUpperCase(letter)));
                batch.prepareEvents(events);
                batch.computeGradients(DenseNetwork.createInitial(schema, settings));
                accumulator.addGradients(batch.encodeGradients(0));
            }
            int user = IntStream.range(0, accumulator.getRowCount())
                    .filter(row -> accumulator.getKeys().getFeature(row) == 0)
                    .findFirst()
                    .orElseThrow();
            state = accumulator.computeUpdate(user, new short[update.length], 0, eventCount, state, update);
            eventCount += accumulator.getEventCount(user);
        }
        return IntStream.range(0, schema.dimension()).anyMatch(column -> Math.abs(update[column]) > 0.01);
    }
}
