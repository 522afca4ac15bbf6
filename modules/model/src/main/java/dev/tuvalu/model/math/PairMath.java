package dev.tuvalu.model.math;

import static dev.tuvalu.model.math.Matrix.BLOCK_STRIDE;
import static dev.tuvalu.model.math.VectorMath.FLOATS;
import static dev.tuvalu.model.math.VectorMath.LANES;
import static dev.tuvalu.model.math.VectorMath.MAX_LANES;

import jdk.incubator.vector.FloatVector;

/**
 * The kernels of the factorization machine, under the rules of {@link MatrixMath}. An embedding's <i>partner</i> is the
 * sum of other embeddings, each multiplied by the scale of its pair with that embedding.
 *
 * <p>A tile is one vector each of four events at two positions. Arrays on the heap are not aligned, so a vector load costs as much as two FMAs.
 *
 * <p>The parameter {@code scales} is the symmetric matrix of the pairs' scales, with 0 on its diagonal. It is row-major, with {@code positionCount + 1} columns.
 */
public final class PairMath {
    private static final int TILE_LENGTH = 4 * MAX_LANES;

    /** {@link #computeDotProducts} reads and writes positions up to the next multiple of this. */
    public static final int TILE_POSITIONS = 4;

    private final int positionCount;
    private final int paddedDimension;
    private final int positionStride;
    private final int scaleStride;

    public PairMath(int positionCount, int paddedDimension) {
        this.positionCount = positionCount;
        this.paddedDimension = paddedDimension;
        positionStride = paddedDimension / MAX_LANES * BLOCK_STRIDE;
        scaleStride = positionCount + 1;
    }

    /** Converts scales from the order of {@code ModelShape} to the matrix that the kernels take. */
    public void expandScales(float[] source, int sourceOffset, float[] scales) {
        int index = sourceOffset;
        for (int position = 0; position < positionCount; position++) {
            for (int earlier = 0; earlier < position; earlier++, index++) {
                scales[position * scaleStride + earlier] = source[index];
                scales[earlier * scaleStride + position] = source[index];
            }
        }
    }

    /**
     * Writes the sum of {@code embedding * partner} over a range of positions, element by element, where a partner has only the earlier positions.
     *
     * @param inputs a block that starts at position 0
     * @param prefix row-major: the sum over the positions before the range, and then for each position their part of its partner
     */
    public void sumProducts(
            Matrix inputs,
            int fromPosition,
            int toPosition,
            float[] scales,
            float[] prefix,
            Matrix target,
            int rowCount) {
        for (int column = 0; column != paddedDimension; column += LANES) {
            int start = inputs.getOffset(0, column) + fromPosition * positionStride;
            int targetOffset = target.getOffset(0, column);
            for (int tile = 0; tile < rowCount * MAX_LANES; tile += TILE_LENGTH) {
                sumTile(
                        inputs.values(),
                        start + tile,
                        fromPosition,
                        toPosition,
                        scales,
                        prefix,
                        column,
                        target.values(),
                        targetOffset + tile);
            }
        }
    }

    private void sumTile(
            float[] source,
            int start,
            int fromPosition,
            int toPosition,
            float[] scales,
            float[] prefix,
            int column,
            float[] target,
            int targetOffset) {
        FloatVector sum0 = FloatVector.fromArray(FLOATS, prefix, column);
        FloatVector sum1 = sum0;
        FloatVector sum2 = sum0;
        FloatVector sum3 = sum0;
        int position = fromPosition;
        int end = start;
        int prefixOffset = (position + 1) * paddedDimension + column;
        if ((toPosition - fromPosition & 1) != 0) {
            FloatVector partner = FloatVector.fromArray(FLOATS, prefix, prefixOffset);
            sum0 = FloatVector.fromArray(FLOATS, source, start).fma(partner, sum0);
            sum1 = FloatVector.fromArray(FLOATS, source, start + MAX_LANES).fma(partner, sum1);
            sum2 = FloatVector.fromArray(FLOATS, source, start + 2 * MAX_LANES).fma(partner, sum2);
            sum3 = FloatVector.fromArray(FLOATS, source, start + 3 * MAX_LANES).fma(partner, sum3);
            position++;
            end += positionStride;
            prefixOffset += paddedDimension;
        }
        for (; position != toPosition; position += 2) {
            FloatVector first0 = FloatVector.fromArray(FLOATS, prefix, prefixOffset);
            FloatVector second0 = FloatVector.fromArray(FLOATS, prefix, prefixOffset + paddedDimension);
            FloatVector first1 = first0;
            FloatVector second1 = second0;
            FloatVector first2 = first0;
            FloatVector second2 = second0;
            FloatVector first3 = first0;
            FloatVector second3 = second0;
            int scaleIndex = fromPosition * scaleStride + position;
            for (int offset = start; offset != end; offset += positionStride, scaleIndex += scaleStride) {
                FloatVector firstScale = FloatVector.broadcast(FLOATS, scales[scaleIndex]);
                FloatVector secondScale = FloatVector.broadcast(FLOATS, scales[scaleIndex + 1]);
                FloatVector input = FloatVector.fromArray(FLOATS, source, offset);
                first0 = input.fma(firstScale, first0);
                second0 = input.fma(secondScale, second0);
                input = FloatVector.fromArray(FLOATS, source, offset + MAX_LANES);
                first1 = input.fma(firstScale, first1);
                second1 = input.fma(secondScale, second1);
                input = FloatVector.fromArray(FLOATS, source, offset + 2 * MAX_LANES);
                first2 = input.fma(firstScale, first2);
                second2 = input.fma(secondScale, second2);
                input = FloatVector.fromArray(FLOATS, source, offset + 3 * MAX_LANES);
                first3 = input.fma(firstScale, first3);
                second3 = input.fma(secondScale, second3);
            }
            FloatVector scale = FloatVector.broadcast(FLOATS, scales[scaleIndex + 1]);
            FloatVector input = FloatVector.fromArray(FLOATS, source, end);
            sum0 = input.fma(first0, sum0);
            second0 = input.fma(scale, second0);
            input = FloatVector.fromArray(FLOATS, source, end + MAX_LANES);
            sum1 = input.fma(first1, sum1);
            second1 = input.fma(scale, second1);
            input = FloatVector.fromArray(FLOATS, source, end + 2 * MAX_LANES);
            sum2 = input.fma(first2, sum2);
            second2 = input.fma(scale, second2);
            input = FloatVector.fromArray(FLOATS, source, end + 3 * MAX_LANES);
            sum3 = input.fma(first3, sum3);
            second3 = input.fma(scale, second3);
            end += positionStride;
            sum0 = FloatVector.fromArray(FLOATS, source, end).fma(second0, sum0);
            sum1 = FloatVector.fromArray(FLOATS, source, end + MAX_LANES).fma(second1, sum1);
            sum2 = FloatVector.fromArray(FLOATS, source, end + 2 * MAX_LANES).fma(second2, sum2);
            sum3 = FloatVector.fromArray(FLOATS, source, end + 3 * MAX_LANES).fma(second3, sum3);
            end += positionStride;
            prefixOffset += 2 * paddedDimension;
        }
        sum0.intoArray(target, targetOffset);
        sum1.intoArray(target, targetOffset + MAX_LANES);
        sum2.intoArray(target, targetOffset + 2 * MAX_LANES);
        sum3.intoArray(target, targetOffset + 3 * MAX_LANES);
    }

    /**
     * Writes the derivative of the logit by each embedding, which is its partner of all other embeddings times {@code dimensionScales}.
     *
     * @param target a block with one position more than {@code inputs}
     */
    public void computeJacobians(Matrix inputs, float[] scales, Matrix dimensionScales, Matrix target, int rowCount) {
        float[] source = inputs.values();
        float[] jacobians = target.values();
        for (int column = 0; column != paddedDimension; column += LANES) {
            FloatVector factor =
                    FloatVector.fromArray(FLOATS, dimensionScales.values(), dimensionScales.getOffset(0, column));
            for (int tile = 0; tile < rowCount * MAX_LANES; tile += TILE_LENGTH) {
                int start = inputs.getOffset(0, column) + tile;
                int end = start + positionCount * positionStride;
                int targetOffset = target.getOffset(0, column) + tile;
                for (int position = 0; position < positionCount; position += 2) {
                    FloatVector first0 = FloatVector.zero(FLOATS);
                    FloatVector first1 = first0;
                    FloatVector first2 = first0;
                    FloatVector first3 = first0;
                    FloatVector second0 = first0;
                    FloatVector second1 = first0;
                    FloatVector second2 = first0;
                    FloatVector second3 = first0;
                    int scaleIndex = position;
                    for (int offset = start; offset != end; offset += positionStride, scaleIndex += scaleStride) {
                        FloatVector firstScale = FloatVector.broadcast(FLOATS, scales[scaleIndex]);
                        FloatVector secondScale = FloatVector.broadcast(FLOATS, scales[scaleIndex + 1]);
                        FloatVector input = FloatVector.fromArray(FLOATS, source, offset);
                        first0 = input.fma(firstScale, first0);
                        second0 = input.fma(secondScale, second0);
                        input = FloatVector.fromArray(FLOATS, source, offset + MAX_LANES);
                        first1 = input.fma(firstScale, first1);
                        second1 = input.fma(secondScale, second1);
                        input = FloatVector.fromArray(FLOATS, source, offset + 2 * MAX_LANES);
                        first2 = input.fma(firstScale, first2);
                        second2 = input.fma(secondScale, second2);
                        input = FloatVector.fromArray(FLOATS, source, offset + 3 * MAX_LANES);
                        first3 = input.fma(firstScale, first3);
                        second3 = input.fma(secondScale, second3);
                    }
                    first0.mul(factor).intoArray(jacobians, targetOffset);
                    first1.mul(factor).intoArray(jacobians, targetOffset + MAX_LANES);
                    first2.mul(factor).intoArray(jacobians, targetOffset + 2 * MAX_LANES);
                    first3.mul(factor).intoArray(jacobians, targetOffset + 3 * MAX_LANES);
                    targetOffset += positionStride;
                    second0.mul(factor).intoArray(jacobians, targetOffset);
                    second1.mul(factor).intoArray(jacobians, targetOffset + MAX_LANES);
                    second2.mul(factor).intoArray(jacobians, targetOffset + 2 * MAX_LANES);
                    second3.mul(factor).intoArray(jacobians, targetOffset + 3 * MAX_LANES);
                    targetOffset += positionStride;
                }
            }
        }
    }

    /** Writes the {@code prefix} of {@link #sumProducts} for the positions from {@code fromPosition} on, given the results of one event for the earlier ones. */
    public void computePrefix(Matrix inputs, int fromPosition, float[] scales, Matrix products, float[] prefix) {
        for (int column = 0; column != paddedDimension; column += LANES) {
            FloatVector.fromArray(FLOATS, products.values(), products.getOffset(0, column))
                    .intoArray(prefix, column);
            int start = inputs.getOffset(0, column);
            int end = start + fromPosition * positionStride;
            for (int position = fromPosition; position < positionCount; position++) {
                FloatVector partner = FloatVector.zero(FLOATS);
                int scaleIndex = position * scaleStride;
                for (int offset = start; offset != end; offset += positionStride) {
                    partner = FloatVector.fromArray(FLOATS, inputs.values(), offset)
                            .fma(FloatVector.broadcast(FLOATS, scales[scaleIndex++]), partner);
                }
                partner.intoArray(prefix, (position + 1) * paddedDimension + column);
            }
        }
    }

    /**
     * Writes the dot product, weighted by {@code dimensionScales}, of the embedding at {@code position} with each earlier one.
     *
     * @param transposedInputs packed, with a column per event, so that no lanes need to be summed
     * @param target gets a row per earlier position
     */
    public void computeDotProducts(
            Matrix transposedInputs, int position, Matrix dimensionScales, Matrix target, int eventCount) {
        float[] source = transposedInputs.values();
        float[] factors = dimensionScales.values();
        int factorOffset = dimensionScales.offset();
        int embeddingStride = paddedDimension * MAX_LANES;
        for (int event = 0; event < eventCount; event += LANES) {
            int start = transposedInputs.getOffset(0, event);
            for (int earlier = 0; earlier < position; earlier += TILE_POSITIONS) {
                FloatVector sum0 = FloatVector.zero(FLOATS);
                FloatVector sum1 = sum0;
                FloatVector sum2 = sum0;
                FloatVector sum3 = sum0;
                int ownOffset = start + position * embeddingStride;
                int offset = start + earlier * embeddingStride;
                for (int row = 0; row < paddedDimension; row++) {
                    FloatVector scaled = FloatVector.fromArray(FLOATS, source, ownOffset + row * MAX_LANES)
                            .mul(factors[factorOffset + row]);
                    sum0 = FloatVector.fromArray(FLOATS, source, offset + row * MAX_LANES)
                            .fma(scaled, sum0);
                    sum1 = FloatVector.fromArray(FLOATS, source, offset + embeddingStride + row * MAX_LANES)
                            .fma(scaled, sum1);
                    sum2 = FloatVector.fromArray(FLOATS, source, offset + 2 * embeddingStride + row * MAX_LANES)
                            .fma(scaled, sum2);
                    sum3 = FloatVector.fromArray(FLOATS, source, offset + 3 * embeddingStride + row * MAX_LANES)
                            .fma(scaled, sum3);
                }
                int targetOffset = target.getOffset(earlier, event);
                sum0.intoArray(target.values(), targetOffset);
                sum1.intoArray(target.values(), targetOffset + target.rowStride());
                sum2.intoArray(target.values(), targetOffset + 2 * target.rowStride());
                sum3.intoArray(target.values(), targetOffset + 3 * target.rowStride());
            }
        }
    }
}
