package dev.tuvalu.core.data;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSortedMap;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigUtil;
import java.time.Duration;

/** The shape of events and of the model. Features are referenced by their index in {@code features}. */
public record Schema(
        ImmutableList<Feature> features,
        ImmutableSortedMap<String, Boolean> actionLabels,
        int dimension,
        int shardCount,
        int partitionCount) {
    public enum Side {
        REQUEST,
        CANDIDATE
    }

    public record Feature(String name, Side side, Duration ttl) {}

    public static Schema fromConfig(Config config) {
        var features = ImmutableList.<Feature>builder();
        for (String name : config.getStringList("model.features")) {
            String path = ConfigUtil.joinPath("features", name);
            Config feature = config.getConfig("feature_defaults");
            if (config.hasPath(path)) {
                feature = config.getConfig(path).withFallback(feature);
            }
            Side side = switch (feature.getString("side")) {
                case "request" -> Side.REQUEST;
                case "candidate" -> Side.CANDIDATE;
                default ->
                    throw new IllegalArgumentException("%s.side is \"%s\"; expected request or candidate"
                            .formatted(path, feature.getString("side")));
            };
            features.add(new Feature(name, side, feature.getDuration("ttl")));
        }
        var actionLabels = ImmutableSortedMap.<String, Boolean>naturalOrder();
        for (String name : config.getObject("actions").keySet()) {
            String path = ConfigUtil.joinPath("actions", name);
            if (config.hasPath(path)) {
                actionLabels.put(name, config.getBoolean(path));
            }
        }
        return new Schema(
                features.build(),
                actionLabels.buildOrThrow(),
                config.getInt("model.dimension"),
                config.getInt("cluster.shards"),
                config.getInt("cluster.partitions"));
    }

    public int getFeatureCount() {
        return features.size();
    }

    /** Returns the index of the named feature, or -1 when there is none. */
    public int findFeature(String name) {
        for (int index = 0; index < features.size(); index++) {
            if (features.get(index).name().equals(name)) {
                return index;
            }
        }
        return -1;
    }

    /** Returns the number of the shard that holds the dense network: one past the last sparse shard. */
    public int getDenseShard() {
        return shardCount;
    }
}
