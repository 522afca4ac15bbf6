package dev.tuvalu.microbenchmarks;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.table.dormant.RowShape;
import dev.tuvalu.table.dormant.StoredRows;
import java.math.BigInteger;
import java.nio.ByteBuffer;

/** Creates the rows of one segment in the order of their key hashes, by inverting the hash function. */
final class SegmentRows {
    private static final long FIRST_INVERSE = invertMultiplier(0xBF58476D1CE4E5B9L);
    private static final long SECOND_INVERSE = invertMultiplier(0x94D049BB133111EBL);

    private SegmentRows() {}

    static ByteString createRows(RowShape shape, int feature, int segment, int segmentCount, int rowCount) {
        long featureOffset = invertHash(KeyBatch.hashKey(feature, 0));
        long stride = Long.divideUnsigned(-1, rowCount) & -segmentCount;
        var weights = new short[shape.weightCount()];
        ByteBuffer rows = ByteBuffer.allocate(rowCount * shape.getRowBytes());
        for (int index = 0; index < rowCount; index++) {
            long hash = index * stride + segment;
            long id = invertHash(hash) - featureOffset;
            checkState(KeyBatch.hashKey(feature, id) == hash, "The inverse of hash=%s is wrong", hash);
            StoredRows.createRow(shape, feature, id, weights, 0, 1, 0).writeRows(0, 1, rows);
        }
        return UnsafeByteOperations.unsafeWrap(rows.array());
    }

    private static long invertHash(long hash) {
        return invertShift(invertShift(invertShift(hash, 31) * SECOND_INVERSE, 27) * FIRST_INVERSE, 30);
    }

    private static long invertShift(long value, int bitCount) {
        return value ^ (value >>> bitCount) ^ (value >>> (2 * bitCount));
    }

    private static long invertMultiplier(long multiplier) {
        return BigInteger.valueOf(multiplier)
                .modInverse(BigInteger.ONE.shiftLeft(Long.SIZE))
                .longValue();
    }
}
