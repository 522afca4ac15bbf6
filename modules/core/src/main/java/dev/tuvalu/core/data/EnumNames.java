package dev.tuvalu.core.data;

import java.util.Locale;

/** The text form of roles, states and other constants in the configuration, the public interface and the metrics. */
public final class EnumNames {
    private EnumNames() {}

    public static String formatName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    /** Throws {@link IllegalArgumentException} when no constant has the name. */
    public static <E extends Enum<E>> E parseName(Class<E> type, String name) {
        return Enum.valueOf(type, name.toUpperCase(Locale.ROOT));
    }
}
