package dev.tuvalu.table;

import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.table.memory.RowFormat;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A ring of the values that rows had before their most recent changes. The writer appends an entry before each change;
 * a reader that overlapped with changes uses the entries to restore the version at which it started.
 *
 * <p>Entries are addressed by a sequence number that never wraps. A reader's copy of the entries from some sequence on
 * is valid only if {@link #retainsEntries} is true afterwards.
 */
public final class UndoLog {
    /** An end sequence at which no entry is retained. */
    private static final long INVALIDATED = Long.MAX_VALUE;

    private final RowFormat format;
    private final int mask;
    private final long[] ids;
    private final byte[] features;
    private final boolean[] presence;
    private final short[] weights;
    private final long[] eventCounts;
    private final AtomicLong endSequence = new AtomicLong();
    /** The end of the entries that are being written, which overwrite the oldest ones. */
    private final AtomicLong reservedSequence = new AtomicLong();

    /** The sequence of the first entry of the latest block that may insert or remove rows. */
    private final AtomicLong keyChangeSequence = new AtomicLong(-1);

    private volatile boolean growthRequested;

    /** Creates a log of {@code capacity} entries, a power of two. */
    UndoLog(RowFormat format, int capacity) {
        this.format = format;
        this.mask = capacity - 1;
        this.ids = new long[capacity];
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

    /** Records the current values of the first {@code count} of {@code rows}, which are resident. */
    public void appendEntries(long[] rows, int count) {
        long sequence = reserveEntries(count);
        for (int index = 0; index < count; index++) {
            long row = rows[index];
            writeEntry(((int) sequence + index) & mask, format.getFeature(row), format.getId(row), row);
        }
        publishEntries(sequence + count);
    }

    /** Must precede the entries of rows that are inserted or removed, which changes the index. */
    public void recordKeyChange() {
        keyChangeSequence.setRelease(endSequence.getPlain());
    }

    /** Returns whether the writer may have inserted or removed a row since {@code startSequence}. */
    boolean hasKeyChanges(long startSequence) {
        return keyChangeSequence.getAcquire() >= startSequence;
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
