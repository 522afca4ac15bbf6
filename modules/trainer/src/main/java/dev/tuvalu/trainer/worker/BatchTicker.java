package dev.tuvalu.trainer.worker;

import java.util.OptionalLong;

/**
 * Decides when a worker cuts a batch. It performs no I/O.
 *
 * <p>A <em>quiet</em> worker cuts as soon as it has events. Once events arrive twice within one tick it is
 * <em>ticking</em>: it cuts at the start of each of the cluster's common ticks, even without events, so that an owner can
 * step as soon as it has that tick's push from every ticking worker. It is quiet again after a few ticks without events.
 */
final class BatchTicker {
    private static final int MAX_EMPTY_TICKS = 3;

    /** The tick of the latest cut that had events or was due to the tick. */
    private long tick = Long.MIN_VALUE;

    private int emptyTickCount;
    private boolean ticking;

    /** What a worker's queue holds. */
    enum Queued {
        NOTHING,
        HEARTBEATS,
        EVENTS,
        FULL_BATCH
    }

    /** Returns whether to cut a batch now, and records the cut. */
    boolean tryCutBatch(long currentTick, Queued queued) {
        boolean hasEvents = queued == Queued.EVENTS || queued == Queued.FULL_BATCH;
        if (currentTick != tick && (ticking || hasEvents)) {
            tick = currentTick;
            emptyTickCount = hasEvents ? 0 : emptyTickCount + 1;
            ticking &= emptyTickCount < MAX_EMPTY_TICKS;
            return true;
        }
        ticking |= hasEvents;
        return queued == Queued.FULL_BATCH || (queued == Queued.HEARTBEATS && !ticking);
    }

    /** Returns the tick of the latest cut, or empty if the worker is quiet. */
    OptionalLong getTick() {
        return ticking ? OptionalLong.of(tick) : OptionalLong.empty();
    }
}
