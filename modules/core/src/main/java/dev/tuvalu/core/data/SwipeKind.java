package dev.tuvalu.core.data;

import java.util.List;

/** The part of an event in the reaction to skips. A <i>swipe</i> is an event with an action or a label of the first objective. */
public enum SwipeKind {
    NO_SWIPE,
    SKIP,
    /** A swipe that ends the reaction to its category, such as a like or a finish. */
    APPROVAL,
    OTHER_SWIPE;

    /** Returns the mask of the objectives whose positive label is an {@link #APPROVAL}. */
    public static int computeApprovalMask(List<String> objectives) {
        return objectives.contains(ActionKind.VIEW) ? ~(1 << objectives.indexOf(ActionKind.VIEW)) : -1;
    }

    /** {@code approvalMask} is a result of {@link #computeApprovalMask}. */
    public static SwipeKind classifyEvent(EventLabels labels, int event, int approvalMask) {
        ActionKind action = labels.getActionKind(event);
        boolean hasFirstLabel = labels.hasLabel(event, 0);
        int positiveMask = labels.getPositiveMasks()[event];
        if (action == ActionKind.NONE && !hasFirstLabel) {
            return NO_SWIPE;
        }
        if (labels.getSkipFlag(event, hasFirstLabel && positiveMask == 0)) {
            return SKIP;
        }
        return action != ActionKind.NEUTRAL && (positiveMask & approvalMask) != 0 ? APPROVAL : OTHER_SWIPE;
    }
}
