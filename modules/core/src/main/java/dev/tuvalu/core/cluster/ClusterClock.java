package dev.tuvalu.core.cluster;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * An estimate of the acting controller's clock, from which all nodes derive common ticks and the order of a user's swipes. A
 * controller continues its predecessor's clock. Samples are recorded on one thread; the other methods are thread-safe.
 */
public final class ClusterClock {
    /** The best sample loses this fraction of its advantage with each later one, so the estimate follows drift. */
    private static final int AGING_DIVISOR = 32;

    private volatile long offsetNanos;
    private volatile boolean hasSample;
    private long bestRoundTripNanos;

    /** Records that the controller's clock read {@code remoteNanos} during a round trip from {@code sentNanos}. */
    public void recordSample(long sentNanos, long roundTripNanos, long remoteNanos) {
        long sampleNanos = remoteNanos - sentNanos - roundTripNanos / 2;
        // Each offset is exact to half of its round trip, so a larger difference means another controller's clock.
        boolean isOtherClock = Math.abs(sampleNanos - offsetNanos) > (roundTripNanos + bestRoundTripNanos) / 2;
        bestRoundTripNanos += bestRoundTripNanos / AGING_DIVISOR;
        if (isOtherClock || roundTripNanos <= bestRoundTripNanos) {
            bestRoundTripNanos = roundTripNanos;
            offsetNanos = sampleNanos;
            hasSample = true;
        }
    }

    /** Returns what a new controller adds to its local clock. Without a predecessor, it starts at the wall clock, as that one did. */
    public long computeTakeoverOffset(long localNanos, long unixMillis) {
        return hasSample ? offsetNanos : TimeUnit.MILLISECONDS.toNanos(unixMillis) - localNanos;
    }

    public long convertNanos(long localNanos) {
        return localNanos + offsetNanos;
    }

    /** Returns the number of the tick that contains a time of the local clock. */
    public long getTick(long localNanos, Duration interval) {
        return Math.floorDiv(localNanos + offsetNanos, interval.toNanos());
    }

    /** Returns the local time at which the first tick after {@code localNanos} starts. */
    public long getNextTickNanos(long localNanos, Duration interval) {
        return localNanos + interval.toNanos() - Math.floorMod(localNanos + offsetNanos, interval.toNanos());
    }
}
