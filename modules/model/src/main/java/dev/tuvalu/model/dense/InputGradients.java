package dev.tuvalu.model.dense;

import static dev.tuvalu.model.dense.InputBlock.BLOCK_SIZE;
import static dev.tuvalu.model.math.VectorMath.MAX_LANES;

import dev.tuvalu.model.ModelShape;
import dev.tuvalu.model.math.BlockMath;
import dev.tuvalu.model.math.Matrix;
import dev.tuvalu.model.row.RowGradients;
import dev.tuvalu.model.row.RowIndexes;
import java.util.Arrays;

/** The gradients and curvatures of the inputs of one {@link InputBlock}, which it distributes to the pooled rows. */
public final class InputGradients {
    private final ModelShape shape;
    private final InputOrder order;
    private final LossDerivatives[] losses;
    private final BackwardWeights networkWeights;

    /** The derivatives of the loss of all objectives by the inputs. */
    private final Matrix gradients;

    /** By position: each event's curvature of the embedding, summed over the objectives, in partial sums. */
    private final Matrix[] partialCurvatures;

    private final float[] curvatures = new float[BLOCK_SIZE];
    private final float[] weights = new float[BLOCK_SIZE];

    /** By event and objective, the first and the second derivative of the loss. */
    private final float[] logitDerivatives;

    private int firstEvent;
    private int eventCount;

    InputGradients(ModelShape shape, InputOrder order, LossDerivatives[] losses, BackwardWeights networkWeights) {
        this.shape = shape;
        this.order = order;
        this.losses = losses;
        this.networkWeights = networkWeights;
        gradients = Matrix.allocateBlock(shape.getInputCount());
        logitDerivatives = new float[2 * BLOCK_SIZE * losses.length];
        partialCurvatures = new Matrix[shape.featureCount()];
        Arrays.setAll(partialCurvatures, _ -> Matrix.allocateBlock(MAX_LANES).repeatFirstChunk());
    }

    /**
     * Adds one feature's gradients to the rows of the block's events. It does not count the events.
     *
     * @param trainedIdLimit the last this many IDs of a longer list share its whole gradient
     */
    public void addRowGradients(int feature, RowIndexes rowIndexes, int trainedIdLimit, RowGradients target) {
        int position = order.getPosition(feature);
        Matrix embeddingGradients = gradients.skipColumns(position * shape.getPaddedDimension());
        float[] biasScales = networkWeights.packed.biasScales[position].values();
        float dampingFactor = networkWeights.dampingFactors[position];
        int[] indexes = rowIndexes.getIndexes();
        int start = rowIndexes.getStart(feature, firstEvent);
        int idCount = rowIndexes.getStart(feature, firstEvent + eventCount) - start;
        if (idCount <= eventCount * trainedIdLimit) {
            target.prefetchRows(indexes, start, idCount);
        }
        BlockMath.sumRows(partialCurvatures[position], curvatures, eventCount);
        int end = start;
        for (int event = 0; event != eventCount; event++) {
            int eventStart = end;
            end = rowIndexes.getStart(feature, firstEvent + event + 1);
            boolean isSampled = end - eventStart > trainedIdLimit;
            for (int index = isSampled ? end - trainedIdLimit : eventStart; index != end; index++) {
                float share = isSampled ? 1f / trainedIdLimit : rowIndexes.getShare(feature, firstEvent + event, index);
                target.addEmbeddingGradient(
                        indexes[index],
                        share,
                        weights[event],
                        embeddingGradients,
                        event,
                        curvatures[event],
                        dampingFactor);
                target.addBiasGradients(indexes[index], share, biasScales, logitDerivatives, 2 * event * losses.length);
            }
        }
    }

    /** Returns the sum of the block's normalized weights. An event has the largest of its objectives' weights. */
    float startBlock(int first, int count) {
        firstEvent = first;
        eventCount = count;
        gradients.clearRows(0, count, shape.getInputCount());
        for (Matrix partialSums : partialCurvatures) {
            partialSums.clearRows(0, count, MAX_LANES);
        }
        float weightSum = 0;
        for (int event = 0; event < count; event++) {
            float weight = 0;
            for (int objective = 0; objective != losses.length; objective++) {
                LossDerivatives loss = losses[objective];
                weight = loss.weights[event] > weight ? loss.weights[event] : weight;
                logitDerivatives[2 * (event * losses.length + objective)] = loss.errors[event];
                logitDerivatives[2 * (event * losses.length + objective) + 1] = loss.exactCurvatures[event];
            }
            weights[event] = weight;
            weightSum += weight;
        }
        return weightSum;
    }

    /** Adds one objective, given the derivatives of its logits by the inputs. */
    void addObjective(int objective, Matrix jacobians) {
        LossDerivatives loss = losses[objective];
        int padded = shape.getPaddedDimension();
        for (int position = 0; position < shape.featureCount(); position++) {
            Matrix columns = jacobians.skipColumns(position * padded);
            BlockMath.addScaledRows(loss.errors, columns, gradients.skipColumns(position * padded), eventCount, padded);
            BlockMath.addScaledProducts(
                    loss.curvatures, columns, columns, partialCurvatures[position], eventCount, padded);
        }
    }
}
