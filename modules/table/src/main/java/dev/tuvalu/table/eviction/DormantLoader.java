package dev.tuvalu.table.eviction;

import static dev.tuvalu.table.dormant.DormantSegment.MAX_HASH;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.KeyRange;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.KeyRanges;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.dormant.DormantRead;
import dev.tuvalu.table.dormant.DormantSegment;
import dev.tuvalu.table.dormant.DormantTier;
import dev.tuvalu.table.dormant.StoredRows;
import dev.tuvalu.table.eviction.DormantInput.RowKey;
import dev.tuvalu.table.memory.KeyLookup;
import dev.tuvalu.table.memory.RowFormat;
import dev.tuvalu.table.memory.RowStore;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Reads the {@link DormantInput} of an owner's next step. The table must not change until that step is encoded, and every step
 * since this loader's creation must have come from its inputs. Confined to the table's writer thread.
 */
public final class DormantLoader {
    /** Bounds the delay that scans add to one step, apart from its first. */
    private static final int MAX_SCANNED_ROWS = 1 << 17;

    /** About a tenth of a second of a disk, so that traffic without locality does not look like a failed owner. */
    private static final int MAX_READS_PER_STEP = 2048;

    private static final int SAMPLED_KEY_COUNT = 32;
    private static final int EXPIRY_CHECKS_PER_STEP = 256;

    /** Small segments are scanned in a number that represents the shard. */
    private static final int MIN_IDLE_ROW_COUNT = 128;

    private final long[] ttlMillisByFeature;
    private final KeyLookup lookup = new KeyLookup();
    private final SequencedMap<RowKey, StoredRows> idleRows = new LinkedHashMap<>();

    /** By segment, the shard clock until which its pending generations need no expiry scan. */
    private final Map<Integer, Long> pendingScanDeadlinesMillis = new ConcurrentHashMap<>();

    private int nextExpirySegment;
    private int nextEvictionSegment;

    /** The earlier steps of the current operation have emptied its range in the segments below this one. */
    private int nextRangeSegment;

    /** The reads of one step. */
    private final class Load {
        final DormantInput input = new DormantInput(idleRows);
        final List<DormantRead> reads = new ArrayList<>();
        final List<CompletableFuture<List<StoredRows>>> obsoleteScans = new ArrayList<>();

        /** Their results are one and the same collector. */
        final List<CompletableFuture<IdleRowCollector>> idleScans = new ArrayList<>();

        Load(RowLimit limit) {
            input.isNearCapacity = limit.rowCount() > limit.getLimit() / 2;
        }

        DormantInput collectResults() {
            for (DormantRead read : reads) {
                StoredRows row = read.getResult();
                if (row == null) {
                    throw new TuvaluException(ErrorCode.UNAVAILABLE, "A dormant row is unreadable");
                }
                if (row.getCount() > 0) {
                    input.rowsByKey.put(new RowKey(row), row);
                }
            }
            obsoleteScans.forEach(scan -> input.obsoleteRows.addAll(scan.resultNow()));
            if (!idleScans.isEmpty()) {
                idleRows.clear();
                idleScans.getFirst().resultNow().listRows().forEach(row -> idleRows.put(new RowKey(row), row));
            }
            return input;
        }
    }

    public DormantLoader(Schema schema, RandomGenerator random) {
        ttlMillisByFeature = TombstoneSelector.listTtlMillis(schema);
        // Otherwise frequent changes of the owner would favor the first segments.
        nextEvictionSegment = random.nextInt(Short.MAX_VALUE);
        nextExpirySegment = nextEvictionSegment;
    }

    /** Reads what a step that trains {@code keys} needs. The result is complete at once if that is nothing on the disk. */
    public CompletableFuture<DormantInput> loadForTraining(
            ShardTable table, KeyBatch keys, long clockMillis, RowLimit limit) {
        DormantTier tier = table.getDormantTier();
        if (tier == null || !table.hasUsedDisk()) {
            return completedFuture(new DormantInput());
        }
        var load = new Load(limit);
        int missCount = tier.getRowCount() == 0 ? 0 : findRows(table, tier, keys, load);

        scanExpiredRows(table, tier, clockMillis, load);
        scanIdleRows(
                table, tier, EvictionSelector.limitEvictions(limit.countExcessRows(missCount, 0, 0), missCount), load);
        return startReads(tier, load);
    }

    /** The same for the next step of {@code operation}. */
    public CompletableFuture<DormantInput> loadForOperation(ShardTable table, RowOperation operation, RowLimit limit) {
        DormantTier tier = table.getDormantTier();
        if (tier == null || !table.hasUsedDisk()) {
            return completedFuture(new DormantInput());
        }
        var load = new Load(limit);
        findRows(table, tier, RowOperations.decodeKeys(operation.getDeletedKeys()), load);
        int missCount = findRows(
                table, tier, RowOperations.decodeKeys(operation.getWrittenRows().getKeys()), load);
        if (operation.hasReplacedRange()) {
            scanRange(table, tier, operation.getReplacedRange(), load);
        }
        if (operation.getAllowEviction()) {
            scanIdleRows(
                    table,
                    tier,
                    EvictionSelector.limitEvictions(limit.countExcessRows(missCount, 0, 0), missCount),
                    load);
        }
        return startReads(tier, load);
    }

    /** Returns whether a step should take no more than {@code keys}, judging by a sample of them. */
    public static boolean exceedsReadLimit(ShardTable table, KeyBatch keys) {
        DormantTier tier = table.getDormantTier();
        if (tier == null || tier.getRowCount() == 0 || keys.getSize() < MAX_READS_PER_STEP) {
            return false;
        }
        int stride = keys.getSize() / SAMPLED_KEY_COUNT;
        int readCount = 0;
        for (int index = 0; index < keys.getSize(); index += stride) {
            if (tier.findRow(keys.getHash(index), keys.getFeature(index), table.getMinVersion())
                    .needsDisk()) {
                readCount += stride;
            }
        }
        return readCount >= MAX_READS_PER_STEP;
    }

    /** Must follow the encoding of each step of an operation. Until then, a load repeats the scans of the previous one. */
    public void finishOperationStep(DormantInput input, boolean isLast) {
        nextRangeSegment = isLast ? 0 : Math.max(nextRangeSegment, input.rangeEndSegment);
    }

    /** Looks up the keys that are not in memory, and returns their number. */
    private int findRows(ShardTable table, DormantTier tier, KeyBatch keys, Load load) {
        RowStore[] singleStore = {table.getStore()};
        int previousCount = load.reads.size();
        KeyLookup.forEachBlock(keys.getSize(), (start, count) -> {
            lookup.findRows(singleStore, table.getStore().getFormat(), keys, start, count);
            for (int offset = 0; offset < count; offset++) {
                if (lookup.getAddress(offset) == RowFormat.ABSENT_ROW) {
                    load.reads.add(tier.findRow(
                            keys.getHash(start + offset), keys.getFeature(start + offset), table.getMinVersion()));
                }
            }
        });
        return load.reads.size() - previousCount;
    }

    /** A segment is scanned only when a row is overdue by one cycle of the scan in memory, so each scan finds many. */
    private void scanExpiredRows(ShardTable table, DormantTier tier, long clockMillis, Load load) {
        int segmentCount = table.getLayout().segmentCount();
        int scannedCount = 0;
        for (int check = 0;
                check < Math.min(segmentCount, EXPIRY_CHECKS_PER_STEP) && scannedCount < MAX_SCANNED_ROWS;
                check++) {
            int segment = nextExpirySegment++ & (segmentCount - 1);
            if (tier.getSegment(segment).hasOnlyRemovedRows()) {
                // Deletes the file.
                load.input.rewrittenSegments.add(segment);
            } else if (hasOverdueRow(tier.getSegment(segment), clockMillis)) {
                scannedCount += tier.getSegment(segment).getRowCount();
                // Even without an expired row, because the overdue one may be a removed row.
                load.input.rewrittenSegments.add(segment);
                load.obsoleteScans.add(
                        tier.scanLevels(segment, 0, MAX_HASH, levels -> selectExpiredRows(levels, clockMillis)));
            } else if (needsPendingScan(tier, segment, clockMillis)) {
                scannedCount += tier.getSegment(segment).getRowCount();
                load.obsoleteScans.add(scanPendingSegment(tier, segment, clockMillis));
            }
        }
    }

    /** A pending generation has no summary of its update times, and gets none while the disk fails. */
    private boolean needsPendingScan(DormantTier tier, int segment, long clockMillis) {
        return !tier.getError().isEmpty()
                && tier.getSegment(segment).isPending()
                && tier.getSegment(segment).getRowCount() > 0
                && clockMillis > pendingScanDeadlinesMillis.getOrDefault(segment, Long.MIN_VALUE);
    }

    /** The next scan follows after one cycle of the shortest TTL, or once a returned row is overdue, because the step may keep it. */
    private CompletableFuture<List<StoredRows>> scanPendingSegment(DormantTier tier, int segment, long clockMillis) {
        long cycleMillis = Longs.min(ttlMillisByFeature) / TombstoneSelector.SCANS_PER_TTL;
        return tier.scanLevels(segment, 0, MAX_HASH, levels -> {
            List<StoredRows> expiredRows = selectExpiredRows(levels, clockMillis);
            long minExpiryMillis = expiredRows.stream()
                    .mapToLong(row -> row.getUpdateMillis(0) + ttlMillisByFeature[row.getFeature(0)])
                    .min()
                    .orElse(clockMillis);
            pendingScanDeadlinesMillis.put(segment, minExpiryMillis + cycleMillis);
            return expiredRows;
        });
    }

    private List<StoredRows> selectExpiredRows(List<StoredRows> levels, long clockMillis) {
        return selectRows(
                levels,
                rows -> index ->
                        clockMillis - rows.getUpdateMillis(index) > ttlMillisByFeature[rows.getFeature(index)]);
    }

    private boolean hasOverdueRow(DormantSegment segment, long clockMillis) {
        for (int feature = 0; feature < ttlMillisByFeature.length; feature++) {
            long ttlMillis = ttlMillisByFeature[feature];
            if (segment.getMinUpdateMillis(feature)
                    < clockMillis - ttlMillis - ttlMillis / TombstoneSelector.SCANS_PER_TTL) {
                return true;
            }
        }
        return false;
    }

    private void scanRange(ShardTable table, DormantTier tier, KeyRange range, Load load) {
        int segmentCount = table.getLayout().segmentCount();
        int number = nextRangeSegment;
        for (int scannedCount = 0; number < segmentCount && scannedCount < MAX_SCANNED_ROWS; number++) {
            DormantSegment segment = tier.getSegment(number);
            if (segment.getRowCount() > 0 && KeyRanges.overlapsSegment(range, number, segmentCount)) {
                scannedCount += segment.estimateRowCount(range.getMinHash(), range.getMaxHash());
                load.obsoleteScans.add(tier.scanLevels(
                        number, range.getMinHash(), range.getMaxHash(), levels -> selectRows(levels, _ -> _ -> true)));
            }
        }
        load.input.rangeEndSegment = number;
        load.input.isRangeComplete = number == segmentCount;
    }

    private void scanIdleRows(ShardTable table, DormantTier tier, int evictionCount, Load load) {
        if (Math.min(evictionCount, tier.getRowCount()) <= idleRows.size()) {
            return;
        }
        int segmentCount = table.getLayout().segmentCount();
        long minRowCount = IdleRowSampler.computeSampleCount(Math.max(evictionCount, MIN_IDLE_ROW_COUNT));
        List<Integer> segments = new ArrayList<>();
        long rowCount = 0;
        for (int scan = 0; scan < segmentCount && rowCount < minRowCount; scan++) {
            nextEvictionSegment = IdleRowSampler.selectNextSegment(nextEvictionSegment, segmentCount);
            if (tier.getSegment(nextEvictionSegment).getRowCount() > 0) {
                rowCount += tier.getSegment(nextEvictionSegment).getRowCount();
                segments.add(nextEvictionSegment);
            }
        }
        // A scan of every row has no sampling error.
        long idleCount = rowCount == tier.getRowCount()
                ? (long) (rowCount * IdleRowSampler.OLDEST_FRACTION)
                : IdleRowSampler.computeOldestCount(rowCount);
        var collector = new IdleRowCollector((int) Math.max(evictionCount, idleCount));
        segments.forEach(segment -> load.idleScans.add(tier.scanLevels(segment, 0, MAX_HASH, collector::addLevels)));
    }

    private static List<StoredRows> selectRows(
            List<StoredRows> levels, Function<StoredRows, IntPredicate> createFilter) {
        return levels.stream()
                .flatMap(rows -> IntStream.range(0, rows.getCount())
                        .filter(createFilter.apply(rows))
                        .mapToObj(index -> rows.copyRange(index, index + 1)))
                .toList();
    }

    private static CompletableFuture<DormantInput> startReads(DormantTier tier, Load load) {
        List<CompletableFuture<?>> parts = new ArrayList<>(load.obsoleteScans);
        parts.addAll(load.idleScans);
        List<DormantRead> diskReads =
                load.reads.stream().filter(DormantRead::needsDisk).toList();
        if (!diskReads.isEmpty()) {
            var finished = new CompletableFuture<Boolean>();
            parts.add(finished);
            tier.getDisk().readRows(diskReads, () -> finished.complete(true));
        }
        return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> load.collectResults());
    }
}
