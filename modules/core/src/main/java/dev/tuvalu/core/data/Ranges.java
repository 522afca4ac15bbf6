package dev.tuvalu.core.data;

import static com.google.common.base.Preconditions.checkArgument;

/** Validates the integers of options and settings. */
public final class Ranges {
    private Ranges() {}

    /** Throws {@link IllegalArgumentException} unless {@code value} is within the inclusive bounds. */
    public static void checkRange(String name, long value, long minimum, long maximum) {
        checkArgument(
                value >= minimum && value <= maximum, "%s is %s; expected %s to %s", name, value, minimum, maximum);
    }
}
