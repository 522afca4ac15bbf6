package dev.tuvalu.table.dormant;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.tuvalu.core.data.KeyBatch;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Accesses the summary that {@link FileLayout} specifies. Arbitrary contents give arbitrary results, but no exception. */
final class FileSummary {
    private static final ValueLayout.OfLong INT64 = JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final int WORDS_PER_BLOCK = FileLayout.BLOCK_BYTES / Long.BYTES;

    private final MemorySegment memory;
    private final int filterOffset;
    private final int blockCount;
    private final int pageHashesOffset;
    private final int pageFeaturesOffset;
    private final int pageCount;

    FileSummary(FileLayout layout, MemorySegment memory) {
        this.memory = memory;
        this.filterOffset = layout.getFilterOffset();
        this.blockCount = layout.getBlockCount();
        this.pageHashesOffset = layout.getPageHashesOffset();
        this.pageFeaturesOffset = layout.getPageFeaturesOffset();
        this.pageCount = layout.getRowPageCount();
    }

    static byte[] encodeSummary(FileLayout layout, StoredRows rows) {
        RowShape shape = layout.shape();
        var filter = new long[layout.getBlockCount() * WORDS_PER_BLOCK];
        var updateTimes = new long[shape.featureCount()];
        Arrays.fill(updateTimes, Long.MAX_VALUE);
        for (int index = 0; index < layout.rowCount(); index++) {
            long bits = mixHash(rows.getHash(index));
            int firstWord = selectBlock(bits, filter.length / WORDS_PER_BLOCK) * WORDS_PER_BLOCK;
            for (int word = 0; word < WORDS_PER_BLOCK; word++) {
                filter[firstWord + word] |= selectBit(bits, word);
            }
            int feature = rows.getFeature(index);
            updateTimes[feature] = Math.min(updateTimes[feature], rows.getUpdateMillis(index));
        }
        var summary = new byte[layout.getSummaryBytes()];
        ByteBuffer target = ByteBuffer.wrap(summary)
                .order(LITTLE_ENDIAN)
                .putLong(rows.computeDigest(0, shape.replicaRowBytes()))
                .putLong(rows.computeDigest(shape.replicaRowBytes(), shape.getRowBytes()));
        target.asLongBuffer().put(updateTimes);
        target.position(layout.getFilterOffset()).asLongBuffer().put(filter);
        for (int page = 0; page < layout.getRowPageCount(); page++) {
            int index = page * layout.getRowsPerPage();
            target.putLong(layout.getPageHashesOffset() + page * Long.BYTES, rows.getHash(index))
                    .put(layout.getPageFeaturesOffset() + page, (byte) rows.getFeature(index));
        }
        return summary;
    }

    MemorySegment getMemory() {
        return memory;
    }

    long getField(int offset) {
        return memory.get(INT64, offset);
    }

    boolean mayContain(long hash) {
        long bits = mixHash(hash);
        long blockOffset = filterOffset + (long) selectBlock(bits, blockCount) * FileLayout.BLOCK_BYTES;
        long missingBits = 0;
        for (int word = 0; word < WORDS_PER_BLOCK; word++) {
            missingBits |= selectBit(bits, word) & ~memory.get(INT64, blockOffset + (long) word * Long.BYTES);
        }
        return missingBits == 0;
    }

    /** Returns the last page of rows whose first key is not above the given one, or 0. */
    int findPage(long hash, int feature) {
        int low = 0;
        int high = pageCount - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            long pageHash = memory.get(INT64, pageHashesOffset + (long) middle * Long.BYTES);
            int pageFeature = pageHash == hash ? memory.get(JAVA_BYTE, pageFeaturesOffset + (long) middle) : 0;
            if (StoredRows.compareKeys(pageHash, pageFeature, hash, feature) <= 0) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** The keys of one file share the high and the low bits of their hashes. */
    private static long mixHash(long hash) {
        return KeyBatch.hashKey(0, hash);
    }

    private static int selectBlock(long bits, int blockCount) {
        return (int) (((bits >>> Integer.SIZE) * blockCount) >>> Integer.SIZE);
    }

    private static long selectBit(long bits, int word) {
        return 1L << (bits >>> (6 * word));
    }
}
