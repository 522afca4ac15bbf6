package dev.tuvalu.loadgen.load;

import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.loadgen.BenchSettings;
import dev.tuvalu.loadgen.audit.AuditLedger;
import dev.tuvalu.loadgen.connection.BatchSender;
import dev.tuvalu.loadgen.connection.Calls;
import dev.tuvalu.loadgen.report.LatencyRecorder;
import dev.tuvalu.loadgen.report.LatencySeries;
import dev.tuvalu.workload.Population;
import dev.tuvalu.workload.TrafficGenerator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Sends the event batches. A batch that fails has an infinite latency, and is then resent so that it can be audited.
 */
final class EventLoad {
    private static final double MAX_THREAD_EVENT_RATE = 500_000;
    private static final double MAX_THREAD_BATCH_RATE = 4_000;
    /** Bounds the memory of unacknowledged batches during an outage. Further batches fail without being sent. */
    private static final int MAX_PENDING_EVENTS = 8_000_000;

    private static final int MAX_PENDING_BATCHES = 100_000;

    private final LoadContext context;
    private final BenchSettings settings;
    private final AuditLedger ledger;
    private final FreshnessProbe freshness;
    private final NextSwipeProbe nextSwipe;
    private final QualitySampler quality;
    private final LatencyRecorder latencies;
    private final PendingCalls pendingCalls = new PendingCalls();
    private final LongAdder warmupEventCount = new LongAdder();
    private final double batchRate;
    private final double probeShare;

    EventLoad(
            LoadContext context,
            AuditLedger ledger,
            FreshnessProbe freshness,
            NextSwipeProbe nextSwipe,
            QualitySampler quality) {
        this.nextSwipe = nextSwipe;
        this.context = context;
        this.settings = context.settings();
        this.ledger = ledger;
        this.freshness = freshness;
        this.quality = quality;
        latencies = new LatencyRecorder(context.interval());
        batchRate = (double) settings.eventRate() / settings.batchSize();
        probeShare = Math.min(1, settings.freshnessRate() / batchRate);
    }

    void startLoad(Pacer pacer) {
        double maxThreadRate = Math.min(
                MAX_THREAD_BATCH_RATE, MAX_THREAD_EVENT_RATE / settings.schema().getEventCost() / settings.batchSize());
        pacer.startSchedule("events", batchRate, maxThreadRate, thread -> {
            TrafficGenerator generator = context.createGenerator("events-" + thread);
            EventBatch events = WorkloadRequests.createEventBatch();
            RequestFactory requests = context.createFactory("events-" + thread);
            return (index, dueNanos) -> startBatch(generator, requests, events, index, dueNanos);
        });
    }

    LatencySeries collectLatencies() {
        pendingCalls.waitForOutcomes();
        return latencies.createSeries();
    }

    long getWarmupEventCount() {
        return warmupEventCount.sum();
    }

    private void startBatch(
            TrafficGenerator generator, RequestFactory requests, EventBatch events, long index, long dueNanos) {
        if (pendingCalls.getCount()
                > Math.min(
                        MAX_PENDING_BATCHES,
                        MAX_PENDING_EVENTS / settings.schema().getEventCost() / settings.batchSize())) {
            latencies.recordFailure(dueNanos, LatencyRecorder.NOT_SENT);
            return;
        }
        events.clear();
        generator.setElapsedSeconds(context.getElapsedSeconds(dueNanos));
        Consumer<String> tokenConsumer = _ -> {};
        if ((long) ((index + 1) * probeShare) > (long) (index * probeShare)) {
            generator.addUniqueEvent(events);
            long probeUserId = events.getColumn(Population.USER)[0];
            tokenConsumer = token -> freshness.measureBatch(token, probeUserId);
            tokenConsumer = tokenConsumer.andThen(nextSwipe.prepareSwipe(generator, requests, probeUserId, dueNanos));
        }
        quality.addScoredEvents(events, settings.batchSize());
        generator.addEvents(events, settings.batchSize() - events.getSize());

        if (context.interval().getSecond(dueNanos) < 0) {
            warmupEventCount.add(events.getSize());
        }
        String batchId = settings.runId() + "-" + context.generatorIndex() + "-" + index;
        SendEventsRequest batch = requests.createEventsRequest(batchId, events);
        ledger.countBatch(events);
        ledger.countHistories(batch);
        sendBatch(batch, dueNanos, tokenConsumer);
    }

    private void sendBatch(SendEventsRequest batch, long dueNanos, Consumer<String> tokenConsumer) {
        pendingCalls.trackCall(
                context.connection().sendEvents(batch, latencies.getAttemptCounter(dueNanos)), (token, error) -> {
                    if (error == null) {
                        latencies.recordSuccess(dueNanos, System.nanoTime());
                        tokenConsumer.accept(token);
                    } else {
                        latencies.recordFailure(
                                dueNanos, Calls.getErrorCode(error).name());
                        resendBatch(batch, tokenConsumer);
                    }
                });
    }

    private void resendBatch(SendEventsRequest batch, Consumer<String> tokenConsumer) {
        pendingCalls.trackCall(BatchSender.sendUntilAcknowledged(context.connection(), batch), (token, error) -> {
            if (error == null) {
                tokenConsumer.accept(token);
            } else {
                ledger.recordFailure(
                        "Batch %s was never acknowledged: %s".formatted(batch.getBatchId(), error.getMessage()));
            }
        });
    }
}
