package dev.tuvalu.model.learning;

import static dev.tuvalu.model.learning.LabelChangeDetector.Measure.CALIBRATION;
import static dev.tuvalu.model.learning.LabelChangeDetector.Measure.LABEL_RATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tuvalu.core.data.EventLabels;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeded streams of one partition, in ten batches per second. */
class LabelChangeDetectorTest {
    private static final int TICKS_PER_SECOND = 10;
    private static final int SECONDS_PER_DAY = 86_400;

    private final SplittableRandom random = new SplittableRandom(1);
    private long tick;
    private final LabelChangeDetector detector =
            new LabelChangeDetector(() -> TimeUnit.SECONDS.toNanos(tick) / TICKS_PER_SECOND);

    // The parameters of the stream.
    private double eventsPerSecond = 300;
    private DoubleSupplier labelRate = () -> 0.3;
    private DoubleSupplier prediction = () -> labelRate.getAsDouble();
    private double lateShare;
    private double meanLateSeconds = 60;
    private int lateIntervalTicks = 1;
    private float negativeWeight = 1;

    private double undeliveredLateCount;
    private double dueLateCount;

    @ParameterizedTest(name = "{0} events/s, the rate {1} becomes {2} after {3} s")
    @CsvSource({
        "300, 0.3, 0.21, 4001",
        "300, 0.3, 0.42, 3991",
        "1000, 0.3, 0.21, 31",
        "5, 0.3, 0, 614",
        "5, 0.3, 1, 629",
        "3000, 0.001, 0.003, 900",
        "100, 0, 0.05, 300"
    })
    void reportsAChangedRateWithinTwoMinutes(double eventRate, double earlierRate, double laterRate, int seconds) {
        eventsPerSecond = eventRate;
        labelRate = () -> earlierRate;
        prediction = () -> Math.max(1e-6, labelRate.getAsDouble());
        assertQuietFor(seconds);

        labelRate = () -> laterRate;
        runFor(110);

        double factor = detector.getChangeFactor(0, LABEL_RATE);
        assertThat(laterRate > earlierRate ? factor : 1 / factor).isGreaterThan(1.15);
        assertThat(detector.getChangeFactor(0, CALIBRATION)).isOne();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.2, 0.45})
    void reportsChangedPredictionsUntilTheyHaveRecoveredForTenMinutes(double laterPrediction) {
        assertQuietFor(600);

        prediction = () -> laterPrediction;
        runFor(110);

        assertThat(detector.getChangeFactor(0, CALIBRATION)).isCloseTo(0.3 / laterPrediction, withinPercentage(10));
        assertThat(detector.getChangeFactor(0, LABEL_RATE)).isOne();
        prediction = labelRate;
        runFor(540);
        assertThat(detector.getChangeFactor(0, CALIBRATION)).isNotEqualTo(1);
        runFor(90);
        assertQuietFor(4000);
    }

    @Test
    void reportsLateLabelsThatStopArriving() {
        lateShare = 0.78;
        assertQuietFor(4500);

        lateIntervalTicks = Integer.MAX_VALUE;
        runFor(110);

        assertThat(detector.getChangeFactor(0, LABEL_RATE)).isCloseTo(0.22, withinPercentage(10));
    }

    @ParameterizedTest(name = "{0} events/s with the mean rate {1}, and the weight {2} for negatives")
    @CsvSource({"200, 0.3, 1", "0.05, 0.3, 1", "2, 0.3, 1", "2, 0.001, 1", "100, 0.0001, 1", "20, 0.3, 30"})
    void staysQuietUnderDailyDrift(double meanEventRate, double meanLabelRate, float weight) {
        negativeWeight = weight;
        labelRate = () -> meanLabelRate * (1 + 0.5 * Math.sin(2 * Math.PI * tick / TICKS_PER_SECOND / SECONDS_PER_DAY));
        prediction = () -> labelRate.getAsDouble() / (labelRate.getAsDouble() + weight * (1 - labelRate.getAsDouble()));
        for (int minute = 0; minute < SECONDS_PER_DAY / 60; minute++) {
            eventsPerSecond = meanEventRate * (1 + 0.9 * Math.cos(2 * Math.PI * minute * 60 / SECONDS_PER_DAY));
            assertQuietFor(60);
        }
    }

    @ParameterizedTest(name = "the share {0} is late by {1} s, and is sent every {2} s")
    @CsvSource({"0.78, 60, 0.1", "1, 60, 0.1", "1, 1800, 0.1", "0.78, 60, 45", "0.78, 60, 300", "1, 10, 900"})
    void staysQuietWithLateLabels(double share, double delaySeconds, double intervalSeconds) {
        eventsPerSecond = 1000;
        lateShare = share;
        meanLateSeconds = delaySeconds;
        lateIntervalTicks = (int) Math.round(intervalSeconds * TICKS_PER_SECOND);

        assertQuietFor(7200);
    }

    @Test
    void staysQuietWhileANewModelConverges() {
        labelRate = () -> 0.02;
        prediction = () -> tick < 300 * TICKS_PER_SECOND ? 0.5 : 0.02;

        assertQuietFor(900);
    }

    @Test
    void staysQuietAcrossAnOutageAndItsBacklog() {
        for (double eventRate : new double[] {300, 0, 30_000, 300}) {
            eventsPerSecond = eventRate;
            assertQuietFor(200);
        }
    }

    private void assertQuietFor(int seconds) {
        for (int elapsed = 0; elapsed < seconds; elapsed++) {
            runFor(1);
            if (detector.getChangeFactor(0, LABEL_RATE) != 1 || detector.getChangeFactor(0, CALIBRATION) != 1) {
                throw new AssertionError("At tick=%d, labelRateFactor=%f and calibrationFactor=%f; expected 1"
                        .formatted(
                                tick,
                                detector.getChangeFactor(0, LABEL_RATE),
                                detector.getChangeFactor(0, CALIBRATION)));
            }
        }
    }

    private void runFor(int seconds) {
        var labels = new EventLabels();
        for (long endTick = tick + (long) seconds * TICKS_PER_SECOND; tick < endTick; tick++) {
            labels.clear();
            double rate = labelRate.getAsDouble();
            for (int count = (int) (eventsPerSecond / TICKS_PER_SECOND + random.nextDouble()); count > 0; count--) {
                boolean isPositive = random.nextDouble() < rate;
                boolean isLate = isPositive && random.nextDouble() < lateShare;
                undeliveredLateCount += isLate ? 1 : 0;
                labels.add(isPositive && !isLate ? 1 : 0, 0, isPositive ? 1 : negativeWeight);
            }
            double dueCount = undeliveredLateCount / (meanLateSeconds * TICKS_PER_SECOND);
            undeliveredLateCount -= dueCount;
            for (dueLateCount += dueCount; tick % lateIntervalTicks == 0 && dueLateCount >= 1; dueLateCount--) {
                labels.add(true);
                labels.markAsLate(labels.getSize() - 1);
            }
            var probabilities = new float[labels.getSize()];
            Arrays.fill(probabilities, (float) prediction.getAsDouble());
            detector.recordPredictions(new float[][] {probabilities}, labels);
        }
    }
}
