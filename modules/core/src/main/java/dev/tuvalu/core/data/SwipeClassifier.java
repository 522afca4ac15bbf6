package dev.tuvalu.core.data;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Determines the {@link SwipeKind} of events. */
public final class SwipeClassifier {
    /** A skipped clip is still watched for a moment, so a small label of a later objective must not cancel the skip. */
    private static final float DEFAULT_LATER_THRESHOLD = 0.5f;

    /** The objectives whose positive label is an {@link SwipeKind#APPROVAL} or a {@link SwipeKind#WEAK_APPROVAL}. */
    private final int approvalMask;
    /** The objectives that have the name of a built-in positive action. */
    private final int feedbackMask;
    /** The first objective and the amounts, such as a watch time. They show interest unless another label is positive too. */
    private final int engagementMask;
    /** By objective, the smallest normalized label that counts as positive. */
    private final float[] thresholds;

    /** {@code skipThresholds} is a result of {@link ObjectiveKeys#readSkipThresholds}. */
    public SwipeClassifier(Schema schema, Map<String, Float> skipThresholds) {
        List<String> objectives = schema.objectives();
        approvalMask = objectives.contains(ActionKind.VIEW) ? ~(1 << objectives.indexOf(ActionKind.VIEW)) : -1;
        feedbackMask = ActionKind.FEEDBACK_ACTIONS.stream()
                .filter(objectives::contains)
                .mapToInt(action -> 1 << objectives.indexOf(action))
                .sum();
        engagementMask = IntStream.range(0, schema.getObjectiveCount())
                .filter(objective -> objective == 0 || schema.isAmount(objective))
                .map(objective -> 1 << objective)
                .sum();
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
        int positiveMask = labels.computePositiveMask(event, thresholds);
        if (labels.isLate(event)) {
            return classifyLabels(positiveMask) == SwipeKind.APPROVAL ? SwipeKind.LATE_APPROVAL : SwipeKind.NO_SWIPE;
        }
        if (action == ActionKind.NONE && !hasFirstLabel) {
            return SwipeKind.NO_SWIPE;
        }
        if (labels.getSkipFlag(event, hasFirstLabel && positiveMask == 0)) {
            return SwipeKind.SKIP;
        }
        return action == ActionKind.NEUTRAL ? SwipeKind.OTHER_SWIPE : classifyLabels(positiveMask);
    }

    private SwipeKind classifyLabels(int positiveMask) {
        int approvals = positiveMask & approvalMask;
        if (approvals == 0) {
            return SwipeKind.OTHER_SWIPE;
        }
        return (approvals & ~engagementMask) == 0 || (approvals & feedbackMask) != 0
                ? SwipeKind.APPROVAL
                : SwipeKind.WEAK_APPROVAL;
    }
}
