package dev.tuvalu.core.data;

import java.util.List;

/** The labels that an action stands for, as the masks of {@link EventLabels}. */
public record ActionMasks(int positiveMask, int omittedMask) {
    /**
     * An action labels the objective of its own name. Any other positive action labels the first objective. Any other
     * negative action labels all objectives, which would otherwise see only positive labels.
     */
    public static ActionMasks fromAction(String action, boolean positive, List<String> objectives) {
        int allMask = (1 << Math.max(1, objectives.size())) - 1;
        int defaultMask = positive ? 1 : allMask;
        int labeledMask = objectives.contains(action) ? 1 << objectives.indexOf(action) : defaultMask;
        return new ActionMasks(positive ? labeledMask : 0, allMask & ~labeledMask);
    }
}
