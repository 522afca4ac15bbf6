package dev.tuvalu.loadgen.report;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import dev.tuvalu.core.data.EventLabels;
import dev.tuvalu.model.learning.Quality;
import dev.tuvalu.model.learning.QualityMonitor;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sampled predictions. The encoding is Base64 of one big-endian record per event: float32 score of the cluster, float32
 * probability of the hidden model, int8 label.
 */
public final class PredictionLog {
    private final ByteArrayDataOutput output = ByteStreams.newDataOutput();

    /**
     * The cluster's predict-then-learn results beside those of the hidden model; null where they are undefined.
     *
     * @param events the sampled events of the timed interval
     * @param earlierEvents all events that the cluster had received before the timed interval
     */
    public record Summary(
            long events,
            long earlierEvents,
            @Nullable Double auc,
            @Nullable Double logLoss,
            @Nullable Double hiddenModelAuc,
            @Nullable Double hiddenModelLogLoss) {}

    public synchronized void addPrediction(float score, float hiddenProbability, boolean positive) {
        output.writeFloat(score);
        output.writeFloat(hiddenProbability);
        output.writeBoolean(positive);
    }

    public synchronized String encodePredictions() {
        return Base64.getEncoder().encodeToString(output.toByteArray());
    }

    static Summary summarizePredictions(List<String> encodedLogs, long earlierEventCount) {
        // The hidden model is recorded as a second objective with the same labels.
        var monitor = new QualityMonitor(2);
        var labels = new EventLabels();
        for (String encodedLog : encodedLogs) {
            ByteBuffer input = ByteBuffer.wrap(Base64.getDecoder().decode(encodedLog));
            while (input.hasRemaining()) {
                float[][] probabilities = {{input.getFloat()}, {input.getFloat()}};
                labels.clear();
                labels.add(input.get() * 0b11, 0, 1);
                monitor.recordPredictions(probabilities, labels);
            }
        }
        Quality cluster = monitor.getQuality(0);
        Quality hidden = monitor.getQuality(1);
        return new Summary(
                cluster.eventCount(),
                earlierEventCount,
                replaceNaN(cluster.auc()),
                replaceNaN(cluster.logLoss()),
                replaceNaN(hidden.auc()),
                replaceNaN(hidden.logLoss()));
    }

    private static @Nullable Double replaceNaN(double value) {
        return Double.isNaN(value) ? null : value;
    }
}
