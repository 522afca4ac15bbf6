package dev.tuvalu.table;

import com.google.common.math.IntMath;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.table.ReadViewPublisher.ReadView;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One reader's hash index of the undo entries that follow a read view. While a writer is descheduled in a step, every read overlaps with
 * that step. They share the index, so a read's work follows its own keys, and not the size of the step. Not thread-safe.
 */
final class UndoIndex {
    static final long NO_ENTRY = -1;

    private static final int NO_OFFSET = -1;
    private static final int MIN_SLOT_COUNT = 1024;

    /** Weak, because the writer may replace the view's log. */
    private WeakReference<@Nullable ReadView> indexedView = new WeakReference<>(null);

    // Entries are numbered by their offset from the view's start. Those of one slot form a chain, the newest first.
    private int[] chainHeads = new int[0];
    private int[] chainLinks = new int[0];
    private int slotCount;
    private int entryCount;

    /** Adds the entries of {@code view} below {@code endSequence}. As with the log itself, results are valid only if it still retains them afterwards. */
    void addEntries(ReadView view, long endSequence) {
        int newCount = (int) (endSequence - view.startSequence());
        if (!indexedView.refersTo(view) || newCount > slotCount) {
            indexedView = new WeakReference<>(view);
            clearSlots(IntMath.ceilingPowerOfTwo(Math.max(MIN_SLOT_COUNT, 2 * newCount)));
        }
        UndoLog log = view.undoLog();
        for (int offset = entryCount; offset < newCount; offset++) {
            int slot = selectSlot(log.getId(view.startSequence() + offset));
            chainLinks[offset] = chainHeads[slot];
            chainHeads[slot] = offset;
        }
        entryCount = newCount;
    }

    /** Returns the sequence of the entry that has a key's value at the indexed {@code view}, or {@link #NO_ENTRY} if it is unchanged. */
    long findOldestEntry(ReadView view, int feature, long id) {
        UndoLog log = view.undoLog();
        long oldestSequence = NO_ENTRY;
        for (int offset = chainHeads[selectSlot(id)]; offset != NO_OFFSET; offset = chainLinks[offset]) {
            long sequence = view.startSequence() + offset;
            if (log.getId(sequence) == id && log.getFeature(sequence) == feature) {
                oldestSequence = sequence;
            }
        }
        return oldestSequence;
    }

    private void clearSlots(int newSlotCount) {
        slotCount = newSlotCount;
        entryCount = 0;
        if (chainHeads.length < slotCount || chainHeads.length / 16 > slotCount) {
            chainHeads = new int[slotCount];
            chainLinks = new int[slotCount];
        }
        Arrays.fill(chainHeads, 0, slotCount, NO_OFFSET);
    }

    private int selectSlot(long id) {
        return (int) KeyBatch.hashForIndex(id) & (slotCount - 1);
    }
}
