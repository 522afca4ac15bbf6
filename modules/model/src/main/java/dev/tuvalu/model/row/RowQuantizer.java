package dev.tuvalu.model.row;

import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.math.Bfloat16;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;

/**
 * The lossy encoding of the rows that a worker pulls.
 *
 * <p>Each whole block of 16 embedding weights is a uint8 shift and the weights' 8 highest significant bits, with its two
 * halves interleaved. The error is at most 1/128 of the block's largest weight. The remaining weights are little-endian
 * int16 values. They include the biases, from whose exact values the owner computes the drift.
 */
public final class RowQuantizer {
    private static final int BLOCK_LENGTH = 16;
    private static final int HALF_LENGTH = BLOCK_LENGTH / 2;
    private static final int BLOCK_BYTES = 1 + BLOCK_LENGTH;

    private final int quantizedLength;
    private final int rowLength;

    public RowQuantizer(Schema schema) {
        quantizedLength = schema.dimension() & -BLOCK_LENGTH;
        rowLength = schema.getTableDimension() + 1;
    }

    public int getRowBytes() {
        return quantizedLength / BLOCK_LENGTH * BLOCK_BYTES + (rowLength - quantizedLength) * Short.BYTES;
    }

    public void encodeRow(RowBatch rows, int row, byte[] target, int targetOffset) {
        int offset = targetOffset;
        int column = 0;
        for (; column != quantizedLength; column += BLOCK_LENGTH, offset += BLOCK_BYTES) {
            encodeBlock(rows.getWeights(), row * rowLength + column, target, offset);
        }
        for (; column != rowLength; column++, offset += Short.BYTES) {
            Bfloat16.INT16_LE.set(target, offset, rows.getWeights()[row * rowLength + column]);
        }
    }

    public void decodeRow(byte[] source, int sourceOffset, RowBatch rows, int row) {
        int offset = sourceOffset;
        int column = 0;
        for (; column != quantizedLength; column += BLOCK_LENGTH, offset += BLOCK_BYTES) {
            decodeBlock(source, offset, rows.getWeights(), row * rowLength + column);
        }
        for (; column != rowLength; column++, offset += Short.BYTES) {
            rows.getWeights()[row * rowLength + column] = (short) Bfloat16.INT16_LE.get(source, offset);
        }
    }

    /** Replaces the first {@code rowCount} rows by what a worker would receive. */
    public void quantizeRows(RowBatch rows, int rowCount) {
        var encoded = new byte[BLOCK_BYTES];
        for (int row = 0; row < rowCount; row++) {
            for (int column = 0; column != quantizedLength; column += BLOCK_LENGTH) {
                encodeBlock(rows.getWeights(), row * rowLength + column, encoded, 0);
                decodeBlock(encoded, 0, rows.getWeights(), row * rowLength + column);
            }
        }
    }

    private static void encodeBlock(short[] source, int sourceOffset, byte[] target, int targetOffset) {
        ShortVector first = ShortVector.fromArray(ShortVector.SPECIES_128, source, sourceOffset);
        ShortVector second = ShortVector.fromArray(ShortVector.SPECIES_128, source, sourceOffset + HALF_LENGTH);
        int magnitude = first.max(second).max(first.min(second).not()).reduceLanes(VectorOperators.MAX);
        int shift = Integer.SIZE - Integer.numberOfLeadingZeros(magnitude >> (Byte.SIZE - 1));
        target[targetOffset] = (byte) shift;
        first.lanewise(VectorOperators.ASHR, shift)
                .and((short) 0xFF)
                .or(second.lanewise(VectorOperators.ASHR, shift).lanewise(VectorOperators.LSHL, Byte.SIZE))
                .reinterpretAsBytes()
                .intoArray(target, targetOffset + 1);
    }

    private static void decodeBlock(byte[] source, int sourceOffset, short[] target, int targetOffset) {
        int shift = source[sourceOffset];
        var midpoint = (short) ((1 << shift) / 2);
        ShortVector pairs = ByteVector.fromArray(ByteVector.SPECIES_128, source, sourceOffset + 1)
                .reinterpretAsShorts();
        pairs.lanewise(VectorOperators.LSHL, Byte.SIZE)
                .lanewise(VectorOperators.ASHR, Byte.SIZE)
                .lanewise(VectorOperators.LSHL, shift)
                .or(midpoint)
                .intoArray(target, targetOffset);
        pairs.lanewise(VectorOperators.ASHR, Byte.SIZE)
                .lanewise(VectorOperators.LSHL, shift)
                .or(midpoint)
                .intoArray(target, targetOffset + HALF_LENGTH);
    }
}
