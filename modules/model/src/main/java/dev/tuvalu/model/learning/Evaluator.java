package dev.tuvalu.model.learning;

import com.typesafe.config.Config;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.Schema;

/**
 * Predict-then-learn over a stream of events, with the production training code and a cluster's batching and delay.
 *
 * <p>Events are grouped into steps of 20 ms by their timestamps. An event is predicted from weights that lack its own
 * step and the two before it. Memory grows with the number of rows, not of events; rows do not expire.
 */
public final class Evaluator implements AutoCloseable {
    private static final int STEP_MILLIS = 20;
    private static final int DELAY_STEPS = 2;
    private static final int BATCH_EVENTS = 1_000;
    /** Twice the planned peak rate. Further events of the same 20 ms form another step, as a cluster's backlog does. */
    private static final int MAX_STEP_EVENTS = 80_000;

    private final DelayedTrainer trainer;
    private final EventBatch events;
    private QualityMonitor monitor = new QualityMonitor();
    private PredictionRecorder recorder = (_, _, _) -> {};
    private long step = Math.floorDiv(Long.MIN_VALUE, STEP_MILLIS);
    private int stepEventCount;

    /** Reads the schema, the model's settings and the table's settings from {@code config}. */
    public Evaluator(Config config) {
        trainer = new DelayedTrainer(config, DELAY_STEPS);
        events = new EventBatch(Schema.fromConfig(config).getFeatureCount());
    }

    /** Passes each later prediction to {@code recorder}, in event order and at the latest during {@link #finish}. */
    public void setRecorder(PredictionRecorder recorder) {
        this.recorder = recorder;
    }

    /**
     * Adds the next event.
     *
     * @param ids one ID per feature, in schema order
     * @param timestampMillis the event's own time, or {@code 1000 * eventIndex / eventsPerSecond} for a fixed rate; an
     *     event that is older than its predecessor joins the predecessor's step
     */
    public void addEvent(long[] ids, boolean positive, long timestampMillis) {
        long eventStep = Math.max(step, Math.floorDiv(timestampMillis, STEP_MILLIS));
        if (eventStep > step || stepEventCount == MAX_STEP_EVENTS) {
            flushEvents();
            trainer.advanceSteps(Math.max(1, eventStep - step));
            step = eventStep;
            stepEventCount = 0;
        }
        events.add(ids, positive);
        stepEventCount++;
        if (events.getSize() == BATCH_EVENTS) {
            flushEvents();
        }
    }

    /** Predicts the events that are still buffered, and returns the results over all events. */
    public Quality finish() {
        flushEvents();
        return monitor.getQuality();
    }

    /** Excludes the events so far from later results. */
    public void resetQuality() {
        flushEvents();
        monitor = new QualityMonitor();
    }

    /** Frees the table's off-heap memory. */
    @Override
    public void close() {
        trainer.close();
    }

    private void flushEvents() {
        if (events.getSize() > 0) {
            trainer.trainBatch(events, (probabilities, labels, count) -> {
                monitor.recordPredictions(probabilities, labels, count);
                recorder.recordPredictions(probabilities, labels, count);
            });
            events.clear();
        }
    }
}
