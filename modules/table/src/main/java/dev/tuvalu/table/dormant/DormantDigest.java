package dev.tuvalu.table.dormant;

import java.lang.foreign.MemorySegment;

/** A summary of a segment's dormant rows, which is equal on all copies at one version. A replica's {@code optimizerDigest} is 0. */
public record DormantDigest(long rowDigest, long optimizerDigest) {
    static final DormantDigest EMPTY = new DormantDigest(0, 0);

    static DormantDigest readDigest(FileSummary summary) {
        return new DormantDigest(
                summary.getField(FileLayout.ROW_DIGEST_OFFSET), summary.getField(FileLayout.OPTIMIZER_DIGEST_OFFSET));
    }

    /** Returns the digest that a file of {@code rows} would store. */
    static DormantDigest computeDigest(RowShape shape, StoredRows rows) {
        var layout = new FileLayout(shape, rows.getCount());
        return readDigest(new FileSummary(layout, MemorySegment.ofArray(FileSummary.encodeSummary(layout, rows))));
    }
}
