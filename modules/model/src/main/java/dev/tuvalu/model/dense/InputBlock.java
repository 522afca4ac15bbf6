package dev.tuvalu.model.dense;

import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.ModelShape;
import dev.tuvalu.model.math.Matrix;
import dev.tuvalu.model.math.RowConversion;
import dev.tuvalu.model.row.RowIndexes;
import java.util.Arrays;

/**
 * The model's inputs for a block of events or candidates: for each feature, the sum of the event's rows times their shares, in real units,
 * or zeros if it has none.
 */
public final class InputBlock {
    public static final int BLOCK_SIZE = Matrix.BLOCK_ROWS;

    private final ModelShape shape;
    private final InputOrder order;
    private final Matrix inputs;

    /** Views of {@code inputs}, by position. */
    private final Matrix[] embeddings;

    /** By position, with a column per objective. */
    private final Matrix[] biases;

    private final RowConversion conversion;

    // The arguments of RowConversion.poolRows.
    private final int[] ends = new int[BLOCK_SIZE];
    private final float[] factors = new float[BLOCK_SIZE];
    private int[] terms = new int[0];

    public InputBlock(Schema schema, ModelSettings settings) {
        shape = new ModelShape(schema, settings);
        order = new InputOrder(schema);
        inputs = Matrix.allocateBlock(2 * shape.getInputCount());
        embeddings = new Matrix[shape.featureCount()];
        Arrays.setAll(embeddings, position -> inputs.skipColumns(position * shape.getPaddedDimension()));
        biases = new Matrix[shape.featureCount()];
        Arrays.setAll(biases, position -> embeddings[position].skipColumns(shape.getInputCount()));
        conversion = new RowConversion(shape.dimension(), shape.objectiveCount(), shape.getInputCount());
    }

    /** Sets one feature of the block from the {@code count} events of {@code rowIndexes} that start at {@code first}. */
    public void setRows(int feature, RowBatch rows, RowIndexes rowIndexes, int first, int count) {
        int position = order.getPosition(feature);
        int[] indexes = rowIndexes.getIndexes();
        int start = rowIndexes.getStart(feature, first);
        if (rowIndexes.hasOneIdPerEvent(feature)) {
            conversion.convertRows(rows, indexes, start, embeddings[position], count);
            return;
        }
        boolean isNumeric = rowIndexes.isNumeric(feature);
        int idCount = 0;
        for (int event = 0; event < count; event++) {
            int end = rowIndexes.getStart(feature, first + event + 1) - start;
            // A list is divided by its length after the exact sum, so that its order has no effect.
            factors[event] = isNumeric ? 1 : 1f / Math.max(1, end - idCount);
            ends[event] = 2 * end;
            idCount = end;
        }
        if (terms.length < 2 * idCount) {
            terms = new int[4 * idCount];
        }
        for (int index = 0; index < idCount; index++) {
            terms[2 * index] = indexes[start + index];
            terms[2 * index + 1] =
                    Float.floatToRawIntBits(isNumeric ? rowIndexes.getNumberShare(feature, start + index) : 1);
        }
        conversion.poolRows(rows, terms, ends, factors, embeddings[position], count);
    }

    /** Sets one feature of one event from a row in real units, which starts at {@code offset}. */
    public void setRow(int event, int feature, float[] weights, int offset) {
        int position = order.getPosition(feature);
        for (int column = 0; column < shape.dimension(); column++) {
            inputs.values()[embeddings[position].getOffset(event, column)] = weights[offset + column];
        }
        Matrix target = biases[position];
        System.arraycopy(
                weights,
                offset + shape.dimension(),
                target.values(),
                target.getOffset(event, 0),
                shape.objectiveCount());
    }

    /** Replaces an event's embedding with the given {@code share}, which was all zeros, by {@code weights}. */
    public void replaceAbsentEmbedding(int event, int feature, short[] weights, float share) {
        conversion.addEmbedding(weights, share, embeddings[order.getPosition(feature)], event);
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

    /** Returns a block with a column per objective. */
    Matrix getBiases(int position) {
        return biases[position];
    }
}
