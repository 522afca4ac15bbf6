package dev.tuvalu.model.late;

/**
 * One objective's values for the {@code count} events from index {@code first} of a batch. The methods take an index within the block.
 *
 * @param predictions by index within the batch
 * @param weights 0 where the label is omitted
 * @param weightFactor 1 over the mean weight of a swipe
 * @param lateMask a bit for each late event
 * @param unit the dispersion of the labels; see {@link LabelStatistics}
 */
@SuppressWarnings("ArrayRecordComponent")
public record LabelBlock(
        int first,
        int count,
        float[] predictions,
        float[] labels,
        float[] weights,
        double weightFactor,
        long lateMask,
        double unit) {
    double getPrediction(int event) {
        return predictions[first + event];
    }

    double getWeight(int event) {
        return weights[event] * weightFactor;
    }

    /** Returns 0 for a late event. */
    double getSwipeWeight(int event) {
        return getWeight(event) * (~lateMask >>> event & 1);
    }
}
