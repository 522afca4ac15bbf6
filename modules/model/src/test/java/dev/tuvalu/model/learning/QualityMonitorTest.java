package dev.tuvalu.model.learning;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tuvalu.core.data.EventLabels;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class QualityMonitorTest {
    @ParameterizedTest
    @ValueSource(doubles = {-6, 0, 6})
    void matchesExactAucAndLogLoss(double meanLogit) {
        var random = new Random(1);
        var probabilities = new float[4001];
        var labels = new byte[probabilities.length];
        double lossSum = 0;
        for (int event = 0; event < labels.length; event++) {
            labels[event] = (byte) random.nextInt(2);
            probabilities[event] = (float) (1 / (1 + Math.exp(-meanLogit - labels[event] - random.nextGaussian())));
            lossSum -= Math.log(labels[event] == 1 ? probabilities[event] : 1 - probabilities[event]);
        }
        long pairCount = 0;
        long orderedPairCount = 0;
        for (int positive = 0; positive < labels.length; positive++) {
            for (int negative = 0; negative < labels.length; negative++) {
                if (labels[positive] > labels[negative]) {
                    pairCount++;
                    orderedPairCount += probabilities[positive] > probabilities[negative] ? 1 : 0;
                }
            }
        }
        var monitor = new QualityMonitor(1);

        recordPredictions(monitor, probabilities, labels);

        assertThat(monitor.getQuality(0).auc()).isCloseTo((double) orderedPairCount / pairCount, within(1e-4));
        assertThat(monitor.getQuality(0).logLoss()).isCloseTo(lossSum / labels.length, within(1e-6));
    }

    @Test
    void hasFiniteLossForCertainPredictionsAndNoAucForOneLabel() {
        var monitor = new QualityMonitor(1);

        recordPredictions(monitor, new float[] {0, 1}, new byte[] {1, 1});

        assertThat(monitor.getQuality(0).logLoss()).isFinite();
        assertThat(monitor.getQuality(0).auc()).isNaN();
    }

    @Test
    void windowForgetsOldEvents() {
        var monitor = new QualityMonitor(1, 10);
        for (int batch = 0; batch < 1000; batch++) {
            recordPredictions(monitor, new float[] {0.2f, 0.8f}, batch < 950 ? new byte[] {0, 1} : new byte[] {1, 0});
        }

        assertThat(monitor.getQuality(0).auc()).isLessThan(0.01);
        assertThat(monitor.getQuality(0).eventCount()).isEqualTo(2000);
    }

    @Test
    void countsEventsByWeightAndOnlyForObjectivesWithLabels() {
        var labels = new EventLabels();
        labels.add(0b11, 0b00, 1);
        labels.add(0b00, 0b00, 3);
        labels.add(0b00, 0b10, 1);
        var monitor = new QualityMonitor(2);
        monitor.recordPredictions(new float[][] {{0.5f, 0.25f, 0.75f}, {0.5f, 0.75f, 0.25f}}, labels);

        assertThat(monitor.getQuality(0).auc()).isEqualTo(0.75);
        assertThat(monitor.getQuality(0).logLoss())
                .isCloseTo(-Math.log(0.5 * Math.pow(0.75, 3) * 0.25) / 5, within(1e-6));
        assertThat(monitor.getQuality(1).auc()).isZero();
        assertThat(monitor.getQuality(1).eventCount()).isEqualTo(2);
        assertThat(monitor.getQuality(1).positiveRate()).isEqualTo(0.25);
    }

    @Test
    void countsAPairOfFractionsByTheirDifference() {
        var labels = new EventLabels();
        for (float label : new float[] {0, 0.5f, 0.25f, 1}) {
            labels.add(false);
            labels.setLabel(labels.getSize() - 1, 0, label);
        }
        var monitor = new QualityMonitor(1);

        monitor.recordPredictions(new float[][] {{0.125f, 0.25f, 0.5f, 0.75f}}, labels);

        // The differences sum to 3.25, and one pair with 0.25 is in the wrong order.
        assertThat(monitor.getQuality(0).auc()).isCloseTo(3 / 3.25, within(1e-9));
        assertThat(monitor.getQuality(0).rmse()).isCloseTo(Math.sqrt((0.015625 + 3 * 0.0625) / 4), within(1e-9));
    }

    @ParameterizedTest(name = "late share {0}")
    @CsvSource({"0.78, true", "0.99, false", "1, false"})
    void measuresLateLabelsAsThoseOfTheirEarlierEventsOrReportsNaN(double lateShare, boolean isMeasurable) {
        var random = new Random(1);
        var expected = new QualityMonitor(1);
        var actual = new QualityMonitor(1);
        for (int event = 0; event < 100_000; event++) {
            float probability = random.nextFloat(0.05f, 0.7f);
            boolean positive = random.nextFloat() < probability;
            boolean isLate = positive && random.nextDouble() < lateShare;
            recordPredictions(expected, new float[] {probability}, new byte[] {(byte) (positive ? 1 : 0)});
            var labels = new EventLabels();
            labels.add(positive && !isLate);
            if (isLate) {
                labels.add(true);
                labels.markAsLate(1);
            }
            actual.recordPredictions(new float[][] {{probability, 0.7f * probability}}, labels);
        }

        Quality truth = expected.getQuality(0);
        assertThat(actual.getQuality(0))
                .usingRecursiveComparison()
                .withEqualsForType(
                        (first, second) -> first.equals(second) || Math.abs(first - second) < 0.006, Double.class)
                .isEqualTo(
                        isMeasurable
                                ? truth
                                : new Quality(
                                        truth.eventCount(),
                                        Double.NaN,
                                        Double.NaN,
                                        Double.NaN,
                                        truth.meanPrediction(),
                                        truth.positiveRate()));
    }

    @Test
    void hasNoResultsFromLateLabelsAlone() {
        var labels = new EventLabels();
        labels.add(true);
        labels.markAsLate(0);
        var monitor = new QualityMonitor(1);

        monitor.recordPredictions(new float[][] {{0.5f}}, labels);

        assertThat(monitor.getQuality(0))
                .isEqualTo(new Quality(0, Double.NaN, Double.NaN, Double.NaN, Double.NaN, Double.NaN));
    }

    private static void recordPredictions(QualityMonitor monitor, float[] probabilities, byte[] labelValues) {
        var labels = new EventLabels();
        for (byte label : labelValues) {
            labels.add(label == 1);
        }
        monitor.recordPredictions(new float[][] {probabilities}, labels);
    }
}
