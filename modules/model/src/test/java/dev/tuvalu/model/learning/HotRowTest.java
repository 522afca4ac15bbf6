package dev.tuvalu.model.learning;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tuvalu.core.data.EventBatch;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Labels have a fixed positive rate, so any log loss above their entropy is noise or oscillation. */
class HotRowTest {
    private static final long HOT_ID = -7;
    private static final int COLD_ID_COUNT = 2_000;

    private final SplittableRandom random = new SplittableRandom(1);

    /** At 20 ms a step, 10,000 events are 500,000 events/s. */
    @ParameterizedTest(name = "hot {0}, {1} events a step, delay {2}, positive rate {3}")
    @CsvSource({
        "clip, 10000, 2, 0.9, 50",
        "clip, 10000, 10, 0.1, 100",
        "user, 10000, 3, 0.3, 50",
        "user category, 300, 10, 0.3, 300",
        "user clip author category, 10000, 10, 0.9, 150",
        "user clip author category, 1000, 10, 0.01, 300",
        "user clip author category, 30, 10, 0.3, 500",
        "user clip author category, 1, 10, 0.3, 3000",
    })
    void staysCalibratedUnderSummedDelayedGradients(
            String hotFeatures, int stepEvents, int delaySteps, double positiveRate, int stepCount) {
        try (var trainer = new TestTrainer(delaySteps)) {
            trainer.trainSteps(stepCount, events -> addEvents(events, hotFeatures, stepEvents, positiveRate));
            trainer.takeQuality();

            trainer.trainSteps(stepCount / 2, events -> addEvents(events, hotFeatures, stepEvents, positiveRate));

            assertCalibrated(trainer.takeQuality());
        }
    }

    @ParameterizedTest(name = "{0} events a step, weight {1}")
    @CsvSource({"300, 1", "30, 1", "300, 1000000"})
    void staysCalibratedWhenTheHotClipAlsoFillsEveryHistory(int stepEvents, float weight) {
        Consumer<EventBatch> source = events -> {
            for (int event = 0; event < stepEvents; event++) {
                for (int index = 0; index < 24; index++) {
                    events.addId(Math.min(index, 4), HOT_ID);
                }
                events.finishEvent((random.nextDouble() < 0.3 ? 1 : 0) | random.nextInt(4) << 1, 0, weight);
            }
        };
        try (var trainer = new TestTrainer("""
     model { features = [user, clip, author, category, history], objectives = [finish, like, share] }
     features.history { side = request, table = clip, max_ids = 20 }
     """, 10)) {
            trainer.trainSteps(400, source);
            trainer.takeQuality();
            trainer.trainSteps(300, source);

            assertCalibrated(trainer.takeQuality());
        }
    }

    @Test
    void backlogInSingleStepMovesScoreTowardPositiveRateWithoutOvershoot() {
        try (var trainer = new TestTrainer(2)) {
            trainer.trainSteps(1, events -> addEvents(events, "user clip author category", 400_000, 0.8));
            trainer.commitAllSteps();

            assertThat(trainer.scoreEvent(HOT_ID, HOT_ID, HOT_ID, HOT_ID)).isBetween(0.7f, 0.85f);
        }
    }

    @Test
    void recoversAfterLongRunOfOneLabel() {
        try (var trainer = new TestTrainer(3)) {
            trainer.trainSteps(2000, events -> addEvents(events, "user clip author category", 200, 1));
            trainer.trainSteps(200, events -> addEvents(events, "user clip author category", 200, 0.2));

            assertThat(trainer.scoreEvent(HOT_ID, HOT_ID, HOT_ID, HOT_ID)).isCloseTo(0.2f, within(0.05f));
        }
    }

    private static void assertCalibrated(Quality quality) {
        double rate = quality.positiveRate();
        double entropy = -rate * Math.log(rate) - (1 - rate) * Math.log(1 - rate);
        assertThat(quality.meanPrediction()).isCloseTo(rate, within(0.015));
        assertThat(quality.logLoss() - entropy).isLessThan(0.03);
    }

    private void addEvents(EventBatch events, String hotFeatures, int count, double positiveRate) {
        var hot = new boolean[TestTrainer.SCHEMA.getFeatureCount()];
        for (int feature = 0; feature < hot.length; feature++) {
            hot[feature] = hotFeatures.contains(
                    TestTrainer.SCHEMA.features().get(feature).name());
        }
        var ids = new long[hot.length];
        for (int event = 0; event < count; event++) {
            Arrays.setAll(ids, feature -> hot[feature] ? HOT_ID : random.nextInt(COLD_ID_COUNT));
            events.add(ids, random.nextDouble() < positiveRate);
        }
    }
}
