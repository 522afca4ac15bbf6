package dev.tuvalu.core.data;

import java.util.List;
import java.util.Set;

/** The labels that an action stands for, as the masks of {@link EventLabels}. */
public record ActionMasks(int positiveMask, int omittedMask) {
    /**
     * An action labels the objective of its own name. Any other positive action labels the first objective. Any other
     * negative action labels all objectives, which would otherwise see only positive labels. A positive action states no amount, so
     * it omits an objective of {@code amountNames}; the positive bit remains for the reaction to skips.
     */
    public static ActionMasks fromAction(
            String action, boolean positive, List<String> objectives, Set<String> amountNames) {
        int allMask = (1 << Math.max(1, objectives.size())) - 1;
        int defaultMask = positive ? 1 : allMask;
        int labeledMask = objectives.contains(action) ? 1 << objectives.indexOf(action) : defaultMask;
        boolean lacksAmount = positive
                && !amountNames.isEmpty()
                && amountNames.contains(objectives.get(Integer.numberOfTrailingZeros(labeledMask)));
        return new ActionMasks(positive ? labeledMask : 0, lacksAmount ? allMask : allMask & ~labeledMask);
    }
}
