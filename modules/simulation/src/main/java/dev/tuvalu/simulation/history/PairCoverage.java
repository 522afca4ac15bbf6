package dev.tuvalu.simulation.history;

import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.data.Schema;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/** The pairs of mechanisms that took effect within {@link #MAX_INTERVAL} of each other. */
public final class PairCoverage {
    private static final Duration MAX_INTERVAL = Duration.ofMillis(100);

    public enum Mechanism {
        SPLIT_ENTRY,
        EVICTION,
        EXPIRY,
        RESTORE,
        IMPORT,
        DELETION,
        SOURCE,
        SCORER,
        PROMOTION,
        LIST
    }

    private final LongSupplier clockNanos;
    private final Map<Mechanism, Long> latestNanos = new EnumMap<>(Mechanism.class);
    private final Set<Set<Mechanism>> pairs = new HashSet<>();

    PairCoverage(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
    }

    public void recordIf(boolean hasTakenEffect, Mechanism mechanism) {
        if (hasTakenEffect) {
            long nowNanos = clockNanos.getAsLong();
            latestNanos.put(mechanism, nowNanos);
            latestNanos.forEach((other, nanos) -> {
                if (other != mechanism && nowNanos - nanos <= MAX_INTERVAL.toNanos()) {
                    pairs.add(Set.of(mechanism, other));
                }
            });
        }
    }

    public Set<Set<Mechanism>> getPairs() {
        return Set.copyOf(pairs);
    }

    void recordStep(Schema schema, CommittedStep step) {
        boolean changesRows =
                step.changes().stream().anyMatch(change -> !change.before().equals(change.after()));
        boolean hasLists = schema.features().stream().anyMatch(feature -> feature.getMaxIdCount() > 1);
        for (CommittedBatch batch : changesRows ? step.batches() : List.<CommittedBatch>of()) {
            int eventCount = batch.events().getSize();
            RowOperation operation = batch.operation();
            recordIf(eventCount > 0 && eventCount < batch.stored().getLabels().size(), Mechanism.SPLIT_ENTRY);
            recordIf(eventCount > 0 && batch.hasSource(), Mechanism.SOURCE);
            recordIf(eventCount > 0 && hasLists, Mechanism.LIST);
            recordIf(operation.getRestoreId() != 0, Mechanism.RESTORE);
            recordIf(operation.getRestoreId() == 0 && operation.hasWrittenRows(), Mechanism.IMPORT);
            recordIf(operation.hasDeletedKeys(), Mechanism.DELETION);
        }
    }
}
