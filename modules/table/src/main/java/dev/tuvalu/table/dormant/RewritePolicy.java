package dev.tuvalu.table.dormant;

/**
 * Decides which of a segment's files are rewritten. Every copy applies the rules about removals, so they are part of the step
 * format; the others belong to the owner. See journal/end-of-memory.md.
 */
public final class RewritePolicy {
    /** Removed rows take at most this fraction of a segment, which bounds the memory and the scans of its {@link RemovalLog}s. */
    private static final int ROWS_PER_REMOVAL = 32;

    private static final int MIN_REMOVAL_LIMIT = 256;

    /** The recent level is cheap to rewrite, so it keeps at most this fraction of the limit from the base. */
    private static final int LIMIT_PER_RECENT_REMOVALS = 4;

    /** With demotions of a 64th of the base, a row is written about 4 times in the recent level and 8 times in the base. */
    private static final int BASE_ROWS_PER_RECENT_ROW = 8;

    /** Segments demote in turn, so with one threshold all of them would merge in the same round. */
    private static final double MIN_THRESHOLD_FACTOR = 0.75;

    /** A file has two partial pages, so a second one saves a smaller base nothing. */
    private static final int MIN_BASE_PAGES = 4;

    /** Keeps those pages within the margin of the row capacity. */
    private static final int MIN_BASE_PAGES_NEAR_CAPACITY = 128;

    private RewritePolicy() {}

    /** Returns whether {@code addedCount} rows should join the recent level instead of causing a merge. */
    public static boolean appendsRows(DormantSegment segment, RowShape shape, int addedCount, boolean isNearCapacity) {
        var base = new FileLayout(shape, segment.base.getRowCount());
        // The ID is random, so the factor is uniform up to twice its minimum.
        double factor = MIN_THRESHOLD_FACTOR * (1 + (segment.base.generation().id >>> Integer.SIZE) * 0x1p-32);
        return base.getRowPageCount() >= (isNearCapacity ? MIN_BASE_PAGES_NEAR_CAPACITY : MIN_BASE_PAGES)
                && segment.recent.getRowCount() + addedCount <= factor * base.rowCount() / BASE_ROWS_PER_RECENT_ROW;
    }

    /** Returns whether a segment's removed rows, with {@code furtherCount} more, exceed a page and their fraction of its files. */
    public static boolean hasReclaimableSpace(DormantSegment segment, RowShape shape, int furtherCount) {
        var layout = new FileLayout(shape, segment.getStoredCount());
        return segment.getRemovedCount() + furtherCount
                > Math.max(layout.getRowsPerPage(), layout.rowCount() / ROWS_PER_REMOVAL);
    }

    /** If true, {@link #rewritesRecent} or {@link #rewritesBase} holds. */
    static boolean exceedsRemovalLimit(DormantSegment segment) {
        return segment.getRemovedCount() > computeRemovalLimit(segment);
    }

    static boolean rewritesRecent(DormantSegment segment) {
        return segment.recent.removals().getSize() > computeRemovalLimit(segment) / LIMIT_PER_RECENT_REMOVALS;
    }

    static boolean rewritesBase(DormantSegment segment, boolean rewritesRecent) {
        int remainingCount = rewritesRecent ? segment.base.removals().getSize() : segment.getRemovedCount();
        return remainingCount > computeRemovalLimit(segment);
    }

    private static int computeRemovalLimit(DormantSegment segment) {
        return Math.max(MIN_REMOVAL_LIMIT, segment.getStoredCount() / ROWS_PER_REMOVAL);
    }
}
