package dev.tuvalu.node;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.tuvalu.core.data.Ranges.checkRange;

import com.google.common.collect.ImmutableSet;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import com.typesafe.config.ConfigParseOptions;
import com.typesafe.config.ConfigUtil;
import com.typesafe.config.ConfigValue;
import dev.tuvalu.core.data.Schema;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Loads the configuration: overrides, then a file, then the defaults of every module. */
public final class Configuration {
    private static final int MAX_FEATURE_COUNT = 32;
    private static final int MAX_DIMENSION = 256;
    private static final int MAX_SHARD_COUNT = 1024;
    private static final int MAX_PARTITION_COUNT = 256;

    /** Field names of the JSON interface, in which features are fields too. */
    private static final ImmutableSet<String> RESERVED_NAMES =
            ImmutableSet.of("action", "candidates", "min_token", "max_wait_ms", "allow_stale");

    private Configuration() {}

    /**
     * Returns the merged configuration.
     *
     * @param overrides {@code KEY=VALUE} pairs in HOCON syntax; a later pair wins
     * @throws IllegalArgumentException when a key is unknown or the schema is invalid
     */
    public static Config loadConfig(@Nullable Path file, List<String> overrides) {
        return completeConfig(parseConfig(file, overrides));
    }

    /** Returns only the keys that {@code file} and {@code overrides} set, with substitutions unresolved. */
    public static Config parseConfig(@Nullable Path file, List<String> overrides) {
        Config supplied = file == null
                ? ConfigFactory.empty()
                : ConfigFactory.parseFile(
                        file.toFile(), ConfigParseOptions.defaults().setAllowMissing(false));
        for (String override : overrides) {
            checkArgument(override.indexOf('=') > 0, "Override is \"%s\"; expected KEY=VALUE", override);
            supplied = ConfigFactory.parseString(
                            override, ConfigParseOptions.defaults().setOriginDescription(override))
                    .withFallback(supplied);
        }
        return supplied;
    }

    /** Adds the defaults to the result of {@link #parseConfig}, and validates it like {@link #loadConfig}. */
    public static Config completeConfig(Config supplied) {
        Config defaults = ConfigFactory.parseResources(Configuration.class, "/reference.conf");
        Config config = supplied.withFallback(defaults).resolve();
        Schema schema = Schema.fromConfig(config);
        for (Map.Entry<String, ConfigValue> entry : config.entrySet()) {
            String key = entry.getKey();
            checkArgument(
                    defaults.hasPathOrNull(key) || isSchemaKey(ConfigUtil.splitPath(key), schema),
                    "Unknown configuration key %s (from %s)",
                    key,
                    entry.getValue().origin().description());
        }
        validateSchema(schema);
        return config;
    }

    private static boolean isSchemaKey(List<String> path, Schema schema) {
        return switch (path.getFirst()) {
            case "actions" -> path.size() == 2;
            case "features" ->
                path.size() == 3
                        && schema.findFeature(path.get(1)) >= 0
                        && Set.of("side", "ttl", "initial_norm").contains(path.get(2));
            default -> false;
        };
    }

    private static void validateSchema(Schema schema) {
        checkRange("cluster.shards", schema.shardCount(), 1, MAX_SHARD_COUNT);
        checkRange("cluster.partitions", schema.partitionCount(), 1, MAX_PARTITION_COUNT);
        checkRange("model.dimension", schema.dimension(), 1, MAX_DIMENSION);
        checkRange("The length of model.features", schema.getFeatureCount(), 1, MAX_FEATURE_COUNT);
        checkRange("The number of actions", schema.actionLabels().size(), 1, 256);
        for (int index = 0; index < schema.getFeatureCount(); index++) {
            Schema.Feature feature = schema.features().get(index);
            String name = feature.name();
            checkArgument(schema.findFeature(name) == index, "model.features lists \"%s\" twice", name);
            checkArgument(
                    name.matches("[a-z][a-z0-9_]*") && !RESERVED_NAMES.contains(name),
                    "model.features lists \"%s\"; expected lowercase letters, digits and underscores, and none of %s",
                    name,
                    RESERVED_NAMES);
            checkArgument(
                    feature.ttl().toSeconds() >= 1, "features.%s.ttl is %s; expected at least 1s", name, feature.ttl());
        }
        checkArgument(
                schema.features().stream().anyMatch(feature -> feature.side() == Schema.Side.CANDIDATE),
                "model.features has no feature with side = candidate");
    }
}
