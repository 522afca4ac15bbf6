package dev.tuvalu.trainer.worker;

import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.learning.Quality;
import dev.tuvalu.model.learning.QualityMonitor;
import dev.tuvalu.trainer.proto.RestoreState;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** The quality of the current model on the recent events of one node's workers. Thread-safe. */
public final class QualityMetrics {
    private static final long WINDOW_EVENTS = 200_000;

    private final Schema schema;
    private final QualityMonitor monitor;
    private final AtomicReference<RestoreState> restoreState = new AtomicReference<>(RestoreState.getDefaultInstance());

    public QualityMetrics(Schema schema) {
        this.schema = schema;
        this.monitor = new QualityMonitor(schema.getObjectiveCount(), WINDOW_EVENTS);
    }

    public void registerGauges(MeterRegistry registry) {
        registerGauge(registry, "tuvalu.model.auc", "AUC", Quality::auc);
        registerGauge(registry, "tuvalu.model.log.loss", "Log loss", Quality::logLoss);
        registerGauge(registry, "tuvalu.model.mean.prediction", "Mean prediction", Quality::meanPrediction);
        registerGauge(registry, "tuvalu.model.positive.ratio", "Mean label", Quality::positiveRate);
        registerGauge(registry, "tuvalu.model.rmse", "Root mean squared error", Quality::rmse);
    }

    /** Called when the node has no worker left, and so can no longer learn of a restore. */
    public void clear() {
        monitor.clear();
    }

    QualityMonitor getMonitor() {
        return monitor;
    }

    /** Forgets the predictions of the replaced model, and then those that were made from a mixture of both. */
    void observeRestoreState(RestoreState state) {
        if (!restoreState.getAndSet(state).equals(state)) {
            monitor.clear();
        }
    }

    private void registerGauge(
            MeterRegistry registry, String name, String measure, ToDoubleFunction<Quality> getValue) {
        List<String> objectives = schema.objectives();
        IntStream.range(0, schema.getObjectiveCount())
                .forEach(objective -> Gauge.builder(name, () -> getValue.applyAsDouble(monitor.getQuality(objective)))
                        .tags(objectives.isEmpty() ? Tags.empty() : Tags.of("objective", objectives.get(objective)))
                        .description(measure + " of this node's recent events, each predicted before it was trained")
                        .register(registry));
    }
}
