package dev.tuvalu.model;

/**
 * The learning rate of one parameter group: a row's bias, a row's embedding or a dense layer.
 *
 * <p>An update is a damped Newton step. The group's state is its <i>evidence</i>: the curvature of the loss that earlier
 * events contributed, per parameter and with exponential decay. The rate starts at the prior variance and falls as
 * evidence accumulates, and the decay keeps it from reaching zero.
 *
 * <p>The curvature of a step is the trace of its Gauss-Newton matrix, which bounds the curvature in every direction.
 * With many events in a step, a group therefore removes at most {@code 1 / maxDamping} of the error, whatever the event
 * count. All groups of an event correct the same error, and keep doing so until the first correction is visible to the
 * workers, so the damping is proportional to the number of groups.
 */
final class LearningRate {
    /** The limit on the change of one parameter in one step. */
    static final float MAX_UPDATE = 1;

    private static final float MAX_EVIDENCE = 0x1p24f;
    private static final float DAMPING_PER_GROUP = Tune.get("damping", 6);
    /** The event count per step at which the damping is half its maximum. Rare rows need none. */
    private static final float HALF_DAMPING_EVENTS = Tune.get("half", 200);

    private final float priorPrecision;
    private final float decayPerEvent;
    private final float evidencePerCurvature;
    private final float maxDamping;

    /** @param directionCount the number of directions over which the curvature of the events is spread */
    LearningRate(float variance, float memoryEvents, float directionCount, int featureCount) {
        priorPrecision = 1 / variance;
        decayPerEvent = 1 / memoryEvents;
        evidencePerCurvature = 1 / Math.max(1, directionCount);
        maxDamping = DAMPING_PER_GROUP * (2 * featureCount + ModelShape.LAYER_COUNT);
    }

    float computeRate(float evidence, float curvature, float eventCount) {
        float damping = 1 + maxDamping * (eventCount - 1) / (eventCount + HALF_DAMPING_EVENTS);
        return 1 / (priorPrecision + evidence + damping * curvature);
    }

    /** Returns the evidence after a step, which is finite and not negative for any curvature. */
    float updateEvidence(float evidence, float curvature, float eventCount) {
        float updated = evidence / (1 + eventCount * decayPerEvent) + curvature * evidencePerCurvature;
        return updated >= 0 ? (updated < MAX_EVIDENCE ? updated : MAX_EVIDENCE) : evidence;
    }
}
