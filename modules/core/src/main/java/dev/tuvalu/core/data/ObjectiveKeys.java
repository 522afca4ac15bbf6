package dev.tuvalu.core.data;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.typesafe.config.Config;
import java.util.Map;

/** Reads and validates the keys under {@code objectives.NAME}. Each result has the objectives that set the key, by name. */
public final class ObjectiveKeys {
    public static final String MAX_VALUE = "max_value";
    private static final String SKIP_BELOW = "skip_below";
    public static final ImmutableSet<String> NAMES = ImmutableSet.of(MAX_VALUE, SKIP_BELOW);

    /** Within these bounds, the scores of demoted candidates and all weighted sums are distinct, finite floats. */
    private static final double MIN_MAX_VALUE = 0.001;

    private static final double MAX_MAX_VALUE = 1e12;

    private ObjectiveKeys() {}

    public static String formatKey(String objective, String key) {
        return "objectives." + objective + "." + key;
    }

    static ImmutableMap<String, Float> readMaxValues(Config config) {
        ImmutableMap<String, Float> maxValues = readValues(config, MAX_VALUE);
        maxValues.forEach((objective, value) -> checkArgument(
                value >= MIN_MAX_VALUE && value <= MAX_MAX_VALUE,
                "%s is %s; expected %s to %s",
                formatKey(objective, MAX_VALUE),
                value,
                MIN_MAX_VALUE,
                MAX_MAX_VALUE));
        return maxValues;
    }

    public static ImmutableMap<String, Float> readSkipThresholds(Config config) {
        Map<String, Float> maxValues = readMaxValues(config);
        ImmutableMap<String, Float> thresholds = readValues(config, SKIP_BELOW);
        thresholds.forEach((objective, value) -> checkArgument(
                value > 0 && value <= maxValues.getOrDefault(objective, 1f),
                "%s is %s; expected a number above 0 and at most %s, the objective's largest label",
                formatKey(objective, SKIP_BELOW),
                value,
                maxValues.getOrDefault(objective, 1f)));
        return thresholds;
    }

    private static ImmutableMap<String, Float> readValues(Config config, String key) {
        return config.getStringList("model.objectives").stream()
                .filter(objective -> config.hasPath(formatKey(objective, key)))
                .collect(ImmutableMap.toImmutableMap(
                        objective -> objective, objective -> (float) config.getDouble(formatKey(objective, key))));
    }
}
