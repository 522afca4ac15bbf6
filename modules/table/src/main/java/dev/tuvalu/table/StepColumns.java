package dev.tuvalu.table;

import static dev.tuvalu.table.Envelope.OPTIMIZER_COLUMN;
import static dev.tuvalu.table.Envelope.ROW_COLUMN;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.KeyBatch;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/**
 * A reusable parser for the two columns of a step, each in an {@link Envelope}. The row column:
 *
 * <pre>
 * int64     version
 * int16     dimension
 * int16     segment count
 * int8      bits per quantized weight
 * int32[3]  the numbers of keyed rows, quantized updates and tombstones
 * per keyed row:         int8 feature, int64 ID, int16[] weights; replaces the row, or inserts it
 * per quantized update:  varint position gap, then the update as specified by {@link UpdateCodec}
 * per tombstone:         varint position gap
 * </pre>
 *
 * <p>Positions ascend in each list; a gap is the number of positions skipped. The optimizer column:
 *
 * <pre>
 * per keyed row, then per quantized update:  int32 optimizer state, varint number of events added
 * int32     the checksum of the row column
 * </pre>
 */
final class StepColumns {
    static final int HEADER_BYTES = Long.BYTES + 2 * Short.BYTES + Byte.BYTES + 3 * Integer.BYTES;
    static final int KEY_BYTES = Byte.BYTES + Long.BYTES;

    private final TableLayout layout;
    private final int keyedRowBytes;
    private final KeyBatch keys = new KeyBatch();
    private final IntList updatePositions = new IntList();
    private final IntList updateOffsets = new IntList();
    private final IntList tombstonePositions = new IntList();
    private final IntList optimizerStates = new IntList();
    private final IntList eventCounts = new IntList();
    private ByteBuffer rowColumn = ByteBuffer.allocate(0);
    private ByteBuffer optimizerColumn = ByteBuffer.allocate(0);
    private UpdateCodec codec;
    private int keyedRowsOffset;

    StepColumns(TableLayout layout) {
        this.layout = layout;
        this.keyedRowBytes = getKeyedRowBytes(layout.dimension());
        this.codec = new UpdateCodec(layout.dimension(), UpdateEncoding.INT4.getBitsPerWeight());
    }

    static int getKeyedRowBytes(int dimension) {
        return KEY_BYTES + (dimension + 1) * Short.BYTES;
    }

    /** Verifies and parses a step. A table without optimizer state ignores {@code optimizer}. */
    void parseStep(long version, ByteString rows, ByteString optimizer) {
        rowColumn = copyColumn(rows, rowColumn);
        int rowChecksum = ROW_COLUMN.openFrame(rowColumn);
        try {
            parseRowColumn(version);
        } catch (BufferUnderflowException _) {
            throw ROW_COLUMN.createFailure("its %d bytes end within a field", rows.size());
        }
        if (layout.hasOptimizerState()) {
            optimizerColumn = copyColumn(optimizer, optimizerColumn);
            OPTIMIZER_COLUMN.openFrame(optimizerColumn);
            try {
                parseOptimizerColumn(rowChecksum);
            } catch (BufferUnderflowException _) {
                throw OPTIMIZER_COLUMN.createFailure("its %d bytes end within a field", optimizer.size());
            }
        }
    }

    KeyBatch getKeys() {
        return keys;
    }

    IntList getUpdatePositions() {
        return updatePositions;
    }

    IntList getTombstonePositions() {
        return tombstonePositions;
    }

    /** Returns the optimizer state of a change; keyed rows are numbered first, then quantized updates. */
    int getOptimizerState(int change) {
        return optimizerStates.getValue(change);
    }

    int getEventCount(int change) {
        return eventCounts.getValue(change);
    }

    void copyKeyedWeights(int index, long row) {
        int offset = keyedRowsOffset + index * keyedRowBytes + KEY_BYTES;
        long address = row + RowFormat.WEIGHTS_OFFSET;
        int byteCount = keyedRowBytes - KEY_BYTES;
        int copied = 0;
        for (; copied + Long.BYTES <= byteCount; copied += Long.BYTES) {
            NativeMemory.putLong(address + copied, rowColumn.getLong(offset + copied));
        }
        for (; copied < byteCount; copied += Short.BYTES) {
            NativeMemory.putShort(address + copied, rowColumn.getShort(offset + copied));
        }
    }

    void applyUpdate(int index, long row) {
        codec.applyUpdate(rowColumn, updateOffsets.getValue(index), row + RowFormat.WEIGHTS_OFFSET);
    }

    private void parseRowColumn(long version) {
        ByteBuffer input = rowColumn;
        ROW_COLUMN.checkField("version", input.getLong(), version);
        ROW_COLUMN.checkField("dimension", input.getShort(), layout.dimension());
        ROW_COLUMN.checkField("segment count", input.getShort(), layout.segmentCount());
        int bits = input.get();
        if (bits != 4 && bits != 8 && bits != 16) {
            throw ROW_COLUMN.createFailure("it has %d bits per weight; expected 4, 8 or 16", bits);
        }
        codec = new UpdateCodec(layout.dimension(), bits);
        int keyedRowCount = input.getInt();
        int updateCount = input.getInt();
        int tombstoneCount = input.getInt();
        parseKeyedRows(keyedRowCount);
        parseUpdates(updateCount);
        tombstonePositions.clear();
        for (int index = 0, position = -1; index < tombstoneCount; index++) {
            position = readPosition(position);
            tombstonePositions.addValue(position);
        }
        ROW_COLUMN.checkField("number of surplus bytes", input.remaining(), 0);
    }

    private void parseKeyedRows(int count) {
        ByteBuffer input = rowColumn;
        ROW_COLUMN.checkRange("keyed row count", count, input.remaining() / keyedRowBytes);
        keys.clear();
        keyedRowsOffset = input.position();
        input.position(keyedRowsOffset + count * keyedRowBytes);
        for (int offset = keyedRowsOffset; offset < input.position(); offset += keyedRowBytes) {
            ROW_COLUMN.checkRange("feature", input.get(offset), layout.featureCount() - 1);
            keys.add(input.get(offset), input.getLong(offset + Byte.BYTES));
        }
    }

    private void parseUpdates(int count) {
        ByteBuffer input = rowColumn;
        int updateBytes = codec.getUpdateBytes();
        updatePositions.clear();
        updateOffsets.clear();
        for (int index = 0, position = -1; index < count; index++) {
            position = readPosition(position);
            if (input.remaining() < updateBytes) {
                throw new BufferUnderflowException();
            }
            updatePositions.addValue(position);
            updateOffsets.addValue(input.position());
            input.position(input.position() + updateBytes);
        }
    }

    private int readPosition(int previousPosition) {
        int gap = Varints.readVarint(rowColumn);
        ROW_COLUMN.checkRange("position gap", gap, Integer.MAX_VALUE - 1L - previousPosition);
        return previousPosition + 1 + gap;
    }

    private void parseOptimizerColumn(int rowChecksum) {
        ByteBuffer input = optimizerColumn;
        optimizerStates.clear();
        eventCounts.clear();
        for (int remaining = keys.getSize() + updatePositions.getSize(); remaining > 0; remaining--) {
            optimizerStates.addValue(input.getInt());
            eventCounts.addValue(Varints.readVarint(input));
        }
        OPTIMIZER_COLUMN.checkField("row column checksum", input.getInt(), rowChecksum);
        OPTIMIZER_COLUMN.checkField("number of surplus bytes", input.remaining(), 0);
    }

    /** Copies to one kind of buffer, so that parsing is compiled once whatever backs the {@code ByteString}. */
    private static ByteBuffer copyColumn(ByteString column, ByteBuffer reusable) {
        ByteBuffer buffer =
                reusable.capacity() >= column.size() ? reusable.clear() : ByteBuffer.allocate(column.size() * 5 / 4);
        column.copyTo(buffer);
        return buffer.flip();
    }
}
