package dev.tuvalu.model;

import com.google.common.collect.ImmutableSet;

/** The configuration keys under {@code features.NAME} that describe a table. A feature that uses another table has none. */
public final class TableKeys {
    public static final ImmutableSet<String> NAMES = ImmutableSet.<String>builder()
            .add("ttl")
            .addAll(ModelSettings.TABLE_KEYS)
            .build();

    private TableKeys() {}
}
