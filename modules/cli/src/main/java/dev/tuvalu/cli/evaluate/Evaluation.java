package dev.tuvalu.cli.evaluate;

import dev.tuvalu.core.data.ActionKind;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.EventLabels;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.dataset.Event;
import dev.tuvalu.dataset.sort.SortedEvents;
import dev.tuvalu.model.learning.Evaluator;
import dev.tuvalu.model.learning.QualityMonitor;
import dev.tuvalu.model.learning.UserAuc;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Feeds the events of an input to an {@link Evaluator}, and measures its predictions against the labels that are known at the end. */
public final class Evaluation {
    /**
     * What to measure.
     *
     * @param eventRate events per second, or null to use the timestamps
     * @param holdoutCount the number of last events that are measured and not learned, or 0 to measure and learn all
     * @param userFeature the feature that groups the events of a holdout, or -1
     */
    public record Settings(@Nullable Double eventRate, long holdoutCount, int userFeature) {}

    private final Schema schema;
    private final Settings settings;
    private final Evaluator evaluator;
    private final SortedEvents history;
    private final @Nullable PredictionWriter predictions;
    private final List<ActionKind> actionKinds;
    private final LateLabelJoin lateLabels;
    private final QuantityDetector quantities;
    private final QualityMonitor monitor;
    /** By objective; empty without a holdout. */
    private final List<UserAuc> userAucs;

    /** The measured events that the evaluator has yet to predict. */
    private final Queue<Event> pendingEvents = new ArrayDeque<>();

    private final EventLabels measuredLabels = new EventLabels();
    private long eventIndex;
    private long measuredEventCount;

    public Evaluation(
            Schema schema,
            Settings settings,
            Evaluator evaluator,
            SortedEvents history,
            @Nullable PredictionWriter predictions)
            throws IOException {
        this.schema = schema;
        this.settings = settings;
        this.evaluator = evaluator;
        this.history = history;
        this.predictions = predictions;
        actionKinds = history.getSchema().getActionNames().stream()
                .map(name -> ActionKind.fromAction(name, schema.objectives()))
                .toList();
        lateLabels = new LateLabelJoin(schema, history);
        quantities = new QuantityDetector(schema);
        monitor = new QualityMonitor(schema.getObjectiveCount());
        userAucs = IntStream.range(0, settings.holdoutCount > 0 ? schema.getObjectiveCount() : 0)
                .mapToObj(UserAuc::new)
                .toList();
    }

    /** Returns what the user must be shown about the input. Call it after {@link #evaluateEvents}. */
    public List<String> listNotices() {
        var notices = new ArrayList<>(quantities.listNotices());
        if (lateLabels.getUnmatchedCount() > 0) {
            notices.add(
                    "late labels that are trained but not measured, because no earlier event with the same features has 0 for them: "
                            + lateLabels.getUnmatchedCount());
        }
        return notices;
    }

    /** Returns the number of measured events, which excludes late ones. Call it after {@link #evaluateEvents}. */
    public long getMeasuredEventCount() {
        return measuredEventCount;
    }

    /** Returns the result of each objective. Call it once. */
    public List<ObjectiveResult> evaluateEvents() throws IOException {
        history.forEachEvent("Evaluating", this::addEvent);
        evaluator.finish();
        return IntStream.range(0, schema.getObjectiveCount())
                .mapToObj(objective -> new ObjectiveResult(
                        monitor.getQuality(objective),
                        schema.isAmount(objective) ? schema.getMaxValue(objective) : null,
                        userAucs.isEmpty()
                                ? OptionalDouble.empty()
                                : OptionalDouble.of(userAucs.get(objective).computeMean())))
                .toList();
    }

    private void addEvent(Event event) {
        long firstMeasuredIndex =
                settings.holdoutCount > 0 ? history.getSummary().eventCount() - settings.holdoutCount : 0;
        if (eventIndex == firstMeasuredIndex) {
            if (settings.holdoutCount > 0) {
                evaluator.stopLearning();
            }
            evaluator.setRecorder(this::recordPredictions);
        }
        if (eventIndex >= firstMeasuredIndex) {
            pendingEvents.add(event);
            measuredEventCount += event.getOutcome().details().late() ? 0 : 1;
        }
        EventBatch batch = evaluator.startEvent(
                settings.eventRate == null
                        ? history.getTimestampMillis(event)
                        : (long) (1000 * eventIndex / settings.eventRate));
        event.addToBatch(schema, batch);
        quantities.addLastEvent(batch);
        int actionIndex = event.getOutcome().actionIndex();
        if (actionIndex >= 0) {
            batch.getEventLabels().setActionKind(batch.getSize() - 1, actionKinds.get(actionIndex));
        }
        eventIndex++;
    }

    private void recordPredictions(float[][] probabilities, EventLabels labels) {
        float[][] scores = predictions == null ? probabilities : evaluator.computeScores(probabilities);
        measuredLabels.copyFrom(labels);
        for (int index = 0; index < labels.getSize(); index++) {
            Event event = pendingEvents.remove();
            lateLabels.completeLabels(event, measuredLabels, index);
            if (predictions != null) {
                predictions.writePrediction(event, lateLabels, probabilities, scores, index);
            }
            if (!userAucs.isEmpty() && settings.userFeature >= 0 && event.getIdCount(settings.userFeature) == 1) {
                long user = event.getIds()[event.getIdStart(settings.userFeature)];
                for (int objective = 0; objective < probabilities.length; objective++) {
                    userAucs.get(objective).addEvent(user, probabilities[objective][index], measuredLabels, index);
                }
            }
        }
        monitor.recordPredictions(probabilities, measuredLabels);
    }
}
