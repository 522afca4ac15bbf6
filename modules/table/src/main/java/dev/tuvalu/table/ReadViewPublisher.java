package dev.tuvalu.table;

import com.google.common.math.IntMath;
import org.jspecify.annotations.Nullable;

/**
 * Tells readers which version of a table to read, and sizes the undo log that lets them. One thread writes.
 *
 * <p>Invariant: the undo log can hold the whole step in progress. Otherwise readers would restart until a descheduled
 * writer finished it.
 */
final class ReadViewPublisher {
    /** The table at {@code version} is its current memory with the changes from {@code startSequence} on undone. */
    record ReadView(long version, UndoLog undoLog, long startSequence) {}

    private static final int MAX_REQUESTED_CAPACITY = 1 << 18;
    /** The number of steps after which the log shrinks to what they needed. */
    private static final int SIZING_PERIOD_STEPS = 1024;

    private final RowFormat format;
    private UndoLog undoLog;
    private int periodStepCount;
    private int periodCapacity;
    private volatile @Nullable ReadView view;

    ReadViewPublisher(RowFormat format) {
        this.format = format;
        this.undoLog = new UndoLog(format, 1);
    }

    /** Returns the version to read, or null while the table has none. Safe on any thread. */
    @Nullable
    ReadView getReadView() {
        return view;
    }

    void publishVersion(long version) {
        view = new ReadView(version, undoLog, undoLog.getEndSequence());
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
        return undoLog;
    }

    private void replaceUndoLog(int capacity) {
        UndoLog previousLog = undoLog;
        undoLog = new UndoLog(format, capacity);
        ReadView current = view;
        if (current != null) {
            publishVersion(current.version());
        }
        // Last, so that a restarted reader finds the new log without waiting for this thread.
        previousLog.invalidateEntries();
    }
}
