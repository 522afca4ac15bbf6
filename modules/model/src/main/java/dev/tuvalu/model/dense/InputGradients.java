package dev.tuvalu.model.dense;

import static dev.tuvalu.model.dense.InputBlock.BLOCK_SIZE;

import dev.tuvalu.model.ModelShape;
import dev.tuvalu.model.math.Matrix;
import dev.tuvalu.model.math.MatrixMath;
import dev.tuvalu.model.row.RowGradients;
import dev.tuvalu.model.row.RowIndexes;
import java.util.Arrays;

/** The gradients and curvatures of the inputs of one {@link InputBlock}, which it distributes to the pooled rows. */
public final class InputGradients {
    /** Stands for the hidden layer, through which an embedding acts even without pairs. */
    private static final float MIN_PAIR_STRENGTH = 0.01f;

    private final ModelShape shape;
    private final InputOrder order;
    private final LossDerivatives[] losses;

    /** By objective and position. */
    private final float[][] biasScales;

    /** The derivatives of the loss of all objectives by the inputs. */
    private final Matrix gradients;

    /** By position and event, summed over the objectives: the embedding's curvature, and its gradient's squared length. */
    private final float[][] curvatures;

    private final float[][] squaredGradients;
    /** By position; see {@link #computeDampingFactors}. */
    private final float[] dampingFactors;

    private final float[] squaredNorms = new float[BLOCK_SIZE];
    private final float[] weights = new float[BLOCK_SIZE];

    // For each ID of one feature in the block: its event, and its share.
    private int[] idEvents = new int[BLOCK_SIZE];
    private float[] idShares = new float[BLOCK_SIZE];

    private int firstEvent;
    private int eventCount;

    InputGradients(ModelShape shape, InputOrder order, LossDerivatives[] losses) {
        this.shape = shape;
        this.order = order;
        this.losses = losses;
        biasScales = new float[shape.objectiveCount()][shape.featureCount()];
        dampingFactors = new float[shape.featureCount()];
        gradients = Matrix.allocate(BLOCK_SIZE, shape.getInputCount());
        curvatures = new float[shape.featureCount()][BLOCK_SIZE];
        squaredGradients = new float[shape.featureCount()][BLOCK_SIZE];
    }

    /** Adds one feature's gradients to the rows of the block's events. It does not count the events. */
    public void addRowGradients(int feature, RowIndexes rowIndexes, RowGradients target) {
        int position = order.getPosition(feature);
        int column = position * shape.getPaddedDimension();
        int[] indexes = rowIndexes.getIndexes();
        float[] positionSquares = squaredGradients[position];
        float[] positionCurvatures = curvatures[position];
        int start = rowIndexes.getStart(feature, firstEvent);
        int idCount = listShares(feature, rowIndexes);
        for (int index = 0; index < idCount; index++) {
            int event = idEvents[index];
            target.addEmbeddingGradient(
                    indexes[start + index],
                    idShares[index],
                    weights[event],
                    gradients.values(),
                    gradients.getOffset(event, column),
                    positionSquares[event],
                    positionCurvatures[event],
                    dampingFactors[position]);
        }
        for (int objective = 0; objective < losses.length; objective++) {
            float scale = biasScales[objective][position];
            LossDerivatives loss = losses[objective];
            for (int index = 0; index < idCount; index++) {
                int event = idEvents[index];
                target.addBiasGradient(
                        indexes[start + index],
                        objective,
                        idShares[index],
                        scale * loss.errors[event],
                        scale * scale * loss.exactCurvatures[event]);
            }
        }
    }

    /** Fills {@code idEvents} and {@code idShares} for one feature, and returns its number of IDs in the block. */
    private int listShares(int feature, RowIndexes rowIndexes) {
        int start = rowIndexes.getStart(feature, firstEvent);
        int idCount = rowIndexes.getStart(feature, firstEvent + eventCount) - start;
        if (idCount > idEvents.length) {
            idEvents = new int[2 * idCount];
            idShares = new float[2 * idCount];
        }
        if (rowIndexes.hasOneIdPerEvent(feature)) {
            Arrays.fill(idShares, 0, idCount, 1);
            for (int event = 0; event < idCount; event++) {
                idEvents[event] = event;
            }
            return idCount;
        }
        for (int event = 0; event < eventCount; event++) {
            int from = rowIndexes.getStart(feature, firstEvent + event) - start;
            int to = rowIndexes.getStart(feature, firstEvent + event + 1) - start;
            Arrays.fill(idEvents, from, to, event);
        }
        rowIndexes.writeShares(feature, firstEvent, eventCount, idShares);
        return idCount;
    }

    /** Returns the sum of the block's normalized weights. An event has the largest of its objectives' weights. */
    float startBlock(DenseNetwork network, int first, int count) {
        firstEvent = first;
        eventCount = count;
        for (int position = 0; position < shape.featureCount(); position++) {
            Arrays.fill(curvatures[position], 0, count, 0);
            Arrays.fill(squaredGradients[position], 0, count, 0);
            for (int objective = 0; objective < losses.length; objective++) {
                biasScales[objective][position] = network.getBiasScale(objective, position);
            }
        }
        computeDampingFactors(network);
        float weightSum = 0;
        for (int event = 0; event < count; event++) {
            weights[event] = losses[0].weights[event];
            for (int objective = 1; objective < losses.length; objective++) {
                weights[event] = Math.max(weights[event], losses[objective].weights[event]);
            }
            weightSum += weights[event];
        }
        return weightSum;
    }

    /**
     * {@code Damping} gives every embedding an equal share of an error, so useless features would slow the others. The
     * factors make each share proportional to the sum of the feature's squared pair scales, and keep the shares' total.
     */
    private void computeDampingFactors(DenseNetwork network) {
        float[] strengths = dampingFactors;
        Arrays.fill(strengths, MIN_PAIR_STRENGTH);
        float totalStrength = MIN_PAIR_STRENGTH * strengths.length;
        for (int objective = 0; objective < losses.length; objective++) {
            for (int position = 1; position < strengths.length; position++) {
                for (int earlier = 0; earlier < position; earlier++) {
                    float scale = network.getPairScale(objective, earlier, position);
                    strengths[earlier] += scale * scale;
                    strengths[position] += scale * scale;
                    totalStrength += 2 * scale * scale;
                }
            }
        }
        for (int position = 0; position < strengths.length; position++) {
            dampingFactors[position] = totalStrength / (strengths.length * strengths[position]);
        }
    }

    /** Adds the objectives in ascending order, each with the derivatives of its logits by the inputs. */
    void addObjective(int objective, Matrix jacobians) {
        LossDerivatives loss = losses[objective];
        int padded = shape.getPaddedDimension();
        MatrixMath.addScaledRows(
                objective > 0, loss.errors, jacobians, gradients, eventCount, shape.featureCount() * padded);
        for (int position = 0; position < shape.featureCount(); position++) {
            Matrix columns = jacobians.skipColumns(position * padded);
            MatrixMath.computeDotProducts(columns, columns, squaredNorms, eventCount, padded);
            float[] positionCurvatures = curvatures[position];
            float[] positionSquares = squaredGradients[position];
            for (int event = 0; event < eventCount; event++) {
                positionCurvatures[event] += loss.curvatures[event] * squaredNorms[event];
                positionSquares[event] += loss.errors[event] * loss.errors[event] * squaredNorms[event];
            }
        }
    }
}
