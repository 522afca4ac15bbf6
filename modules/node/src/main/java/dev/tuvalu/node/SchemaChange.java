package dev.tuvalu.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigValueFactory;
import dev.tuvalu.controller.membership.AppliedSchemas;
import dev.tuvalu.controller.membership.SharedSettings;
import dev.tuvalu.core.data.ObjectiveKeys;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.AppliedSchema;
import dev.tuvalu.model.ModelSettings;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Compares the file of {@code tuvalu schema --apply} with a running cluster. The file defines every feature and objective. Any other key that
 * it omits keeps the cluster's value.
 *
 * @param current the configuration in effect on a node
 * @param clusterValues the cluster's {@link SharedSettings}
 * @param supplied the keys that the file sets
 */
record SchemaChange(Config current, Map<String, String> clusterValues, Config supplied) {
    /** A feature of such a name replaces the field, which running clients may use. */
    private static final List<String> RESERVED_NAMES = List.of(
            "explain",
            "include_predictions",
            "labels",
            "late",
            "objective_weights",
            "skip",
            "timestamp_ms",
            "top_k",
            "weight",
            "weights");

    /**
     * Returns the schema that follows {@code currentVersion}, or nothing if the cluster already has the file's.
     *
     * @throws IllegalArgumentException with the first key whose difference is not allowed
     */
    Optional<AppliedSchema> computeSchema(int currentVersion) {
        Config file = Configuration.completeConfig(supplied);
        var _ = ModelSettings.fromConfig(file);
        Schema before = Schema.fromConfig(current);
        Schema after = Schema.fromConfig(file);
        checkAdditions(file, before, after);
        var fixedValues = new TreeMap<>(StoredSchema.listFixedValues(file));
        Map<String, String> currentValues =
                Maps.filterKeys(StoredSchema.listFixedValues(current), key -> !StoredSchema.LIST_KEYS.contains(key));
        currentValues.forEach((key, value) -> {
            boolean isDefined = key.equals(StoredSchema.BIAS_COUNT_KEY)
                    ? file.getInt(key) > 0
                    : isFieldKey(key) || supplied.hasPath(key);
            checkEqual(key, isDefined ? fixedValues.get(key) : value, value);
        });
        fixedValues.putAll(currentValues);

        Map<String, String> settings = SharedSettings.listValues(
                file.withValue(StoredSchema.BIAS_COUNT_KEY, ConfigValueFactory.fromAnyRef(before.biasCount())));
        settings.forEach((key, value) -> {
            if (isSupplied(key)
                    && !AppliedSchemas.isSchemaKey(key)
                    && !AppliedSchemas.isUnlistedKey(clusterValues, key)) {
                checkEqual(key, value, clusterValues.getOrDefault(key, StoredSchema.UNSET));
            }
        });
        if (after.getFeatureCount() == before.getFeatureCount()
                && after.objectives().equals(before.objectives())
                && after.disabledFeatures() == before.disabledFeatures()) {
            return Optional.empty();
        }
        var schema = AppliedSchema.newBuilder()
                .setVersion(currentVersion + 1)
                .putAllFixedValues(fixedValues)
                .putAllSettings(Maps.filterKeys(settings, key -> isFieldKey(key) || AppliedSchemas.isSchemaKey(key)));
        after.maxValues()
                .forEach((objective, value) -> schema.putSettings(
                        ObjectiveKeys.formatKey(objective, ObjectiveKeys.MAX_VALUE), value.toString()));
        return Optional.of(schema.build());
    }

    private void checkAdditions(Config file, Schema before, Schema after) {
        for (String key : StoredSchema.LIST_KEYS) {
            checkArgument(
                    StoredSchema.isPrefix(current.getStringList(key), file.getStringList(key)),
                    "%s is %s; expected the cluster's %s, followed by any additions",
                    key,
                    file.getStringList(key),
                    current.getStringList(key));
        }
        for (Schema.Feature feature : after.features().subList(before.getFeatureCount(), after.getFeatureCount())) {
            checkArgument(
                    feature.optional(),
                    "features.%s.optional is false; expected true, because earlier events and clients lack an appended feature",
                    feature.name());
            checkArgument(
                    !RESERVED_NAMES.contains(feature.name()),
                    "model.features appends \"%s\", which is a field of requests; expected none of %s",
                    feature.name(),
                    RESERVED_NAMES);
        }
        if (before.objectives().isEmpty() && after.isAmount(0)) {
            String key = ObjectiveKeys.formatKey(after.objectives().getFirst(), ObjectiveKeys.MAX_VALUE);
            throw new IllegalArgumentException(
                    "%s is set, but the first objective is the one that actions have trained, which is no amount"
                            .formatted(key));
        }
    }

    private boolean isSupplied(String key) {
        return supplied.hasPath(key)
                || (key.startsWith("features.")
                        && supplied.hasPath("feature_defaults" + key.substring(key.lastIndexOf('.'))));
    }

    private static boolean isFieldKey(String key) {
        return key.startsWith("features.") || key.startsWith("objectives.");
    }

    private static void checkEqual(String key, @Nullable String value, String clusterValue) {
        checkArgument(
                clusterValue.equals(value),
                "%s is %s, but the cluster has %s; a schema change only appends features and objectives, and changes enabled",
                key,
                value,
                clusterValue);
    }
}
