package dev.tuvalu.core.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.typesafe.config.Config;

/** The rules for {@code node.zone}, whose empty value means that the node's zone is unknown. */
public final class Zones {
    private Zones() {}

    /** Returns {@code node.zone}, or throws an {@link IllegalArgumentException} if it is malformed. */
    public static String readZone(Config config) {
        String zone = config.getString("node.zone");
        checkArgument(
                zone.matches("[A-Za-z0-9._-]{0,64}"),
                "node.zone is \"%s\"; expected at most 64 letters, digits, dots, hyphens or underscores",
                zone);
        return zone;
    }

    /** Returns whether both zones are known and equal. */
    public static boolean isSameZone(String first, String second) {
        return !first.isEmpty() && first.equals(second);
    }

    /** Returns whether both zones are known and differ. */
    public static boolean isOtherZone(String first, String second) {
        return !first.isEmpty() && !second.isEmpty() && !first.equals(second);
    }
}
