package dev.tuvalu.model.dense;

import com.google.common.collect.ImmutableList;
import dev.tuvalu.api.v1.Explanation;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.ModelShape;
import dev.tuvalu.model.math.Matrix;
import dev.tuvalu.model.math.VectorMath;
import dev.tuvalu.model.row.RowIndexes;

/** Computes the separate terms of the logits that {@link ForwardPass} sums, for one candidate at a time. Not thread-safe. */
public final class Explainer {
    private final InputBlock block;
    private final ModelShape shape;
    private final ImmutableList<String> termNames;
    /** The padded embeddings, by position. */
    private final float[] inputs;

    private final float[] activations;
    private final float[] scaledEmbedding;

    public Explainer(Schema schema, ModelSettings settings) {
        block = new InputBlock(schema, settings);
        shape = block.getShape();
        inputs = new float[shape.featureCount() * shape.getPaddedDimension()];
        activations = new float[shape.hiddenUnitCount()];
        scaledEmbedding = new float[shape.dimension()];
        var names = ImmutableList.<String>builder().add("global bias");
        for (int position = 0; position < shape.featureCount(); position++) {
            names.add(getFeatureName(schema, position));
        }
        for (int position = 0; position < shape.featureCount(); position++) {
            for (int earlier = 0; earlier < position; earlier++) {
                names.add(getFeatureName(schema, earlier) + "*" + getFeatureName(schema, position));
            }
        }
        termNames = names.add("dense network").build();
    }

    /** No name equals that of a feature, except for that feature's own term. */
    public ImmutableList<String> getTermNames() {
        return termNames;
    }

    /** Returns the logits and terms, given the arguments with which the candidate was scored. */
    public Explanation.Builder explainCandidate(
            DenseNetwork network, RowBatch rows, RowIndexes rowIndexes, int candidate) {
        readInputs(rows, rowIndexes, candidate);
        computeActivations(network);
        var explanation = Explanation.newBuilder();
        for (int objective = 0; objective < shape.objectiveCount(); objective++) {
            explanation.addTerms(network.getGlobalBias(objective));
            for (int position = 0; position < shape.featureCount(); position++) {
                explanation.addTerms(network.getBiasScale(objective, position)
                        * block.getBiases(position).getValue(0, objective));
            }
            addPairTerms(network, objective, explanation);
            explanation.addTerms(
                    computeDotProduct(activations, network.getParameters(), shape.getOutputWeightOffset(objective)));
            double logit = 0;
            for (int term = objective * termNames.size(); term < explanation.getTermsCount(); term++) {
                logit += explanation.getTerms(term);
            }
            explanation.addLogits((float) logit);
        }
        return explanation;
    }

    private String getFeatureName(Schema schema, int position) {
        return schema.getFeature(block.getOrder().getFeature(position)).name();
    }

    private void readInputs(RowBatch rows, RowIndexes rowIndexes, int candidate) {
        InputOrder order = block.getOrder();
        for (int position = 0; position < shape.featureCount(); position++) {
            block.setRows(
                    order.getFeature(position),
                    rows,
                    rowIndexes,
                    position < order.getRequestFeatureCount() ? 0 : candidate,
                    1);
            Matrix embedding = block.getEmbeddings(position);
            for (int column = 0; column < shape.dimension(); column++) {
                inputs[position * shape.getPaddedDimension() + column] =
                        embedding.values()[embedding.getOffset(0, column)];
            }
        }
    }

    private void computeActivations(DenseNetwork network) {
        float[] parameters = network.getParameters();
        System.arraycopy(parameters, shape.getHiddenBiasOffset(), activations, 0, activations.length);
        for (int input = 0; input < inputs.length; input++) {
            VectorMath.addScaled(
                    inputs[input], parameters, input * activations.length, activations, 0, activations.length);
        }
        for (int unit = 0; unit < activations.length; unit++) {
            activations[unit] = Math.max(0, activations[unit]);
        }
    }

    private void addPairTerms(DenseNetwork network, int objective, Explanation.Builder explanation) {
        Matrix scales = network.getDimensionScales(objective);
        int padded = shape.getPaddedDimension();
        for (int position = 0; position < shape.featureCount(); position++) {
            for (int column = 0; column < scaledEmbedding.length; column++) {
                scaledEmbedding[column] =
                        scales.values()[scales.getOffset(0, column)] * inputs[position * padded + column];
            }
            for (int earlier = 0; earlier < position; earlier++) {
                explanation.addTerms(network.getPairScale(objective, earlier, position)
                        * computeDotProduct(scaledEmbedding, inputs, earlier * padded));
            }
        }
    }

    /** Sums in one order, so that the result does not depend on the processor's vector width. */
    private static float computeDotProduct(float[] first, float[] second, int secondOffset) {
        float sum = 0;
        for (int index = 0; index < first.length; index++) {
            sum += first[index] * second[secondOffset + index];
        }
        return sum;
    }
}
