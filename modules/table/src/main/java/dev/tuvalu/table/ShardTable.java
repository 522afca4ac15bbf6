package dev.tuvalu.table;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.proto.DormantChanges;
import dev.tuvalu.core.proto.SkipChanges;
import dev.tuvalu.table.codec.FrameFormat;
import dev.tuvalu.table.codec.SegmentDigest;
import dev.tuvalu.table.codec.SegmentImage;
import dev.tuvalu.table.dormant.DormantTier;
import dev.tuvalu.table.dormant.FileLayout;
import dev.tuvalu.table.memory.RowFormat;
import dev.tuvalu.table.memory.RowStore;
import dev.tuvalu.table.memory.Segment;
import dev.tuvalu.table.memory.TableMemory;
import dev.tuvalu.table.skip.SkipStore;
import dev.tuvalu.table.step.StepApplier;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One copy of a shard's rows, as a fixed number of segments that each have their own version.
 *
 * <p>States: <i>loading</i> while a segment is absent or the segments' versions differ; <i>readable</i> while all are
 * at one version; <i>closed</i> after {@link #close}, or after a change failed midway. A {@link RowReader} gets rows
 * only from a readable table.
 *
 * <p>All methods belong to one writer thread, except those marked as safe on any thread. Corrupt input is rejected with
 * a {@link TuvaluException} before anything changes.
 */
public final class ShardTable implements AutoCloseable {
    /** The version of an absent segment, and of a read that got no rows. */
    public static final long NO_VERSION = -1;

    /** The active row limit of a full table. */
    public static final int ALL_ROWS = Integer.MAX_VALUE;

    private final TableMemory memory;
    private final RowStore store;
    private final SkipStore skips;
    private final SegmentVersions segmentVersions;
    private final ActiveRegion activeRegion;
    private final StepApplier applier;
    private final ReadViewPublisher publisher;
    private final @Nullable DormantTier tier;
    private volatile long minVersion;
    private volatile long maxVersion;
    private volatile long rowCount;
    private volatile long dormantRowCount;
    private volatile boolean hasUsedDisk;
    private boolean closed;

    private ShardTable(
            TableLayout layout, TableMemory memory, long version, int activeRowLimit, @Nullable DormantTier tier) {
        this.tier = tier;
        this.memory = memory;
        this.store = new RowStore(layout, memory);
        this.skips = new SkipStore(layout.segmentCount(), layout.hasOptimizerState(), memory);
        this.segmentVersions = new SegmentVersions(layout.segmentCount(), version);
        this.activeRegion = new ActiveRegion(activeRowLimit, layout.segmentCount());
        this.applier = new StepApplier(store, segmentVersions, activeRegion);
        this.publisher = new ReadViewPublisher(store.getFormat());
        publishState();
    }

    /** Creates a readable table without rows, at version 0. */
    public static ShardTable createEmpty(TableLayout layout, TableMemory memory) {
        return createEmpty(layout, memory, null);
    }

    /** The same with a tier from {@link TableMemory#createTier}. */
    public static ShardTable createEmpty(TableLayout layout, TableMemory memory, @Nullable DormantTier tier) {
        return new ShardTable(layout, memory, 0, ALL_ROWS, tier);
    }

    /** Creates a table in which every segment is absent. */
    public static ShardTable createUnloaded(TableLayout layout, TableMemory memory) {
        return createUnloaded(layout, memory, ALL_ROWS);
    }

    /** Creates a table without segments, which will store only the first {@code activeRowLimit} rows of each. */
    public static ShardTable createUnloaded(TableLayout layout, TableMemory memory, int activeRowLimit) {
        return new ShardTable(layout, memory, NO_VERSION, activeRowLimit, null);
    }

    /** Creates a table without segments, with a tier from {@link TableMemory#createTier}. */
    public static ShardTable createUnloaded(TableLayout layout, TableMemory memory, @Nullable DormantTier tier) {
        return new ShardTable(layout, memory, NO_VERSION, ALL_ROWS, tier);
    }

    /** Creates a table without segments, whose caller keeps the dormant rows. Like a scorer's it needs no disk, but no segment reaches its limit. */
    public static ShardTable createDetached(TableLayout layout, TableMemory memory) {
        return createUnloaded(layout, memory, ALL_ROWS - 1);
    }

    /** Converts the {@code active_row_limit} field of a message, in which 0 stands for all rows. */
    public static int decodeActiveRowLimit(int value) {
        return value <= 0 ? ALL_ROWS : value;
    }

    /**
     * Applies a step to the segments that are at {@code version - 1} and skips all others. Empty {@code rows} only
     * advance the version. A table without optimizer state ignores {@code optimizer}.
     */
    public void applyStep(long version, long clockMillis, ByteString rows, ByteString optimizer) {
        applyStep(version, clockMillis, rows, optimizer, DormantChanges.getDefaultInstance());
    }

    /** The same for a step that may change dormant rows. */
    public void applyStep(
            long version, long clockMillis, ByteString rows, ByteString optimizer, DormantChanges dormant) {
        applyStep(version, clockMillis, rows, optimizer, dormant, SkipChanges.getDefaultInstance());
    }

    /** The same for a step that may also change skip records. */
    public void applyStep(
            long version,
            long clockMillis,
            ByteString rows,
            ByteString optimizer,
            DormantChanges dormant,
            SkipChanges skipChanges) {
        checkOpen();
        checkArgument(version >= 1, "version is %s; expected 1 or more", version);
        if (version - 1 < minVersion || version - 1 > maxVersion) {
            return;
        }
        int changeCount = rows.isEmpty() ? 0 : applier.prepareStep(version, rows, optimizer);
        // From the first row change until the publication, every read must scan the undo log, so other work precedes
        // the rows.
        if (skipChanges.getSerializedSize() > 0) {
            changeRowsOrClose(() -> skips.applyChanges(
                    version, clockMillis, skipChanges, hash -> segmentVersions.getVersion(hash) == version - 1));
        }
        if (!rows.isEmpty()) {
            UndoLog undoLog = publisher.prepareUndoLog(changeCount);
            changeRowsOrClose(() -> applier.applyStep(undoLog, clockMillis));
        }
        if (dormant.getSerializedSize() > 0) {
            recordDiskUse();
            changeRowsOrClose(() -> applier.applyDormantChanges(version, dormant, tier));
        }
        segmentVersions.advanceVersions(version);
        publishState();
    }

    /** Records that the shard has rows on disks, before the table gets a segment or a step that relies on them. */
    public void recordDiskUse() {
        if (tier == null && coversRows(ALL_ROWS)) {
            throw new TuvaluException(ErrorCode.INTERNAL, "The shard has dormant rows, but this table has no disk");
        }
        hasUsedDisk = true;
    }

    /** Returns whether the shard has had rows on disks since this table was created. Safe on any thread. */
    public boolean hasUsedDisk() {
        return hasUsedDisk;
    }

    /** Returns null for a table without a disk, such as a scorer's. Safe on any thread. */
    public @Nullable DormantTier getDormantTier() {
        return tier;
    }

    /** Returns the part of {@link #getRowCount} that is on this node's disk. Safe on any thread. */
    public long getDormantRowCount() {
        return dormantRowCount;
    }

    /** Gives every segment {@code version} without changing its rows. An absent segment becomes an empty one. */
    public void skipToVersion(long version) {
        checkOpen();
        segmentVersions.setAllVersions(version);
        publishState();
    }

    /** Returns a self-describing copy of a present segment at its current version. */
    public ByteString exportSegment(int segment, boolean withOptimizerState) {
        return exportSegment(segment, withOptimizerState, ALL_ROWS);
    }

    /** Exports only the first {@code activeRowLimit} rows, which the table must {@linkplain #coversRows cover}. */
    public ByteString exportSegment(int segment, boolean withOptimizerState, int activeRowLimit) {
        checkPresent(segment);
        checkArgument(
                !withOptimizerState || getLayout().hasOptimizerState(),
                "withOptimizerState is true, but the table has no optimizer state");
        return SegmentImage.encodeSegment(
                store,
                segment,
                getSegmentVersion(segment),
                withOptimizerState,
                activeRowLimit,
                skips.exportSegment(segment, withOptimizerState));
    }

    /** Adds or replaces a segment with an exported one, and returns its number. The caller first imports its dormant rows into the tier. */
    public int importSegment(ByteString bytes) {
        checkOpen();
        SegmentImage image = SegmentImage.parseSegment(bytes, getLayout());
        FrameFormat.SEGMENT.checkRange("number of rows", image.rowIndexLimit(), activeRegion.getRowLimit());
        publisher.invalidateReadView();
        changeRowsOrClose(() -> {
            image.restoreSegment(store);
            skips.importSegment(image.number(), image.skipRecords());
            applier.releaseUnusedMemory(image.number());
        });
        activeRegion.recordChange(image.number(), image.version());
        segmentVersions.setVersion(image.number(), image.version());
        publishState();
        return image.number();
    }

    public SegmentDigest digestSegment(int segment) {
        return digestSegment(segment, ALL_ROWS);
    }

    /** Hashes only the first {@code activeRowLimit} rows, which the table must {@linkplain #coversRows cover}. */
    public SegmentDigest digestSegment(int segment, int activeRowLimit) {
        checkPresent(segment);
        return SegmentDigest.computeDigest(store, skips, segment, activeRowLimit);
    }

    /** Returns whether the table stores the first {@code activeRowLimit} rows of each segment. Safe on any thread. */
    public boolean coversRows(int activeRowLimit) {
        return activeRowLimit <= activeRegion.getRowLimit();
    }

    /** Returns whether a key that an earlier read has not found may have a row in a full table. Safe on any thread. */
    public boolean hasDormantRows() {
        return store.getMaxRowIndexLimit() >= activeRegion.getRowLimit() || (hasUsedDisk && tier == null);
    }

    /**
     * For a key that the table lacks at {@code version}, returns a version from which up to {@code version} a full table
     * has one value for it. Safe on any thread.
     */
    public long findUnchangedSince(long keyHash, long version) {
        return Math.min(activeRegion.getChangeVersion(keyHash), version);
    }

    /** Appends the keys of a present segment's rows to {@code keys}. */
    public void listKeys(int segment, KeyBatch keys) {
        checkPresent(segment);
        RowFormat format = store.getFormat();
        Segment rows = store.getSegment(segment);
        for (int rowIndex = 0; rowIndex < rows.getRowIndexLimit(); rowIndex++) {
            long row = rows.getRowAddress(rowIndex);
            if (format.getFeature(row) != RowFormat.NO_FEATURE) {
                keys.add(format.getFeature(row), format.getId(row));
            }
        }
    }

    /** Safe on any thread. */
    public SkipStore getSkipStore() {
        return skips;
    }

    /** Safe on any thread. */
    public TableLayout getLayout() {
        return store.getLayout();
    }

    /** Returns a segment's version, or {@link #NO_VERSION} if it is absent. */
    public long getSegmentVersion(int segment) {
        return segmentVersions.getVersion(
                Objects.checkIndex(segment, getLayout().segmentCount()));
    }

    /** Returns the lowest segment version, or {@link #NO_VERSION} while a segment is absent. Safe on any thread. */
    public long getMinVersion() {
        return minVersion;
    }

    /** Returns the highest segment version, or {@link #NO_VERSION} while all are absent. Safe on any thread. */
    public long getMaxVersion() {
        return maxVersion;
    }

    /** Safe on any thread. */
    public long getRowCount() {
        return rowCount;
    }

    /** Returns the memory of the table, including the free rows of its pages. Safe on any thread. */
    public long getSizeBytes() {
        return store.getSizeBytes() + estimateSummaryBytes();
    }

    /** Returns the same without the summaries of files. Safe on any thread. */
    public long getRowMemoryBytes() {
        return store.getSizeBytes();
    }

    /** Returns the memory that a copy without optimizer state takes, or slightly more. Safe on any thread. */
    public long getReplicaSizeBytes() {
        return store.computePageBytes(store.getFormat().replicaRowBytes())
                + store.getIndexBytes()
                + estimateSummaryBytes();
    }

    /** Returns the approximate memory of the table with every segment, extrapolated from the present ones. */
    public long estimateCompleteBytes() {
        int segmentCount = getLayout().segmentCount();
        long presentCount = IntStream.range(0, segmentCount)
                .filter(segment -> getSegmentVersion(segment) != NO_VERSION)
                .count();
        return store.getSizeBytes() * segmentCount / Math.max(1, presentCount);
    }

    /** Returns the sum of the event counts of a feature's resident rows; 0 without optimizer state. */
    public long getEventCount(int feature) {
        return store.getEventCount(feature) + (tier == null ? 0 : tier.getEventCount(feature));
    }

    /** Frees the rows. A concurrent or later read reports {@link #NO_VERSION}. */
    @Override
    public void close() {
        if (!closed) {
            closed = true;
            publisher.invalidateReadView();
            store.clearSegments();
            skips.clear();
            if (tier != null) {
                tier.close();
            }
            segmentVersions.setAllVersions(NO_VERSION);
            publishState();
        }
    }

    public RowStore getStore() {
        return store;
    }

    /** Returns the version to read, or null unless the table is readable. Safe on any thread. */
    public ReadViewPublisher.@Nullable ReadView getReadView() {
        return getReadView(Long.MAX_VALUE);
    }

    /** Returns the latest version up to {@code maxVersion}, or null if it cannot be read. Safe on any thread. */
    ReadViewPublisher.@Nullable ReadView getReadView(long maxVersion) {
        return memory.isClosed() ? null : publisher.getReadView(maxVersion);
    }

    boolean isMemoryClosed() {
        return memory.isClosed();
    }

    private long estimateSummaryBytes() {
        return (long)
                (dormantRowCount * FileLayout.getSummaryBytesPerRow(getLayout().getRowShape()));
    }

    private void changeRowsOrClose(Runnable change) {
        try {
            change.run();
        } catch (RuntimeException failure) {
            close();
            throw failure;
        }
    }

    private void publishState() {
        long lowest = segmentVersions.getMinVersion();
        long highest = segmentVersions.getMaxVersion();
        // The read view goes first: a thread that has seen a version through a getter must be able to read it.
        if (lowest == highest && lowest != NO_VERSION) {
            publisher.publishVersion(lowest);
        }
        skips.getDemotions().publishChanges();
        dormantRowCount = tier == null || closed ? 0 : tier.getRowCount();
        rowCount = store.getRowCount() + dormantRowCount;
        maxVersion = highest;
        minVersion = lowest;
    }

    private void checkOpen() {
        checkState(!closed && !memory.isClosed(), "The table is closed");
    }

    private void checkPresent(int segment) {
        checkOpen();
        checkState(getSegmentVersion(segment) != NO_VERSION, "Segment %s is absent", segment);
    }
}
