package dev.tuvalu.core.data;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Lists;
import com.typesafe.config.Config;
import dev.tuvalu.api.IdColumns;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.Topology;
import java.time.Duration;
import java.util.List;

/**
 * The shape of events and of the model. A feature's ID is its index in {@code features}, which never changes within a
 * cluster.
 *
 * @param objectives the names of the predicted probabilities; empty for the single objective that actions train
 * @param maxValues by name, for each objective whose label is an amount
 */
public record Schema(
        ImmutableList<Feature> features,
        ImmutableList<String> objectives,
        ImmutableMap<String, Float> maxValues,
        ImmutableSortedMap<String, Boolean> actionLabels,
        int dimension,
        int shardCount,
        int partitionCount) {
    public enum Side {
        REQUEST,
        CANDIDATE
    }

    public enum IdType {
        INTEGER,
        STRING,
        /** The value is a number, which selects up to two rows. Those have integer IDs. */
        NUMBER
    }

    /**
     * One input of the model.
     *
     * @param table the ID of the feature whose rows this one uses, usually its own. Row keys contain that ID, and {@code
     *     ttl} and {@code idType} are those of that feature.
     * @param maxIds the longest list of IDs, or 0 if the value is a single ID
     */
    public record Feature(
            String name, Side side, Duration ttl, int table, IdType idType, boolean optional, int maxIds) {
        public boolean isList() {
            return maxIds > 0;
        }

        /** Returns whether an event can have another number of IDs than one. */
        public boolean hasVariableIdCount() {
            return optional || isList();
        }

        public boolean hasStringIds() {
            return idType == IdType.STRING;
        }

        public boolean isNumeric() {
            return idType == IdType.NUMBER;
        }

        public int getMaxIdCount() {
            return Math.max(1, maxIds);
        }

        /** Returns the most rows that one value selects. */
        public int getMaxRowCount() {
            return isNumeric() ? 2 : getMaxIdCount();
        }
    }

    /** Throws {@link IllegalArgumentException} with the name of the key whose value is invalid. */
    public static Schema fromConfig(Config config) {
        return SchemaParser.parseSchema(config);
    }

    /** The inverse of {@link #buildTopology}, except that every TTL is zero, because a topology has none. */
    public static Schema fromTopology(Topology topology) {
        List<String> names = Lists.transform(topology.getFeaturesList(), Topology.Feature::getName);
        return new Schema(
                topology.getFeaturesList().stream()
                        .map(feature -> new Feature(
                                feature.getName(),
                                feature.getRequestSide() ? Side.REQUEST : Side.CANDIDATE,
                                Duration.ZERO,
                                names.indexOf(feature.getTable().isEmpty() ? feature.getName() : feature.getTable()),
                                getIdType(feature),
                                feature.getOptional(),
                                feature.getMaxIds()))
                        .collect(ImmutableList.toImmutableList()),
                ImmutableList.copyOf(topology.getObjectivesList()),
                ImmutableMap.copyOf(topology.getMaxValuesMap()),
                ImmutableSortedMap.copyOf(topology.getActionLabelsMap()),
                topology.getDimension(),
                topology.getShardCount(),
                topology.getPartitionLeadersCount());
    }

    private static IdType getIdType(Topology.Feature feature) {
        if (feature.getNumeric()) {
            return IdType.NUMBER;
        }
        return feature.getStringIds() ? IdType.STRING : IdType.INTEGER;
    }

    public int getFeatureCount() {
        return features.size();
    }

    public Feature getFeature(int feature) {
        return features.get(feature);
    }

    /** Returns the ID of the named feature, or -1 when there is none. */
    public int findFeature(String name) {
        for (int index = 0; index < features.size(); index++) {
            if (features.get(index).name().equals(name)) {
                return index;
            }
        }
        return -1;
    }

    /** Returns the ID in the row keys of the named feature, which must exist. */
    public int findTable(String featureName) {
        return getFeature(findFeature(featureName)).table();
    }

    /** Returns whether a feature uses the rows of another one. */
    public boolean usesOtherTable(int feature) {
        return features.get(feature).table() != feature;
    }

    public int getObjectiveCount() {
        return Math.max(1, objectives.size());
    }

    /** Returns whether the objective's label is an amount, such as seconds, rather than a probability. */
    public boolean isAmount(int objective) {
        return !maxValues.isEmpty() && maxValues.containsKey(objectives.get(objective));
    }

    /** Returns the label that the model represents as 1, and so the factor from its probabilities to the label's unit. */
    public float getMaxValue(int objective) {
        return maxValues.isEmpty() ? 1 : maxValues.getOrDefault(objectives.get(objective), 1f);
    }

    /** Returns the number of a row's weights minus one. A row is its embedding followed by one bias per objective. */
    public int getTableDimension() {
        return dimension + getObjectiveCount() - 1;
    }

    public boolean hasStringIds() {
        return features.stream().anyMatch(Feature::hasStringIds);
    }

    /** Returns the fields of the public topology that follow from this schema. */
    public Topology.Builder buildTopology() {
        RequestLimits limits = RequestLimits.fromSchema(this);
        var topology = Topology.newBuilder()
                .setMaxEvents(limits.guaranteedEvents())
                .setMaxCandidates(limits.guaranteedCandidates())
                .setMaxRequestIds(limits.maxIds())
                .setMaxRowIds(limits.maxRowIds())
                .setShardCount(shardCount)
                .setDimension(dimension)
                .putAllActionLabels(actionLabels)
                .putAllMaxValues(maxValues)
                .addAllObjectives(objectives);
        for (Feature feature : features) {
            String table = getFeature(feature.table()).name();
            topology.addFeatures(Topology.Feature.newBuilder()
                    .setName(feature.name())
                    .setRequestSide(feature.side() == Side.REQUEST)
                    .setOptional(feature.optional())
                    .setMaxIds(feature.maxIds())
                    .setStringIds(feature.hasStringIds())
                    .setNumeric(feature.isNumeric())
                    .setTable(table.equals(feature.name()) ? "" : table));
        }
        return topology;
    }

    /** Returns the length of the first candidate-side column that is not empty, or 0. Every column must name a feature. */
    public int countCandidates(ScoreRequest request) {
        for (Column column : request.getColumnsList()) {
            if (getFeature(findFeature(column.getFeature())).side() == Side.CANDIDATE
                    && IdColumns.countValues(column) > 0) {
                return IdColumns.countValues(column);
            }
        }
        return 0;
    }

    /** Returns the row IDs of an event with one value per feature. */
    public int getScalarIdsPerEvent() {
        return features.stream()
                .mapToInt(feature -> feature.isList() ? 1 : feature.getMaxRowCount())
                .sum();
    }

    /** Returns the most row IDs of one event, of which a number has two. */
    public int getMaxIdsPerEvent() {
        return features.stream().mapToInt(Feature::getMaxRowCount).sum();
    }

    /** Returns the number of the shard that holds the dense network: one past the last sparse shard. */
    public int getDenseShard() {
        return shardCount;
    }
}
