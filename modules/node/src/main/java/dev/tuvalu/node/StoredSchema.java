package dev.tuvalu.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigRenderOptions;
import dev.tuvalu.core.data.ObjectiveKeys;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.node.proto.FixedSettings;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The settings that a cluster's stored data depends on, in the form of {@link FixedSettings}.
 *
 * <p>Version 2 has the objectives, and each feature's ID and definition, in which an absent type is {@code id}. Version 1 has only each feature's side: its ID
 * is its index in {@code model.features}, and its value is one required integer with a table of its own.
 */
public final class StoredSchema {
    static final int FORMAT_VERSION = 2;

    private static final ImmutableList<String> FIXED_KEYS = ImmutableList.<String>builder()
            .add(
                    "cluster.shards",
                    "cluster.partitions",
                    "model.features",
                    "model.objectives",
                    "model.dimension",
                    "table.segments")
            .addAll(ModelSettings.FIXED_KEYS)
            .build();

    private static final String UNSET = "unset";
    private static final Splitter LIST_SPLITTER =
            Splitter.on(CharMatcher.anyOf("[,]")).omitEmptyStrings();

    private StoredSchema() {}

    /** Returns the values of {@code config} that cannot change once a cluster has been created, by key. */
    public static SortedMap<String, String> listFixedValues(Config config) {
        // A changed list of features is reported before the IDs that changed with it.
        var values = new TreeMap<String, String>(Comparator.comparing((String key) -> key.startsWith("features."))
                .thenComparing(key -> key));
        for (String key : FIXED_KEYS) {
            values.put(
                    key,
                    config.getValue(key).render(ConfigRenderOptions.concise()).replace("\"", ""));
        }
        Schema schema = Schema.fromConfig(config);
        for (String objective : schema.objectives()) {
            values.put(
                    ObjectiveKeys.formatKey(objective, ObjectiveKeys.MAX_VALUE),
                    Objects.toString(schema.maxValues().get(objective), UNSET));
        }
        for (int id = 0; id < schema.getFeatureCount(); id++) {
            Schema.Feature feature = schema.getFeature(id);
            putFeatureValues(
                    values,
                    feature.name(),
                    Map.of(
                            "id",
                            id,
                            "side",
                            feature.side(),
                            "table",
                            schema.getFeature(feature.table()).name(),
                            "type",
                            feature.isNumeric() ? "number" : "id",
                            "id_type",
                            feature.hasStringIds() ? Schema.IdType.STRING : Schema.IdType.INTEGER,
                            "optional",
                            feature.optional(),
                            "max_ids",
                            feature.maxIds()));
        }
        return values;
    }

    /** Throws {@link IllegalArgumentException} with the first key whose value in {@code config} is not the stored one. */
    static void checkConfig(FixedSettings stored, Config config) {
        Map<String, String> storedValues = readValues(stored);
        listFixedValues(config)
                .forEach((key, value) -> checkArgument(
                        value.equals(storedValues.getOrDefault(key, value)),
                        "%s is %s, but the cluster was created with %s and its stored data cannot take the change",
                        key,
                        value,
                        storedValues.get(key)));
    }

    private static Map<String, String> readValues(FixedSettings stored) {
        int version = stored.getFormatVersion();
        checkArgument(
                version >= 1 && version <= FORMAT_VERSION,
                "The cluster's settings have format version %s; this release reads versions 1 to %s",
                version,
                FORMAT_VERSION);
        var values = new HashMap<>(stored.getValuesMap());
        List<String> names = LIST_SPLITTER.splitToList(stored.getValuesOrThrow("model.features"));
        names.forEach(name -> values.putIfAbsent("features." + name + ".type", "id"));
        for (String objective : LIST_SPLITTER.split(values.getOrDefault("model.objectives", ""))) {
            values.putIfAbsent(ObjectiveKeys.formatKey(objective, ObjectiveKeys.MAX_VALUE), UNSET);
        }
        if (version == 1) {
            values.put("model.objectives", "[]");
            for (String name : names) {
                putFeatureValues(
                        values,
                        name,
                        Map.of(
                                "id",
                                names.indexOf(name),
                                "table",
                                name,
                                "id_type",
                                Schema.IdType.INTEGER,
                                "optional",
                                false,
                                "max_ids",
                                0));
            }
        }
        return values;
    }

    private static void putFeatureValues(Map<String, String> values, String name, Map<String, Object> definition) {
        definition.forEach((key, value) ->
                values.put("features." + name + "." + key, value.toString().toLowerCase(Locale.ROOT)));
    }
}
