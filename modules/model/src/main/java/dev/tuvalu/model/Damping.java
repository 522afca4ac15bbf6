package dev.tuvalu.model;

/**
 * The factor by which a Newton step is shortened, because other updates correct the same error.
 *
 * <p>All parameter groups of an event correct its error at once, and workers keep reporting that error until the first
 * correction is visible to them. With a delay of {@code d} steps, training is stable only while the groups together
 * remove less than {@code pi / (2d + 1)} of the error per step: 0.15 at a delay of 10. See journal/optimizer.md.
 *
 * <p>Damping grows from 1 with the group's event count in the step. With few events, the prior and the evidence already
 * make the step short.
 */
public final class Damping {
    private static final float CURRENT_PER_FEATURE = 1.5f;
    private static final float DELAYED_PER_FEATURE = 14;
    private static final float GLOBAL_BIAS_LIMIT = 4;
    private static final float SCALE_LIMIT = 40;
    private static final float DENSE_LIMIT = 100;
    private static final float HALF_LIMIT_EVENTS = 8;
    /** Delayed embeddings oscillate at 10 to 50 events per step unless they are near their limit by then. */
    private static final float DELAYED_HALF_LIMIT_EVENTS = 1;

    private final float limit;
    /** The event count at which the damping is about half of its limit. */
    private final float halfLimitEvents;

    private Damping(float limit, float halfLimitEvents) {
        this.limit = limit;
        this.halfLimitEvents = halfLimitEvents;
    }

    /** Returns the damping for a gradient that holds at the group's committed weights. */
    public static Damping createForCurrentGradients(int featureCount) {
        return new Damping(CURRENT_PER_FEATURE * featureCount, HALF_LIMIT_EVENTS);
    }

    /** Returns the damping for a gradient of an embedding that may be up to 10 steps old. */
    public static Damping createForDelayedGradients(int featureCount, int objectiveCount) {
        // With several objectives, the estimate of the curvature along the gradient is less reliable.
        int margin = objectiveCount > 1 ? 2 : 1;
        return new Damping(margin * DELAYED_PER_FEATURE * featureCount, DELAYED_HALF_LIMIT_EVENTS);
    }

    /** Returns the damping of a dense layer, which takes part in every step and need not change quickly. */
    public static Damping createForDenseLayers() {
        return new Damping(DENSE_LIMIT, HALF_LIMIT_EVENTS);
    }

    /** Returns a light damping, so that the global bias removes an error of all events before the rows absorb it. */
    public static Damping createForGlobalBiases() {
        return new Damping(GLOBAL_BIAS_LIMIT, HALF_LIMIT_EVENTS);
    }

    public static Damping createForScales() {
        return new Damping(SCALE_LIMIT, HALF_LIMIT_EVENTS);
    }

    /** Ignores the events' weights, because a factor that grew with an event's weight would cancel that weight. */
    public float computeFactor(float eventCount) {
        return 1 + (limit - 1) * (eventCount - 1) / (eventCount + halfLimitEvents);
    }
}
