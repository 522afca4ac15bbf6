package dev.tuvalu.model.learning;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigValueFactory;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.Schema;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Predict-then-learn over a stream of events, with the production training code and a cluster's batching and delay.
 *
 * <p>Events are grouped into steps of one tick by their timestamps. An event is predicted from weights that lack its own
 * step and the two before it. Memory grows with the number of rows, not of events; rows do not expire.
 */
public final class Evaluator implements AutoCloseable {
    private static final int DELAY_STEPS = 2;
    private static final int BATCH_EVENTS = 1_000;

    /** Twice the planned peak rate. Further events of the same tick form another step, as a cluster's backlog does. */
    private static final int MAX_EVENTS_PER_MILLI = 4_000;

    /** Training treats all longer pauses alike. */
    private static final long MAX_PAUSE_MILLIS = Duration.ofDays(1).toMillis();

    private final int objectiveCount;
    private final long stepMillis;
    private final DelayedTrainer trainer;
    private final EventBatch events;
    private QualityMonitor monitor;
    private PredictionRecorder recorder = (_, _) -> {};
    private long step = Long.MIN_VALUE / 2;
    private long stepEventCount;
    private boolean isLearning = true;

    /**
     * Reads the model's and the table's settings from {@code config}.
     *
     * @param tick the cluster's {@code trainer.batch_interval}
     */
    public Evaluator(Schema schema, Config config, Duration tick) {
        objectiveCount = schema.getObjectiveCount();
        stepMillis = Math.max(1, tick.toMillis());
        trainer = new DelayedTrainer(schema, config, DELAY_STEPS);
        events = new EventBatch(schema);
        monitor = new QualityMonitor(objectiveCount);
    }

    /**
     * Returns an evaluator for a mean rate. Small steps use a single shard, because each shard's step has a fixed cost. That
     * changes only the rounding of updates.
     */
    public static Evaluator createForRate(Config config, Duration tick, double eventsPerSecond) {
        boolean hasLargeSteps = eventsPerSecond * tick.toMillis() / 1000 >= BATCH_EVENTS;
        Config sharded = hasLargeSteps ? config : config.withValue("cluster.shards", ConfigValueFactory.fromAnyRef(1));
        return new Evaluator(Schema.fromConfig(sharded), sharded, tick);
    }

    /** Passes each later prediction to {@code recorder}, in event order and at the latest during {@link #finish}. */
    public void setRecorder(PredictionRecorder recorder) {
        this.recorder = recorder;
    }

    /** Adds the reaction to skips to the {@code probabilities} that the recorder is receiving. */
    public float[][] computeScores(float[][] probabilities) {
        return trainer.computeScores(probabilities);
    }

    /**
     * Returns the batch to which the caller then adds exactly one event.
     *
     * @param timestampMillis the event's own time, or {@code 1000 * eventIndex / eventsPerSecond} for a fixed rate; an
     *     event that is older than its predecessor joins the predecessor's step
     */
    public EventBatch startEvent(long timestampMillis) {
        long eventStep = Math.max(step, Math.floorDiv(timestampMillis, stepMillis));
        if (isLearning && (eventStep > step || stepEventCount == MAX_EVENTS_PER_MILLI * stepMillis)) {
            flushEvents();
            trainer.advanceSteps(Math.max(1, eventStep - step));
            trainer.getModel().advanceClock(Math.min(eventStep - step, MAX_PAUSE_MILLIS / stepMillis) * stepMillis);
            step = eventStep;
            stepEventCount = 0;
        } else if (events.getSize() == BATCH_EVENTS) {
            flushEvents();
        }
        stepEventCount++;
        return events;
    }

    /** Adds an event with one ID per feature, in schema order, and the label of a single objective. */
    public void addEvent(long[] ids, boolean positive, long timestampMillis) {
        startEvent(timestampMillis).add(ids, positive);
    }

    /** Predicts the events that are still buffered, and returns each objective's results over all events. */
    public List<Quality> finish() {
        flushEvents();
        return IntStream.range(0, objectiveCount).mapToObj(monitor::getQuality).toList();
    }

    /** Excludes the events so far from later results. */
    public void resetQuality() {
        flushEvents();
        monitor = new QualityMonitor(objectiveCount);
    }

    /** Commits the events so far. All later ones are predicted from that model, and the results cover only those. */
    public void stopLearning() {
        resetQuality();
        trainer.advanceSteps(Long.MAX_VALUE);
        isLearning = false;
    }

    /** Frees the table's off-heap memory. */
    @Override
    public void close() {
        trainer.close();
    }

    private void flushEvents() {
        if (events.getSize() > 0) {
            PredictionRecorder recorders = (probabilities, labels) -> {
                monitor.recordPredictions(probabilities, labels);
                recorder.recordPredictions(probabilities, labels);
            };
            if (isLearning) {
                trainer.trainBatch(events, recorders);
            } else {
                trainer.predictBatch(events, recorders);
            }
            events.clear();
        }
    }
}
