package dev.tuvalu.table;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.data.KeyBatch;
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

    private final TableMemory memory;
    private final RowStore store;
    private final SegmentVersions segmentVersions;
    private final StepApplier applier;
    private final ReadViewPublisher publisher;
    private volatile long minVersion;
    private volatile long maxVersion;
    private volatile long rowCount;
    private boolean closed;

    private ShardTable(TableLayout layout, TableMemory memory, long version) {
        this.memory = memory;
        this.store = new RowStore(layout, memory);
        this.segmentVersions = new SegmentVersions(layout.segmentCount(), version);
        this.applier = new StepApplier(store, segmentVersions);
        this.publisher = new ReadViewPublisher(store.getFormat());
        publishState();
    }

    /** Creates a readable table without rows, at version 0. */
    public static ShardTable createEmpty(TableLayout layout, TableMemory memory) {
        return new ShardTable(layout, memory, 0);
    }

    /** Creates a table in which every segment is absent. */
    public static ShardTable createUnloaded(TableLayout layout, TableMemory memory) {
        return new ShardTable(layout, memory, NO_VERSION);
    }

    /**
     * Applies a step to the segments that are at {@code version - 1} and skips all others. Empty {@code rows} only
     * advance the version. A table without optimizer state ignores {@code optimizer}.
     */
    public void applyStep(long version, long clockMillis, ByteString rows, ByteString optimizer) {
        checkOpen();
        checkArgument(version >= 1, "version is %s; expected 1 or more", version);
        if (version - 1 < minVersion || version - 1 > maxVersion) {
            return;
        }
        if (!rows.isEmpty()) {
            UndoLog undoLog = publisher.prepareUndoLog(applier.prepareStep(version, rows, optimizer));
            changeRowsOrClose(() -> applier.applyStep(undoLog, clockMillis));
        }
        segmentVersions.advanceVersions(version);
        publishState();
    }

    /** Returns a self-describing copy of a present segment at its current version. */
    public ByteString exportSegment(int segment, boolean withOptimizerState) {
        checkPresent(segment);
        checkArgument(
                !withOptimizerState || getLayout().hasOptimizerState(),
                "withOptimizerState is true, but the table has no optimizer state");
        return SegmentImage.encodeSegment(store, segment, getSegmentVersion(segment), withOptimizerState);
    }

    /** Adds or replaces a segment with an exported one, and returns its number. */
    public int importSegment(ByteString bytes) {
        checkOpen();
        SegmentImage image = SegmentImage.parseSegment(bytes, getLayout());
        publisher.invalidateReadView();
        changeRowsOrClose(() -> image.restoreSegment(store));
        segmentVersions.setVersion(image.number(), image.version());
        publishState();
        return image.number();
    }

    public SegmentDigest digestSegment(int segment) {
        checkPresent(segment);
        return SegmentDigest.computeDigest(store, segment);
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
        return store.getSizeBytes();
    }

    /** Returns the memory that a copy without optimizer state takes, or slightly more. Safe on any thread. */
    public long getReplicaSizeBytes() {
        return store.computeMaxPageBytes(store.getFormat().replicaRowBytes()) + store.getIndexBytes();
    }

    /** Returns the approximate memory of the table with every segment, extrapolated from the present ones. */
    public long estimateCompleteBytes() {
        int segmentCount = getLayout().segmentCount();
        long presentCount = IntStream.range(0, segmentCount)
                .filter(segment -> getSegmentVersion(segment) != NO_VERSION)
                .count();
        return store.computeMaxPageBytes(store.getFormat().rowBytes())
                + store.getIndexBytes() * segmentCount / Math.max(1, presentCount);
    }

    /** Returns the sum of the event counts of a feature's resident rows; 0 without optimizer state. */
    public long getEventCount(int feature) {
        return store.getEventCount(feature);
    }

    /** Frees the rows. A concurrent or later read reports {@link #NO_VERSION}. */
    @Override
    public void close() {
        if (!closed) {
            closed = true;
            publisher.invalidateReadView();
            store.clearSegments();
            segmentVersions.setAllVersions(NO_VERSION);
            publishState();
        }
    }

    RowStore getStore() {
        return store;
    }

    /** Returns the version to read, or null unless the table is readable. Safe on any thread. */
    ReadViewPublisher.@Nullable ReadView getReadView() {
        return memory.isClosed() ? null : publisher.getReadView();
    }

    boolean isMemoryClosed() {
        return memory.isClosed();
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
        rowCount = store.getRowCount();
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
