package dev.tuvalu.model.learning;

import dev.tuvalu.core.data.EventLabels;
import java.util.Arrays;

/** Measures the predictions of each objective against their labels, in constant memory. Thread-safe. */
public final class QualityMonitor implements PredictionRecorder {
    private final long windowEvents;
    private final QualityHistogram[] histograms;

    /** Creates a monitor of all events. */
    public QualityMonitor(int objectiveCount) {
        this(objectiveCount, Long.MAX_VALUE);
    }

    /** Creates a monitor of recent events: the weight of earlier events halves after each {@code windowEvents}. */
    public QualityMonitor(int objectiveCount, long windowEvents) {
        this.windowEvents = windowEvents;
        histograms = new QualityHistogram[objectiveCount];
        clear();
    }

    @Override
    public synchronized void recordPredictions(float[][] probabilities, EventLabels labels) {
        for (int objective = 0; objective < histograms.length; objective++) {
            histograms[objective].recordPredictions(objective, probabilities[objective], labels);
        }
    }

    /** Forgets every recorded event. */
    public synchronized void clear() {
        Arrays.setAll(histograms, _ -> new QualityHistogram(windowEvents));
    }

    /** Returns the weighted results, with the number of all events that had a label for {@code objective}. */
    public synchronized Quality getQuality(int objective) {
        return histograms[objective].getQuality();
    }
}
