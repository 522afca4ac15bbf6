package dev.tuvalu.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/**
 * Writes one step in the format that {@link StepColumns} specifies. The caller writes the keyed rows, then the quantized
 * updates in ascending position, then finishes with the tombstones.
 */
final class StepWriter {
    record Counts(int keyedRowCount, int updateCount, int tombstoneCount) {}

    private final UpdateCodec codec;
    private final SplittableRandom random;
    private final ByteBuffer rows;
    private final ByteBuffer optimizer;
    private int previousPosition = -1;

    StepWriter(TableLayout layout, UpdateEncoding encoding, long version, Counts counts, long seed) {
        codec = new UpdateCodec(layout.dimension(), encoding.getBitsPerWeight());
        random = new SplittableRandom(seed);
        rows = Envelope.ROW_COLUMN.startFrame(Math.toIntExact(StepColumns.HEADER_BYTES
                + counts.keyedRowCount() * (StepColumns.KEY_BYTES + (layout.dimension() + 1L) * Short.BYTES)
                + counts.updateCount() * ((long) Varints.MAX_BYTES + codec.getUpdateBytes())
                + counts.tombstoneCount() * (long) Varints.MAX_BYTES));
        rows.putLong(version)
                .putShort((short) layout.dimension())
                .putShort((short) layout.segmentCount())
                .put((byte) codec.bits())
                .putInt(counts.keyedRowCount())
                .putInt(counts.updateCount())
                .putInt(counts.tombstoneCount());
        optimizer = Envelope.OPTIMIZER_COLUMN.startFrame(
                (counts.keyedRowCount() + counts.updateCount()) * (Integer.BYTES + Varints.MAX_BYTES) + Integer.BYTES);
    }

    void writeKeyedRow(int feature, long id, short[] weights, float[] normalizedUpdate) {
        rows.put((byte) feature).putLong(id);
        UpdateCodec.writeAbsoluteWeights(weights, normalizedUpdate, random, rows);
    }

    void writeUpdate(int position, short[] weights, float[] normalizedUpdate) {
        writePosition(position);
        codec.writeUpdate(weights, normalizedUpdate, random, rows);
    }

    /** Writes the optimizer column's entry for the next keyed row or quantized update. */
    void writeOptimizerEntry(int optimizerState, int eventCount) {
        optimizer.putInt(optimizerState);
        Varints.writeVarint(optimizer, eventCount);
    }

    void finishStep(IntList sortedTombstones) {
        previousPosition = -1;
        for (int index = 0; index < sortedTombstones.getSize(); index++) {
            writePosition(sortedTombstones.getValue(index));
        }
        optimizer.putInt(Envelope.finishFrame(rows));
        Envelope.finishFrame(optimizer);
    }

    ByteString getRowColumn() {
        return UnsafeByteOperations.unsafeWrap(rows);
    }

    ByteString getOptimizerColumn() {
        return UnsafeByteOperations.unsafeWrap(optimizer);
    }

    private void writePosition(int position) {
        Varints.writeVarint(rows, position - previousPosition - 1);
        previousPosition = position;
    }
}
