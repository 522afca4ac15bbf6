package dev.tuvalu.trainer;

import dev.tuvalu.trainer.proto.Push;
import dev.tuvalu.trainer.proto.PushProgress;

/**
 * Packs the offset of an event log entry and the index of one of its events into a position. Positions are ordered as
 * the events are. The index is 0 except inside an entry that is trained in several steps.
 */
public final class EventPositions {
    /** Above the events of any entry. */
    private static final int INDEX_BITS = 20;

    private EventPositions() {}

    public static long createPosition(long offset, int eventIndex) {
        return offset << INDEX_BITS | eventIndex;
    }

    public static long getOffset(long position) {
        return position >> INDEX_BITS;
    }

    public static int getEventIndex(long position) {
        return (int) position & ((1 << INDEX_BITS) - 1);
    }

    public static long getFromPosition(Push push) {
        return createPosition(push.getFromOffset(), push.getFromEventIndex());
    }

    public static long getToPosition(Push push) {
        return createPosition(push.getToOffset(), push.getToEventIndex());
    }

    public static long getAcceptedPosition(PushProgress progress) {
        return createPosition(progress.getAcceptedOffset(), progress.getAcceptedEventIndex());
    }

    public static long getCommittedPosition(PushProgress progress) {
        return createPosition(progress.getCommittedOffset(), progress.getCommittedEventIndex());
    }
}
