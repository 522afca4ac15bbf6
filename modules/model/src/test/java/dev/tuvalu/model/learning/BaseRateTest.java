package dev.tuvalu.model.learning;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.typesafe.config.Config;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.Schema;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A new model must be calibrated once 100 positives have been committed. */
class BaseRateTest {
    private static final int POSITIVE_COUNT = 100;

    private final SplittableRandom random = new SplittableRandom(1);
    private long eventIndex;

    @ParameterizedTest(name = "rate {0}, {1} batches of {2} events a step, delay {3}, {4} features, objectives {5}")
    @CsvSource({
        "0.5, 1, 1, 2, 4, [like]",
        "0.1, 1, 10, 10, 14, [like]",
        "0.01, 1, 1, 2, 4, [like]",
        "0.01, 8, 1000, 5, 14, '[like, finish]'",
        "0.001, 1, 500, 2, 14, [like]",
        "0.001, 25, 20, 10, 4, '[like, finish]'",
        "0.001, 50, 200, 10, 14, [like]",
        "0.001, 20, 1000, 2, 4, [like]",
        "0.001, 20, 1000, 2, 4, '[like, finish]'",
    })
    void theMeanPredictionIsWithin20PercentOfTheRate(
            double rate, int batchCount, int batchEvents, int delaySteps, int featureCount, String objectives) {
        Config config =
                TestTrainer.parseConfig(WideSchemas.formatOverrides(featureCount) + "model.objectives = " + objectives);
        Schema schema = Schema.fromConfig(config);
        int stepCount = (int) Math.ceil(POSITIVE_COUNT / rate / (batchCount * batchEvents));
        var monitor = new QualityMonitor(schema.getObjectiveCount());
        var events = new EventBatch(schema);
        try (var trainer = new DelayedTrainer(schema, config, delaySteps)) {
            int firstMeasuredStep = stepCount + delaySteps;
            for (int step = 0; step < firstMeasuredStep + Math.max(delaySteps + 3, stepCount / 2); step++) {
                for (int batch = 0; batch < batchCount; batch++) {
                    events.clear();
                    for (int event = 0; event < batchEvents; event++) {
                        addEvent(events, schema, rate);
                    }
                    trainer.trainBatch(events, step < firstMeasuredStep ? (_, _) -> {} : monitor);
                }
                trainer.advanceSteps(1);
            }
        }

        assertThat(monitor.getQuality(0).meanPrediction()).isCloseTo(rate, withinPercentage(20));
    }

    @Test
    void aFirstBatchOfSkipsLowersItsClipAndNotOnlyTheBaseRate() {
        try (var trainer = new TestTrainer(0)) {
            trainer.trainSteps(1, events -> {
                for (int user = 0; user < 500; user++) {
                    events.add(new long[] {user, 1, 1, 1}, false);
                }
            });

            assertThat(trainer.scoreEvent(999, 1, 1, 1)).isLessThan(trainer.scoreEvent(999, 2, 2, 2) - 0.1f);
        }
    }

    /** The first objective's positives are evenly spaced, so that their count adds no noise. */
    private void addEvent(EventBatch events, Schema schema, double rate) {
        long clip = random.nextInt(5000);
        long[] ids = {random.nextInt(20_000), clip, clip % 1500, clip % 40};
        for (int feature = 0; feature < schema.getFeatureCount(); feature++) {
            events.addId(feature, feature < ids.length ? ids[feature] : WideSchemas.drawNoiseId(feature, random));
        }
        long label = Math.round((eventIndex + 1) * rate) - Math.round(eventIndex * rate);
        eventIndex++;
        boolean isFinished = schema.getObjectiveCount() > 1 && random.nextDouble() < 0.3;
        events.finishEvent((int) label | (isFinished ? 2 : 0), 0, 1);
    }
}
