package dev.tuvalu.core.runtime;

import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Detects that a thread has not run for longer than a limit, after which the age of its queued input is unknown. It also reads the
 * wall clock, because the monotonic one may stop in a suspended machine. The thread calls {@link #recordTick}; any thread may query.
 */
public final class PauseDetector {
    public static final Duration TICK_INTERVAL = Duration.ofMillis(100);

    /** A pause ends this many ticks after the thread has resumed, so that it includes the queued input. */
    private static final int DRAIN_TICK_COUNT = 10;

    private record Tick(
            long nanos, long unixMillis, int remainingDrainCount, long pauseEndNanos, boolean followsPause) {}

    private final LongSupplier getNanos;
    private final LongSupplier getUnixMillis;
    private final Supplier<Duration> getMaxPause;
    private volatile Tick lastTick;

    public PauseDetector(LongSupplier getNanos, LongSupplier getUnixMillis, Supplier<Duration> getMaxPause) {
        this.getNanos = getNanos;
        this.getUnixMillis = getUnixMillis;
        this.getMaxPause = getMaxPause;
        lastTick = new Tick(getNanos.getAsLong(), getUnixMillis.getAsLong(), 0, 0, false);
    }

    /** Must be called with a delay of {@link #TICK_INTERVAL} between calls. */
    public void recordTick() {
        Tick previous = lastTick;
        long nanos = getNanos.getAsLong();
        long unixMillis = getUnixMillis.getAsLong();
        boolean isResuming = isOverdue(previous);
        boolean isPaused = isResuming || previous.remainingDrainCount() > 0;
        lastTick = new Tick(
                nanos,
                unixMillis,
                isResuming ? DRAIN_TICK_COUNT : Math.max(0, previous.remainingDrainCount() - 1),
                isPaused ? nanos : previous.pauseEndNanos(),
                isPaused || previous.followsPause());
    }

    /** Returns whether a pause has not ended yet, or has ended after {@code startNanos}. */
    public boolean hasPausedSince(long startNanos) {
        Tick tick = lastTick;
        return tick.remainingDrainCount() > 0
                || (tick.followsPause() && startNanos - tick.pauseEndNanos() < 0)
                || isOverdue(tick);
    }

    private boolean isOverdue(Tick tick) {
        Duration maxPause = getMaxPause.get();
        return getNanos.getAsLong() - tick.nanos() > maxPause.toNanos()
                || getUnixMillis.getAsLong() - tick.unixMillis() > maxPause.toMillis();
    }
}
