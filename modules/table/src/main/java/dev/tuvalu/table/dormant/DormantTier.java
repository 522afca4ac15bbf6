package dev.tuvalu.table.dormant;

import static com.google.common.base.Preconditions.checkState;
import static dev.tuvalu.table.dormant.DormantSegment.BASE;
import static dev.tuvalu.table.dormant.DormantSegment.RECENT;

import com.google.common.collect.Sets;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.proto.DormantChanges;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * The dormant rows of one table. No key is both here and in the table's memory.
 *
 * <p>The methods belong to the table's writer thread unless they are marked as safe on any thread. None of them blocks. A
 * returned future completes on a thread of the disk, or fails with {@code UNAVAILABLE}.
 */
public final class DormantTier {
    private final RowShape shape;
    private final DormantDisk disk;
    private final RowCache cache;
    private final ShardFiles files;
    private final DormantImages images;
    private final AtomicReferenceArray<DormantSegment> segments;

    /** By segment and feature. */
    private final long[][] eventCounts;

    private final long[] totalEventCounts;
    private long rowCount;

    /** Changes with each import, which the cache's entries may precede. */
    private volatile int cacheId;

    public DormantTier(
            int shard, int segmentCount, RowShape shape, DormantDisk disk, FilterMemory memory, RowCache cache) {
        this.shape = shape;
        this.disk = disk;
        this.cache = cache;
        this.cacheId = cache.createTableId();
        this.files = new ShardFiles(shard, shape, disk, memory);
        this.segments = new AtomicReferenceArray<>(
                Collections.nCopies(segmentCount, DormantSegment.EMPTY).toArray(DormantSegment[]::new));
        this.eventCounts = new long[segmentCount][shape.featureCount()];
        this.totalEventCounts = new long[shape.featureCount()];
        this.images = new DormantImages(shard, this, files);
    }

    /** Safe on any thread. */
    public DormantDisk getDisk() {
        return disk;
    }

    public RowShape getShape() {
        return shape;
    }

    /** Returns the means to export and import segments. */
    public DormantImages getImages() {
        return images;
    }

    public DormantSegment getSegment(int segment) {
        return segments.get(segment);
    }

    public int selectSegment(long hash) {
        return (int) hash & (segments.length() - 1);
    }

    public long getRowCount() {
        return rowCount;
    }

    public long getEventCount(int feature) {
        return totalEventCounts[feature];
    }

    /** Looks up a key that the table's memory lacks at {@code version}, which the table has published. Safe on any thread. */
    public DormantRead findRow(long hash, int feature, long version) {
        StoredRows cachedRow = cache.findRow(cacheId, shape, hash, feature, version);
        if (cachedRow != null) {
            return new DormantRead(cachedRow);
        }
        DormantSegment segment = getSegment(selectSegment(hash)).findVersion(version);
        if (segment == null) {
            return DormantRead.NOT_RETAINED;
        }
        List<DormantFile> candidates = new ArrayList<>(0);
        StoredRows row = segment.base.findRow(hash, feature, version, candidates);
        if (row != null) {
            return new DormantRead(row);
        }
        int baseFileCount = candidates.size();
        row = segment.recent.findRow(hash, feature, version, candidates);
        if (row != null) {
            return new DormantRead(row.withRecentVersion(version));
        }
        return candidates.isEmpty()
                ? DormantRead.ABSENT
                : new DormantRead(new DormantRead.Search(this, hash, feature, version, candidates, baseFileCount));
    }

    /** Returns whether the table should take no further step until the disk has written more. Safe on any thread. */
    public boolean isBacklogged() {
        return files.isBacklogged();
    }

    /** Returns whether a file is unreadable, so that the table must be loaded again. Safe on any thread. */
    public boolean isDamaged() {
        return files.isDamaged();
    }

    /** Returns the current failure of the disk, or the empty string. Safe on any thread. */
    public String getError() {
        return files.getError();
    }

    /** Applies one step's changes to the segments that {@code isSelected} accepts. {@code removedKeys} and {@code addedRows} are their decoded fields. */
    public void applyChanges(
            DormantChanges changes, KeyBatch removedKeys, StoredRows addedRows, long version, IntPredicate isSelected) {
        var noRows = new StoredRows(shape, new byte[0]);
        Map<Integer, StoredRows> additions = new TreeMap<>();
        changes.getRewrittenSegmentsList().forEach(segment -> additions.put(segment, noRows));
        StoredRows added = addedRows.convertRows(shape);
        for (int start = 0, end = 0; start < added.getCount(); start = end) {
            int segment = selectSegment(added.getHash(start));
            while (end < added.getCount() && selectSegment(added.getHash(end)) == segment) {
                end++;
            }
            additions.put(segment, added.copyRange(start, end));
        }
        Set<Integer> mergedSegments =
                Set.copyOf(Sets.difference(additions.keySet(), Set.copyOf(changes.getAppendedSegmentsList())));

        for (int index = 0; index < removedKeys.getSize(); index++) {
            int segment = selectSegment(removedKeys.getHash(index));
            if (isSelected.test(segment)) {
                removeKey(changes, removedKeys, index, version);
                if (RewritePolicy.exceedsRemovalLimit(getSegment(segment))) {
                    additions.putIfAbsent(segment, noRows);
                }
            }
        }
        additions.keySet().removeIf(segment -> !isSelected.test(segment));
        additions.forEach((segment, rows) ->
                rewriteLevels(segment, rows, mergedSegments.contains(segment), changes.getSalt(), version));
    }

    /** Applies {@code function} to a segment's current rows in a range of unsigned hashes. */
    public <T> CompletableFuture<T> scanRows(
            int segment, long minHash, long maxHash, Function<StoredRows, T> function) {
        return scanLevels(
                segment,
                minHash,
                maxHash,
                levels -> function.apply(levels.getFirst().mergeRows(levels.getLast())));
    }

    /** The same with the rows of each level apart, as {@link DormantSegment#findLevel} requires. */
    public <T> CompletableFuture<T> scanLevels(
            int segment, long minHash, long maxHash, Function<List<StoredRows>, T> function) {
        DormantSegment current = getSegment(segment);
        return files.submitTask(
                disk.getThreads().reads(),
                () -> function.apply(List.of(
                        current.base.readRows(shape, minHash, maxHash),
                        current.recent.readRows(shape, minHash, maxHash).withRecentVersion(current.mergeVersion))));
    }

    public void close() {
        files.closeFiles();
    }

    /** Returns the number under which a level's files are stored. */
    int getSlot(int segment, int level) {
        return level * segments.length() + segment;
    }

    /** Returns a segment's event counts by feature. The caller must not modify them. */
    long[] getEventCounts(int segment) {
        return eventCounts[segment];
    }

    /** Replaces a segment, with its event counts by feature, of which a replica has none. */
    void importSegment(int segment, DormantSegment imported, List<Long> importedEventCounts) {
        getSegment(segment).listLevels().forEach(level -> files.retireGeneration(level.generation()));
        replaceSegment(segment, imported);
        cacheId = cache.createTableId();
        for (int feature = 0; feature < shape.featureCount(); feature++) {
            long eventCount = feature < importedEventCounts.size() ? importedEventCounts.get(feature) : 0;
            addEventCount(segment, feature, eventCount - eventCounts[segment][feature]);
        }
    }

    /** Caches a row that was read from {@code file} as of {@code version}, unless a step has removed it since. Safe on any thread. */
    void cacheRow(StoredRows row, long version, DormantFile file) {
        long hash = row.getHash(0);
        cache.adjustSize();
        cache.addRow(cacheId, row, 0, version, () -> {
            List<DormantFile> candidates = new ArrayList<>(1);
            for (Level level : getSegment(selectSegment(hash)).listLevels()) {
                var _ = level.findRow(hash, row.getFeature(0), Long.MAX_VALUE, candidates);
            }
            return candidates.contains(file);
        });
    }

    private void removeKey(DormantChanges changes, KeyBatch keys, int index, long version) {
        long hash = keys.getHash(index);
        int feature = keys.getFeature(index);
        int segment = selectSegment(hash);
        int level = changes.getRemovedLevels().isEmpty()
                ? BASE
                : changes.getRemovedLevels().byteAt(index);
        checkState(
                getSegment(segment).getLevel(level).getRowCount() > 0,
                "This copy has diverged from its log: version %s removes a row from the empty level %s of segment %s",
                version,
                level,
                segment);
        replaceSegment(segment, getSegment(segment).removeKey(level, hash, feature, version));
        cache.removeRow(cacheId, shape, hash, feature);
        addEventCount(segment, feature, -changes.getRemovedEventCounts(index));
    }

    /** Begins the generations that a merge, the added rows or too many removals require. */
    private void rewriteLevels(int segment, StoredRows addedRows, boolean isMergeRequested, long salt, long version) {
        DormantSegment previous = getSegment(segment);
        Level base = previous.base;
        Level recent = previous.recent;
        boolean isMerge = isMergeRequested || base.getRowCount() == 0;
        if (isMerge) {
            base = beginGeneration(getSlot(segment, BASE), previous.listLevels(), addedRows, salt);
            recent = Level.EMPTY;
        } else {
            boolean rewritesRecent = addedRows.getCount() > 0 || RewritePolicy.rewritesRecent(previous);
            if (rewritesRecent) {
                recent = beginGeneration(getSlot(segment, RECENT), List.of(recent), addedRows, salt);
            }
            if (RewritePolicy.rewritesBase(previous, rewritesRecent)) {
                base = beginGeneration(getSlot(segment, BASE), List.of(base), addedRows.copyRange(0, 0), salt);
            }
        }
        var rewrite = new DormantSegment.Rewrite(version, previous);
        replaceSegment(segment, new DormantSegment(base, recent, rewrite, isMerge ? version : previous.mergeVersion));
        var _ = CompletableFuture.allOf(base.generation().written, recent.generation().written)
                .thenRun(() -> disk.getThreads()
                        .timers()
                        .schedule(DormantDisk.RELEASE_DELAY, () -> rewrite.predecessor = null));

        cache.addDemotedRows(cacheId, isMerge ? addedRows : addedRows.withRecentVersion(version), version);
        for (int index = 0; index < addedRows.getCount(); index++) {
            addEventCount(segment, addedRows.getFeature(index), addedRows.getEventCount(index));
        }
    }

    private Level beginGeneration(int slot, List<Level> sources, StoredRows addedRows, long salt) {
        int generationRowCount = addedRows.getCount();
        long seed = salt;
        for (Level source : sources) {
            generationRowCount += source.getRowCount();
            seed += source.generation().id + source.removals().computeDigest();
        }
        var pending = new Generation.Pending(sources, addedRows);
        var generation = new Generation(
                generationRowCount == 0 ? Generation.EMPTY_ID : KeyBatch.hashKey(slot, seed) | 1,
                generationRowCount,
                pending);
        files.writeGeneration(slot % segments.length(), new RewriteQueue.Rewrite(slot, generation, pending));
        return new Level(generation, RemovalLog.EMPTY);
    }

    private void replaceSegment(int segment, DormantSegment next) {
        rowCount += next.getRowCount() - getSegment(segment).getRowCount();
        segments.set(segment, next);
    }

    private void addEventCount(int segment, int feature, long eventCount) {
        if (shape.hasOptimizerState()) {
            eventCounts[segment][feature] += eventCount;
            totalEventCounts[feature] += eventCount;
        }
    }
}
