package dev.tuvalu.trainer;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Runs the stages of all workers' batches on a trainer's model loops, in the order of submission. A loop has one stage at a time,
 * so its own worker waits for at most one, and no stage waits while a loop is free. Thread-safe.
 */
public final class StageQueue {
    private final List<? extends Executor> loops;
    private final BitSet busyLoops = new BitSet();
    private final Queue<Runnable> waitingStages = new ArrayDeque<>();

    public StageQueue(List<? extends Executor> loops) {
        this.loops = loops;
    }

    public synchronized void submitStage(Runnable stage) {
        waitingStages.add(stage);
        // Workers take the first loops, so the last ones are preferred.
        int loopIndex = busyLoops.previousClearBit(loops.size() - 1);
        if (loopIndex >= 0) {
            startNextStage(loopIndex);
        }
    }

    private synchronized void startNextStage(int loopIndex) {
        Runnable stage = waitingStages.poll();
        busyLoops.set(loopIndex, stage != null);
        if (stage != null) {
            loops.get(loopIndex).execute(() -> {
                stage.run();
                startNextStage(loopIndex);
            });
        }
    }
}
