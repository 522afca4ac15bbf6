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
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * In a sequence of one user's events, a lowercase letter is a skip of that category and an uppercase letter a positive
 * event. A plus sign separates the pushes of a step, and a space separates steps. Steps are 1 s apart, or an hour after a
 * period and 50 ms after a comma.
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
    @ValueSource(strings = {"B A a A a A a", "B a B a B a", "B aa+B+a", "B a AAA a a", "B aAA A a A a A a", "B BaBaBa"})
    void detectsARunAmongPositiveEventsInAnyOrder(String sequence) {
        assertThat(hasRunInLastStep("", sequence)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"B aa", "B AAA", "B a b c", "B AAAa", "B a AAA a AAA a", "B aaa AAAA a", "aaa"})
    void ignoresFewerSkipsSkipsAmongManyPositiveEventsAndTheOnlyCategory(String sequence) {
        assertThat(hasRunInLastStep("", sequence)).isFalse();
    }

    @Test
    @ExpectedToFail(value = "A skip of another category ends a run", withExceptions = AssertionError.class)
    void detectsARunAmongSkipsOfOtherCategories() {
        assertThat(hasRunInLastStep("", "B a b a c d a")).isTrue();
    }

    @Test
    @ExpectedToFail(value = "Runs are ignored in a user's rapid large steps", withExceptions = AssertionError.class)
    void detectsARunInALargeStepThatCloselyFollowsAnother() {
        assertThat(hasRunInLastStep("", "B ,BBBBBBBBBaaa")).isTrue();
    }

    @Test
    void detectsARunInASmallOrLaterStep() {
        assertThat(hasRunInLastStep("", "B ,BBBBBBaaa")).isTrue();
        assertThat(hasRunInLastStep("", "B BBBBBBBBBaaa")).isTrue();
    }

    @Test
    void detectsARunAfterAnyNumberOfEarlierOnes() {
        assertThat(hasRunInLastStep("", "aaabbb ".repeat(10) + "ccc")).isTrue();
    }

    @Test
    void countsOnlyUninterruptedSkipsAcrossSessions() {
        assertThat(hasRunInLastStep("", "B a .a .a")).isTrue();
        assertThat(hasRunInLastStep("", "B a A a .a")).isFalse();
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
            for (String push : Splitter.on('+').split(step.replaceAll("[.,]", ""))) {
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
            long idleMillis = step.startsWith(".") ? 3_600_000 : step.startsWith(",") ? 50 : 1_000;
            state = accumulator.computeUpdate(user, new short[update.length], 0, eventCount, idleMillis, state, update);
            eventCount += accumulator.getEventCount(user);
        }
        return IntStream.range(0, schema.dimension()).anyMatch(column -> Math.abs(update[column]) > 0.01);
    }
}
