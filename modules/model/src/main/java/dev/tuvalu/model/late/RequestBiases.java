package dev.tuvalu.model.late;

import dev.tuvalu.core.data.RowBatch;

/**
 * Measures by how much an event's user and context raise one objective's logit above that of a typical swipe. Positive labels come from the users with
 * high predictions, so without this correction the late events of a clip overstate its mean prediction.
 */
public final class RequestBiases {
    private static final int MEMORY_SWIPES = 1024;

    /** By feature, the scale of a request-side bias, or 0. */
    private float[] scales = new float[0];

    private int biasIndex;
    private int swipeCount;
    private double meanBias;

    RequestBiases() {}

    /** Keeps {@code scalesByFeature}, which is 0 for the candidate's features. {@code indexInRow} is that of the objective's bias. */
    public void setScales(float[] scalesByFeature, int indexInRow) {
        scales = scalesByFeature;
        biasIndex = indexInRow;
    }

    boolean isRequestFeature(int feature) {
        return scales[feature] != 0;
    }

    void addSwipe(TrainedRows batch, int event) {
        swipeCount = Math.min(MEMORY_SWIPES, swipeCount + 1);
        meanBias += (sumBiases(batch, event) - meanBias) / swipeCount;
    }

    /** Returns 0 before the first swipe. */
    double computeExcess(TrainedRows batch, int event) {
        return swipeCount == 0 ? 0 : sumBiases(batch, event) - meanBias;
    }

    private double sumBiases(TrainedRows batch, int event) {
        RowBatch rows = batch.rows();
        double sum = 0;
        for (int feature = 0; feature < batch.getFeatureCount(); feature++) {
            int start = batch.getStart(feature, event);
            int end = isRequestFeature(feature) ? batch.getEnd(feature, event) : start;
            for (int index = start; index != end; index++) {
                int row = batch.indexes().getIndexes()[index];
                int bias = rows.getPresence()[row] ? rows.getWeights()[row * rows.getRowLength() + biasIndex] : 0;
                sum += scales[feature] * bias / (end - start);
            }
        }
        return sum * RowBatch.WEIGHT_UNIT;
    }
}
