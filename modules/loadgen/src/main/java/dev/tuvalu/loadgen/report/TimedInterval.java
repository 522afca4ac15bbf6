package dev.tuvalu.loadgen.report;

import java.util.concurrent.TimeUnit;

/** The measured part of a run, on {@link System#nanoTime}. The warm-up precedes it. */
public record TimedInterval(long startNanos, int seconds) {
    static final long NANOS_PER_SECOND = TimeUnit.SECONDS.toNanos(1);

    public long getEndNanos() {
        return startNanos + seconds * NANOS_PER_SECOND;
    }

    public boolean contains(long timeNanos) {
        return timeNanos - startNanos >= 0 && timeNanos - getEndNanos() < 0;
    }

    /** Returns the second of the interval that holds the time; negative during the warm-up. */
    public int getSecond(long timeNanos) {
        return (int) Math.floorDiv(timeNanos - startNanos, NANOS_PER_SECOND);
    }
}
