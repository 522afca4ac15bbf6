package dev.tuvalu.table;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Collects changes in any order and writes them in the format that {@link StepColumns} specifies. Reusable. */
final class StepWriter {
    record Columns(ByteString rows, ByteString optimizer) {}

    private final UpdateCodec codec;
    private final UpdateRounder rounder;
    private final int keyedRowBytes;
    private final IntList keyedChanges = new IntList();
    private final IntList optimizerStates = new IntList();
    private final IntList eventCounts = new IntList();
    private ByteBuffer keyedRows = ByteBuffer.allocate(0);
    /** The quantized update of change {@code i} is in the {@code i}th slot. */
    private ByteBuffer updateSlots = ByteBuffer.allocate(0);
    /** For each quantized update: its position in the upper half and its change number in the lower half. */
    private long[] updateOrder = new long[0];

    private int updateCount;

    StepWriter(UpdateCodec codec) {
        this.codec = codec;
        this.rounder = new UpdateRounder(codec.dimension());
        this.keyedRowBytes = StepColumns.getKeyedRowBytes(codec.dimension());
    }

    void startStep(int changeCount, int seed) {
        if (updateOrder.length < changeCount) {
            int capacity = changeCount + changeCount / 4;
            updateOrder = new long[capacity];
            keyedRows = ByteBuffer.allocate(Math.multiplyExact(capacity, keyedRowBytes))
                    .order(LITTLE_ENDIAN);
            updateSlots = ByteBuffer.allocate(Math.multiplyExact(capacity, codec.getUpdateBytes()))
                    .order(LITTLE_ENDIAN);
        }
        rounder.setSeed(seed);
        keyedRows.clear();
        keyedChanges.clear();
        optimizerStates.clear();
        eventCounts.clear();
        updateCount = 0;
    }

    void writeKeyedRow(int feature, long id, short[] weights, float[] update) {
        keyedChanges.addValue(optimizerStates.getSize());
        int[] changes = rounder.roundUpdate(weights, update, 1);
        int offset = keyedRows.position();
        keyedRows.put((byte) feature).putLong(id).position(offset + keyedRowBytes);
        for (int index = 0; index < weights.length; index++) {
            keyedRows.putShort(
                    offset + StepColumns.KEY_BYTES + index * Short.BYTES, (short) (weights[index] + changes[index]));
        }
    }

    void writeUpdate(int position, short[] weights, float[] update) {
        int change = optimizerStates.getSize();
        updateOrder[updateCount++] = ((long) position << Integer.SIZE) | change;
        codec.writeUpdate(rounder, weights, update, updateSlots, change * codec.getUpdateBytes());
    }

    /** Completes the keyed row or the quantized update that was written last. */
    void writeOptimizerEntry(int optimizerState, int eventCount) {
        optimizerStates.addValue(optimizerState);
        eventCounts.addValue(eventCount);
    }

    Columns finishStep(TableLayout layout, long version, IntList sortedTombstones) {
        Arrays.sort(updateOrder, 0, updateCount);
        ByteBuffer rows = Envelope.ROW_COLUMN
                .startFrame(StepColumns.HEADER_BYTES
                        + keyedRows.position()
                        + updateCount * codec.getUpdateBytes()
                        + (updateCount + sortedTombstones.getSize()) * Varints.MAX_BYTES)
                .putLong(version)
                .putShort((short) layout.dimension())
                .putShort((short) layout.segmentCount())
                .put((byte) codec.bits())
                .putInt(keyedChanges.getSize())
                .putInt(updateCount)
                .putInt(sortedTombstones.getSize())
                .put(keyedRows.flip());
        copyUpdates(rows);
        for (int index = 0, previousPosition = -1; index < sortedTombstones.getSize(); index++) {
            previousPosition = writePosition(rows, sortedTombstones.getValue(index), previousPosition);
        }
        ByteBuffer optimizer = createOptimizerColumn(Envelope.finishFrame(rows));
        return new Columns(UnsafeByteOperations.unsafeWrap(rows), UnsafeByteOperations.unsafeWrap(optimizer));
    }

    private void copyUpdates(ByteBuffer rows) {
        int updateBytes = codec.getUpdateBytes();
        for (int index = 0, previousPosition = -1; index < updateCount; index++) {
            previousPosition = writePosition(rows, (int) (updateOrder[index] >>> Integer.SIZE), previousPosition);
            rows.put(updateSlots.array(), (int) updateOrder[index] * updateBytes, updateBytes);
        }
    }

    private ByteBuffer createOptimizerColumn(int rowChecksum) {
        ByteBuffer output = Envelope.OPTIMIZER_COLUMN.startFrame(
                optimizerStates.getSize() * (Integer.BYTES + Varints.MAX_BYTES) + Integer.BYTES);
        int keyedCount = keyedChanges.getSize();
        for (int index = 0; index < optimizerStates.getSize(); index++) {
            int change = index < keyedCount ? keyedChanges.getValue(index) : (int) updateOrder[index - keyedCount];
            Varints.writeVarint(output.putInt(optimizerStates.getValue(change)), eventCounts.getValue(change));
        }
        Envelope.finishFrame(output.putInt(rowChecksum));
        return output;
    }

    private static int writePosition(ByteBuffer rows, int position, int previousPosition) {
        Varints.writeVarint(rows, position - previousPosition - 1);
        return position;
    }
}
