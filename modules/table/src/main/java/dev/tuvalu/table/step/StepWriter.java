package dev.tuvalu.table.step;

import static com.google.common.base.Preconditions.checkArgument;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.api.v1.RowValues;
import dev.tuvalu.table.TableLayout;
import dev.tuvalu.table.codec.Bytes;
import dev.tuvalu.table.codec.FrameFormat;
import dev.tuvalu.table.codec.UpdateCodec;
import dev.tuvalu.table.codec.UpdateRounder;
import dev.tuvalu.table.codec.Varints;
import dev.tuvalu.table.memory.IntList;
import dev.tuvalu.table.memory.NativeMemory;
import dev.tuvalu.table.memory.RowFormat;
import dev.tuvalu.table.memory.RowStore;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/** Collects changes in any order and writes them in the format that {@link StepColumns} specifies. Reusable. */
@SuppressWarnings("ByteBufferBackingArray") // FrameFormat allocates each frame, so its array offset is 0.
final class StepWriter {
    record Columns(ByteString rows, ByteString optimizer) {}

    private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_128;
    /** Copies and varints are written in whole vectors and words, which may extend this far past their end. */
    private static final int PADDING_BYTES = BYTES.length();

    private static final int NO_CHANGE = -1;

    private final UpdateCodec codec;
    private final UpdateRounder rounder;
    private final PositionSorter sorter = new PositionSorter();
    private final int keyedRowBytes;
    private final int updateBytes;
    private byte[] keyedRows = new byte[0];
    private int[] keyedChanges = new int[0];
    /** The quantized update of change {@code i} is in the {@code i}th slot. */
    private byte[] updateSlots = new byte[0];
    /** For each quantized update: its position in the upper half and its change number in the lower half. */
    private long[] updateOrder = new long[0];
    /** For each change: its optimizer state in the upper half and its event count in the lower half. */
    private long[] optimizerEntries = new long[0];

    private final MemorySegment activatedWeights;
    private byte[] activations = new byte[0];
    private int activationCount;
    private int keyedCount;
    private int updateCount;

    StepWriter(UpdateCodec codec) {
        this.codec = codec;
        this.rounder = new UpdateRounder(codec.dimension());
        this.keyedRowBytes = StepColumns.getKeyedRowBytes(codec.dimension());
        this.updateBytes = codec.getUpdateBytes();
        this.activatedWeights = Arena.ofAuto().allocate(keyedRowBytes);
    }

    /** Starts a step whose changes are numbered from 0 to {@code changeCount - 1}. */
    void startStep(int changeCount, int seed) {
        if (updateOrder.length < changeCount) {
            int capacity = changeCount + changeCount / 4;
            keyedRows = new byte[Math.multiplyExact(capacity, keyedRowBytes)];
            keyedChanges = new int[capacity];
            updateSlots = new byte[Math.multiplyExact(capacity, updateBytes) + PADDING_BYTES];
            updateOrder = new long[capacity];
            optimizerEntries = new long[capacity];
        }
        rounder.setSeed(seed);
        keyedCount = 0;
        updateCount = 0;
        activationCount = 0;
    }

    void writeKeyedRow(int change, int feature, long id, boolean isResident, short[] weights, float[] update) {
        roundRow(weights, update);
        int offset = startKeyedRow(change, feature, id, isResident);
        for (int index = 0; index < weights.length; index++) {
            Bytes.putShort(keyedRows, offset + index * Short.BYTES, weights[index]);
        }
    }

    /** Adds {@code update} to {@code weights}, without quantization. */
    void roundRow(short[] weights, float[] update) {
        rounder.loadUpdate(update);
        short[] levels = rounder.roundUpdate(weights, 1);
        for (int index = 0; index < weights.length; index++) {
            weights[index] += levels[index];
        }
    }

    /** Writes the row at {@code index} of {@code rows} as a keyed row, whose change number is that index. */
    void writeWholeRow(RowValues rows, int index, boolean isResident) {
        int weightBytes = keyedRowBytes - StepColumns.KEY_BYTES;
        int offset = startKeyedRow(
                index,
                rows.getKeys().getFeatures().byteAt(index),
                rows.getKeys().getIds(index),
                isResident);
        rows.getWeights()
                .substring(index * weightBytes, (index + 1) * weightBytes)
                .copyTo(keyedRows, offset);
    }

    /** Returns false, and adds nothing to the step, if the update must be written as a keyed row. */
    boolean writeUpdate(int change, int position, short[] weights, float[] update) {
        if (!codec.writeUpdate(rounder, weights, update, updateSlots, change * updateBytes)) {
            return false;
        }
        updateOrder[updateCount++] = joinHalves(position, change);
        return true;
    }

    /** Moves the resident {@code row}, whose change has been written, to {@code targetPosition}. */
    void writeActivation(int change, int targetPosition, RowFormat format, long row) {
        int offset = startActivation(targetPosition);
        int keyedIndex = Arrays.binarySearch(keyedChanges, 0, keyedCount, change);
        if (keyedIndex >= 0) {
            System.arraycopy(keyedRows, keyedIndex * keyedRowBytes, activations, offset, keyedRowBytes);
            return;
        }
        copyActivatedRow(offset, change, format, row);
        activations[offset] |= (byte) StepColumns.RESIDENT_FLAG;
    }

    /** Moves the row at each of {@code sourcePositions} to the corresponding target. Follows the updates, and precedes any activation. */
    void writeRelocations(RowStore store, IntList sourcePositions, IntList targetPositions) {
        sorter.sortWords(updateOrder, updateCount);
        for (int index = 0; index < sourcePositions.getSize(); index++) {
            int position = sourcePositions.getValue(index);
            // No change has the number -1, so this is the last update at or before the position.
            int updateIndex = -Arrays.binarySearch(updateOrder, 0, updateCount, joinHalves(position, -1)) - 2;
            boolean isUpdated = updateIndex >= 0 && updateOrder[updateIndex] >>> Integer.SIZE == position;
            copyActivatedRow(
                    startActivation(targetPositions.getValue(index)),
                    isUpdated ? (int) updateOrder[updateIndex] : NO_CHANGE,
                    store.getFormat(),
                    store.getAddress(position));
        }
    }

    /** Writes the target of the next activation, and returns the offset of its row. */
    private int startActivation(int targetPosition) {
        int offset = activationCount++ * getActivationBytes();
        if (offset == activations.length) {
            activations = Arrays.copyOf(activations, 2 * activationCount * getActivationBytes());
        }
        Bytes.putInt(activations, offset + keyedRowBytes, targetPosition);
        return offset;
    }

    /** Writes {@code row} with the quantized update of {@code change}, unless that is {@link #NO_CHANGE}. */
    private void copyActivatedRow(int offset, int change, RowFormat format, long row) {
        int weightBytes = keyedRowBytes - StepColumns.KEY_BYTES;
        NativeMemory.copyBytes(row + RowFormat.WEIGHTS_OFFSET, activatedWeights.address(), weightBytes);
        if (change != NO_CHANGE) {
            codec.applyUpdate(updateSlots, change * updateBytes, activatedWeights.address());
        }
        activations[offset] = (byte) format.getFeature(row);
        Bytes.putLong(activations, offset + Byte.BYTES, format.getId(row));
        MemorySegment.copy(activatedWeights, JAVA_BYTE, 0, activations, offset + StepColumns.KEY_BYTES, weightBytes);
    }

    void writeOptimizerEntry(int change, int optimizerState, int eventCount) {
        optimizerEntries[change] = joinHalves(optimizerState, eventCount);
    }

    Columns finishStep(TableLayout layout, long version, IntList sortedTombstones) {
        return finishColumns(createRowColumn(layout, version, sortedTombstones), createOptimizerColumn());
    }

    /** Finishes a step whose changes all come from {@link #writeWholeRow} with {@code rows}. */
    Columns finishWholeRowStep(TableLayout layout, long version, IntList sortedTombstones, RowValues rows) {
        int eventCountBytes = computeCounterBytes(rows::getEventCounts);
        int idleTimeBytes = computeCounterBytes(rows::getIdleMillis);
        ByteBuffer optimizer = FrameFormat.OPTIMIZER_COLUMN
                .startFrame(
                        keyedCount * (Integer.BYTES + eventCountBytes + idleTimeBytes) + Short.BYTES + PADDING_BYTES)
                .put(StepColumns.WHOLE_ENTRIES)
                .put((byte) eventCountBytes)
                .put((byte) idleTimeBytes);
        for (int index = 0; index < keyedCount; index++) {
            int change = keyedChanges[index];
            optimizer.putInt(rows.getOptimizerStates(change));
            putCounter(optimizer, rows.getEventCounts(change), eventCountBytes);
            putCounter(optimizer, rows.getIdleMillis(change), idleTimeBytes);
        }
        return finishColumns(createRowColumn(layout, version, sortedTombstones), optimizer);
    }

    /** Returns the bytes that hold the counter of every keyed row. */
    private int computeCounterBytes(IntToLongFunction getCounter) {
        long bits = 1;
        for (int index = 0; index < keyedCount; index++) {
            bits |= getCounter.applyAsLong(keyedChanges[index]);
        }
        return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(bits), Byte.SIZE);
    }

    /** Overwrites a whole word. */
    private static void putCounter(ByteBuffer output, long value, int sizeBytes) {
        output.putLong(output.position(), value).position(output.position() + sizeBytes);
    }

    private static Columns finishColumns(ByteBuffer rows, ByteBuffer optimizer) {
        FrameFormat.finishFrame(optimizer.putInt(FrameFormat.finishFrame(rows)));
        return new Columns(UnsafeByteOperations.unsafeWrap(rows), UnsafeByteOperations.unsafeWrap(optimizer));
    }

    /** Writes the key of the next keyed row, and returns the offset of its weights. */
    private int startKeyedRow(int change, int feature, long id, boolean isResident) {
        int offset = keyedCount * keyedRowBytes;
        keyedChanges[keyedCount++] = change;
        keyedRows[offset] = (byte) (isResident ? feature | StepColumns.RESIDENT_FLAG : feature);
        Bytes.putLong(keyedRows, offset + Byte.BYTES, id);
        return offset + StepColumns.KEY_BYTES;
    }

    private ByteBuffer createRowColumn(TableLayout layout, long version, IntList sortedTombstones) {
        sorter.sortWords(updateOrder, updateCount);
        ByteBuffer rows = FrameFormat.ROW_COLUMN
                .startFrame(StepColumns.HEADER_BYTES
                        + keyedCount * keyedRowBytes
                        + updateCount * updateBytes
                        + Integer.BYTES
                        + activationCount * getActivationBytes()
                        + (updateCount + sortedTombstones.getSize()) * Varints.MAX_BYTES
                        + PADDING_BYTES)
                .putLong(version)
                .putShort((short) layout.dimension())
                .putShort((short) layout.segmentCount())
                .put((byte) codec.bits())
                .putInt(keyedCount)
                .putInt(updateCount)
                .putInt(sortedTombstones.getSize())
                .put(keyedRows, 0, keyedCount * keyedRowBytes);
        int offset = copyUpdates(rows.array(), rows.position());
        for (int index = 0, previousPosition = -1; index < sortedTombstones.getSize(); index++) {
            int position = sortedTombstones.getValue(index);
            offset = writePosition(rows.array(), offset, position, previousPosition);
            previousPosition = position;
        }
        rows.position(offset);
        if (activationCount > 0) {
            rows.putInt(activationCount).put(activations, 0, activationCount * getActivationBytes());
        }
        return rows;
    }

    private int getActivationBytes() {
        return keyedRowBytes + Integer.BYTES;
    }

    /** Writes the updates in the order of their positions, and returns the offset after them. */
    private int copyUpdates(byte[] output, int startOffset) {
        int vectorBound = BYTES.loopBound(updateBytes + BYTES.length() - 1);
        int offset = startOffset;
        for (int index = 0, previousPosition = -1; index < updateCount; index++) {
            int position = (int) (updateOrder[index] >>> Integer.SIZE);
            int slotOffset = (int) updateOrder[index] * updateBytes;
            offset = writePosition(output, offset, position, previousPosition);
            for (int copied = 0; copied != vectorBound; copied += BYTES.length()) {
                ByteVector.fromArray(BYTES, updateSlots, slotOffset + copied).intoArray(output, offset + copied);
            }
            offset += updateBytes;
            previousPosition = position;
        }
        return offset;
    }

    private ByteBuffer createOptimizerColumn() {
        int changeCount = keyedCount + updateCount;
        ByteBuffer column = FrameFormat.OPTIMIZER_COLUMN.startFrame(
                changeCount * (Integer.BYTES + Varints.MAX_BYTES) + PADDING_BYTES);
        byte[] output = column.put(StepColumns.TRAINING_ENTRIES).array();
        int offset = column.position();
        for (int index = 0; index < changeCount; index++) {
            long entry =
                    optimizerEntries[index < keyedCount ? keyedChanges[index] : (int) updateOrder[index - keyedCount]];
            Bytes.putInt(output, offset, (int) (entry >>> Integer.SIZE));
            offset = Varints.writeVarint(output, offset + Integer.BYTES, (int) entry);
        }
        return column.position(offset);
    }

    private static int writePosition(byte[] output, int offset, int position, int previousPosition) {
        checkArgument(position > previousPosition, "updates repeats the key of the row at position %s", position);
        return Varints.writeVarint(output, offset, position - previousPosition - 1);
    }

    private static long joinHalves(int upper, int lower) {
        return (long) upper << Integer.SIZE | Integer.toUnsignedLong(lower);
    }
}
