package dev.tuvalu.model;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.typesafe.config.Config;
import dev.tuvalu.core.data.ObjectiveKeys;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.data.SchemaParser;
import dev.tuvalu.model.math.MatrixMath;
import dev.tuvalu.table.skip.SkipRule;
import java.util.stream.IntStream;

/**
 * The model's size, initial values and learning rates; reference.conf describes each key.
 *
 * @param skipThresholds the {@code skip_below} of each objective that has one, by name
 * @param features by feature ID
 */
public record ModelSettings(
        int hiddenUnitCount,
        float denseVariance,
        float embeddingDecay,
        SkipRule skipRule,
        ImmutableMap<String, Float> skipThresholds,
        ImmutableList<FeatureSettings> features) {
    /** The keys of this module that stored data depends on. The others may change at any restart. */
    public static final ImmutableList<String> FIXED_KEYS = ImmutableList.of("model.hidden_units");

    /** The keys under {@code features.NAME} that determine how the rows of the feature's own table learn. */
    public static final ImmutableList<String> TABLE_KEYS = ImmutableList.of(
            "bias_variance", "embedding_variance", "memory_events", "max_memory_events", "initial_norm");

    /** A shorter initial embedding is too small to keep a feature's IDs distinct, so decay would only add bias. */
    private static final float MIN_DECAYING_NORM = 1;

    /** How one feature learns. A row's memory grows with its event count from {@code memoryEvents} to {@code maxMemoryEvents}. */
    public record FeatureSettings(
            float biasVariance,
            float embeddingVariance,
            float memoryEvents,
            float maxMemoryEvents,
            float initialNorm,
            boolean responsive,
            int trainedIds) {
        private static FeatureSettings fromConfig(Config config, String name) {
            Config feature = SchemaParser.getFeatureConfig(config, name);
            String ownPrefix = "features." + name + ".";
            String sidePrefix = "model." + feature.getString("side") + ".";
            float memoryEvents =
                    readFloat(config, selectKey(config, ownPrefix, sidePrefix, "memory_events"), 16, 100_000);
            String maxMemoryKey = selectKey(config, ownPrefix, "feature_defaults.", "max_memory_events");
            boolean hasFixedMemory = config.hasPath(ownPrefix + "memory_events") && !maxMemoryKey.startsWith(ownPrefix);
            float maxMemoryEvents = hasFixedMemory ? 0 : readFloat(config, maxMemoryKey, 0, 100_000);
            int trainedIds = feature.getInt("trained_ids");
            checkArgument(trainedIds >= 1, "%strained_ids is %s; expected at least 1", ownPrefix, trainedIds);
            return new FeatureSettings(
                    readFloat(config, selectKey(config, ownPrefix, sidePrefix, "bias_variance"), 0.01, 10),
                    readFloat(config, selectKey(config, ownPrefix, sidePrefix, "embedding_variance"), 0, 10),
                    memoryEvents,
                    Math.max(memoryEvents, maxMemoryEvents),
                    readFloat(config, selectKey(config, ownPrefix, "feature_defaults.", "initial_norm"), 0, 4),
                    feature.getBoolean("responsive"),
                    trainedIds);
        }

        private static String selectKey(Config config, String prefix, String fallbackPrefix, String key) {
            return (config.hasPath(prefix + key) ? prefix : fallbackPrefix) + key;
        }
    }

    public static ModelSettings fromConfig(Config config) {
        int hiddenUnitCount = config.getInt("model.hidden_units");
        if (hiddenUnitCount < 32 || hiddenUnitCount > 1024 || hiddenUnitCount % MatrixMath.TILE_COLUMNS != 0) {
            throw new IllegalArgumentException(
                    "model.hidden_units is %d; expected a multiple of 32 from 32 to 1024".formatted(hiddenUnitCount));
        }
        return new ModelSettings(
                hiddenUnitCount,
                readFloat(config, "model.dense_variance", 0, 10),
                readFloat(config, "model.embedding_decay", 0, 0.01),
                new SkipRule(config.getInt("model.skip_window"), config.getInt("model.skip_duration")),
                ObjectiveKeys.readSkipThresholds(config),
                config.getStringList("model.features").stream()
                        .map(name -> FeatureSettings.fromConfig(config, name))
                        .collect(ImmutableList.toImmutableList()));
    }

    /** Returns the first responsive ID feature of {@code side}, or -1. */
    public int findResponsiveFeature(Schema schema, Schema.Side side) {
        return IntStream.range(0, features.size())
                .filter(feature -> schema.getFeature(feature).side() == side
                        && !schema.getFeature(feature).isNumeric()
                        && features.get(feature).responsive())
                .findFirst()
                .orElse(-1);
    }

    /** Returns how many row IDs at the end of a value get a gradient. */
    public int getTrainedIdLimit(Schema schema, int feature) {
        Schema.Feature definition = schema.getFeature(feature);
        return definition.isList()
                ? Math.min(definition.maxIds(), features.get(feature).trainedIds())
                : definition.getMaxRowCount();
    }

    public float getEmbeddingDecay(int feature) {
        return features.get(feature).initialNorm() >= MIN_DECAYING_NORM ? embeddingDecay : 0;
    }

    private static float readFloat(Config config, String key, double minimum, double maximum) {
        double value = config.getDouble(key);
        if (!(value >= minimum && value <= maximum)) {
            throw new IllegalArgumentException("%s is %s; expected %s to %s".formatted(key, value, minimum, maximum));
        }
        return (float) value;
    }
}
