package dev.tuvalu.model.row;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;

/**
 * One byte per feature, from which {@link RowOptimizer} derives the initial embedding of each ID.
 *
 * <p>Embeddings decay toward their initial values, so a feature must keep its seed for the life of the model, also when
 * a restore changes its ID. The seeds are therefore part of the {@code DenseNetwork}, and workers pass them on to the
 * sparse shards' owners with each push.
 */
public final class EmbeddingSeeds {
    private EmbeddingSeeds() {}

    /** Returns the seeds of a new model, which are the features' IDs. */
    public static ByteString createInitial(int featureCount) {
        var seeds = new byte[featureCount];
        for (int feature = 0; feature < featureCount; feature++) {
            seeds[feature] = (byte) feature;
        }
        return ByteString.copyFrom(seeds);
    }

    /**
     * Moves each seed to its feature's new ID. Further features get the seeds that remain, so that all are distinct.
     *
     * @param targetFeatures the new ID of each feature of {@code sourceSeeds}
     */
    public static ByteString convertSeeds(ByteString sourceSeeds, int[] targetFeatures, int featureCount) {
        var seeds = new byte[featureCount];
        for (int feature = 0; feature < targetFeatures.length; feature++) {
            seeds[targetFeatures[feature]] = sourceSeeds.byteAt(feature);
        }
        int nextSeed = targetFeatures.length;
        for (int feature = 0; feature < featureCount; feature++) {
            if (!Ints.contains(targetFeatures, feature)) {
                seeds[feature] = (byte) nextSeed++;
            }
        }
        return ByteString.copyFrom(seeds);
    }
}
