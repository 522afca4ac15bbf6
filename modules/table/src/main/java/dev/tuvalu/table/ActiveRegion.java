package dev.tuvalu.table;

import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The part of a shard that one table stores: the first {@code rowLimit} row indexes of each segment, at the same positions
 * as in a full table. The other rows are <i>dormant</i>.
 *
 * <p>Invariant: a key that the table lacks at some version has had one value, or has been absent, since its segment's
 * {@linkplain #getChangeVersion change version}. One thread writes, before it publishes the version.
 */
public final class ActiveRegion {
    private final int rowLimit;
    private final long positionLimit;
    private final AtomicLongArray changeVersions;

    ActiveRegion(int rowLimit, int segmentCount) {
        this.rowLimit = rowLimit;
        this.positionLimit = (long) rowLimit * segmentCount;
        this.changeVersions = new AtomicLongArray(segmentCount);
    }

    public int getRowLimit() {
        return rowLimit;
    }

    public boolean containsPosition(int position) {
        return position < positionLimit;
    }

    /** Records that a row outside the region has changed, or that a row has left the region. */
    public void recordChange(long positionOrHash, long version) {
        changeVersions.setRelease(selectSegment(positionOrHash), version);
        // A reader that misses a row which the caller moves next must see this version.
        VarHandle.storeStoreFence();
    }

    /** Safe on any thread. */
    long getChangeVersion(long positionOrHash) {
        return changeVersions.getAcquire(selectSegment(positionOrHash));
    }

    private int selectSegment(long positionOrHash) {
        return (int) positionOrHash & (changeVersions.length() - 1);
    }
}
