package dev.tuvalu.model.learning;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
        var monitor = new QualityMonitor();

        monitor.recordPredictions(probabilities, labels, labels.length);

        assertThat(monitor.getQuality().auc()).isCloseTo((double) orderedPairCount / pairCount, within(1e-4));
        assertThat(monitor.getQuality().logLoss()).isCloseTo(lossSum / labels.length, within(1e-6));
    }

    @Test
    void hasFiniteLossForCertainPredictionsAndNoAucForOneLabel() {
        var monitor = new QualityMonitor();

        monitor.recordPredictions(new float[] {0, 1}, new byte[] {1, 1}, 2);

        assertThat(monitor.getQuality().logLoss()).isFinite();
        assertThat(monitor.getQuality().auc()).isNaN();
    }

    @Test
    void windowForgetsOldEvents() {
        var monitor = new QualityMonitor(10);
        for (int batch = 0; batch < 1000; batch++) {
            monitor.recordPredictions(new float[] {0.2f, 0.8f}, batch < 950 ? new byte[] {0, 1} : new byte[] {1, 0}, 2);
        }

        assertThat(monitor.getQuality().auc()).isLessThan(0.01);
        assertThat(monitor.getQuality().eventCount()).isEqualTo(2000);
    }
}
