package dev.tuvalu.model;

/**
 * The learning rate of one parameter group: a row's biases, a row's embedding, a dense layer or a scale.
 *
 * <p>An update is a damped Newton step. The group's state is its <i>evidence</i>: the loss curvature that earlier
 * events contributed, per parameter and with exponential decay. The rate starts at the prior variance and falls as
 * evidence accumulates, and the decay keeps it from reaching zero.
 *
 * <p>A step's curvature is at least that of the loss along the group's gradient, so the group removes at most
 * {@code 1 / damping} of the error in one step, whatever the event count.
 */
public final class LearningRate {
    /** The limit on the change of one parameter in one step. */
    public static final float MAX_UPDATE = 1;

    private static final float MAX_EVIDENCE = 0x1p24f;

    /** The curvature of an event at a positive rate of about 0.1. */
    private static final float FULL_EVENT_CURVATURE = 0.1f;

    private static final float MIN_EVENT_FRACTION = 0.02f;

    private final float priorPrecision;
    private final float decayPerEvent;
    private final float evidencePerCurvature;

    /** Creates the rate of a group whose events spread their curvature over {@code directionCount} directions. */
    public LearningRate(float variance, float memoryEvents, int directionCount) {
        priorPrecision = 1 / variance;
        decayPerEvent = 1 / memoryEvents;
        evidencePerCurvature = 1f / Math.max(1, directionCount);
    }

    /**
     * Returns the number of events by which a step ages the evidence. Events of a rare objective count only in part,
     * because a memory of a few hundred events would hold none of its positives.
     *
     * @param curvature the step's curvature of a bias
     */
    public static float countInformativeEvents(float weightSum, float curvature) {
        float count = curvature * (1 / FULL_EVENT_CURVATURE);
        float minimum = MIN_EVENT_FRACTION * weightSum;
        return count < weightSum ? (count > minimum ? count : minimum) : weightSum;
    }

    /** Returns the rate of a group whose prior variance is not constant. */
    public static float computeRate(float variance, float evidence, float curvature, float damping) {
        return variance / (1 + variance * (evidence + damping * curvature));
    }

    public float computeRate(float evidence, float curvature, float damping) {
        return 1 / (priorPrecision + evidence + damping * curvature);
    }

    /**
     * Returns the evidence after a step, which is finite and not negative for any curvature. The step's own curvature
     * decays too, so that one large step leaves a row as responsive as the same events in many steps.
     */
    public float updateEvidence(float evidence, float curvature, float weightSum) {
        float updated = (evidence + curvature * evidencePerCurvature) / (1 + weightSum * decayPerEvent);
        return updated >= 0 ? (updated < MAX_EVIDENCE ? updated : MAX_EVIDENCE) : evidence;
    }
}
