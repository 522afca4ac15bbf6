package dev.tuvalu.core.runtime;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Comparators;
import com.typesafe.config.Config;
import dev.tuvalu.core.data.Schema;
import java.time.Duration;

/** The durations that several modules rely on, with the relations between them. */
public final class Timing {
    /** A writer assumes that no storage node has forgotten a fence that is younger than this. */
    public static final Duration FENCE_MEMORY = Duration.ofSeconds(1);

    /** A storage node forgets a fence only by restarting, and delays its start so that this time has passed. */
    public static final Duration MIN_RESTART_DURATION = Duration.ofMillis(1200);

    /** Every log gets an entry, and so every stream a message, at least this often. */
    public static final Duration MAX_HEARTBEAT_INTERVAL = Duration.ofMillis(500);

    /** An idle owner reports a commit with its next heartbeat step, from which the report reaches the partition's leader. */
    public static final Duration MAX_COMMIT_REPORT_DELAY = MAX_HEARTBEAT_INTERVAL.multipliedBy(2);

    /** A stream without a message for this long has lost its peer. */
    public static final Duration MIN_STREAM_TIMEOUT = Duration.ofMillis(1250);

    /** The shard clock stops this long after the last advance of every partition's watermark. */
    public static final Duration MAX_SHARD_CLOCK_STALL = Duration.ofSeconds(1);

    /** A proof of freshness takes up to three heartbeats, which must leave most of {@code serving.max_lag}. */
    private static final int HEARTBEATS_PER_MAX_LAG = 8;

    /** Expiry waits for a proof, which is up to four heartbeats old: a fiftieth of the shortest TTL. */
    private static final int HEARTBEATS_PER_TTL = 200;

    /** The interval for the lowest {@code serving.max_lag}. No TTL shortens it further. */
    private static final Duration MIN_HEARTBEAT_INTERVAL = Duration.ofSeconds(1).dividedBy(HEARTBEATS_PER_MAX_LAG);

    static {
        // Safety: otherwise a fenced writer could acknowledge an entry.
        checkOrder("FENCE_MEMORY", FENCE_MEMORY, "MIN_RESTART_DURATION", MIN_RESTART_DURATION);
        // Otherwise the first append after an idle period would need the metadata store.
        checkOrder("MAX_HEARTBEAT_INTERVAL", MAX_HEARTBEAT_INTERVAL, "FENCE_MEMORY", FENCE_MEMORY);
        checkOrder(
                "MAX_HEARTBEAT_INTERVAL",
                MAX_HEARTBEAT_INTERVAL,
                "MIN_STREAM_TIMEOUT / 2",
                MIN_STREAM_TIMEOUT.dividedBy(2));
        // Otherwise the rows of an idle cluster would expire late.
        checkOrder("MAX_HEARTBEAT_INTERVAL", MAX_HEARTBEAT_INTERVAL, "MAX_SHARD_CLOCK_STALL", MAX_SHARD_CLOCK_STALL);
    }

    private Timing() {}

    public static Duration getMaxLag(Config config) {
        Duration maxLag = config.getDuration("serving.max_lag");
        checkArgument(maxLag.toSeconds() >= 1, "serving.max_lag is %s ms; expected at least 1s", maxLag.toMillis());
        return maxLag;
    }

    /** Returns the longest time for which a replica defers a step in favor of scoring: a tenth of {@code serving.max_lag}, up to 3 s. */
    public static Duration getMaxApplyWait(Config config) {
        return Comparators.min(Duration.ofSeconds(3), getMaxLag(config).dividedBy(10));
    }

    /** Returns the time between the entries of an idle log, and between the proofs of a copy's freshness. */
    public static Duration getHeartbeatInterval(Config config) {
        return Schema.fromConfig(config).features().stream()
                .map(feature ->
                        Comparators.max(MIN_HEARTBEAT_INTERVAL, feature.ttl().dividedBy(HEARTBEATS_PER_TTL)))
                .reduce(
                        Comparators.min(
                                MAX_HEARTBEAT_INTERVAL, getMaxLag(config).dividedBy(HEARTBEATS_PER_MAX_LAG)),
                        Comparators::min);
    }

    private static void checkOrder(String shorterName, Duration shorter, String longerName, Duration longer) {
        checkState(
                shorter.compareTo(longer) < 0,
                "%s is %s; expected less than %s = %s",
                shorterName,
                shorter,
                longerName,
                longer);
    }
}
