package dev.tuvalu.dataset;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;

/** One valid row of the input. Its encoding is private to the temporary files of one process. */
public final class Event {
    /** Sorts before every timestamp. */
    static final double NO_TIMESTAMP = Double.NEGATIVE_INFINITY;

    private static final int OVERHEAD_BYTES = 64;

    private final long rowNumber;
    private final double timestamp;
    private final long[] ids;
    private final int actionIndex;

    Event(long rowNumber, double timestamp, long[] ids, int actionIndex) {
        this.rowNumber = rowNumber;
        this.timestamp = timestamp;
        this.ids = ids;
        this.actionIndex = actionIndex;
    }

    /** Returns the position among the data rows of all files, from 1. Skipped invalid rows count. */
    public long getRowNumber() {
        return rowNumber;
    }

    /** Returns one ID per feature. The caller must not modify the array. */
    public long[] getIds() {
        return ids;
    }

    /** Returns an index into {@link EventSchema#getActionNames}. */
    public int getActionIndex() {
        return actionIndex;
    }

    /** Returns the sort key, in the input's unit, which is known only after the last row. */
    double getTimestamp() {
        return timestamp;
    }

    boolean hasTimestamp() {
        return timestamp != NO_TIMESTAMP;
    }

    int estimateHeapBytes() {
        return OVERHEAD_BYTES + Long.BYTES * ids.length;
    }

    void writeEvent(CodedOutputStream output) throws IOException {
        output.writeUInt64NoTag(rowNumber);
        output.writeDoubleNoTag(timestamp);
        output.writeUInt32NoTag(ids.length);
        for (long id : ids) {
            output.writeUInt64NoTag(id);
        }
        output.writeUInt32NoTag(actionIndex);
    }

    static Event readEvent(CodedInputStream input) throws IOException {
        long rowNumber = input.readUInt64();
        double timestamp = input.readDouble();
        long[] ids = new long[input.readUInt32()];
        for (int index = 0; index < ids.length; index++) {
            ids[index] = input.readUInt64();
        }
        return new Event(rowNumber, timestamp, ids, input.readUInt32());
    }
}
