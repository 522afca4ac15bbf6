package dev.tuvalu.model.learning;

import dev.tuvalu.core.data.EventLabels;

/** Receives the predictions that were made before the events were learned. */
@FunctionalInterface
public interface PredictionRecorder {
    /**
     * Receives buffers that the caller reuses.
     *
     * @param probabilities by objective, and by the event's index in {@code labels}
     */
    void recordPredictions(float[][] probabilities, EventLabels labels);
}
