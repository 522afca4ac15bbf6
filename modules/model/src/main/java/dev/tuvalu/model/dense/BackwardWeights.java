package dev.tuvalu.model.dense;

import dev.tuvalu.model.ModelShape;
import dev.tuvalu.model.math.Matrix;
import dev.tuvalu.model.math.VectorMath;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What a {@link BackwardPass} derives once from each network. */
final class BackwardWeights {
    /** Stands for the hidden layer, through which an embedding acts even without pairs. */
    private static final float MIN_PAIR_STRENGTH = 0.01f;

    /** The hidden weights, packed, with a row per unit. */
    final Matrix transposedWeights;

    final PackedNetwork packed;

    /** By position; see {@link #computeDampingFactors}. */
    final float[] dampingFactors;

    private final ModelShape shape;
    private @Nullable DenseNetwork network;

    BackwardWeights(ModelShape shape, PackedNetwork packed) {
        this.packed = packed;
        this.shape = shape;
        transposedWeights = Matrix.allocatePacked(shape.hiddenUnitCount(), shape.getInputCount());
        dampingFactors = new float[shape.featureCount()];
    }

    @SuppressWarnings("ReferenceEquality") // Networks are immutable, so the same object has the same weights.
    void setNetwork(DenseNetwork next) {
        if (next == network) {
            return;
        }
        network = next;
        next.getHiddenWeights().transposeTo(transposedWeights, shape.getInputCount(), shape.hiddenUnitCount());
        computeDampingFactors();
    }

    /**
     * {@code Damping} gives every embedding an equal share of an error, so useless features would slow the others. The
     * factors make each share proportional to the sum of the feature's squared pair scales, and keep the shares' total.
     */
    private void computeDampingFactors() {
        float[] strengths = dampingFactors;
        Arrays.fill(strengths, MIN_PAIR_STRENGTH);
        float totalStrength = 0;
        for (int position = 0; position < strengths.length; position++) {
            int offset = position * (strengths.length + 1);
            for (float[] scales : packed.pairScales) {
                strengths[position] += VectorMath.computeDotProduct(scales, offset, scales, offset, strengths.length);
            }
            totalStrength += strengths[position];
        }
        for (int position = 0; position < strengths.length; position++) {
            dampingFactors[position] = totalStrength / (strengths.length * strengths[position]);
        }
    }
}
