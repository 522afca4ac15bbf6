package dev.tuvalu.controller.membership;

import dev.tuvalu.controller.proto.HeartbeatRequest;
import java.time.Duration;

/**
 * Measures the periods in which no acting controller responds to a node, because no placement can record one while it
 * lasts. It counts heartbeat intervals, so the node's own pause is no outage. Confined to the control loop.
 */
final class ControllerSilence {
    /** Covers the time in which storage nodes get new ZooKeeper sessions. */
    private static final Duration REPORT_PERIOD = Duration.ofSeconds(15);

    private final Duration minOutage;
    private Duration silence = Duration.ZERO;
    private Duration outage = Duration.ZERO;
    private long outageEndNanos;

    ControllerSilence(Duration minOutage) {
        this.minOutage = minOutage;
    }

    void addInterval(Duration interval, long nowNanos) {
        silence = silence.plus(interval);
        if (silence.compareTo(minOutage) > 0) {
            outage = silence;
            outageEndNanos = nowNanos;
        } else if (nowNanos - outageEndNanos > REPORT_PERIOD.toNanos()) {
            outage = Duration.ZERO;
        }
    }

    void recordResponse() {
        silence = Duration.ZERO;
    }

    void describeOutage(HeartbeatRequest.Builder heartbeat, long nowNanos) {
        heartbeat
                .setControllerOutageMillis(outage.toMillis())
                .setControllerOutageAgeMillis(
                        outage.isZero()
                                ? 0
                                : Duration.ofNanos(nowNanos - outageEndNanos).toMillis());
    }
}
