package dev.tuvalu.testkit;

import java.time.Duration;

/** A process that runs only during the first {@code runTime} of every {@code period}, as under a CPU quota. */
public record CpuThrottle(Duration runTime, Duration period) {
    public static final CpuThrottle NONE = new CpuThrottle(Duration.ofSeconds(1), Duration.ofSeconds(1));

    long getWaitNanos(long nowNanos) {
        long phaseNanos = nowNanos % period.toNanos();
        return phaseNanos < runTime.toNanos() ? 0 : period.toNanos() - phaseNanos;
    }
}
