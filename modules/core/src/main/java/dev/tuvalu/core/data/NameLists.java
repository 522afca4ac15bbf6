package dev.tuvalu.core.data;

import com.google.common.base.Joiner;
import com.google.common.collect.Iterables;
import java.util.Collection;

/** Formats names for a message, whose length must not grow with the cluster. */
public final class NameLists {
    private static final int MAX_LISTED_NAMES = 10;

    private NameLists() {}

    public static String joinNames(Collection<?> names) {
        String listed = Joiner.on(", ").join(Iterables.limit(names, MAX_LISTED_NAMES));
        return names.size() <= MAX_LISTED_NAMES
                ? listed
                : "%s and %d more".formatted(listed, names.size() - MAX_LISTED_NAMES);
    }
}
