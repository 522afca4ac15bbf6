package dev.tuvalu.frontend.admission;

import dev.tuvalu.core.runtime.ScoringQueue;

/** A queued call whose outcome runs one of two callbacks. */
record RecordedCall(int weight, Runnable onExecution, Runnable onRefusal) implements ScoringQueue.Call {
    static final int SIZE_BYTES = 5000;

    @Override
    public int getWeight() {
        return weight;
    }

    @Override
    public long getQueuedBytes() {
        return SIZE_BYTES;
    }

    @Override
    public void executeCall() {
        onExecution.run();
    }

    @Override
    public void refuseCall() {
        onRefusal.run();
    }
}
