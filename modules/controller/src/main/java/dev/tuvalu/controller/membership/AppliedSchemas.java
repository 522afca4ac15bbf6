package dev.tuvalu.controller.membership;

import com.google.common.base.Splitter;
import dev.tuvalu.core.proto.AppliedSchema;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.runtime.LiveConfig;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Combines an {@link AppliedSchema} with the {@link SharedSettings}. The lists of features and objectives, and {@code enabled}, are
 * the schema's. An appended feature's other keys start from the schema's values, and are then shared settings like any other.
 */
public final class AppliedSchemas {
    private static final Pattern SCHEMA_KEYS =
            Pattern.compile("model\\.(features|objectives|bias_count)|features\\..+\\.enabled");

    private AppliedSchemas() {}

    /** Returns {@code first} unless {@code second} has a higher version. */
    public static AppliedSchema selectLater(AppliedSchema first, AppliedSchema second) {
        return second.getVersion() > first.getVersion() ? second : first;
    }

    /** Returns whether the key's value in a node's file has no effect once a schema has been applied. */
    public static boolean isSchemaKey(String key) {
        return SCHEMA_KEYS.matcher(key).matches();
    }

    /** Returns whether {@code key} belongs to a feature or an objective that the lists in {@code values} lack. */
    public static boolean isUnlistedKey(Map<String, String> values, String key) {
        if (!key.startsWith("features.") && !key.startsWith("objectives.")) {
            return false;
        }
        List<String> path = Splitter.on('.').splitToList(key);
        String names = values.get("model." + path.getFirst());
        return names != null && !names.contains('"' + path.get(1) + '"');
    }

    /** Returns the shared {@code values} after the change. */
    static Map<String, String> mergeValues(Map<String, String> values, AppliedSchema schema) {
        var merged = new TreeMap<>(values);
        schema.getSettingsMap().forEach((key, value) -> {
            if (isSchemaKey(key) || isUnlistedKey(values, key)) {
                merged.put(key, value);
            }
        });
        return merged;
    }

    /** Puts the shared {@code values} into effect on a node, with {@code schema} or a later one that the node knows. */
    public static void updateConfig(LiveConfig config, Role role, Map<String, String> values, AppliedSchema schema) {
        AppliedSchema latest = selectLater(schema, config.getAppliedSchema());
        config.updateConfig(
                SharedSettings.applyValues(config.getOwnConfig(), role, mergeValues(values, latest)), latest);
    }
}
