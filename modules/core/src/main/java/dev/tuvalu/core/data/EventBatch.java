package dev.tuvalu.core.data;

import dev.tuvalu.core.proto.StoredBatch;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;

/** A growable columnar list of labeled events, with one ID per feature. */
public final class EventBatch {
    private final long[][] columns;
    private byte[] labels = new byte[0];
    private int size;

    public EventBatch(int featureCount) {
        columns = new long[featureCount][0];
    }

    /** Adds one event whose IDs are in schema order. */
    public void add(long[] ids, boolean positive) {
        reserveEvents(size + 1);
        for (int feature = 0; feature < columns.length; feature++) {
            columns[feature][size] = ids[feature];
        }
        labels[size++] = (byte) (positive ? 1 : 0);
    }

    public void addAll(StoredBatch batch) {
        int count = batch.getLabels().size();
        reserveEvents(size + count);
        LongBuffer ids = batch.getIds()
                .asReadOnlyByteBuffer()
                .order(ByteOrder.LITTLE_ENDIAN)
                .asLongBuffer();
        for (long[] column : columns) {
            ids.get(column, size, count);
        }
        batch.getLabels().copyTo(labels, size);
        size += count;
    }

    public void clear() {
        size = 0;
    }

    public int getSize() {
        return size;
    }

    /** Returns the backing array of one feature's IDs, valid up to {@link #getSize}. */
    public long[] getColumn(int feature) {
        return columns[feature];
    }

    /** Returns the backing array of labels: 1 is positive and 0 is negative. */
    public byte[] getLabels() {
        return labels;
    }

    private void reserveEvents(int count) {
        if (count > labels.length) {
            int capacity = Math.max(count, labels.length * 2);
            labels = Arrays.copyOf(labels, capacity);
            Arrays.setAll(columns, feature -> Arrays.copyOf(columns[feature], capacity));
        }
    }
}
