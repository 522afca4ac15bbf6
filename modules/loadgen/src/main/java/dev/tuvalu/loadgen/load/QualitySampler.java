package dev.tuvalu.loadgen.load;

import static dev.tuvalu.workload.Population.AUTHOR;
import static dev.tuvalu.workload.Population.CATEGORY;
import static dev.tuvalu.workload.Population.CLIP;
import static dev.tuvalu.workload.Population.USER;

import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.loadgen.report.PredictionLog;
import dev.tuvalu.workload.Population;
import dev.tuvalu.workload.PreferenceModel;
import dev.tuvalu.workload.TrafficGenerator;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.stream.IntStream;

/** Predict-then-learn on the running cluster: scores sampled events, and only then passes them to the event load. */
final class QualitySampler {
    private static final double MAX_THREAD_RATE = 4_000;
    private static final int MAX_QUEUED_EVENTS = 100_000;

    private final LoadContext context;
    private final PredictionLog predictions = new PredictionLog();
    private final PendingCalls pendingCalls = new PendingCalls();
    private final Queue<Event> scoredEvents = new ArrayBlockingQueue<>(MAX_QUEUED_EVENTS);

    @SuppressWarnings("ArrayRecordComponent")
    private record Event(long[] ids, boolean positive) {}

    QualitySampler(LoadContext context) {
        this.context = context;
    }

    void startLoad(Pacer pacer) {
        // At low event rates the sample must not replace the stream, or exceed it.
        double rate = Math.min(context.settings().aucRate(), context.settings().eventRate() / 10.0);
        pacer.startSchedule("quality", rate, MAX_THREAD_RATE, thread -> {
            TrafficGenerator generator = context.createGenerator("quality-" + thread);
            EventBatch events = WorkloadRequests.createEventBatch();
            RequestFactory requests = context.createFactory("quality-" + thread);
            return (_, dueNanos) -> {
                generator.setElapsedSeconds(context.getElapsedSeconds(dueNanos));
                events.clear();
                generator.addEvents(events, 1);
                long[] ids = IntStream.range(0, Population.FEATURES.size())
                        .mapToLong(feature -> events.getColumn(feature)[0])
                        .toArray();
                scoreEvent(requests, new Event(ids, events.getLabels()[0] == 1), dueNanos);
            };
        });
    }

    /** Moves scored events into {@code events} until it has {@code maxSize}. */
    void addScoredEvents(EventBatch events, int maxSize) {
        Event event;
        while (events.getSize() < maxSize && (event = scoredEvents.poll()) != null) {
            events.add(event.ids(), event.positive());
        }
    }

    String collectPredictions() {
        pendingCalls.waitForOutcomes();
        return predictions.encodePredictions();
    }

    private void scoreEvent(RequestFactory requests, Event event, long dueNanos) {
        long[] ids = event.ids();
        long[][] columns = Arrays.stream(ids).mapToObj(id -> new long[] {id}).toArray(long[][]::new);
        pendingCalls.trackCall(
                context.connection()
                        .scoreCandidates(requests.createScoreRequest(columns).toBuilder()
                                .setIncludePredictions(true)
                                .build()),
                (response, error) -> {
                    if (error == null
                            && scoredEvents.offer(event)
                            && context.interval().contains(dueNanos)) {
                        predictions.addPrediction(
                                response.getPredictions(0),
                                PreferenceModel.computeProbability(ids[USER], ids[CLIP], ids[AUTHOR], ids[CATEGORY]),
                                event.positive());
                    }
                });
    }
}
