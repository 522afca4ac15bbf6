package dev.tuvalu.model.learning;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CalibrationTest {
    /** These are predicted before any step is committed. */
    private static final int UNTRAINED_STEP_COUNT = 3;

    private static final int EVENT_COUNT = 90_000;
    private static final double POSITIVE_RATE = 0.05;

    @Test
    void anEmptyModelIsCalibratedAt100EventsAStep() {
        assertCalibrated(evaluateSteps(100));
    }

    @Test
    void anEmptyModelIsCalibratedAt5000EventsAStep() {
        assertCalibrated(evaluateSteps(5000));
    }

    @Test
    void anEmptyModelIsCalibratedAt1000And15000EventsAStep() {
        assertCalibrated(evaluateSteps(1000));
        assertCalibrated(evaluateSteps(15_000));
    }

    private static void assertCalibrated(Quality quality) {
        assertThat(quality.meanPrediction()).isCloseTo(quality.positiveRate(), withinPercentage(20));
    }

    private static Quality evaluateSteps(int stepEventCount) {
        var random = new SplittableRandom(1);
        try (Evaluator evaluator = TestTrainer.createEvaluator("")) {
            for (int step = 0; step < EVENT_COUNT / stepEventCount; step++) {
                if (step == UNTRAINED_STEP_COUNT) {
                    evaluator.resetQuality();
                }
                for (int event = 0; event < stepEventCount; event++) {
                    long clip = random.nextInt(5000);
                    long[] ids = {random.nextInt(20_000), clip, clip % 1500, clip % 40};
                    evaluator.addEvent(ids, random.nextDouble() < POSITIVE_RATE, step * 10L);
                }
            }
            return evaluator.finish().getFirst();
        }
    }
}
