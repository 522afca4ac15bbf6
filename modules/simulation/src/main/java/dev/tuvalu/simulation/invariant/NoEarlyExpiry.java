package dev.tuvalu.simulation.invariant;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.v1.OperationState;
import dev.tuvalu.api.v1.RowValues;
import dev.tuvalu.simulation.SimulatedDisk;
import dev.tuvalu.simulation.history.CommittedBatch;
import dev.tuvalu.simulation.history.CommittedStep;
import dev.tuvalu.simulation.history.CommittedStep.RowChange;
import dev.tuvalu.simulation.history.History;
import dev.tuvalu.simulation.history.PairCoverage.Mechanism;
import dev.tuvalu.simulation.history.RowKey;
import dev.tuvalu.simulation.history.RowValue;
import dev.tuvalu.table.TableSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * A step removes a row only when more than its TTL has passed since its last event was logged, unless an operation deletes it or
 * the step leaves the shard at its row limit. There it evicts only long-idle rows, and no more than its new rows or
 * {@code table.max_rows} require. An operation evicts only if it allows eviction, and counts each row that it omits.
 */
final class NoEarlyExpiry implements Invariant {
    /** A summary has under 2 bytes per row, and the summaries may take over a fifth of {@code table.max_memory}. */
    private static final int MAX_MEMORY_PER_DORMANT_ROW = 10;

    private final History history;
    private final Map<Integer, OperationState> operationStatesByShard = new HashMap<>();
    private final long minMemoryCapacity;
    private final long minDiskCapacity;
    private final long maxShardRows;
    private final Map<Integer, EvictionOrder> evictionOrdersByShard = new HashMap<>();
    private final Multiset<Integer> rowCountsByShard = HashMultiset.create();
    private final Map<RowKey, List<Long>> loggedNanosByKey = new HashMap<>();
    private final Multiset<RowKey> trainedEventCounts = HashMultiset.create();

    /** The logged operations that a shard has not covered. It may already have deleted rows of their ranges. */
    private final Multimap<Integer, CommittedBatch> pendingOperationsByShard = LinkedListMultimap.create();

    private final Map<Fingerprint, Long> loggedNanosByOperation = new HashMap<>();

    /** For each row whose last change was by an operation: the earliest start of its idle time. */
    private final Map<RowKey, Long> writtenIdleSinceNanos = new HashMap<>();

    NoEarlyExpiry(History history) {
        this.history = history;
        var settings = TableSettings.fromConfig(history.getConfig());
        this.minMemoryCapacity = settings.maxMemoryBytes() == 0
                ? Long.MAX_VALUE
                : settings.createLayout(history.getSchema(), false).computeRowCapacity(0);
        this.minDiskCapacity = SimulatedDisk.isEnabled(history.getConfig())
                ? settings.maxMemoryBytes() / history.getSchema().shardCount() / MAX_MEMORY_PER_DORMANT_ROW
                : 0;
        this.maxShardRows = settings.getMaxShardRows(history.getSchema().shardCount());
    }

    @Override
    public void checkBatch(CommittedBatch batch) {
        if (batch.operation().getSerializedSize() > 0) {
            loggedNanosByOperation.put(batch.fingerprint(), history.getNanos());
            IntStream.range(0, history.getSchema().shardCount())
                    .forEach(shard -> pendingOperationsByShard.put(shard, batch));
        }
        for (RowKey key : batch.listEventKeys(history.getSchema(), history.getModelSettings())) {
            loggedNanosByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(history.getNanos());
        }
    }

    @Override
    public void checkUnloggedOperation(int shard, CommittedBatch batch) {
        loggedNanosByOperation.put(batch.fingerprint(), history.getNanos());
        pendingOperationsByShard.put(shard, batch);
    }

    @Override
    public void checkStep(CommittedStep step) {
        long minRowCapacity = minMemoryCapacity + (history.allowsUnusedDisks() ? 0 : minDiskCapacity);
        // A capacity only stops growth, whereas table.max_rows also shrinks a shard.
        long rowLimit = Math.min(
                maxShardRows,
                Longs.max(minRowCapacity, history.getMinRowCapacity(), rowCountsByShard.count(step.shard())));
        step.changes().stream()
                .filter(change -> change.after().isPresent())
                .forEach(_ -> rowCountsByShard.add(step.shard()));
        step.changes().stream()
                .filter(change -> change.before().isPresent())
                .forEach(_ -> rowCountsByShard.remove(step.shard()));
        boolean isFull = rowCountsByShard.count(step.shard()) >= rowLimit;
        boolean isOperationStep = step.changes().stream().anyMatch(change -> change.assignedValue() != null);
        boolean mayEvict = isFull
                && (!isOperationStep
                        || step.batches().stream()
                                .anyMatch(batch -> batch.operation().getAllowEviction()));
        checkUntrainedRows(step, rowLimit);
        List<RowKey> unwrittenKeys = checkOmittedRows(step, isFull);
        step.batches().forEach(batch -> recordCoveredOperation(step.shard(), batch));
        List<RowKey> evictedKeys = new ArrayList<>();
        for (RowChange change : step.changes()) {
            RowKey key = change.key();
            trainedEventCounts.add(key, change.coveredEventCount());
            if (change.coveredEventCount() > 0) {
                writtenIdleSinceNanos.remove(key);
            }
            if (!change.after().isPresent() && !isOmitted(change) && !isDeleted(step, change)) {
                Duration idleTime = Duration.ofNanos(history.getNanos() - getIdleSinceNanos(key));
                Duration ttl = history.getSchema().features().get(key.feature()).ttl();
                boolean isExpired = idleTime.compareTo(ttl) > 0;
                history.getCoverage().recordIf(!mayEvict, Mechanism.EXPIRY);
                if (!isExpired && change.before().isPresent()) {
                    evictedKeys.add(key);
                }
                verify(
                        mayEvict || isExpired,
                        "%s was removed after idleTime=%s; ttl=%s, rowCount=%s, rowLimit=%s",
                        key,
                        idleTime,
                        ttl,
                        rowCountsByShard.count(step.shard()),
                        rowLimit);
            }
        }
        history.getCoverage().recordIf(!evictedKeys.isEmpty(), Mechanism.EVICTION);
        evictionOrdersByShard
                .computeIfAbsent(step.shard(), _ -> new EvictionOrder())
                .checkStep(step, evictedKeys, unwrittenKeys);
    }

    /** A step omits a trained row only if its other trained rows fill the shard. */
    private static void checkUntrainedRows(CommittedStep step, long rowLimit) {
        List<RowChange> trained = step.changes().stream()
                .filter(change -> change.coveredEventCount() > 0 && change.assignedValue() == null)
                .toList();
        long keptCount =
                trained.stream().filter(change -> change.after().isPresent()).count();
        verify(
                keptCount == trained.size() || keptCount >= rowLimit,
                "A step kept %s of its %s trained rows; rowLimit=%s, shard=%s, version=%s",
                keptCount,
                trained.size(),
                rowLimit,
                step.shard(),
                step.version());
    }

    /**
     * An operation that allows eviction omits exactly its rows beyond the limit, and evicts its other unwritten rows, whose order
     * {@link EvictionOrder} verifies. Returns the unwritten rows if it has evicted any.
     */
    private List<RowKey> checkOmittedRows(CommittedStep step, boolean isFull) {
        List<RowKey> unwrittenKeys = step.changes().stream()
                .filter(NoEarlyExpiry::isOmitted)
                .map(RowChange::key)
                .toList();
        verify(
                isFull || unwrittenKeys.isEmpty(),
                "Rows were omitted below the row limit: shard=%s, version=%s",
                step.shard(),
                step.version());
        long expectedOmittedCount = unwrittenKeys.size();
        if (step.batches().stream().anyMatch(batch -> batch.operation().getAllowEviction())) {
            long writtenCount = step.changes().stream()
                    .filter(change -> change.assignedValue() != null
                            && change.assignedValue().isPresent())
                    .count();
            long rowLimit = Math.min(maxShardRows, rowCountsByShard.count(step.shard()));
            expectedOmittedCount = Math.clamp(writtenCount - rowLimit, 0, expectedOmittedCount);
        }
        OperationState previous =
                operationStatesByShard.getOrDefault(step.shard(), OperationState.getDefaultInstance());
        operationStatesByShard.put(step.shard(), step.operationState());
        long omittedCount = step.operationState().getOmittedRowCount() - previous.getOmittedRowCount();
        verify(
                omittedCount == expectedOmittedCount,
                "omitted_row_count rose by %s; expected %s: shard=%s, version=%s",
                omittedCount,
                expectedOmittedCount,
                step.shard(),
                step.version());
        if (omittedCount == unwrittenKeys.size()) {
            return List.of();
        }
        long evictedCount = step.operationState().getEvictedRowCount() - previous.getEvictedRowCount();
        long expectedEvictedCount = countEvictedRows(step) + unwrittenKeys.size() - omittedCount;
        verify(
                evictedCount == expectedEvictedCount,
                "evicted_row_count rose by %s; expected %s: shard=%s, version=%s",
                evictedCount,
                expectedEvictedCount,
                step.shard(),
                step.version());
        return unwrittenKeys;
    }

    /** Returns the number of stored rows that the step of an operation removes without deleting them. */
    private static long countEvictedRows(CommittedStep step) {
        return step.changes().stream()
                .filter(change -> change.before().isPresent() && !change.after().isPresent())
                .filter(change -> !RowValue.ABSENT.equals(change.assignedValue()))
                .filter(change -> step.batches().stream()
                        .noneMatch(batch -> change.key().isIn(batch.operation().getReplacedRange())))
                .count();
    }

    private static boolean isOmitted(RowChange change) {
        return change.assignedValue() != null
                && change.assignedValue().isPresent()
                && !change.after().isPresent();
    }

    private void recordCoveredOperation(int shard, CommittedBatch batch) {
        if (pendingOperationsByShard
                .get(shard)
                .removeIf(pending -> pending.fingerprint().equals(batch.fingerprint()))) {
            long loggedNanos = requireNonNull(loggedNanosByOperation.get(batch.fingerprint()));
            RowValues rows = batch.operation().getWrittenRows();
            List<RowKey> keys = RowKey.listKeys(rows.getKeys());
            for (int index = 0; index < keys.size(); index++) {
                if (keys.get(index).selectShard(history.getSchema()) == shard) {
                    writtenIdleSinceNanos.put(
                            keys.get(index), loggedNanos - TimeUnit.MILLISECONDS.toNanos(rows.getIdleMillis(index)));
                }
            }
        }
    }

    private boolean isDeleted(CommittedStep step, RowChange change) {
        OperationState state = step.operationState();
        return RowValue.ABSENT.equals(change.assignedValue())
                || pendingOperationsByShard.get(step.shard()).stream()
                        .map(CommittedBatch::operation)
                        .filter(operation -> operation.getRestoreSequence() == 0
                                || (operation.getRestoreId() == state.getRestoreId()
                                        && operation.getRestoreSequence() == state.getRestoreSequence() + 1))
                        .anyMatch(operation -> change.key().isIn(operation.getReplacedRange()));
    }

    private long getIdleSinceNanos(RowKey key) {
        Long writtenNanos = writtenIdleSinceNanos.get(key);
        // When n events have been trained, in any order, the latest of them was not logged before the nth.
        return writtenNanos != null
                ? writtenNanos
                : requireNonNull(loggedNanosByKey.get(key)).get(trainedEventCounts.count(key) - 1);
    }
}
