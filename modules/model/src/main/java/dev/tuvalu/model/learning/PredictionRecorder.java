package dev.tuvalu.model.learning;

/** Receives the predictions that were made before the events were learned. */
@FunctionalInterface
public interface PredictionRecorder {
    /** Receives the first {@code count} elements of arrays that the caller reuses, in event order. */
    void recordPredictions(float[] probabilities, byte[] labels, int count);
}
