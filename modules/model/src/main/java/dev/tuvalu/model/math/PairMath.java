package dev.tuvalu.model.math;

import static dev.tuvalu.model.math.VectorMath.FLOATS;
import static dev.tuvalu.model.math.VectorMath.LANES;
import static dev.tuvalu.model.math.VectorMath.MAX_LANES;

import jdk.incubator.vector.FloatVector;

/**
 * The kernels of the factorization machine, under the rules of {@link MatrixMath}. An embedding's <i>partner</i> is the
 * sum of other embeddings, each multiplied by the scale of its pair with that embedding.
 */
public final class PairMath {
    private PairMath() {}

    /**
     * Computes {@code target = base + dot(dimensionScales * embedding, partner)} for each row, in {@code MAX_LANES}
     * partial sums. The partner is {@code basePartner} plus the {@code partnerCount} embeddings that precede the
     * embedding in its row, whose scales start at {@code scaleOffset}.
     *
     * @param basePartner one row for all events, like {@code dimensionScales}
     */
    public static void addProducts(
            Matrix base,
            Matrix embeddings,
            Matrix dimensionScales,
            Matrix basePartner,
            float[] scales,
            int scaleOffset,
            int partnerCount,
            Matrix target,
            int rowCount,
            int paddedDimension) {
        float[] inputs = embeddings.values();
        for (int column = 0; column < paddedDimension; column += LANES) {
            int lane = column % MAX_LANES;
            Matrix previous = column < MAX_LANES ? base : target;
            FloatVector factors =
                    FloatVector.fromArray(FLOATS, dimensionScales.values(), dimensionScales.getOffset(0, column));
            FloatVector initial = FloatVector.fromArray(FLOATS, basePartner.values(), basePartner.getOffset(0, column));
            for (int row = 0; row < rowCount; row++) {
                int end = embeddings.getOffset(row, column);
                FloatVector partner = initial;
                int scaleIndex = scaleOffset;
                for (int offset = end - partnerCount * paddedDimension; offset != end; offset += paddedDimension) {
                    partner = FloatVector.fromArray(FLOATS, inputs, offset)
                            .fma(FloatVector.broadcast(FLOATS, scales[scaleIndex++]), partner);
                }
                FloatVector.fromArray(FLOATS, inputs, end)
                        .mul(factors)
                        .fma(partner, FloatVector.fromArray(FLOATS, previous.values(), previous.getOffset(row, lane)))
                        .intoArray(target.values(), target.getOffset(row, lane));
            }
        }
    }

    /**
     * Writes the derivative of the logit by one embedding, which is its partner of all other embeddings times {@code
     * dimensionScales}.
     *
     * @param inputs starts at the first position's embedding
     * @param scales the scale of the embedding's pair with each position; 0 for its own
     */
    public static void computeJacobians(
            Matrix inputs, float[] scales, Matrix dimensionScales, Matrix target, int rowCount, int paddedDimension) {
        float[] source = inputs.values();
        int stride = inputs.stride();
        for (int column = 0; column < paddedDimension; column += LANES) {
            FloatVector factors =
                    FloatVector.fromArray(FLOATS, dimensionScales.values(), dimensionScales.getOffset(0, column));
            for (int row = 0; row < rowCount; row += MatrixMath.TILE_ROWS) {
                FloatVector sum0 = FloatVector.zero(FLOATS);
                FloatVector sum1 = sum0;
                FloatVector sum2 = sum0;
                FloatVector sum3 = sum0;
                int offset = inputs.getOffset(row, column);
                for (int position = 0; position != scales.length; position++, offset += paddedDimension) {
                    FloatVector scale = FloatVector.broadcast(FLOATS, scales[position]);
                    sum0 = FloatVector.fromArray(FLOATS, source, offset).fma(scale, sum0);
                    sum1 = FloatVector.fromArray(FLOATS, source, offset + stride)
                            .fma(scale, sum1);
                    sum2 = FloatVector.fromArray(FLOATS, source, offset + 2 * stride)
                            .fma(scale, sum2);
                    sum3 = FloatVector.fromArray(FLOATS, source, offset + 3 * stride)
                            .fma(scale, sum3);
                }
                sum0.mul(factors).intoArray(target.values(), target.getOffset(row, column));
                sum1.mul(factors).intoArray(target.values(), target.getOffset(row + 1, column));
                sum2.mul(factors).intoArray(target.values(), target.getOffset(row + 2, column));
                sum3.mul(factors).intoArray(target.values(), target.getOffset(row + 3, column));
            }
        }
    }
}
