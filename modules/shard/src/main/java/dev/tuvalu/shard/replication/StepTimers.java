package dev.tuvalu.shard.replication;

import dev.tuvalu.core.runtime.FreshnessStage;
import dev.tuvalu.shard.proto.StepMessage;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.concurrent.TimeUnit;

/**
 * Times the relaying and applying of one follower's steps. A step's age is a sum of durations on single clocks, with half
 * of a round trip for each hop, so the offsets between machines' clocks do not affect it. That is the shorter of a stream's
 * latest two round trips, and 0 until it has two, because the first includes the stream's opening and the next can be minutes away.
 */
final class StepTimers {
    private final Timer relayTimer;
    private final Timer applyTimer;
    private long previousRoundTripNanos;
    private long transitNanos;

    StepTimers(MeterRegistry metrics) {
        this.relayTimer = FreshnessStage.RELAY.createTimer(metrics);
        this.applyTimer = FreshnessStage.APPLY.createTimer(metrics);
    }

    void resetRoundTrip() {
        previousRoundTripNanos = 0;
    }

    void recordEcho(StepMessage message, long arrivalNanos) {
        if (message.hasEchoNanos()) {
            long roundTripNanos = Math.max(0, arrivalNanos - message.getEchoNanos());
            transitNanos = Math.min(previousRoundTripNanos, roundTripNanos) / 2;
            previousRoundTripNanos = roundTripNanos;
        }
    }

    /** Returns the time from the commit of the step at {@code index} to the arrival of {@code message}. */
    long estimateAgeNanos(StepMessage message, int index) {
        return transitNanos + TimeUnit.MICROSECONDS.toNanos(message.getStepAgeMicros(index));
    }

    void recordStep(long ageNanos, long applyNanos) {
        relayTimer.record(ageNanos, TimeUnit.NANOSECONDS);
        applyTimer.record(applyNanos, TimeUnit.NANOSECONDS);
    }
}
