package dev.tuvalu.table;

import com.google.common.math.IntMath;
import dev.tuvalu.table.memory.RowFormat;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Tells readers which version of a table to read, and sizes the undo log that lets them. One thread writes.
 *
 * <p>Invariant: the undo log can hold the whole step in progress. Otherwise readers would restart until a descheduled
 * writer finished it.
 */
public final class ReadViewPublisher {
    /** The table at {@code version} is its current memory with the changes from {@code startSequence} on undone. */
    public record ReadView(long version, UndoLog undoLog, long startSequence) {}

    private static final int MAX_REQUESTED_CAPACITY = 1 << 18;

    /** Once a reader has requested a maximum version, the log holds this many steps, up to the capacity below. */
    private static final int RETAINED_VERSION_COUNT = 32;

    private static final int MAX_RETENTION_CAPACITY = 1 << 16;
    /** The number of steps after which the log shrinks to what they needed. */
    private static final int SIZING_PERIOD_STEPS = 1024;

    private final RowFormat format;
    private final AtomicReferenceArray<@Nullable ReadView> recentViews =
            new AtomicReferenceArray<>(RETAINED_VERSION_COUNT);
    private UndoLog undoLog;
    private int periodStepCount;
    private int periodCapacity;
    private volatile @Nullable ReadView view;
    private volatile boolean retainsVersions;

    ReadViewPublisher(RowFormat format) {
        this.format = format;
        this.undoLog = new UndoLog(format, 1);
    }

    /** Returns the latest version up to {@code maxVersion}, or null if it is not retained. Safe on any thread. */
    @Nullable
    ReadView getReadView(long maxVersion) {
        ReadView latest = view;
        if (maxVersion != Long.MAX_VALUE && !retainsVersions) {
            retainsVersions = true;
        }
        if (latest == null || latest.version() <= maxVersion) {
            return latest;
        }
        ReadView earlier = recentViews.get(Math.floorMod(maxVersion, RETAINED_VERSION_COUNT));
        return earlier != null
                        && earlier.version() == maxVersion
                        && earlier.undoLog().retainsEntries(earlier.startSequence())
                ? earlier
                : null;
    }

    void publishVersion(long version) {
        var published = new ReadView(version, undoLog, undoLog.getEndSequence());
        recentViews.setRelease(Math.floorMod(version, RETAINED_VERSION_COUNT), published);
        view = published;
    }

    /** Must precede any change that is not recorded in the undo log. */
    void invalidateReadView() {
        if (view != null) {
            view = null;
            replaceUndoLog(1);
        }
    }

    /** Returns the log in which a step records its {@code changeCount} changes. */
    UndoLog prepareUndoLog(int changeCount) {
        int capacity = undoLog.getCapacity();
        periodCapacity = Math.max(periodCapacity, IntMath.ceilingPowerOfTwo(2 * changeCount + 1));
        if (retainsVersions) {
            int retainedCount = Math.clamp((long) RETAINED_VERSION_COUNT * changeCount, 1, MAX_RETENTION_CAPACITY);
            periodCapacity = Math.max(periodCapacity, IntMath.ceilingPowerOfTwo(retainedCount));
        }
        if (undoLog.isGrowthRequested()) {
            periodCapacity = Math.max(periodCapacity, Math.min(2 * capacity, MAX_REQUESTED_CAPACITY));
        }
        boolean periodEnds = ++periodStepCount == SIZING_PERIOD_STEPS;
        if (periodCapacity > capacity || (periodEnds && periodCapacity < capacity / 2)) {
            replaceUndoLog(periodCapacity);
        }
        if (periodEnds) {
            periodStepCount = 0;
            periodCapacity = 0;
        }
        undoLog.startStep();
        return undoLog;
    }

    private void replaceUndoLog(int capacity) {
        UndoLog previousLog = undoLog;
        undoLog = new UndoLog(format, capacity);
        for (int index = 0; index < RETAINED_VERSION_COUNT; index++) {
            // An earlier view would keep the previous log on the heap.
            recentViews.setRelease(index, null);
        }
        ReadView current = view;
        if (current != null) {
            publishVersion(current.version());
        }
        // Last, so that a restarted reader finds the new log without waiting for this thread.
        previousLog.invalidateEntries();
    }
}
