package dev.tuvalu.model.dense;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.v1.DenseModel;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.ModelShape;
import dev.tuvalu.model.row.EmbeddingSeeds;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Validates and converts the dense model of a row operation. It does not need the vector module. */
public final class DenseModels {
    private DenseModels() {}

    /** Returns the size of the network and its optimizer state. */
    public static long computeSizeBytes(Schema schema, ModelSettings settings) {
        var shape = new ModelShape(schema, settings);
        return (long) Float.BYTES * (shape.getParameterCount() + shape.getGroupCount());
    }

    /** Throws {@link IllegalArgumentException} if the model would exceed the log entry of a step or of a restore. */
    public static void validateSize(Schema schema, ModelSettings settings) {
        long sizeBytes = computeSizeBytes(schema, settings);
        checkArgument(
                sizeBytes <= Limits.MAX_DENSE_MODEL_BYTES,
                "The dense network has %s bytes; the limit is %s. Lower model.hidden_units, model.dimension or the number of model.features",
                sizeBytes,
                Limits.MAX_DENSE_MODEL_BYTES);
    }

    /** Throws {@link IllegalArgumentException} unless a cluster of {@code schema} can score with and train the model. */
    public static void validateModel(Schema schema, ModelSettings settings, DenseModel model) {
        var _ = DenseNetwork.decode(schema, settings, model.getNetwork());
        for (float evidence : DenseOptimizer.decodeState(new ModelShape(schema, settings), model.getOptimizerState())) {
            checkArgument(
                    evidence >= 0 && Float.isFinite(evidence),
                    "A value of the dense optimizer state is %s; expected a finite value of at least 0",
                    evidence);
        }
    }

    /** Returns whether a valid or empty model has the format that requires {@link LabelTotals#MIN_CLUSTER_VERSION}. */
    public static boolean hasLabelTotals(DenseModel model) {
        return BinaryFormat.readVersion("The dense network", model.getNetwork(), Integer.MAX_VALUE)
                >= LabelTotals.FIRST_VERSION;
    }

    /**
     * Converts a model for a schema that has all features of {@code source}, in any order, and otherwise the same shape.
     * A further feature changes no score until it is trained: it gets hidden weights of 0, and either has no rows yet
     * or, if it shares the table of a feature of {@code source}, gets scales of 0.
     */
    public static DenseModel convertModel(
            DenseModel model,
            Schema source,
            ModelSettings sourceSettings,
            Schema target,
            ModelSettings targetSettings) {
        var sourceShape = new ModelShape(source, sourceSettings);
        var shape = new ModelShape(target, targetSettings);
        int[] targetFeatures = source.features().stream()
                .mapToInt(feature -> target.findFeature(feature.name()))
                .toArray();
        int[] positions = mapPositions(source, target, targetFeatures);
        DenseNetwork sourceNetwork = DenseNetwork.decode(source, sourceSettings, model.getNetwork());
        float[] sourceParameters = sourceNetwork.getParameters();
        float[] parameters = DenseNetwork.createInitial(target, targetSettings)
                .getParameters()
                .clone();
        Arrays.fill(parameters, 0, shape.getHiddenBiasOffset(), 0);
        var order = new InputOrder(target);
        for (int feature = 0; feature < target.getFeatureCount(); feature++) {
            if (!Ints.contains(targetFeatures, feature)
                    && Ints.contains(targetFeatures, target.getFeature(feature).table())) {
                clearScales(shape, order.getPosition(feature), parameters);
            }
        }
        int length = shape.getPaddedDimension() * shape.hiddenUnitCount();
        for (int position = 0; position < positions.length; position++) {
            System.arraycopy(sourceParameters, position * length, parameters, positions[position] * length, length);
        }
        System.arraycopy(
                sourceParameters,
                sourceShape.getHiddenBiasOffset(),
                parameters,
                shape.getHiddenBiasOffset(),
                shape.getBiasScaleOffset(0) - shape.getHiddenBiasOffset());

        float[] sourceEvidence = DenseOptimizer.decodeState(sourceShape, model.getOptimizerState());
        var evidence = new float[shape.getGroupCount()];
        System.arraycopy(sourceEvidence, 0, evidence, 0, shape.getScalarGroup(shape.getBiasScaleOffset(0)));
        int sourceScale = sourceShape.getBiasScaleOffset(0);
        for (int scale : mapScales(shape, positions)) {
            parameters[scale] = sourceParameters[sourceScale];
            evidence[shape.getScalarGroup(scale)] = sourceEvidence[sourceShape.getScalarGroup(sourceScale++)];
        }
        ByteString seeds = EmbeddingSeeds.convertSeeds(
                sourceNetwork.getEmbeddingSeeds(), targetFeatures, target.getFeatureCount());
        return model.toBuilder()
                .setNetwork(new DenseNetwork(shape, parameters, sourceNetwork.getLabelWeights(), seeds).encode())
                .setOptimizerState(DenseOptimizer.encodeState(evidence))
                .build();
    }

    /** Sets the scales of a position's bias and of all its pairs to 0. */
    private static void clearScales(ModelShape shape, int position, float[] parameters) {
        for (int objective = 0; objective < shape.objectiveCount(); objective++) {
            parameters[shape.getBiasScaleOffset(objective) + position] = 0;
            for (int other = 0; other < shape.featureCount(); other++) {
                if (other != position) {
                    parameters[getPairScaleIndex(shape, objective, position, other)] = 0;
                }
            }
        }
    }

    private static int getPairScaleIndex(ModelShape shape, int objective, int position, int otherPosition) {
        return shape.getPairScaleOffset(objective, Math.max(position, otherPosition))
                + Math.min(position, otherPosition);
    }

    /** Returns the target's position for each position of the source. */
    private static int[] mapPositions(Schema source, Schema target, int[] targetFeatures) {
        var sourceOrder = new InputOrder(source);
        var targetOrder = new InputOrder(target);
        return IntStream.range(0, source.getFeatureCount())
                .map(position -> targetFeatures[sourceOrder.getFeature(position)])
                .map(targetOrder::getPosition)
                .toArray();
    }

    /** Returns the target's parameter index for each scale of the source. */
    private static int[] mapScales(ModelShape shape, int[] positions) {
        IntStream.Builder scales = IntStream.builder();
        for (int objective = 0; objective < shape.objectiveCount(); objective++) {
            for (int position : positions) {
                scales.add(shape.getBiasScaleOffset(objective) + position);
            }
            for (int later = 0; later < positions.length; later++) {
                for (int earlier = 0; earlier < later; earlier++) {
                    scales.add(getPairScaleIndex(shape, objective, positions[earlier], positions[later]));
                }
            }
            IntStream.range(shape.getDimensionScaleOffset(objective), shape.getBiasScaleOffset(objective + 1))
                    .forEach(scales);
        }
        return scales.build().toArray();
    }
}
