package dev.tuvalu.trainer.owner;

import dev.tuvalu.shard.ShardMethods;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Selects a longer interval between an owner's steps while over a third of its replicas, and more than one of several, are
 * overloaded. Each replica then receives and relays fewer messages, and applies a hot row once for many ticks. The interval
 * doubles each second of the overload, and halves after each 5 s without it. Confined to the owner's loop.
 */
final class StepPacer {
    private static final Duration MIN_INTERVAL = Duration.ofMillis(40);
    private static final Duration MAX_INTERVAL = Duration.ofMillis(160);
    private static final long INCREASE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long DECREASE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long REPORT_LIFETIME_NANOS = 3 * ShardMethods.OVERLOAD_REPORT_INTERVAL.toNanos() / 2;

    /** The time of each replica's latest report, oldest first. */
    private final LinkedHashMap<String, Long> reportNanos = new LinkedHashMap<>();

    private Duration interval = Duration.ZERO;
    private long increaseNanos;
    private long decreaseNanos;

    void recordOverload(String replica, int replicaCount, long nowNanos) {
        reportNanos.putLast(replica, nowNanos);
        while (nowNanos - reportNanos.firstEntry().getValue() > REPORT_LIFETIME_NANOS) {
            reportNanos.pollFirstEntry();
        }
        if (reportNanos.size() <= Math.max(1, replicaCount / 3) && replicaCount > 1) {
            return;
        }
        if (getInterval(nowNanos).isZero()) {
            interval = MIN_INTERVAL;
            increaseNanos = nowNanos + INCREASE_DELAY_NANOS;
        } else if (nowNanos - increaseNanos >= 0 && interval.compareTo(MAX_INTERVAL) < 0) {
            interval = interval.multipliedBy(2);
            increaseNanos = nowNanos + INCREASE_DELAY_NANOS;
        }
        decreaseNanos = nowNanos + DECREASE_DELAY_NANOS;
    }

    /** Returns the interval, or zero if steps follow the ticks. */
    Duration getInterval(long nowNanos) {
        while (!interval.isZero() && nowNanos - decreaseNanos >= 0) {
            interval = interval.equals(MIN_INTERVAL) ? Duration.ZERO : interval.dividedBy(2);
            decreaseNanos += DECREASE_DELAY_NANOS;
        }
        return interval;
    }
}
