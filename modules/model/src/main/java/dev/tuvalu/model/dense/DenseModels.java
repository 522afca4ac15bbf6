package dev.tuvalu.model.dense;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.DenseModel;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.ModelShape;
import dev.tuvalu.model.row.EmbeddingSeeds;
import java.util.Arrays;

/** Validates and converts the dense model of a row operation. It does not need the vector module. */
public final class DenseModels {
    private DenseModels() {}

    /** Throws {@link IllegalArgumentException} unless a cluster of {@code schema} can score with and train the model. */
    public static void validateModel(Schema schema, ModelSettings settings, DenseModel model) {
        ModelShape shape = decodeNetwork(schema, settings, model).getShape();
        for (float evidence : DenseOptimizer.decodeState(shape, model.getOptimizerState())) {
            checkArgument(
                    evidence >= 0 && Float.isFinite(evidence),
                    "A value of the dense optimizer state is %s; expected a finite value of at least 0",
                    evidence);
        }
    }

    /**
     * Converts a model for a schema that has all features of {@code source}, in any order, begins with its objectives, and otherwise has the same shape.
     * The model may be older than {@code source}. A further feature changes no score until it is trained: it gets hidden weights of 0, and either has no rows yet
     * or, if it shares the table of one of the model's features, gets scales of 0. The result has the disabled features of {@code target}.
     */
    public static DenseModel convertModel(
            DenseModel model,
            Schema source,
            ModelSettings sourceSettings,
            Schema target,
            ModelSettings targetSettings) {
        DenseNetwork network = decodeNetwork(source, sourceSettings, model);
        ModelShape sourceShape = network.getShape();
        Schema stored = source.withFeatures(source.features().subList(0, sourceShape.featureCount()));
        int[] targetFeatures = stored.features().stream()
                .mapToInt(feature -> target.findFeature(feature.name()))
                .toArray();
        var shape = new ModelShape(target, targetSettings);
        var sourceOrder = new InputOrder(stored);
        var order = new InputOrder(target);
        var mapping = new ShapeMapping(
                sourceShape, shape, position -> order.getPosition(targetFeatures[sourceOrder.getFeature(position)]));

        float[] parameters = DenseNetwork.createInitial(target, targetSettings)
                .getParameters()
                .clone();
        Arrays.fill(parameters, 0, shape.getHiddenBiasOffset(), 0);
        for (int feature = 0; feature < target.getFeatureCount(); feature++) {
            if (!Ints.contains(targetFeatures, feature)
                    && Ints.contains(targetFeatures, target.getFeature(feature).table())) {
                clearScales(shape, order.getPosition(feature), parameters);
            }
        }
        var evidence = new float[shape.getGroupCount()];
        mapping.copyGroups(DenseOptimizer.decodeState(sourceShape, model.getOptimizerState()), 0, evidence, 0);
        ByteString seeds =
                EmbeddingSeeds.convertSeeds(network.getEmbeddingSeeds(), targetFeatures, target.getFeatureCount());
        return model.toBuilder()
                .setNetwork(network.copyInto(shape, mapping, parameters, seeds, target.disabledFeatures())
                        .encode())
                .setOptimizerState(DenseOptimizer.encodeState(evidence))
                .build();
    }

    /** Accepts the network of {@code schema} or of an earlier one. */
    private static DenseNetwork decodeNetwork(Schema schema, ModelSettings settings, DenseModel model) {
        DenseNetwork network = DenseNetwork.decodeAnySize(schema, settings, model.getNetwork());
        var shape = new ModelShape(schema, settings);
        int featureCount = network.getShape().featureCount();
        checkArgument(
                shape.contains(network.getShape())
                        && network.getShape().requestFeatureCount()
                                == new ModelShape(
                                                schema.withFeatures(
                                                        schema.features().subList(0, featureCount)),
                                                settings)
                                        .requestFeatureCount(),
                "The dense network has %s; expected %s",
                network.getShape(),
                shape);
        return network;
    }

    /** Sets the scales of a position's bias and of all its pairs to 0. */
    private static void clearScales(ModelShape shape, int position, float[] parameters) {
        for (int objective = 0; objective < shape.objectiveCount(); objective++) {
            for (int other = 0; other < shape.featureCount(); other++) {
                parameters[ShapeMapping.getScaleIndex(shape, objective, position, other)] = 0;
            }
        }
    }
}
