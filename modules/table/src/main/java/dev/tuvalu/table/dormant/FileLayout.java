package dev.tuvalu.table.dormant;

import static dev.tuvalu.core.storage.RowFiles.PAGE_BYTES;

/**
 * The positions in the file of one generation, in format version 1. The file is a sequence of pages, each of which ends with
 * the CRC32C of the format version, the generation's ID, the row size, the page's number and its other bytes. The first pages
 * together hold the summary, little-endian:
 *
 * <pre>
 * int64    the digest of the replicas' fields
 * int64    the digest of the optimizer fields
 * int64[]  for each feature, the earliest update time
 * int64[]  a Bloom filter of the keys, in blocks of 8 words
 * int64[]  the key hash of each page's first row
 * int8[]   that row's feature
 * </pre>
 *
 * <p>Each further page holds as many whole rows as fit. A file of another version fails its checksums, and is fetched again.
 */
public record FileLayout(RowShape shape, int rowCount) {
    static final int FORMAT_VERSION = 1;
    static final int PAYLOAD_BYTES = PAGE_BYTES - Integer.BYTES;
    static final int ROW_DIGEST_OFFSET = 0;
    static final int OPTIMIZER_DIGEST_OFFSET = 8;
    static final int UPDATE_TIMES_OFFSET = 16;
    static final int BLOCK_BYTES = 64;

    /** A segment travels in one message. */
    private static final int MAX_SEGMENT_BYTES = 24 << 20;

    /** Gives about 1% of false positives. */
    private static final int FILTER_BITS_PER_ROW = 10;

    /** Returns the memory per row of a large file. */
    public static double getSummaryBytesPerRow(RowShape shape) {
        return (double) FILTER_BITS_PER_ROW / Byte.SIZE
                + (Long.BYTES + 1.0) / new FileLayout(shape, 0).getRowsPerPage();
    }

    /** Returns the size per row of a large file. */
    public static double getFileBytesPerRow(RowShape shape) {
        return (double) PAGE_BYTES / new FileLayout(shape, 0).getRowsPerPage() + getSummaryBytesPerRow(shape);
    }

    /** Returns the dormant rows of a shard whose files may have {@code maxBytes}. Each file has two partial pages. */
    public static long computeRowCapacity(RowShape shape, int segmentCount, long maxBytes) {
        long segmentRowCount = (long) ((maxBytes / (double) segmentCount - 2 * PAGE_BYTES) / getFileBytesPerRow(shape));
        return (long) segmentCount * Math.clamp(segmentRowCount, 0, computeSegmentCapacity(shape));
    }

    /** Returns the highest mean of the dormant rows per segment. */
    public static int computeSegmentCapacity(RowShape shape) {
        return MAX_SEGMENT_BYTES / shape.withOptimizerState(true).getRowBytes();
    }

    /** Returns the size of the files of a shard with {@code rowCount} dormant rows; the inverse of {@link #computeRowCapacity}. */
    public static long estimateShardBytes(RowShape shape, int segmentCount, long rowCount) {
        return (long) (rowCount * getFileBytesPerRow(shape)) + Math.min(segmentCount, rowCount) * 2 * PAGE_BYTES;
    }

    /** Returns the memory that an open file takes. */
    public int getSummaryBytes() {
        return getPageFeaturesOffset() + getRowPageCount();
    }

    public long getFileBytes() {
        return (long) getPageCount() * PAGE_BYTES;
    }

    int getRowsPerPage() {
        return PAYLOAD_BYTES / shape.getRowBytes();
    }

    int getRowPageCount() {
        return Math.ceilDiv(rowCount, getRowsPerPage());
    }

    int getSummaryPageCount() {
        return Math.ceilDiv(getSummaryBytes(), PAYLOAD_BYTES);
    }

    int getPageCount() {
        return getSummaryPageCount() + getRowPageCount();
    }

    int getBlockCount() {
        return (int) Math.ceilDiv((long) rowCount * FILTER_BITS_PER_ROW, BLOCK_BYTES * Byte.SIZE);
    }

    int getFilterOffset() {
        return Math.ceilDiv(UPDATE_TIMES_OFFSET + shape.featureCount() * Long.BYTES, BLOCK_BYTES) * BLOCK_BYTES;
    }

    int getPageHashesOffset() {
        return getFilterOffset() + getBlockCount() * BLOCK_BYTES;
    }

    int getPageFeaturesOffset() {
        return getPageHashesOffset() + getRowPageCount() * Long.BYTES;
    }
}
