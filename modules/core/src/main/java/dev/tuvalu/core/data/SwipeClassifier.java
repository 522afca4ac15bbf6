package dev.tuvalu.core.data;

import java.util.List;
import java.util.Map;

/** Determines the {@link SwipeKind} of events. */
public final class SwipeClassifier {
    /** A skipped clip is still watched for a moment, so a small label of a later objective must not cancel the skip. */
    private static final float DEFAULT_LATER_THRESHOLD = 0.5f;

    /** The objectives whose positive label is an {@link SwipeKind#APPROVAL}. */
    private final int approvalMask;
    /** By objective, the smallest normalized label that counts as positive. */
    private final float[] thresholds;

    /** {@code skipThresholds} is a result of {@link ObjectiveKeys#readSkipThresholds}. */
    public SwipeClassifier(Schema schema, Map<String, Float> skipThresholds) {
        List<String> objectives = schema.objectives();
        approvalMask = objectives.contains(ActionKind.VIEW) ? ~(1 << objectives.indexOf(ActionKind.VIEW)) : -1;
        thresholds = new float[schema.getObjectiveCount()];
        for (int objective = 0; objective < thresholds.length; objective++) {
            Float skipBelow = objectives.isEmpty() ? null : skipThresholds.get(objectives.get(objective));
            float defaultThreshold = objective == 0 ? 0 : DEFAULT_LATER_THRESHOLD;
            thresholds[objective] = Math.max(
                    Float.MIN_VALUE,
                    skipBelow == null
                            ? defaultThreshold
                            : EventLabels.normalizeLabel(skipBelow, schema.getMaxValue(objective)));
        }
    }

    public SwipeKind classifyEvent(EventLabels labels, int event) {
        ActionKind action = labels.getActionKind(event);
        boolean hasFirstLabel = labels.hasLabel(event, 0);
        boolean isLate = labels.isLate(event);
        if (action == ActionKind.NONE && !hasFirstLabel && !isLate) {
            return SwipeKind.NO_SWIPE;
        }
        int positiveMask = labels.computePositiveMask(event, thresholds);
        if (labels.getSkipFlag(event, hasFirstLabel && positiveMask == 0)) {
            return isLate ? SwipeKind.NO_SWIPE : SwipeKind.SKIP;
        }
        if (action != ActionKind.NEUTRAL && (positiveMask & approvalMask) != 0) {
            return isLate ? SwipeKind.LATE_APPROVAL : SwipeKind.APPROVAL;
        }
        return isLate ? SwipeKind.NO_SWIPE : SwipeKind.OTHER_SWIPE;
    }
}
