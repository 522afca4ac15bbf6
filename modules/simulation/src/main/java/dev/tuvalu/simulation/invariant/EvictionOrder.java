package dev.tuvalu.simulation.invariant;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import dev.tuvalu.simulation.history.CommittedBatch;
import dev.tuvalu.simulation.history.CommittedStep;
import dev.tuvalu.simulation.history.RowKey;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Verifies that one shard evicts its longest-idle rows, by the shard clock, from memory and disks alike: each is among the oldest 3%. Of the
 * rows of one step, those with fewer events go first.
 */
final class EvictionOrder {
    private record Rank(long updateMillis, long eventCount) {}

    private static final Comparator<Rank> RANK_ORDER =
            Comparator.comparingLong(Rank::updateMillis).thenComparingLong(Rank::eventCount);

    /** The owner samples at least this many rows, so its choice among fewer is exact. */
    private static final int MAX_EXACT_ROW_COUNT = 256;

    private static final double MAX_OLDER_FRACTION = 0.03;

    private final Map<RowKey, Rank> ranksByKey = new HashMap<>();

    /** {@code unwrittenKeys} are the new rows that the step's operation has evicted in place of stored ones. */
    void checkStep(CommittedStep step, List<RowKey> evictedKeys, List<RowKey> unwrittenKeys) {
        Map<RowKey, Long> idleMillisByKey = collectIdleMillis(step);
        Optional<Rank> highestEvicted = Stream.concat(
                        evictedKeys.stream().map(key -> requireNonNull(ranksByKey.get(key))),
                        unwrittenKeys.stream()
                                .map(key -> new Rank(
                                        step.clockMillis() - requireNonNull(idleMillisByKey.get(key)), Long.MAX_VALUE)))
                .max(RANK_ORDER);
        step.changes().forEach(change -> ranksByKey.remove(change.key()));
        if (highestEvicted.isPresent()) {
            long eligibleCount = (long) ranksByKey.size() + evictedKeys.size();
            long olderCount = ranksByKey.values().stream()
                    .filter(rank -> RANK_ORDER.compare(rank, highestEvicted.get()) < 0)
                    .count();
            verify(
                    olderCount <= (eligibleCount <= MAX_EXACT_ROW_COUNT ? 0 : MAX_OLDER_FRACTION * eligibleCount),
                    "An eviction kept olderCount=%s of eligibleCount=%s rows: shard=%s, version=%s",
                    olderCount,
                    eligibleCount,
                    step.shard(),
                    step.version());
        }
        recordUpdates(step, idleMillisByKey);
    }

    private static Map<RowKey, Long> collectIdleMillis(CommittedStep step) {
        Map<RowKey, Long> idleMillisByKey = new HashMap<>();
        for (CommittedBatch batch : step.batches()) {
            var rows = batch.operation().getWrittenRows();
            List<RowKey> keys = RowKey.listKeys(rows.getKeys());
            for (int index = 0; index < keys.size(); index++) {
                idleMillisByKey.put(keys.get(index), rows.getIdleMillis(index));
            }
        }
        return idleMillisByKey;
    }

    private void recordUpdates(CommittedStep step, Map<RowKey, Long> idleMillisByKey) {
        step.changes().stream()
                .filter(change -> change.after().isPresent())
                .forEach(change -> ranksByKey.put(
                        change.key(),
                        new Rank(
                                step.clockMillis() - idleMillisByKey.getOrDefault(change.key(), 0L),
                                change.after().eventCount())));
    }
}
