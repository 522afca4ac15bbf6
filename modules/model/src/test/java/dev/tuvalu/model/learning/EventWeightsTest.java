package dev.tuvalu.model.learning;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EventWeightsTest {
    private static final String TWO_OBJECTIVES = "model.objectives = [finish, like]";

    @ParameterizedTest(name = "{0} events a step")
    @ValueSource(ints = {1, 30, 1000})
    void downsampledNegativesGiveCalibratedScoresAndTheUnweightedAuc(int stepEvents) {
        List<NamedEvent> sample = sampleEvents(stepEvents, EventWeightsTest::getSamplingWeight);

        Quality weighted = NamedEvent.evaluateEvents("", sample, EventWeightsTest::getSamplingWeight)
                .getFirst();

        assertCalibrated(weighted);
        assertThat(weighted.auc()).isCloseTo(NamedEvent.computeAuc("", sample), within(0.01));
    }

    @ParameterizedTest(name = "{0} events a step")
    @ValueSource(ints = {1, 1000})
    void downsamplingByOneObjectiveLeavesAnotherCalibrated(int stepEvents) {
        List<NamedEvent> sample = sampleEvents(stepEvents, EventWeightsTest::getSamplingWeight);

        NamedEvent.evaluateEvents(TWO_OBJECTIVES, sample, EventWeightsTest::getSamplingWeight)
                .forEach(EventWeightsTest::assertCalibrated);
    }

    @ParameterizedTest(name = "{0} events a step")
    @ValueSource(ints = {1, 1000})
    void weightsThatDifferWithinALabelGiveCalibratedScores(int stepEvents) {
        ToDoubleFunction<NamedEvent> weights =
                event -> event.ids().get("category")[0] % 2 == 0 ? getSamplingWeight(event) : 1;

        assertCalibrated(NamedEvent.evaluateEvents("", sampleEvents(stepEvents, weights), weights)
                .getFirst());
    }

    @ParameterizedTest(name = "{0} events a step, weights times {1}")
    @CsvSource({"1, 100", "1, 0.0000166667", "1000, 100000", "1000, 1e-30", "1, 1.4e-45", "1000, 1.4e-45"})
    void aCommonFactorOfAllWeightsHasNoEffect(int stepEvents, double factor) {
        List<NamedEvent> sample =
                sampleEvents(stepEvents, EventWeightsTest::getSamplingWeight).subList(0, 10_000);

        List<Quality> expected = NamedEvent.evaluateEvents(TWO_OBJECTIVES, sample, EventWeightsTest::getSamplingWeight);
        List<Quality> actual =
                NamedEvent.evaluateEvents(TWO_OBJECTIVES, sample, event -> factor * getSamplingWeight(event));

        for (int objective = 0; objective < 2; objective++) {
            assertThat(actual.get(objective).logLoss())
                    .isCloseTo(expected.get(objective).logLoss(), within(0.001));
        }
    }

    @ParameterizedTest(name = "weights times {0}")
    @ValueSource(floats = {1, 100, 1f / 60_000})
    void aTrainedModelFollowsNewWeights(float factor) {
        var random = new SplittableRandom(1);
        try (var trainer = new TestTrainer(2)) {
            for (float[] weightsByLabel : new float[][] {{1, 1}, {4 * factor, factor}}) {
                trainer.trainSteps(2000, events -> {
                    for (int event = 0; event < 20; event++) {
                        IntStream.range(0, 4).forEach(feature -> events.addId(feature, 1));
                        int label = random.nextInt(2);
                        events.finishEvent(label, 0, weightsByLabel[label]);
                    }
                });
            }

            assertThat(trainer.scoreEvent(1, 1, 1, 1)).isCloseTo(0.2f, within(0.05f));
        }
    }

    /** Returns the weight when one in ten negatives is kept. */
    private static double getSamplingWeight(NamedEvent event) {
        return event.positives().contains("finish") ? 1 : 10;
    }

    private static void assertCalibrated(Quality quality) {
        assertThat(quality.meanPrediction()).isCloseTo(quality.positiveRate(), within(0.02));
    }

    /** Keeps each event with a probability of 1 over its weight. Large steps get more events, for 100 steps or more. */
    private static List<NamedEvent> sampleEvents(int stepEvents, ToDoubleFunction<NamedEvent> weights) {
        var random = new SplittableRandom(2);
        List<NamedEvent> sample = new SyntheticFeeds(1)
                .generateFeed(40_000 + 300 * stepEvents).stream()
                        .filter(event -> random.nextDouble() * weights.applyAsDouble(event) < 1)
                        .toList();
        return IntStream.range(0, sample.size())
                .mapToObj(index -> new NamedEvent(
                        index / stepEvents * 10L,
                        sample.get(index).ids(),
                        sample.get(index).positives()))
                .toList();
    }
}
