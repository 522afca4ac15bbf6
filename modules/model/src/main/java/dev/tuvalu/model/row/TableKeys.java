package dev.tuvalu.model.row;

import com.google.common.collect.ImmutableSet;
import dev.tuvalu.model.ModelSettings;

/** The configuration keys under {@code features.NAME} that describe a table. A feature that uses another table has none. */
public final class TableKeys {
    public static final ImmutableSet<String> NAMES = ImmutableSet.<String>builder()
            .add("ttl")
            .addAll(ModelSettings.TABLE_KEYS)
            .build();

    private TableKeys() {}
}
