package dev.tuvalu.loadgen.report;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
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
        var clusterMonitor = new QualityMonitor();
        var hiddenMonitor = new QualityMonitor();
        for (String encodedLog : encodedLogs) {
            ByteBuffer input = ByteBuffer.wrap(Base64.getDecoder().decode(encodedLog));
            while (input.hasRemaining()) {
                float[] score = {input.getFloat()};
                float[] hiddenProbability = {input.getFloat()};
                byte[] label = {input.get()};
                clusterMonitor.recordPredictions(score, label, 1);
                hiddenMonitor.recordPredictions(hiddenProbability, label, 1);
            }
        }
        Quality cluster = clusterMonitor.getQuality();
        Quality hidden = hiddenMonitor.getQuality();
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
