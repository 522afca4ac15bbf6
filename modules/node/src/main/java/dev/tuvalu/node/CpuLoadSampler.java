package dev.tuvalu.node;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * Averages the busy share of the machine's or the container's cores over a few seconds. Unlike the process's CPU time, it
 * includes the kernel's work for the network. Not thread-safe.
 */
final class CpuLoadSampler {
    private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
    private static final double SAMPLE_WEIGHT = 0.3;

    private long sampledNanos = System.nanoTime();

    /** It starts at the maximum, so that a node has no spare capacity until samples show some. */
    private double meanLoad = 1;

    /** Returns a percentage from 1 to 100, which stays at 100 on a platform without this measure. */
    int samplePercent() {
        if (System.nanoTime() - sampledNanos >= INTERVAL_NANOS) {
            sampledNanos = System.nanoTime();
            double load = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                    .getCpuLoad();
            meanLoad += SAMPLE_WEIGHT * ((load >= 0 ? load : 1) - meanLoad);
        }
        return Math.clamp(Math.round(100 * meanLoad), 1, 100);
    }
}
