package dev.tuvalu.client;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * The clock, random source, timers and connections of one {@link TuvaluClient}. A simulator supplies its own, and so
 * runs the client's routing and retry policy deterministically. Applications do not implement it.
 */
public interface ClientRuntime extends AutoCloseable {
    /** A scheduled task. */
    interface Timer {
        void cancel();
    }

    long getNanos();

    /** Returns a clock that may jump, but that also advances while the machine is suspended. */
    default long getWallClockMillis() {
        return TimeUnit.NANOSECONDS.toMillis(getNanos());
    }

    /** Returns a random source that every thread of the client may use. */
    RandomGenerator getRandom();

    /** Runs a task after a delay, or on {@link #close} if that is earlier. Throws {@code UNAVAILABLE} once closed. */
    Timer scheduleTask(long delayNanos, Runnable task);

    NodeCalls connectNode(String url);

    @Override
    void close();
}
