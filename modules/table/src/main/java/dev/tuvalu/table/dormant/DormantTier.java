package dev.tuvalu.table.dormant;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.proto.DormantChanges;
import dev.tuvalu.core.proto.DormantImage;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The dormant rows of one table. No key is both here and in the table's memory.
 *
 * <p>The methods belong to the table's writer thread unless they are marked as safe on any thread. None of them blocks. A
 * returned future completes on a thread of the disk, or fails with {@code UNAVAILABLE}.
 */
public final class DormantTier {
    /** A generation ends once this fraction of it is removed, which bounds the memory and the scans of its {@link RemovalLog}. */
    private static final int ROWS_PER_REMOVAL = 32;

    private static final int MIN_REMOVAL_LIMIT = 256;

    private final int shard;
    private final RowShape shape;
    private final DormantDisk disk;
    private final ShardFiles files;
    private final AtomicReferenceArray<DormantSegment> segments;

    /** By segment and feature. */
    private final long[][] eventCounts;

    private final long[] totalEventCounts;

    /** By segment, the files that {@link #stageImage} has opened and {@link #importImage} has not taken. */
    private final Map<Integer, DormantFile> stagedFiles = new ConcurrentHashMap<>();

    private long rowCount;

    public DormantTier(int shard, int segmentCount, RowShape shape, DormantDisk disk, FilterMemory memory) {
        this.shard = shard;
        this.shape = shape;
        this.disk = disk;
        this.files = new ShardFiles(shard, shape, disk, memory);
        this.segments = new AtomicReferenceArray<>(
                Collections.nCopies(segmentCount, DormantSegment.EMPTY).toArray(DormantSegment[]::new));
        this.eventCounts = new long[segmentCount][shape.featureCount()];
        this.totalEventCounts = new long[shape.featureCount()];
    }

    /** Safe on any thread. */
    public DormantDisk getDisk() {
        return disk;
    }

    public RowShape getShape() {
        return shape;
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

    /** Looks up a key that the table's memory lacks at {@code version}. Safe on any thread. */
    public DormantRead findRow(long hash, int feature, long version) {
        return getSegment(selectSegment(hash)).findRow(hash, feature, version, disk);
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

    /** Returns whether a segment's removed rows, with {@code furtherCount} more, exceed a page and their fraction of its file. */
    public boolean hasReclaimableSpace(int segment, int furtherCount) {
        DormantSegment current = getSegment(segment);
        var layout = new FileLayout(shape, current.generation.rowCount);
        return current.removals.getSize() + furtherCount
                > Math.max(layout.getRowsPerPage(), layout.rowCount() / ROWS_PER_REMOVAL);
    }

    /** Applies one step's changes to the segments that {@code isSelected} accepts. {@code removedKeys} and {@code addedRows} are their decoded fields. */
    public void applyChanges(
            DormantChanges changes, KeyBatch removedKeys, StoredRows addedRows, long version, IntPredicate isSelected) {
        var noRows = new StoredRows(shape, new byte[0]);
        Map<Integer, StoredRows> additions = new TreeMap<>();
        changes.getRewrittenSegmentsList().forEach(segment -> additions.put(segment, noRows));

        for (int index = 0; index < removedKeys.getSize(); index++) {
            int segment = selectSegment(removedKeys.getHash(index));
            if (isSelected.test(segment)) {
                DormantSegment previous = getSegment(segment);
                RemovalLog removals =
                        previous.removals.appendKey(removedKeys.getHash(index), removedKeys.getFeature(index), version);
                replaceSegment(segment, new DormantSegment(previous.generation, removals));
                addEventCount(segment, removedKeys.getFeature(index), -changes.getRemovedEventCounts(index));
                if (removals.getSize() > Math.max(MIN_REMOVAL_LIMIT, previous.generation.rowCount / ROWS_PER_REMOVAL)) {
                    additions.put(segment, noRows);
                }
            }
        }
        StoredRows added = addedRows.convertRows(shape);
        for (int start = 0, end = 0; start < added.getCount(); start = end) {
            int segment = selectSegment(added.getHash(start));
            while (end < added.getCount() && selectSegment(added.getHash(end)) == segment) {
                end++;
            }
            additions.put(segment, added.copyRange(start, end));
        }
        additions.keySet().removeIf(segment -> !isSelected.test(segment));
        additions.forEach((segment, rows) -> beginGeneration(segment, rows, changes.getSalt(), version));
    }

    /** Applies {@code function} to a segment's current rows in a range of unsigned hashes. */
    public <T> CompletableFuture<T> scanRows(
            int segment, long minHash, long maxHash, Function<StoredRows, T> function) {
        DormantSegment current = getSegment(segment);
        return files.submitTask(
                disk.getThreads().reads(),
                () -> function.apply(readRows(current.generation, current.removals, minHash, maxHash)));
    }

    /** Describes a segment without its rows; empty if it has no file. */
    public Optional<DormantImage> exportImage(int segment, boolean withOptimizerState) {
        DormantSegment current = getSegment(segment);
        if (current.generation.rowCount == 0) {
            return Optional.empty();
        }
        var image = DormantImage.newBuilder()
                .setSegment(segment)
                .setGeneration(current.generation.id)
                .setGenerationRowCount(current.generation.rowCount)
                .addAllEventCounts(withOptimizerState ? Longs.asList(eventCounts[segment]) : List.of());
        current.removals.writeImage(image);
        return Optional.of(image.build());
    }

    /** Adds the rows to the image that {@link #exportImage} has returned since the last step. */
    public CompletableFuture<DormantImage> addRows(DormantImage image, boolean withOptimizerState) {
        Generation generation = getSegment(image.getSegment()).generation;
        return files.submitTask(
                disk.getThreads().exports(),
                () -> image.toBuilder()
                        .setRows(readRows(generation, RemovalLog.EMPTY, 0, DormantSegment.MAX_HASH)
                                .convertRows(shape.withOptimizerState(withOptimizerState))
                                .toByteString())
                        .build());
    }

    /** Returns the generations for which an image needs no rows. */
    public List<Long> listLocalGenerations(int firstSegment, int endSegment) {
        return Stream.concat(
                        disk.getCatalog().listSpareGenerations(shard, firstSegment, endSegment).stream(),
                        IntStream.range(firstSegment, endSegment)
                                .mapToObj(stagedFiles::get)
                                .filter(Objects::nonNull)
                                .map(DormantFile::getGeneration))
                .toList();
    }

    /** Opens or writes the file of {@code image}. After a failure the generation is no longer local. */
    public CompletableFuture<?> stageImage(DormantImage image) {
        DormantFile staged = stagedFiles.get(image.getSegment());
        if (staged != null && staged.getGeneration() == image.getGeneration()) {
            return completedFuture(true);
        }
        disk.addStagingFiles(1);
        CompletableFuture<?> result = files.submitTask(disk.getThreads().transfers(), () -> {
            DormantFile file = files.obtainFile(
                    image.getSegment(),
                    image.getGeneration(),
                    image.getGenerationRowCount(),
                    /* isLoading= */ true,
                    () -> decodeRows(image));
            Optional.ofNullable(stagedFiles.put(image.getSegment(), file)).ifPresent(files::deleteFile);
            return true;
        });
        var _ = result.whenComplete((_, _) -> disk.addStagingFiles(-1));
        return result;
    }

    /** Replaces a segment by a staged image, or by none if {@code image} is the default instance. */
    public void importImage(int segment, DormantImage image) {
        DormantSegment imported = DormantSegment.EMPTY;
        if (image.getGenerationRowCount() > 0) {
            DormantFile file = stagedFiles.remove(segment);
            checkState(
                    file != null && file.getGeneration() == image.getGeneration(),
                    "Segment %s of shard %s is not staged",
                    segment,
                    shard);
            imported = new DormantSegment(
                    Generation.createWritten(image.getGeneration(), image.getGenerationRowCount(), file),
                    RemovalLog.fromImage(image));
        }
        files.retireGeneration(getSegment(segment).generation);
        replaceSegment(segment, imported);
        for (int feature = 0; feature < shape.featureCount(); feature++) {
            long eventCount = feature < image.getEventCountsCount() ? image.getEventCounts(feature) : 0;
            addEventCount(segment, feature, eventCount - eventCounts[segment][feature]);
        }
    }

    /** Deletes the files of this shard that no table uses. */
    public void deleteSpareFiles() {
        long nowNanos = disk.getThreads().timers().getNanos();
        disk.getThreads()
                .transfers()
                .execute(() -> disk.getCatalog().deleteSpareFiles(other -> other == shard, nowNanos));
    }

    public void close() {
        files.closeFiles();
    }

    private void beginGeneration(int segment, StoredRows addedRows, long salt, long version) {
        DormantSegment previous = getSegment(segment);
        int generationRowCount = previous.getRowCount() + addedRows.getCount();
        long id = KeyBatch.hashKey(segment, salt + previous.generation.id + previous.removals.computeDigest()) | 1;
        var pending = new Generation.Pending(previous, addedRows);
        var generation = new Generation(
                generationRowCount == 0 ? Generation.EMPTY_ID : id, generationRowCount, version, pending);
        replaceSegment(segment, new DormantSegment(generation, RemovalLog.EMPTY));
        for (int index = 0; index < addedRows.getCount(); index++) {
            addEventCount(segment, addedRows.getFeature(index), addedRows.getEventCount(index));
        }
        files.writeGeneration(segment, generation, pending);
    }

    /** Blocks. */
    private StoredRows readRows(Generation generation, RemovalLog removals, long minHash, long maxHash)
            throws IOException {
        Deque<Generation.Pending> chain = new ArrayDeque<>();
        Generation base = generation;
        while (base.source instanceof Generation.Pending pending) {
            chain.push(pending);
            base = pending.predecessor().generation;
        }
        var noRows = new StoredRows(shape, new byte[0]);
        DormantFile file = base.getFile();
        StoredRows rows = file == null ? noRows : file.readRows(minHash, maxHash);
        for (Generation.Pending pending : chain) {
            rows = rows.mergeRows(
                    pending.predecessor().removals.findIndexes(rows),
                    pending.addedRows().selectHashes(minHash, maxHash));
        }
        return rows.mergeRows(removals.findIndexes(rows), noRows);
    }

    private StoredRows decodeRows(DormantImage image) throws IOException {
        if (image.getRows().isEmpty()) {
            throw new IOException("The local file of segment %d is missing or damaged".formatted(image.getSegment()));
        }
        boolean hasOptimizerState = image.getRows().size() > image.getGenerationRowCount() * shape.replicaRowBytes();
        return new StoredRows(
                        shape.withOptimizerState(hasOptimizerState),
                        image.getRows().toByteArray())
                .convertRows(shape);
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
