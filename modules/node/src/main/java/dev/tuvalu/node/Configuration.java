package dev.tuvalu.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSet;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import com.typesafe.config.ConfigParseOptions;
import com.typesafe.config.ConfigUtil;
import com.typesafe.config.ConfigValue;
import dev.tuvalu.core.data.ObjectiveKeys;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.data.SchemaParser;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.dense.DenseModels;
import dev.tuvalu.model.row.TableKeys;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Loads the configuration: overrides, then a file, then the defaults of every module. */
public final class Configuration {

    private static final ImmutableSet<String> FEATURE_KEYS = ImmutableSet.<String>builder()
            .add("side", "type", "optional", "max_ids", "table", "id_type", "responsive", "trained_ids")
            .addAll(TableKeys.NAMES)
            .build();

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
        Config supplied = file == null ? ConfigFactory.empty() : parseFile(file);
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
        validateSharedTables(config, schema);
        DenseModels.validateSize(schema, ModelSettings.fromConfig(config));
        return config;
    }

    private static boolean isSchemaKey(List<String> path, Schema schema) {
        return switch (path.getFirst()) {
            case "actions" -> path.size() == 2;
            case "features" ->
                path.size() == 3 && schema.findFeature(path.get(1)) >= 0 && FEATURE_KEYS.contains(path.get(2));
            case "objectives" ->
                path.size() == 3
                        && schema.objectives().contains(path.get(1))
                        && ObjectiveKeys.NAMES.contains(path.get(2));
            default -> false;
        };
    }

    /** Refuses the keys that {@code features.NAME.table} would silently override. */
    private static void validateSharedTables(Config config, Schema schema) {
        for (Schema.Feature feature : schema.features()) {
            String prefix = "features." + feature.name() + ".";
            String table = schema.getFeature(feature.table()).name();
            for (String key : table.equals(feature.name()) ? Set.<String>of() : TableKeys.NAMES) {
                checkArgument(
                        !config.hasPath(prefix + key),
                        "%s%s is set, but the feature uses the rows of %s; set features.%s.%s instead",
                        prefix,
                        key,
                        table,
                        table,
                        key);
            }
            String idType = SchemaParser.getFeatureConfig(config, table).getString("id_type");
            checkArgument(
                    !config.hasPath(prefix + "id_type")
                            || config.getString(prefix + "id_type").equals(idType),
                    "%sid_type differs from that of its table %s, which is %s",
                    prefix,
                    table,
                    idType);
        }
    }

    /** HOCON ends a line only at a line feed, so a comment before a lone carriage return would hide the rest of the file. */
    private static Config parseFile(Path file) {
        Config config = ConfigFactory.parseFile(
                file.toFile(), ConfigParseOptions.defaults().setAllowMissing(false));
        try {
            checkArgument(
                    !Files.isRegularFile(file)
                            || !Pattern.compile("\\r[^\\r\\n]")
                                    .matcher(Files.readString(file, StandardCharsets.ISO_8859_1))
                                    .find(),
                    "%s has a line that ends with a carriage return only; expected LF or CRLF",
                    file);
        } catch (IOException error) {
            throw new UncheckedIOException("Cannot read " + file, error);
        }
        return config;
    }
}
