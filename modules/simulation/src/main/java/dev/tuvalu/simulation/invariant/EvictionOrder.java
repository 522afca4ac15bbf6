package dev.tuvalu.simulation.invariant;

import static com.google.common.base.Verify.verify;

import dev.tuvalu.simulation.history.CommittedBatch;
import dev.tuvalu.simulation.history.CommittedStep;
import dev.tuvalu.simulation.history.RowKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Verifies that one shard evicts its longest-idle rows, by the shard clock, as far as sampling allows. */
final class EvictionOrder {
    /** The owner samples at least this many rows, so its choice among fewer is exact. */
    private static final int MAX_EXACT_ROW_COUNT = 256;

    /** The oldest 3% of a sample reach beyond this fraction of all rows with a probability below 1e-9. */
    private static final double MAX_OLDER_FRACTION = 0.15;

    private final Map<RowKey, Long> updateMillisByKey = new HashMap<>();

    /** Dormant rows are evicted first, and segment by segment, which gives no order within the shard. */
    private boolean hasUsedDisk;

    void checkStep(CommittedStep step, List<RowKey> evictedKeys) {
        hasUsedDisk |= step.changesDormantRows();
        long latestEvictedMillis =
                evictedKeys.stream().mapToLong(updateMillisByKey::get).max().orElse(Long.MIN_VALUE);
        step.changes().forEach(change -> updateMillisByKey.remove(change.key()));
        if (!evictedKeys.isEmpty() && !hasUsedDisk) {
            long eligibleCount = (long) updateMillisByKey.size() + evictedKeys.size();
            long olderCount = updateMillisByKey.values().stream()
                    .filter(millis -> millis < latestEvictedMillis)
                    .count();
            verify(
                    olderCount <= (eligibleCount <= MAX_EXACT_ROW_COUNT ? 0 : MAX_OLDER_FRACTION * eligibleCount),
                    "An eviction kept olderCount=%s of eligibleCount=%s rows: shard=%s, version=%s",
                    olderCount,
                    eligibleCount,
                    step.shard(),
                    step.version());
        }
        recordUpdates(step);
    }

    private void recordUpdates(CommittedStep step) {
        Map<RowKey, Long> idleMillisByKey = new HashMap<>();
        for (CommittedBatch batch : step.batches()) {
            var rows = batch.operation().getWrittenRows();
            List<RowKey> keys = RowKey.listKeys(rows.getKeys());
            for (int index = 0; index < keys.size(); index++) {
                idleMillisByKey.put(keys.get(index), rows.getIdleMillis(index));
            }
        }
        step.changes().stream()
                .filter(change -> change.after().isPresent())
                .forEach(change -> updateMillisByKey.put(
                        change.key(), step.clockMillis() - idleMillisByKey.getOrDefault(change.key(), 0L)));
    }
}
