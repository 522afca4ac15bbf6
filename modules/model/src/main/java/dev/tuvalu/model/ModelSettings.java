package dev.tuvalu.model;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigUtil;
import dev.tuvalu.core.data.Schema;

/**
 * The model's size, initial values and learning rates; reference.conf describes each key.
 *
 * @param initialNorms by feature name, for the features that do not use {@code defaultInitialNorm}
 */
public record ModelSettings(
        int hiddenUnitCount,
        float denseVariance,
        float embeddingDecay,
        RowSettings request,
        RowSettings candidate,
        float defaultInitialNorm,
        ImmutableMap<String, Float> initialNorms) {
    /** The keys of this module that stored data depends on. The others may change at any restart. */
    public static final ImmutableList<String> FIXED_KEYS = ImmutableList.of("model.hidden_units");

    /** A shorter initial embedding is too small to keep a feature's IDs distinct, so decay would only add bias. */
    private static final float MIN_DECAYING_NORM = 1;

    /** How the rows of one side's features learn. */
    public record RowSettings(float biasVariance, float embeddingVariance, float memoryEvents) {
        private static RowSettings fromConfig(Config config, String path) {
            return new RowSettings(
                    readFloat(config, path + ".bias_variance", 0.01, 10),
                    readFloat(config, path + ".embedding_variance", 0, 10),
                    readFloat(config, path + ".memory_events", 16, 100_000));
        }
    }

    public static ModelSettings fromConfig(Config config) {
        int hiddenUnitCount = config.getInt("model.hidden_units");
        if (hiddenUnitCount < 32 || hiddenUnitCount > 1024 || hiddenUnitCount % MatrixMath.TILE_COLUMNS != 0) {
            throw new IllegalArgumentException(
                    "model.hidden_units is %d; expected a multiple of 32 from 32 to 1024".formatted(hiddenUnitCount));
        }
        var initialNorms = ImmutableMap.<String, Float>builder();
        for (String name : config.getStringList("model.features")) {
            String key = ConfigUtil.joinPath("features", name, "initial_norm");
            if (config.hasPath(key)) {
                initialNorms.put(name, readInitialNorm(config, key));
            }
        }
        return new ModelSettings(
                hiddenUnitCount,
                readFloat(config, "model.dense_variance", 0, 10),
                readFloat(config, "model.embedding_decay", 0, 0.01),
                RowSettings.fromConfig(config, "model.request"),
                RowSettings.fromConfig(config, "model.candidate"),
                readInitialNorm(config, "feature_defaults.initial_norm"),
                initialNorms.buildKeepingLast());
    }

    RowSettings getRowSettings(Schema.Feature feature) {
        return feature.side() == Schema.Side.REQUEST ? request : candidate;
    }

    float getInitialNorm(Schema.Feature feature) {
        return initialNorms.getOrDefault(feature.name(), defaultInitialNorm);
    }

    float getEmbeddingDecay(Schema.Feature feature) {
        return getInitialNorm(feature) >= MIN_DECAYING_NORM ? embeddingDecay : 0;
    }

    private static float readInitialNorm(Config config, String key) {
        return readFloat(config, key, 0, 4);
    }

    private static float readFloat(Config config, String key, double minimum, double maximum) {
        double value = config.getDouble(key);
        if (!(value >= minimum && value <= maximum)) {
            throw new IllegalArgumentException("%s is %s; expected %s to %s".formatted(key, value, minimum, maximum));
        }
        return (float) value;
    }
}
