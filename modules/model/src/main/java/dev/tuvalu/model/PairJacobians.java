package dev.tuvalu.model;

import static dev.tuvalu.model.VectorMath.FLOATS;
import static dev.tuvalu.model.VectorMath.LANES;

import jdk.incubator.vector.FloatVector;

/**
 * Differentiates the factorization machine: an embedding's derivative is the weighted sum of all other embeddings. One
 * pass keeps each event's sums in registers.
 *
 * @param requestColumnCount the columns of the request-side embeddings, which come first
 * @param columnCount the columns of all embeddings
 */
record PairJacobians(int paddedDimension, int requestColumnCount, int columnCount, float sameSideWeight) {
    /** Overwrites the embeddings' columns of {@code jacobians}. Both matrices have the layout of the inputs. */
    void computeJacobians(Matrix inputs, Matrix jacobians, int eventCount) {
        FloatVector weights = FloatVector.broadcast(FLOATS, sameSideWeight);
        FloatVector negatedWeights = weights.neg();
        float[] source = inputs.values();
        float[] target = jacobians.values();
        for (int column = 0; column < paddedDimension; column += LANES) {
            for (int event = 0; event < eventCount; event++) {
                int start = inputs.getRowOffset(event) + column;
                int middle = start + requestColumnCount;
                int end = start + columnCount;
                FloatVector requestSum = FloatVector.zero(FLOATS);
                for (int offset = start; offset != middle; offset += paddedDimension) {
                    requestSum = requestSum.add(FloatVector.fromArray(FLOATS, source, offset));
                }
                FloatVector candidateSum = FloatVector.zero(FLOATS);
                for (int offset = middle; offset != end; offset += paddedDimension) {
                    candidateSum = candidateSum.add(FloatVector.fromArray(FLOATS, source, offset));
                }
                FloatVector requestPartners = requestSum.fma(weights, candidateSum);
                for (int offset = start; offset != middle; offset += paddedDimension) {
                    FloatVector.fromArray(FLOATS, source, offset)
                            .fma(negatedWeights, requestPartners)
                            .intoArray(target, offset);
                }
                FloatVector candidatePartners = candidateSum.fma(weights, requestSum);
                for (int offset = middle; offset != end; offset += paddedDimension) {
                    FloatVector.fromArray(FLOATS, source, offset)
                            .fma(negatedWeights, candidatePartners)
                            .intoArray(target, offset);
                }
            }
        }
    }
}
