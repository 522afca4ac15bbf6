package dev.tuvalu.model.dense;

import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.ModelShape;
import dev.tuvalu.model.math.Matrix;
import dev.tuvalu.model.math.MatrixMath;
import dev.tuvalu.model.math.VectorMath;
import dev.tuvalu.model.row.RowIndexes;
import java.util.Arrays;

/**
 * The model's inputs for a block of events or candidates: for each feature, the mean of the event's rows in real units,
 * or zeros if it has none.
 */
public final class InputBlock {
    /** The largest block, chosen so that its buffers stay in the L1 cache at the default model size. */
    public static final int BLOCK_SIZE = 64;

    private final ModelShape shape;
    private final InputOrder order;
    private final Matrix inputs;

    /** Views of {@code inputs}, by position. */
    private final Matrix[] embeddings;

    /** By objective, position and event. */
    private final float[][][] biases;

    private final float[] shares = new float[2 * BLOCK_SIZE];
    private int[] weightOffsets = new int[BLOCK_SIZE];

    public InputBlock(Schema schema, ModelSettings settings) {
        shape = new ModelShape(schema, settings);
        order = new InputOrder(schema);
        inputs = Matrix.allocate(BLOCK_SIZE, shape.getInputCount());
        embeddings = new Matrix[shape.featureCount()];
        Arrays.setAll(embeddings, position -> inputs.skipColumns(position * shape.getPaddedDimension()));
        biases = new float[shape.objectiveCount()][shape.featureCount()][BLOCK_SIZE];
    }

    /** Sets one feature of the block from the {@code count} events of {@code rowIndexes} that start at {@code first}. */
    public void setRows(int feature, RowBatch rows, RowIndexes rowIndexes, int first, int count) {
        int position = order.getPosition(feature);
        short[] weights = rows.getWeights();
        int start = rowIndexes.getStart(feature, first);
        computeWeightOffsets(rows, rowIndexes, start, rowIndexes.getStart(feature, first + count) - start);
        if (rowIndexes.hasOneIdPerEvent(feature)) {
            MatrixMath.convertRows(weights, weightOffsets, embeddings[position], count, shape.dimension());
            for (int objective = 0; objective < biases.length; objective++) {
                float[] target = biases[objective][position];
                int column = shape.dimension() + objective;
                for (int event = 0; event < count; event++) {
                    target[event] = weights[weightOffsets[event] + column] * RowBatch.WEIGHT_UNIT;
                }
            }
        } else if (rowIndexes.isNumeric(feature)) {
            rowIndexes.writeShares(feature, first, count, shares);
            for (int event = 0; event < count; event++) {
                int from = rowIndexes.getStart(feature, first + event) - start;
                int to = rowIndexes.getStart(feature, first + event + 1) - start;
                interpolateRows(event, position, weights, from, to);
            }
        } else {
            for (int event = 0; event < count; event++) {
                int from = rowIndexes.getStart(feature, first + event) - start;
                int to = rowIndexes.getStart(feature, first + event + 1) - start;
                poolRows(event, position, weights, from, to);
            }
        }
    }

    /** Sets one feature of one event from a row in real units, which starts at {@code offset}. */
    public void setRow(int event, int feature, float[] weights, int offset) {
        int position = order.getPosition(feature);
        Matrix target = embeddings[position];
        System.arraycopy(weights, offset, target.values(), target.getRowOffset(event), shape.dimension());
        for (int objective = 0; objective < biases.length; objective++) {
            biases[objective][position][event] = weights[offset + shape.dimension() + objective];
        }
    }

    /** Replaces an event's embedding with the given {@code share}, which was all zeros, by {@code weights}. */
    public void replaceAbsentEmbedding(int event, int feature, short[] weights, float share) {
        Matrix target = embeddings[order.getPosition(feature)];
        VectorMath.addScaled(
                RowBatch.WEIGHT_UNIT * share, weights, target.values(), target.getRowOffset(event), shape.dimension());
    }

    public ModelShape getShape() {
        return shape;
    }

    public InputOrder getOrder() {
        return order;
    }

    Matrix getInputs() {
        return inputs;
    }

    Matrix getEmbeddings(int position) {
        return embeddings[position];
    }

    float[] getBiases(int objective, int position) {
        return biases[objective][position];
    }

    private void computeWeightOffsets(RowBatch rows, RowIndexes rowIndexes, int start, int idCount) {
        if (idCount > weightOffsets.length) {
            weightOffsets = new int[2 * idCount];
        }
        int[] indexes = rowIndexes.getIndexes();
        int rowLength = rows.getRowLength();
        for (int index = 0; index < idCount; index++) {
            weightOffsets[index] = indexes[start + index] * rowLength;
        }
    }

    private void interpolateRows(int event, int position, short[] weights, int from, int to) {
        Matrix target = embeddings[position];
        for (int column = 0; column < shape.dimension() + biases.length; column++) {
            float sum = 0;
            for (int index = from; index != to; index++) {
                sum = Math.fma(weights[weightOffsets[index] + column], shares[index] * RowBatch.WEIGHT_UNIT, sum);
            }
            if (column < shape.dimension()) {
                target.values()[target.getOffset(event, column)] = sum;
            } else {
                biases[column - shape.dimension()][position][event] = sum;
            }
        }
    }

    private void poolRows(int event, int position, short[] weights, int from, int to) {
        float factor = RowBatch.WEIGHT_UNIT / Math.max(1, to - from);
        Matrix target = embeddings[position];
        MatrixMath.sumRows(
                weights,
                weightOffsets,
                from,
                to,
                factor,
                target.values(),
                target.getRowOffset(event),
                shape.dimension());
        for (int objective = 0; objective < biases.length; objective++) {
            biases[objective][position][event] =
                    MatrixMath.sumColumn(weights, weightOffsets, from, to, shape.dimension() + objective) * factor;
        }
    }
}
