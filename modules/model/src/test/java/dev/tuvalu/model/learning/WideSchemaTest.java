package dev.tuvalu.model.learning;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.data.EventBatch;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Features without signal must cost a new model little, with default settings. */
class WideSchemaTest {
    private static final int STEP_EVENTS = 20;

    @ParameterizedTest(name = "{0} features, dimension {1}")
    @CsvSource({"8, 32, 1", "16, 8, 2", "32, 16, 3"})
    void featuresWithoutSignalCostLittleAuc(int featureCount, int dimension, long seed) {
        List<NamedEvent> events = new SyntheticFeeds(seed).generateFeed(100_000);
        String overrides = "model.dimension = " + dimension;

        Quality wide = evaluateEvents(featureCount, overrides, events).getFirst();

        assertThat(wide.auc())
                .isGreaterThan(evaluateEvents(4, overrides, events).getFirst().auc() - 0.005);
        assertThat(wide.logLoss()).isLessThan(computeEntropy(wide));
    }

    @Test
    void aWideModelFindsTheOnePairThatInteracts() {
        List<NamedEvent> events = new SyntheticFeeds(5).generateIndependentObjectives(200_000);

        double auc = evaluateEvents(24, "", events).getFirst().auc();

        assertThat(auc).isGreaterThan(evaluateEvents(4, "", events).getFirst().auc() - 0.01);
    }

    @Test
    void rareObjectivesBeatAConstantAndCostTheCommonOneLittle() {
        List<NamedEvent> events = new SyntheticFeeds(6).generateRareObjectives(200_000);

        List<Quality> qualities = evaluateEvents(14, "model.objectives = [finish, like, follow]", events);

        assertThat(qualities)
                .allSatisfy(quality -> assertThat(quality.logLoss()).isLessThan(computeEntropy(quality)));
        assertThat(qualities.getFirst().auc())
                .isGreaterThan(evaluateEvents(4, "", events).getFirst().auc() - 0.005);
    }

    @Test
    void featuresWithFewIdsAddLittleNoiseOnceTheirRowsAreMature() {
        var random = new SplittableRandom(1);
        // Each of four features has three IDs, which add -0.5, 0 or 0.5 to the logit.
        var trueLoss = new double[1];
        Consumer<EventBatch> source = events -> {
            for (int event = 0; event < 5; event++) {
                long[] ids = random.longs(4, 0, 3).toArray();
                double probability = 1 / (1 + StrictMath.exp(2 - (ids[0] + ids[1] + ids[2] + ids[3]) / 2.0));
                boolean isPositive = random.nextDouble() < probability;
                trueLoss[0] -= StrictMath.log(isPositive ? probability : 1 - probability);
                events.add(ids, isPositive);
            }
        };
        try (var trainer = new TestTrainer("""
                model.features = [tab, hour, device, format]
                features { tab.side = request, hour.side = request, device.side = request }
                """, 2)) {
            trainer.trainSteps(10_000, source);
            trainer.takeQuality();
            trueLoss[0] = 0;
            trainer.trainSteps(10_000, source);

            assertThat(trainer.takeQuality().logLoss() - trueLoss[0] / 50_000).isLessThan(0.002);
        }
    }

    @ParameterizedTest(name = "{0} events a step, positive rate {1}")
    @CsvSource({"1, 0.3, 2000", "30, 0.3, 500", "1000, 0.02, 200"})
    void staysStableWhenEveryFeatureHasOneIdAndGradientsAreTenStepsOld(
            int stepEvents, double positiveRate, int stepCount) {
        var random = new SplittableRandom(1);
        var ids = new long[24];
        Consumer<EventBatch> source = events -> {
            for (int event = 0; event < stepEvents; event++) {
                events.add(ids, random.nextDouble() < positiveRate);
            }
        };
        try (var trainer = new TestTrainer(WideSchemas.formatOverrides(ids.length), 10)) {
            trainer.trainSteps(stepCount, source);
            trainer.takeQuality();
            trainer.trainSteps(stepCount / 2, source);

            Quality quality = trainer.takeQuality();
            assertThat(quality.logLoss() - computeEntropy(quality)).isLessThan(0.03);
        }
    }

    private static List<Quality> evaluateEvents(int featureCount, String overrides, List<NamedEvent> events) {
        return NamedEvent.evaluateEvents(
                WideSchemas.formatOverrides(featureCount) + overrides,
                WideSchemas.addNoiseFeatures(events, featureCount, STEP_EVENTS),
                _ -> 1);
    }

    /** Returns the log loss of the best constant. */
    private static double computeEntropy(Quality quality) {
        double rate = quality.positiveRate();
        return -rate * Math.log(rate) - (1 - rate) * Math.log(1 - rate);
    }
}
