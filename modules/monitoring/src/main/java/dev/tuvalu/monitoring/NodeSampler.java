package dev.tuvalu.monitoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.Empty;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.runtime.FreshnessStage;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.monitoring.proto.NodeSample;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.CountAtBucket;
import io.micrometer.core.instrument.distribution.HistogramSnapshot;
import io.micrometer.core.instrument.search.Search;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Responds to a collector with this node's status and the meters that the status page plots. */
public final class NodeSampler {
    static final RpcMethod<Empty, NodeSample> GET_SAMPLE =
            new RpcMethod<>("GetSample", Empty.parser(), NodeSample.parser(), RpcMethod.TrafficClass.CONTROL);
    static final String TRAINED_EVENTS = "trained_events";

    /** Standbys record these too, but only a replica's measurements are part of freshness. */
    private static final Set<FreshnessStage> REPLICA_STAGES = Set.of(FreshnessStage.RELAY, FreshnessStage.APPLY);

    private NodeSampler() {}

    public static void registerHandler(NodeContext context, Supplier<StatusResponse> status) {
        context.transport()
                .register(
                        GET_SAMPLE,
                        _ -> CompletableFuture.supplyAsync(
                                () -> createSample(context.metrics(), status.get()),
                                context.getModelLoops().getLast()));
    }

    private static NodeSample createSample(MeterRegistry registry, StatusResponse status) {
        Search scoring = registry.find("tuvalu.api.request.duration").tag("operation", "score");

        var sample = NodeSample.newBuilder()
                .setStatus(status)
                .putCounters("acknowledged_events", sumCounters(registry.find("tuvalu.ingest.events")))
                .putCounters(TRAINED_EVENTS, sumCounters(registry.find("tuvalu.worker.events")))
                .putCounters(
                        "requests",
                        scoring.timers().stream().mapToDouble(Timer::count).sum())
                .putAllAucs(readObjectiveGauges(registry.find("tuvalu.model.auc")))
                .putAllLogLosses(readObjectiveGauges(registry.find("tuvalu.model.log.loss")))
                .setResidentBytes((long) readGauge(registry.find("process.resident.memory")));
        for (String operation : List.of("events", "score", "score_batch")) {
            sample.putCounters(
                    operation + "_errors",
                    sumCounters(registry.find("tuvalu.api.errors").tag("operation", operation)));
        }
        addHistogram(sample, "score", scoring);
        for (FreshnessStage stage : FreshnessStage.values()) {
            if (REPLICA_STAGES.contains(stage) == status.getRole().equals(EnumNames.formatName(Role.REPLICA))) {
                addHistogram(
                        sample,
                        stage.getLabel(),
                        registry.find("tuvalu.freshness.stage").tag("stage", stage.getLabel()));
            }
        }
        return sample.build();
    }

    private static void addHistogram(NodeSample.Builder sample, String key, Search search) {
        Timer timer = search.timer();
        if (timer == null) {
            return;
        }
        HistogramSnapshot snapshot = timer.takeSnapshot();
        var histogram = NodeSample.Histogram.newBuilder().setSumMs(snapshot.total(MILLISECONDS));
        for (CountAtBucket bucket : snapshot.histogramCounts()) {
            histogram.addCumulativeCounts((long) bucket.count());
        }
        sample.putHistograms(
                key, histogram.addCumulativeCounts(snapshot.count()).build());
    }

    static double sumCounters(Search search) {
        return search.counters().stream().mapToDouble(Counter::count).sum();
    }

    private static Map<String, Double> readObjectiveGauges(Search search) {
        return search.gauges().stream()
                .collect(Collectors.toMap(
                        gauge -> Objects.requireNonNullElse(gauge.getId().getTag("objective"), ""), Gauge::value));
    }

    /** Returns NaN, which is 0 as an integer, when this node has no such gauge. */
    static double readGauge(Search search) {
        Gauge gauge = search.gauge();
        return gauge == null ? Double.NaN : gauge.value();
    }
}
