package dev.tuvalu.snapshot;

import static com.google.common.base.Preconditions.checkArgument;

import com.typesafe.config.Config;
import dev.tuvalu.api.v1.DenseModel;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowValues;
import dev.tuvalu.core.data.RowValuesBuilder;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.dense.DenseModels;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Converts a snapshot's operations for a cluster that has all of its features, in any order, and possibly further ones.
 *
 * <p>The first pass replaces every key range. A key's hash depends on its feature's ID, so the rows of a feature whose ID
 * differs lie outside their stored range, where another operation of that pass could delete them. A second pass writes
 * those.
 */
public final class RestorePlan {
    private final Config snapshotConfig;
    private final Config clusterConfig;
    private final Schema source;
    private final Schema target;

    /** The cluster's ID of each of the snapshot's features. */
    private final int[] targetFeatures;

    /** Throws {@link IllegalArgumentException} with the first setting in which the cluster does not fit the snapshot. */
    public RestorePlan(Config snapshotConfig, Config clusterConfig) {
        this.snapshotConfig = snapshotConfig;
        this.clusterConfig = clusterConfig;
        this.source = Schema.fromConfig(snapshotConfig);
        this.target = Schema.fromConfig(clusterConfig);
        for (String key : List.of("model.dimension", "model.hidden_units")) {
            checkEqual(key, snapshotConfig.getInt(key), clusterConfig.getInt(key));
        }
        checkEqual("model.objectives", source.objectives(), target.objectives());
        checkEqual("objectives.*.max_value", source.maxValues(), target.maxValues());
        this.targetFeatures =
                source.features().stream().mapToInt(this::findTargetFeature).toArray();
    }

    /**
     * Returns the conversion of each pass over the sparse shards' operations. A result may be empty. A pass must be
     * acknowledged completely before the next one is sent.
     */
    public List<UnaryOperator<RowOperation>> listPasses() {
        if (hasSameFeatureIds()) {
            return List.of(UnaryOperator.identity());
        }
        return List.of(
                operation -> selectRows(operation, false)
                        .setReplacedRange(operation.getReplacedRange())
                        .build(),
                operation -> selectRows(operation, true).build());
    }

    boolean hasSameFeatureIds() {
        return IntStream.range(0, targetFeatures.length).allMatch(feature -> targetFeatures[feature] == feature);
    }

    Schema getTargetSchema() {
        return target;
    }

    public RowOperation convertDenseModel(DenseModel model) {
        return RowOperation.newBuilder()
                .setDenseModel(DenseModels.convertModel(
                        model,
                        source,
                        ModelSettings.fromConfig(snapshotConfig),
                        target,
                        ModelSettings.fromConfig(clusterConfig)))
                .build();
    }

    private RowOperation.Builder selectRows(RowOperation operation, boolean hasOtherFeatureId) {
        RowValues rows = operation.getWrittenRows();
        var selected = new RowValuesBuilder(source.getTableDimension() + 1);
        for (int index = 0; index < rows.getKeys().getIdsCount(); index++) {
            int feature = rows.getKeys().getFeatures().byteAt(index);
            if ((targetFeatures[feature] != feature) == hasOtherFeatureId) {
                selected.copyRow(rows, index, targetFeatures[feature]);
            }
        }
        return selected.getRowCount() == 0
                ? RowOperation.newBuilder()
                : RowOperation.newBuilder().setWrittenRows(selected.takeRows());
    }

    private int findTargetFeature(Schema.Feature feature) {
        int id = target.findFeature(feature.name());
        checkArgument(
                id >= 0,
                "The snapshot has the feature \"%s\", which the cluster's model.features lacks",
                feature.name());
        Schema.Feature targetFeature = target.getFeature(id);
        String prefix = "features." + feature.name();
        checkEqual(prefix + ".side", feature.side(), targetFeature.side());
        checkEqual(
                prefix + ".type", feature.isNumeric() ? "number" : "id", targetFeature.isNumeric() ? "number" : "id");
        checkEqual(prefix + ".id_type", feature.idType(), targetFeature.idType());
        checkEqual(
                prefix + ".table",
                source.getFeature(feature.table()).name(),
                target.getFeature(targetFeature.table()).name());
        return id;
    }

    private static void checkEqual(String key, Object snapshotValue, Object clusterValue) {
        checkArgument(
                snapshotValue.equals(clusterValue),
                "%s is %s in the snapshot, but %s in the cluster",
                key,
                snapshotValue.toString().toLowerCase(Locale.ROOT),
                clusterValue.toString().toLowerCase(Locale.ROOT));
    }
}
