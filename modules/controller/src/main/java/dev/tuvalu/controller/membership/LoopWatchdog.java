package dev.tuvalu.controller.membership;

import dev.tuvalu.core.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Measures how long a node's data loops leave a task waiting, which probes cannot, because other threads respond to them.
 * Waits are counted in calls, so a pause of the whole process counts as one.
 */
final class LoopWatchdog {
    private final List<EventLoop> loops;

    /** For each loop, the calls since its pending task was queued; 0 without one. */
    private final AtomicIntegerArray waitCounts;

    LoopWatchdog(List<EventLoop> loops) {
        this.loops = loops;
        this.waitCounts = new AtomicIntegerArray(loops.size());
    }

    /** Queues a task on each loop that has run its previous one, and returns the longest wait of the others. */
    int checkLoops() {
        int maxWaitCount = 0;
        for (int index = 0; index < loops.size(); index++) {
            int loopIndex = index;
            int waitCount = waitCounts.getAndIncrement(index);
            if (waitCount == 0) {
                loops.get(index).execute(() -> waitCounts.set(loopIndex, 0));
            }
            maxWaitCount = Math.max(maxWaitCount, waitCount);
        }
        return maxWaitCount;
    }
}
