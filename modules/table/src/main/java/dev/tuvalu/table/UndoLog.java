package dev.tuvalu.table;

import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.table.memory.IntList;
import dev.tuvalu.table.memory.RowFormat;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A ring of the values that rows had before their most recent changes. The writer appends an entry before each change;
 * a reader that overlapped with changes uses the entries to restore the version at which it started.
 *
 * <p>Entries are addressed by a sequence number that never wraps. A reader's copy of the entries from some sequence on
 * is valid only if {@link #retainsEntries} is true afterwards.
 *
 * <p>A step logs its updates first, by ascending position, so a reader finds the entries of its rows by binary search.
 */
public final class UndoLog {
    static final int NO_ENTRY = -1;

    /** An end sequence at which no entry is retained. */
    private static final long INVALIDATED = Long.MAX_VALUE;

    private final RowFormat format;
    private final int mask;
    private final long[] ids;
    /** Defined only for the entries of {@link #appendEntries}. */
    private final int[] positions;

    private final byte[] features;
    private final boolean[] presence;
    private final short[] weights;
    private final long[] eventCounts;
    private final AtomicLong endSequence = new AtomicLong();
    /** The end of the entries that are being written, which overwrite the oldest ones. */
    private final AtomicLong reservedSequence = new AtomicLong();

    // The range of the latest step's updates. Its end is Long.MAX_VALUE until that step inserts or removes rows.
    private final AtomicLong sortedStartSequence = new AtomicLong();
    private final AtomicLong sortedEndSequence = new AtomicLong(Long.MAX_VALUE);

    private volatile boolean growthRequested;

    /** Creates a log of {@code capacity} entries, a power of two. */
    UndoLog(RowFormat format, int capacity) {
        this.format = format;
        this.mask = capacity - 1;
        this.ids = new long[capacity];
        this.positions = new int[capacity];
        this.features = new byte[capacity];
        this.presence = new boolean[capacity];
        this.weights = new short[capacity * format.weightCount()];
        this.eventCounts = new long[format.hasOptimizerState() ? capacity : 0];
    }

    int getCapacity() {
        return mask + 1;
    }

    long getEndSequence() {
        return endSequence.getAcquire();
    }

    /** Records the current value of a key, whose {@code row} is {@link RowFormat#ABSENT_ROW} before an insertion. */
    public void appendEntry(int feature, long id, long row) {
        long sequence = reserveEntries(1);
        writeEntry((int) sequence & mask, feature, id, row);
        publishEntries(sequence + 1);
    }

    /** Records the current values of the first {@code count} of {@code rows}, which are resident at {@code rowPositions}. */
    public void appendEntries(long[] rows, int[] rowPositions, int count) {
        long sequence = reserveEntries(count);
        for (int index = 0; index < count; index++) {
            long row = rows[index];
            int entry = ((int) sequence + index) & mask;
            positions[entry] = rowPositions[index];
            writeEntry(entry, format.getFeature(row), format.getId(row), row);
        }
        publishEntries(sequence + count);
    }

    /** Must precede the entries of each step. */
    void startStep() {
        sortedStartSequence.setRelease(endSequence.getPlain());
        sortedEndSequence.setRelease(Long.MAX_VALUE);
    }

    /** Must precede the entries of rows that are inserted or removed, which changes the index. */
    public void recordKeyChange() {
        sortedEndSequence.setRelease(Math.min(sortedEndSequence.getPlain(), endSequence.getPlain()));
    }

    /** Returns the end of the sorted updates, which move no row, at the start of the published entries from {@code start} to {@code end}. */
    long findSortedEnd(long start, long end) {
        // The opposite order of startStep, so that a later step's end is never combined with an earlier step's start.
        long sortedEnd = sortedEndSequence.getAcquire();
        return sortedStartSequence.getAcquire() > start ? start : Math.clamp(sortedEnd, start, end);
    }

    /**
     * Searches the {@code entryCount} sorted updates from {@code startSequence}, at least one, for each of the
     * {@code rowPositions}. Writes each entry's offset from {@code startSequence}, or {@link #NO_ENTRY}, to {@code offsets}.
     */
    void findUpdates(long startSequence, int entryCount, IntList rowPositions, int[] offsets) {
        int count = rowPositions.getSize();
        int start = (int) startSequence;
        Arrays.fill(offsets, 0, count, 0);
        // All searches advance together and without branches, so that their cache misses overlap.
        for (int length = entryCount; length > 1; length -= length / 2) {
            int half = length / 2;
            for (int index = 0; index < count; index++) {
                long difference =
                        (long) rowPositions.getValue(index) - positions[(start + offsets[index] + half) & mask];
                offsets[index] += half & ~(int) (difference >> 63);
            }
        }
        for (int index = 0; index < count; index++) {
            if (positions[(start + offsets[index]) & mask] != rowPositions.getValue(index)) {
                offsets[index] = NO_ENTRY;
            }
        }
    }

    /** Makes every read that started with this log start again. The writer does not append afterwards. */
    void invalidateEntries() {
        reservedSequence.setRelease(INVALIDATED);
        publishEntries(INVALIDATED);
    }

    /** Returns whether the writer has not started to overwrite the entries from {@code startSequence} on. */
    boolean retainsEntries(long startSequence) {
        return reservedSequence.getAcquire() - startSequence <= getCapacity();
    }

    long getId(long sequence) {
        return ids[(int) sequence & mask];
    }

    int getFeature(long sequence) {
        return features[(int) sequence & mask];
    }

    void restoreRow(long sequence, RowBatch rows, int index, boolean withEventCounts) {
        int entry = (int) sequence & mask;
        int weightCount = format.weightCount();
        System.arraycopy(weights, entry * weightCount, rows.getWeights(), index * weightCount, weightCount);
        rows.getPresence()[index] = presence[entry];
        if (withEventCounts && format.hasOptimizerState()) {
            rows.getEventCounts()[index] = eventCounts[entry];
        }
    }

    /** Requests a larger log; called by a reader whose entries the writer has overwritten repeatedly. */
    void requestGrowth() {
        growthRequested = true;
    }

    boolean isGrowthRequested() {
        return growthRequested;
    }

    private long reserveEntries(int count) {
        long sequence = endSequence.getPlain();
        reservedSequence.setRelease(sequence + count);
        // A reader that sees an old entry overwritten must see the reservation.
        VarHandle.storeStoreFence();
        return sequence;
    }

    private void writeEntry(int entry, int feature, long id, long row) {
        ids[entry] = id;
        features[entry] = (byte) feature;
        presence[entry] = row != RowFormat.ABSENT_ROW;
        format.readWeights(row, weights, entry * format.weightCount());
        if (format.hasOptimizerState()) {
            eventCounts[entry] = format.getEventCount(row);
        }
    }

    private void publishEntries(long end) {
        endSequence.setRelease(end);
        // A reader that sees a changed row must see this sequence.
        VarHandle.storeStoreFence();
    }
}
