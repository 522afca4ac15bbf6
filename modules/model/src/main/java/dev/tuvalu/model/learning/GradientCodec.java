package dev.tuvalu.model.learning;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.model.row.RowGradients;
import dev.tuvalu.model.row.RowOptimizer;
import dev.tuvalu.table.skip.SwipeList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The row gradients that a worker pushes to one shard. No rows are encoded as zero bytes.
 *
 * <p>Format, little-endian: a uint8 encoding (1, or 2 for the weighted one), the int32 number of pairs of a {@link SwipeList} and
 * the uint8 size of an event count (1 or 3 bytes); for each row its uint8 feature, unsigned event count, int64 ID and the
 * values that {@link RowGradients} encodes; the swipes; then the network's uint8 embedding seed of each feature.
 */
final class GradientCodec {
    static final int MAX_EVENT_COUNT = (1 << 24) - 1;

    private static final byte PLAIN_ENCODING = 1;
    private static final byte WEIGHTED_ENCODING = 2;
    private static final int PAIR_COUNT_OFFSET = 1;
    private static final int COUNT_BYTES_OFFSET = 5;
    private static final int HEADER_BYTES = 6;
    private static final int KEY_BYTES = 1 + Long.BYTES;
    private static final VarHandle INT32_LE =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT64_LE =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final int featureCount;
    private final KeyBatch pushedKeys = new KeyBatch();
    private byte[] buffer = new byte[0];
    private int[] rows = new int[0];

    GradientCodec(int featureCount) {
        this.featureCount = featureCount;
    }

    static ByteString encodeRows(
            KeyBatch keys,
            RowBatch pulledRows,
            RowGradients gradients,
            SwipeList swipes,
            ByteString embeddingSeeds,
            boolean weighted,
            int fromRow,
            int toRow) {
        if (fromRow == toRow) {
            return ByteString.EMPTY;
        }
        int maxEventCount = 0;
        for (int row = fromRow; row < toRow; row++) {
            maxEventCount = Math.max(maxEventCount, gradients.getEventCount(row));
        }
        int countBytes = maxEventCount <= 0xFF ? 1 : 3;
        int rowBytes = KEY_BYTES + countBytes + gradients.getEncodedBytes(weighted);
        int swipeOffset = HEADER_BYTES + (toRow - fromRow) * rowBytes;
        int seedOffset = swipeOffset + swipes.getPairCount() * SwipeList.PAIR_BYTES;
        var bytes = new byte[seedOffset + embeddingSeeds.size()];
        embeddingSeeds.copyTo(bytes, seedOffset);
        INT32_LE.set(bytes, PAIR_COUNT_OFFSET, swipes.getPairCount());
        swipes.encodeTo(ByteBuffer.wrap(bytes).position(swipeOffset));
        bytes[0] = weighted ? WEIGHTED_ENCODING : PLAIN_ENCODING;
        bytes[COUNT_BYTES_OFFSET] = (byte) countBytes;
        for (int row = fromRow, offset = HEADER_BYTES; row < toRow; row++, offset += rowBytes) {
            INT32_LE.set(bytes, offset, gradients.getEventCount(row) << Byte.SIZE | keys.getFeature(row));
            // The ID overwrites the unused bytes of the event count.
            INT64_LE.set(bytes, offset + 1 + countBytes, keys.getId(row));
            gradients.encodeValues(row, weighted, pulledRows, bytes, offset + KEY_BYTES + countBytes);
        }
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    /** Adds encoded rows to their keys' sums. A wrong encoding or size throws before anything changes. */
    void addRows(ByteString encoded, KeyIndex index, RowGradients sums, SwipeList swipes, RowOptimizer optimizer) {
        int size = encoded.size();
        if (size == 0) {
            return;
        }
        boolean weighted = encoded.byteAt(0) == WEIGHTED_ENCODING;
        if (!weighted && encoded.byteAt(0) != PLAIN_ENCODING) {
            throw new IllegalArgumentException("The row gradients have encoding %d; expected %d or %d"
                    .formatted(encoded.byteAt(0), PLAIN_ENCODING, WEIGHTED_ENCODING));
        }
        int countBytes = size >= HEADER_BYTES && encoded.byteAt(COUNT_BYTES_OFFSET) == 1 ? 1 : 3;
        int countMask = (1 << (countBytes * Byte.SIZE)) - 1;
        int rowBytes = KEY_BYTES + countBytes + sums.getEncodedBytes(weighted);
        if (size > buffer.length) {
            buffer = new byte[Math.max(size, buffer.length * 2)];
        }
        encoded.copyTo(buffer, 0);
        int seedOffset = size - featureCount;
        int pairCount = size < HEADER_BYTES ? 0 : (int) INT32_LE.get(buffer, PAIR_COUNT_OFFSET);
        long totalRowBytes = seedOffset - Integer.toUnsignedLong(pairCount) * SwipeList.PAIR_BYTES - HEADER_BYTES;
        if (totalRowBytes < 0 || totalRowBytes % rowBytes != 0) {
            throw new IllegalArgumentException("The row gradients have %d bytes of rows; expected a multiple of %d"
                    .formatted(totalRowBytes, rowBytes));
        }
        int rowCount = (int) (totalRowBytes / rowBytes);
        findRows(rowCount, rowBytes, countBytes, index);
        sums.growTo(index.getKeys().getSize());
        for (int entry = 0; entry < rowCount; entry++) {
            int offset = HEADER_BYTES + entry * rowBytes;
            int eventCount = ((int) INT32_LE.get(buffer, offset) >>> Byte.SIZE) & countMask;
            sums.addEncodedValues(rows[entry], weighted, eventCount, buffer, offset + KEY_BYTES + countBytes);
        }
        swipes.addEncoded(ByteBuffer.wrap(buffer, 0, seedOffset).position(HEADER_BYTES + rowCount * rowBytes));
        optimizer.setEmbeddingSeeds(ByteString.copyFrom(buffer, seedOffset, featureCount));
    }

    private void findRows(int rowCount, int rowBytes, int countBytes, KeyIndex index) {
        if (rowCount > rows.length) {
            rows = new int[2 * rowCount];
        }
        pushedKeys.clear();
        for (int entry = 0; entry < rowCount; entry++) {
            int offset = HEADER_BYTES + entry * rowBytes;
            pushedKeys.add(buffer[offset] & 0xFF, (long) INT64_LE.get(buffer, offset + 1 + countBytes));
        }
        index.addKeys(pushedKeys, rows);
    }
}
