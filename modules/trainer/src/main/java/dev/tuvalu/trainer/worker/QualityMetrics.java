package dev.tuvalu.trainer.worker;

import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.learning.LabelChangeDetector;
import dev.tuvalu.model.learning.LabelChangeDetector.Measure;
import dev.tuvalu.model.learning.PredictionRecorder;
import dev.tuvalu.model.learning.Quality;
import dev.tuvalu.model.learning.QualityMonitor;
import dev.tuvalu.trainer.proto.RestoreState;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntToDoubleFunction;
import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** The quality of the current model on the recent events of one node's workers. Thread-safe. */
public final class QualityMetrics {
    private static final long WINDOW_EVENTS = 200_000;

    private final QualityMonitor monitor;

    /** Partitions can have different sources, so each has its own baseline, which a failover of the others leaves intact. */
    private final Map<Integer, LabelChangeDetector> detectors = new ConcurrentHashMap<>();

    private final AtomicReference<RestoreState> restoreState = new AtomicReference<>(RestoreState.getDefaultInstance());

    private final List<Gauge> gauges = new ArrayList<>();
    private List<String> objectives = List.of();

    public QualityMetrics(Schema schema) {

        this.monitor = new QualityMonitor(schema.getObjectiveCount(), WINDOW_EVENTS);
    }

    /** Replaces the gauges if the objectives have changed. Called on the control loop. */
    public void registerGauges(MeterRegistry registry, List<String> newObjectives) {
        if (!gauges.isEmpty() && objectives.equals(newObjectives)) {
            return;
        }
        gauges.forEach(registry::remove);
        gauges.clear();
        objectives = newObjectives;
        registerGauge(registry, "tuvalu.model.auc", "AUC", Quality::auc);
        registerGauge(registry, "tuvalu.model.log.loss", "Log loss", Quality::logLoss);
        registerGauge(registry, "tuvalu.model.mean.prediction", "Mean prediction", Quality::meanPrediction);
        registerGauge(registry, "tuvalu.model.positive.ratio", "Mean label", Quality::positiveRate);
        registerGauge(registry, "tuvalu.model.rmse", "Root mean squared error", Quality::rmse);
        for (Measure measure : Measure.values()) {
            registerByObjective(
                    registry,
                    "tuvalu.model.change.factor",
                    "The factor of a sudden change in this node's events within the last 10 minutes; otherwise 1",
                    Tags.of("measure", EnumNames.formatName(measure)),
                    objective -> getChangeFactor(objective, measure));
        }
    }

    /** Called when the node has no worker left, and so can no longer learn of a restore. */
    public void clear() {
        monitor.clear();
    }

    /** Called after the partition's worker has stopped. */
    public void removePartition(int partition) {
        detectors.remove(partition);
    }

    PredictionRecorder createRecorder(int partition, LongSupplier clock) {
        LabelChangeDetector detector = detectors.computeIfAbsent(partition, _ -> new LabelChangeDetector(clock));
        return (probabilities, labels) -> {
            monitor.recordPredictions(probabilities, labels);
            detector.recordPredictions(probabilities, labels);
        };
    }

    /** Forgets the predictions of the replaced model, and then those that were made from a mixture of both. */
    void observeRestoreState(RestoreState state) {
        if (!restoreState.getAndSet(state).equals(state)) {
            monitor.clear();
            detectors.values().forEach(LabelChangeDetector::clear);
        }
    }

    private double getChangeFactor(int objective, Measure measure) {
        return detectors.values().stream()
                .map(detector -> detector.getChangeFactor(objective, measure))
                .max(Comparator.comparingDouble(factor -> Math.abs(Math.log(factor))))
                .orElse(1.0);
    }

    private void registerGauge(
            MeterRegistry registry, String name, String measure, ToDoubleFunction<Quality> getValue) {
        registerByObjective(
                registry,
                name,
                measure + " of this node's recent events, each predicted before it was trained",
                Tags.empty(),
                objective -> getValue.applyAsDouble(monitor.getQuality(objective)));
    }

    private void registerByObjective(
            MeterRegistry registry, String name, String description, Tags tags, IntToDoubleFunction getValue) {
        IntStream.range(0, Math.max(1, objectives.size()))
                .mapToObj(objective -> Gauge.builder(name, () -> getValue.applyAsDouble(objective))
                        .tags(objectives.isEmpty() ? tags : tags.and("objective", objectives.get(objective)))
                        .description(description)
                        .register(registry))
                .forEach(gauges::add);
    }
}
