package dev.tuvalu.table.skip;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The parameters of the reaction to skips.
 *
 * @param window the number of a user's latest skips among which three of one category demote it
 * @param duration the number of later swipes that end a demotion
 */
public record SkipRule(int window, int duration) {
    static final int REQUIRED_SKIP_COUNT = 3;
    static final int MAX_WINDOW = 64;
    static final int MAX_DURATION = 32;

    public SkipRule {
        checkArgument(
                window >= REQUIRED_SKIP_COUNT && window <= MAX_WINDOW,
                "model.skip_window is %s; expected %s to %s",
                window,
                REQUIRED_SKIP_COUNT,
                MAX_WINDOW);
        checkArgument(
                duration >= 1 && duration <= MAX_DURATION,
                "model.skip_duration is %s; expected 1 to %s",
                duration,
                MAX_DURATION);
    }
}
