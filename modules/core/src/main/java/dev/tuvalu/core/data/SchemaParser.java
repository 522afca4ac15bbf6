package dev.tuvalu.core.data;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.tuvalu.core.data.Ranges.checkRange;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Sets;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigUtil;
import dev.tuvalu.api.Limits;
import dev.tuvalu.core.data.Schema.Feature;
import dev.tuvalu.core.data.Schema.IdType;
import dev.tuvalu.core.data.Schema.Side;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Reads and validates the configuration keys of a {@link Schema}. */
public final class SchemaParser {
    private static final int MAX_FEATURE_COUNT = 64;
    private static final int MAX_DIMENSION = 256;
    private static final int MAX_SHARD_COUNT = 1024;
    private static final int MAX_PARTITION_COUNT = 256;

    /** The sum of this many 16-bit weights is exact in a float, so the order of a list cannot change a score. */
    private static final int MAX_LIST_IDS = 512;

    /** Field names of the JSON interface, in which features are fields too. */
    private static final ImmutableSet<String> RESERVED_FEATURE_NAMES =
            ImmutableSet.of("action", "candidates", "min_token", "max_wait_ms", "allow_stale");

    /** Column names of an event file, in which features and objectives are columns too. */
    private static final ImmutableSet<String> RESERVED_OBJECTIVE_NAMES =
            ImmutableSet.of("action", "labels", "weight", "timestamp", "timestamp_ms");

    private enum ValueType {
        ID,
        NUMBER
    }

    private SchemaParser() {}

    /** Returns the keys under {@code features.NAME}, completed by {@code feature_defaults}. */
    public static Config getFeatureConfig(Config config, String name) {
        String path = ConfigUtil.joinPath("features", name);
        Config defaults = config.getConfig("feature_defaults");
        return config.hasPath(path) ? config.getConfig(path).withFallback(defaults) : defaults;
    }

    static Schema parseSchema(Config config) {
        List<String> featureNames = readNames(config, "model.features", RESERVED_FEATURE_NAMES);
        checkRange("The length of model.features", featureNames.size(), 1, MAX_FEATURE_COUNT);
        ImmutableList<Feature> features = featureNames.stream()
                .map(name -> parseFeature(config, name, featureNames))
                .collect(ImmutableList.toImmutableList());
        checkArgument(
                features.stream().anyMatch(feature -> feature.side() == Side.CANDIDATE),
                "model.features has no feature with side = candidate");
        return new Schema(
                features,
                parseObjectives(config, featureNames),
                ObjectiveKeys.readMaxValues(config),
                parseActionLabels(config),
                readInteger(config, "model.dimension", MAX_DIMENSION),
                readInteger(config, "cluster.shards", MAX_SHARD_COUNT),
                readInteger(config, "cluster.partitions", MAX_PARTITION_COUNT));
    }

    private static Feature parseFeature(Config config, String name, List<String> featureNames) {
        Config feature = getFeatureConfig(config, name);
        String tableName = readTableName(config, name);
        checkArgument(
                featureNames.contains(tableName),
                "features.%s.table is \"%s\"; expected one of %s",
                name,
                tableName,
                featureNames);
        checkArgument(
                readTableName(config, tableName).equals(tableName),
                "features.%s.table is \"%s\", which uses the rows of \"%s\"; expected a feature with rows of its own",
                name,
                tableName,
                readTableName(config, tableName));
        Config table = getFeatureConfig(config, tableName);
        Duration ttl = table.getDuration("ttl");
        checkArgument(ttl.toSeconds() >= 1, "features.%s.ttl is %s; expected at least 1s", tableName, ttl);
        checkRange("features.%s.max_ids".formatted(name), feature.getInt("max_ids"), 0, MAX_LIST_IDS);
        return new Feature(
                name,
                readChoice(feature, name, "side", Side.values()),
                ttl,
                featureNames.indexOf(tableName),
                readIdType(feature, name, table, tableName),
                feature.getBoolean("optional"),
                feature.getInt("max_ids"));
    }

    private static IdType readIdType(Config feature, String name, Config table, String tableName) {
        IdType idType = readChoice(table, tableName, "id_type", new IdType[] {IdType.INTEGER, IdType.STRING});
        ValueType type = readChoice(feature, name, "type", ValueType.values());
        checkArgument(
                type == readChoice(table, tableName, "type", ValueType.values()),
                "features.%s.type is %s; expected %s, as in its table %s",
                name,
                feature.getString("type"),
                table.getString("type"),
                tableName);
        if (type == ValueType.ID) {
            return idType;
        }
        checkArgument(
                feature.getInt("max_ids") == 0,
                "features.%s.max_ids is %s; expected 0, because its type is number",
                name,
                feature.getInt("max_ids"));
        checkArgument(
                idType == IdType.INTEGER,
                "features.%s has id_type = string and type = number; expected one of the two",
                tableName);
        return IdType.NUMBER;
    }

    private static String readTableName(Config config, String name) {
        Config feature = getFeatureConfig(config, name);
        return feature.hasPath("table") ? feature.getString("table") : name;
    }

    private static ImmutableList<String> parseObjectives(Config config, List<String> featureNames) {
        List<String> objectives =
                readNames(config, "model.objectives", Sets.union(RESERVED_OBJECTIVE_NAMES, Set.copyOf(featureNames)));
        checkRange("The length of model.objectives", objectives.size(), 0, Limits.MAX_OBJECTIVES);
        checkArgument(
                objectives.isEmpty() || !featureNames.contains("labels"),
                "model.features lists \"labels\", which is the field of model.objectives in an event");
        return ImmutableList.copyOf(objectives);
    }

    private static ImmutableSortedMap<String, Boolean> parseActionLabels(Config config) {
        var builder = ImmutableSortedMap.<String, Boolean>naturalOrder();
        for (String name : config.getObject("actions").keySet()) {
            String path = ConfigUtil.joinPath("actions", name);
            if (config.hasPath(path)) {
                checkArgument(!name.isEmpty(), "actions has an empty name");
                builder.put(name, config.getBoolean(path));
            }
        }
        ImmutableSortedMap<String, Boolean> actionLabels = builder.buildOrThrow();
        checkRange("The number of actions", actionLabels.size(), 1, Limits.MAX_ACTION_NAMES);
        return actionLabels;
    }

    private static List<String> readNames(Config config, String key, Set<String> reservedNames) {
        List<String> names = config.getStringList(key);
        for (String name : names) {
            checkArgument(names.indexOf(name) == names.lastIndexOf(name), "%s lists \"%s\" twice", key, name);
            checkArgument(
                    name.matches("[a-z][a-z0-9_]*") && !reservedNames.contains(name),
                    "%s lists \"%s\"; expected lowercase letters, digits and underscores, and none of %s",
                    key,
                    name,
                    reservedNames);
        }
        return names;
    }

    private static int readInteger(Config config, String key, int maximum) {
        checkRange(key, config.getInt(key), 1, maximum);
        return config.getInt(key);
    }

    private static <T extends Enum<T>> T readChoice(Config feature, String featureName, String key, T[] choices) {
        List<String> names = Arrays.stream(choices)
                .map(choice -> choice.name().toLowerCase(Locale.ROOT))
                .toList();
        String value = feature.getString(key);
        checkArgument(
                names.contains(value),
                "features.%s.%s is \"%s\"; expected %s",
                featureName,
                key,
                value,
                String.join(" or ", names));
        return choices[names.indexOf(value)];
    }
}
