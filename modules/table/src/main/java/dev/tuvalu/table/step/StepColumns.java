package dev.tuvalu.table.step;

import static dev.tuvalu.table.codec.FrameFormat.OPTIMIZER_COLUMN;
import static dev.tuvalu.table.codec.FrameFormat.ROW_COLUMN;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.table.TableLayout;
import dev.tuvalu.table.codec.Bytes;
import dev.tuvalu.table.codec.UpdateCodec;
import dev.tuvalu.table.codec.UpdateEncoding;
import dev.tuvalu.table.codec.Varints;
import dev.tuvalu.table.memory.IntList;
import dev.tuvalu.table.memory.NativeMemory;
import dev.tuvalu.table.memory.RowFormat;
import dev.tuvalu.table.memory.RowStore;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/**
 * A reusable parser for the two columns of a step, each in a {@code FrameFormat} frame. The row column:
 *
 * <pre>
 * int64     version
 * int16     dimension
 * int16     segment count
 * int8      bits per quantized weight: 4, 8 or 16, and from format version 2 on also 2
 * int32[3]  the numbers of keyed rows, quantized updates and tombstones
 * per keyed row:         int8 feature, int64 ID, int16[] weights; replaces the row, or inserts it
 * per quantized update:  varint position gap, then the update as specified by {@link UpdateCodec}
 * per tombstone:         varint position gap
 * int32     the number of activations; omitted if it is 0
 * per activation:        a keyed row with its value after the step, and the int32 position that it moves to
 * </pre>
 *
 * <p>From format version 2 on, the feature's highest bit is set if the key had a row before the step. Activations apply
 * last and in order; each exchanges the row with the contents of its target position. From format version 3 on, the leading
 * activations may lack that bit. These <i>relocations</i> apply after the tombstones and before the keyed rows, and have the value at
 * that point.
 *
 * <p>The positions of updates and tombstones ascend; a gap is the number of positions skipped. The optimizer column:
 *
 * <pre>
 * int8      the kind of the entries; absent in format version 1, which has only kind 0
 * kind 0, per keyed row, then per quantized update:  int32 optimizer state, varint number of events added
 * kind 1, from format version 3:  int8[2], the bytes of each event count and of each idle time; before that both are 8
 * kind 1, per keyed row:  int32 optimizer state, event count, idle milliseconds; no quantized updates
 * int32     the checksum of the row column
 * </pre>
 */
public final class StepColumns {
    static final int HEADER_BYTES = Long.BYTES + 2 * Short.BYTES + Byte.BYTES + 3 * Integer.BYTES;
    static final int KEY_BYTES = Byte.BYTES + Long.BYTES;
    static final byte TRAINING_ENTRIES = 0;
    static final byte WHOLE_ENTRIES = 1;

    static final int RESIDENT_FLAG = 0x80;

    private final TableLayout layout;
    private final int keyedRowBytes;
    private final KeyBatch keys = new KeyBatch();
    private final IntList updatePositions = new IntList();
    private final IntList updateOffsets = new IntList();
    private final IntList tombstonePositions = new IntList();
    private final IntList tombstoneOffsets = new IntList();
    private final KeyBatch activatedKeys = new KeyBatch();
    private final IntList optimizerStates = new IntList();
    private final IntList eventCounts = new IntList();
    private ByteBuffer rowColumn = ByteBuffer.allocate(0);
    private ByteBuffer optimizerColumn = ByteBuffer.allocate(0);
    private UpdateCodec codec;
    private int keyedRowsOffset;
    private boolean hasWholeEntries;
    private int entriesOffset;
    private int eventCountBytes;
    private int idleTimeBytes;
    private int activationsOffset;

    public StepColumns(TableLayout layout) {
        this.layout = layout;
        this.keyedRowBytes = getKeyedRowBytes(layout.dimension());
        this.codec = UpdateCodec.createCodec(layout.dimension(), UpdateEncoding.INT4.getBitsPerWeight());
    }

    static int getKeyedRowBytes(int dimension) {
        return KEY_BYTES + (dimension + 1) * Short.BYTES;
    }

    /** Verifies and parses a step. A table without optimizer state ignores {@code optimizer}. */
    public void parseStep(long version, ByteString rows, ByteString optimizer) {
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

    /** Returns whether the optimizer column replaces the fields of each keyed row, instead of recording events. */
    boolean hasWholeEntries() {
        return hasWholeEntries;
    }

    void copyWholeEntry(int index, RowStore store, long row, long clockMillis) {
        int offset = entriesOffset + index * (Integer.BYTES + eventCountBytes + idleTimeBytes);
        store.setOptimizerFields(
                row,
                optimizerColumn.getInt(offset),
                readCounter(offset + Integer.BYTES, eventCountBytes),
                clockMillis - readCounter(offset + Integer.BYTES + eventCountBytes, idleTimeBytes));
    }

    private long readCounter(int offset, int sizeBytes) {
        return Bytes.getLong(optimizerColumn.array(), offset) & (-1L >>> (Long.SIZE - sizeBytes * Byte.SIZE));
    }

    public KeyBatch getActivatedKeys() {
        return activatedKeys;
    }

    /** Returns the number of leading activations that are relocations. */
    int countRelocations() {
        int count = 0;
        while (count < activatedKeys.getSize() && (rowColumn.get(getActivationOffset(count)) & RESIDENT_FLAG) == 0) {
            count++;
        }
        return count;
    }

    int getActivationTarget(int index) {
        return rowColumn.getInt(getActivationOffset(index) + keyedRowBytes);
    }

    /** Returns whether the key of a keyed row had a row before the step. */
    boolean isResident(int index) {
        return (rowColumn.array()[keyedRowsOffset + index * keyedRowBytes] & RESIDENT_FLAG) != 0;
    }

    void copyKeyedWeights(int index, long row) {
        copyWeights(keyedRowsOffset + index * keyedRowBytes + KEY_BYTES, row);
    }

    void copyActivatedWeights(int index, long row) {
        copyWeights(getActivationOffset(index) + KEY_BYTES, row);
    }

    private int getActivationOffset(int index) {
        return activationsOffset + index * (keyedRowBytes + Integer.BYTES);
    }

    private void copyWeights(int offset, long row) {
        long address = row + RowFormat.WEIGHTS_OFFSET;
        int byteCount = keyedRowBytes - KEY_BYTES;
        byte[] input = rowColumn.array();
        int copied = 0;
        for (; copied + Long.BYTES <= byteCount; copied += Long.BYTES) {
            NativeMemory.putLong(address + copied, Bytes.getLong(input, offset + copied));
        }
        for (; copied < byteCount; copied += Short.BYTES) {
            NativeMemory.putShort(address + copied, Bytes.getShort(input, offset + copied));
        }
    }

    void applyUpdate(int index, long row) {
        codec.applyUpdate(rowColumn.array(), updateOffsets.getValue(index), row + RowFormat.WEIGHTS_OFFSET);
    }

    private void parseRowColumn(long version) {
        ByteBuffer input = rowColumn;
        ROW_COLUMN.checkField("version", input.getLong(), version);
        ROW_COLUMN.checkField("dimension", input.getShort(), layout.dimension());
        ROW_COLUMN.checkField("segment count", input.getShort(), layout.segmentCount());
        int bits = input.get();
        if (bits != 2 && bits != 4 && bits != 8 && bits != 16) {
            throw ROW_COLUMN.createFailure("it has %d bits per weight; expected 2, 4, 8 or 16", bits);
        }
        codec = UpdateCodec.createCodec(layout.dimension(), bits);
        int keyedRowCount = input.getInt();
        int updateCount = input.getInt();
        int tombstoneCount = input.getInt();
        keyedRowsOffset = parseKeys(keyedRowCount, keyedRowBytes, keys);
        parseRecords(updateCount, codec.getUpdateBytes(), updatePositions, updateOffsets);
        parseRecords(tombstoneCount, 0, tombstonePositions, tombstoneOffsets);
        parseActivations(input.remaining() > Integer.BYTES ? input.getInt() : 0);
        ROW_COLUMN.checkField("number of trailing bytes", input.remaining(), 0);
    }

    private void parseActivations(int count) {
        activationsOffset = parseKeys(count, keyedRowBytes + Integer.BYTES, activatedKeys);
        int segmentMask = layout.segmentCount() - 1;
        for (int index = 0; index < count; index++) {
            int target = getActivationTarget(index);
            ROW_COLUMN.checkRange("activation target", target, Integer.MAX_VALUE);
            ROW_COLUMN.checkField(
                    "activation segment", target & segmentMask, activatedKeys.getHash(index) & segmentMask);
        }
    }

    /** Parses records that start with a keyed row, and returns the offset of the first one. */
    private int parseKeys(int count, int recordBytes, KeyBatch parsedKeys) {
        ByteBuffer input = rowColumn;
        ROW_COLUMN.checkRange("keyed row count", count, input.remaining() / recordBytes);
        parsedKeys.clear();
        int startOffset = input.position();
        input.position(startOffset + count * recordBytes);
        for (int offset = startOffset; offset < input.position(); offset += recordBytes) {
            int feature = input.get(offset) & (RESIDENT_FLAG - 1);
            ROW_COLUMN.checkRange("feature", feature, layout.featureCount() - 1);
            parsedKeys.add(feature, input.getLong(offset + Byte.BYTES));
        }
        return startOffset;
    }

    /** Parses records that consist of a position gap and a body, whose offset goes to {@code bodyOffsets}. */
    private void parseRecords(int count, int bodyBytes, IntList positions, IntList bodyOffsets) {
        ROW_COLUMN.checkRange("record count", count, rowColumn.remaining());
        byte[] input = rowColumn.array();
        int[] positionValues = positions.resetValues(count);
        int[] offsetValues = bodyOffsets.resetValues(count);
        int limit = rowColumn.limit();
        int offset = rowColumn.position();
        long position = -1;
        for (int index = 0; index < count; index++) {
            long word = Bytes.getLong(input, offset);
            long gap = Varints.getValue(word);
            offset += Varints.getLength(word);
            offsetValues[index] = offset;
            offset += bodyBytes;
            checkOffset(offset, limit);
            ROW_COLUMN.checkRange("position gap", gap, Integer.MAX_VALUE - 1L - position);
            position += 1 + gap;
            positionValues[index] = (int) position;
        }
        rowColumn.position(offset);
    }

    private void parseOptimizerColumn(int rowChecksum) {
        ByteBuffer input = optimizerColumn;
        byte kind = input.get(0) == 1 ? TRAINING_ENTRIES : input.get();
        OPTIMIZER_COLUMN.checkRange("kind of entries", kind, WHOLE_ENTRIES);
        hasWholeEntries = kind == WHOLE_ENTRIES;
        if (hasWholeEntries) {
            eventCountBytes = input.get(0) < 3 ? Long.BYTES : input.get();
            idleTimeBytes = input.get(0) < 3 ? Long.BYTES : input.get();
            OPTIMIZER_COLUMN.checkRange("event count size less 1", eventCountBytes - 1L, Long.BYTES - 1);
            OPTIMIZER_COLUMN.checkRange("idle time size less 1", idleTimeBytes - 1L, Long.BYTES - 1);
            entriesOffset = input.position();
            ROW_COLUMN.checkField("number of quantized updates", updatePositions.getSize(), 0);
            int endOffset = entriesOffset + keys.getSize() * (Integer.BYTES + eventCountBytes + idleTimeBytes);
            checkOffset(endOffset, input.limit());
            input.position(endOffset);
        } else {
            parseTrainingEntries();
        }
        OPTIMIZER_COLUMN.checkField("row column checksum", input.getInt(), rowChecksum);
        OPTIMIZER_COLUMN.checkField("number of trailing bytes", input.remaining(), 0);
    }

    private void parseTrainingEntries() {
        ByteBuffer input = optimizerColumn;
        byte[] bytes = optimizerColumn.array();
        int changeCount = keys.getSize() + updatePositions.getSize();
        int[] states = optimizerStates.resetValues(changeCount);
        int[] counts = eventCounts.resetValues(changeCount);
        int limit = input.limit();
        int offset = input.position();
        for (int change = 0; change < changeCount; change++) {
            states[change] = Bytes.getInt(bytes, offset);
            long word = Bytes.getLong(bytes, offset + Integer.BYTES);
            counts[change] = (int) Varints.getValue(word);
            offset += Integer.BYTES + Varints.getLength(word);
            checkOffset(offset, limit);
        }
        input.position(offset);
    }

    private static void checkOffset(int offset, int limit) {
        if (offset > limit) {
            throw new BufferUnderflowException();
        }
    }

    /** Copies to an array that is padded for reading a whole word at any offset, whatever backs the {@code ByteString}. */
    private static ByteBuffer copyColumn(ByteString column, ByteBuffer reusable) {
        int capacity = column.size() + Long.BYTES;
        ByteBuffer buffer =
                reusable.capacity() >= capacity ? reusable.clear() : ByteBuffer.allocate(capacity + capacity / 4);
        column.copyTo(buffer);
        return buffer.flip();
    }
}
