package dev.tuvalu.model;

import com.google.common.collect.ImmutableList;
import com.typesafe.config.Config;
import dev.tuvalu.core.data.Schema;

/** The model's size and learning rates. Only {@link #FIXED_KEYS} must stay as they were at creation. */
public record ModelSettings(int hiddenUnitCount, float denseVariance, SideSettings request, SideSettings candidate) {
    /** The keys of this module that stored data depends on. */
    public static final ImmutableList<String> FIXED_KEYS = ImmutableList.of("model.hidden_units");

    /** How the rows of one side's features start and learn. */
    public record SideSettings(float initialNorm, float biasVariance, float embeddingVariance, float memoryEvents) {
        private static SideSettings fromConfig(Config config, String path) {
            return new SideSettings(
                    readFloat(config, path + ".initial_norm", 0, 4),
                    readFloat(config, path + ".bias_variance", 0, 10),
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
        return new ModelSettings(
                hiddenUnitCount,
                readFloat(config, "model.dense_variance", 0, 10),
                SideSettings.fromConfig(config, "model.request"),
                SideSettings.fromConfig(config, "model.candidate"));
    }

    SideSettings getSide(Schema.Side side) {
        return side == Schema.Side.REQUEST ? request : candidate;
    }

    private static float readFloat(Config config, String key, int minimum, int maximum) {
        double value = config.getDouble(key);
        if (!(value >= minimum && value <= maximum)) {
            throw new IllegalArgumentException("%s is %s; expected %d to %d".formatted(key, value, minimum, maximum));
        }
        return (float) value;
    }
}
