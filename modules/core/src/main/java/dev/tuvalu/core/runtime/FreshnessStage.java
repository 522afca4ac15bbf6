package dev.tuvalu.core.runtime;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.Locale;

/** The stages between the arrival of an event and its effect on a replica. */
public enum FreshnessStage {
    /** From the arrival at the partition's leader to the commit in the event log, which is the acknowledgement. */
    LOG,
    /** From the arrival at the worker to the start of the training batch. This stage and the next two overlap with {@link #LOG}. */
    WORKER,
    /** Deduplicating the batch's keys and reading its rows. */
    PULL,
    /** The forward and backward passes, and encoding the gradients. */
    COMPUTE,
    /** From the computed gradients of committed events to their acceptance by an owner. */
    PUSH,
    /** From the acceptance to the append of the step. */
    STEP,
    /** The append to the delta log. */
    COMMIT,
    /** From the commit to the arrival at a follower. Each hop counts as half of its round trip. */
    RELAY,
    /** Applying the step to the follower's table. */
    APPLY;

    public Timer createTimer(MeterRegistry registry) {
        return LatencyHistogram.buildTimer("tuvalu.freshness.stage")
                .description("Time in one stage between the arrival of an event and its effect on a replica")
                .tag("stage", getLabel())
                .register(registry);
    }

    /** Returns the value of the timer's {@code stage} label. */
    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
