package dev.tuvalu.ingest.partition;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.FreshnessStage;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/** The meters of one ingest node. Thread-safe. */
public final class IngestMetrics {
    /** The budget that made a node refuse a batch. */
    public enum Refusal {
        PENDING("the node's unacknowledged bytes reached ingest.max_pending"),
        DISK("the storage nodes are short of disk space"),
        BACKLOG("the partition's untrained bytes reached its quota of ingest.max_backlog"),
        FINGERPRINTS(
                "the partition's batches within the retry horizon reached its quota of ingest.max_fingerprints (at most what the heap holds; the last tenth is for batches of 100 events or more)");

        private final String description;

        Refusal(String description) {
            this.description = description;
        }
    }

    private final MeterRegistry registry;
    private final Counter events;
    private final Counter duplicates;
    private final Map<Refusal, Counter> refusals = new EnumMap<>(Refusal.class);
    private final Timer logStage;

    public IngestMetrics(MeterRegistry registry) {
        this.registry = registry;
        events = Counter.builder("tuvalu.ingest.events")
                .description("Events committed to the partitions that this node leads")
                .register(registry);
        duplicates = Counter.builder("tuvalu.ingest.duplicates")
                .description("Batches recognized as retries of an earlier batch")
                .register(registry);
        for (Refusal refusal : Refusal.values()) {
            refusals.put(
                    refusal,
                    Counter.builder("tuvalu.ingest.refusals")
                            .description("Batches refused because a budget was exhausted")
                            .tag("reason", refusal.name().toLowerCase(Locale.ROOT))
                            .register(registry));
        }
        logStage = FreshnessStage.LOG.createTimer(registry);
    }

    public void registerGauges(List<Partition> partitions) {
        Gauge.builder("tuvalu.ingest.backlog", () -> sumBacklogs(partitions))
                .description("Size of the acknowledged but untrained events of the partitions that this node leads")
                .baseUnit("bytes")
                .register(registry);
        Gauge.builder("tuvalu.ingest.fingerprints", () -> sumProgress(partitions, Partition.Progress::fingerprintCount))
                .description("Batches that this node remembers for deduplication")
                .register(registry);
    }

    /** Records one batch and the time from its arrival at the leader to its commit. */
    void recordCommit(int eventCount, long latencyNanos) {
        events.increment(eventCount);
        logStage.record(latencyNanos, TimeUnit.NANOSECONDS);
    }

    void recordDuplicate() {
        duplicates.increment();
    }

    /** Counts a refusal and returns the error for the caller. */
    public TuvaluException recordRefusal(Refusal refusal, int partition, long limit) {
        Objects.requireNonNull(refusals.get(refusal)).increment();
        return new TuvaluException(
                ErrorCode.OVERLOADED,
                "Batch refused because " + refusal.description + ": partition=" + partition + ", limit=" + limit);
    }

    public TuvaluException recordDiskRefusal(String details) {
        Objects.requireNonNull(refusals.get(Refusal.DISK)).increment();
        return new TuvaluException(ErrorCode.OVERLOADED, "Batch refused. " + details);
    }

    /** Returns NaN if the backlog of an assigned partition is unknown. */
    private static double sumBacklogs(List<Partition> partitions) {
        return partitions.stream()
                .map(Partition::getProgress)
                .filter(progress -> progress.state() != Partition.State.UNASSIGNED)
                .mapToDouble(progress -> progress.backlogBytes().isPresent()
                        ? (double) progress.backlogBytes().getAsLong()
                        : Double.NaN)
                .sum();
    }

    private static long sumProgress(List<Partition> partitions, ToLongFunction<Partition.Progress> getValue) {
        return partitions.stream()
                .map(Partition::getProgress)
                .mapToLong(getValue)
                .sum();
    }
}
