package dev.tuvalu.model.dense;

import static dev.tuvalu.model.math.VectorMath.MAX_LANES;

import dev.tuvalu.model.ModelShape;
import dev.tuvalu.model.math.Matrix;
import dev.tuvalu.model.math.PairMath;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One thread's copy of a network's parameters, in the layouts of the kernels. */
final class PackedNetwork {
    final PairMath pairMath;
    final Matrix hiddenWeights;

    /** By position, one row with a column per objective. */
    final Matrix[] biasScales;

    /** One row with a column per objective. */
    final Matrix globalBiases = Matrix.allocateRow(MAX_LANES);

    /** By objective, the {@code scales} of {@link PairMath}. */
    final float[][] pairScales;

    private final ModelShape shape;
    private @Nullable DenseNetwork network;

    PackedNetwork(ModelShape shape) {
        this.shape = shape;
        pairMath = new PairMath(shape.featureCount(), shape.getPaddedDimension());
        hiddenWeights = Matrix.allocatePacked(shape.getInputCount(), shape.hiddenUnitCount());
        biasScales = new Matrix[shape.featureCount()];
        Arrays.setAll(biasScales, _ -> Matrix.allocateRow(MAX_LANES));
        pairScales = new float[shape.objectiveCount()][shape.featureCount() * (shape.featureCount() + 1)];
    }

    @SuppressWarnings("ReferenceEquality") // Networks are immutable, so the same object has the same weights.
    void setNetwork(DenseNetwork next) {
        if (next == network) {
            return;
        }
        network = next;
        next.getHiddenWeights().copyTo(hiddenWeights, shape.getInputCount(), shape.hiddenUnitCount());
        for (int objective = 0; objective < shape.objectiveCount(); objective++) {
            globalBiases.values()[objective] = next.getGlobalBias(objective);
            pairMath.expandScales(next.getParameters(), shape.getPairScaleOffset(objective, 0), pairScales[objective]);
            int scaleOffset = shape.getBiasScaleOffset(objective);
            for (int position = 0; position < shape.featureCount(); position++) {
                biasScales[position].values()[objective] = next.getParameters()[scaleOffset + position];
            }
        }
    }
}
