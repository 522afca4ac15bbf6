package dev.tuvalu.trainer;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.FreshnessStage;
import dev.tuvalu.model.learning.QualityMonitor;
import dev.tuvalu.model.learning.TrainingBatch;
import dev.tuvalu.shard.PeerRowReader;
import dev.tuvalu.shard.ReadOptions;
import dev.tuvalu.shard.RowRead;
import dev.tuvalu.trainer.EventFetcher.QueuedEntry;
import dev.tuvalu.trainer.GradientPusher.ComputedRange;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Turns one partition's events into gradients: cut a batch, pull its rows, compute, push.
 *
 * <p>A worker keeps nothing that must survive. It starts at the lowest watermark of any shard, and when the watermarks
 * stop matching its ranges it asks to be replaced. Two workers of one partition are therefore harmless. The pulls of a
 * few batches overlap; batches are computed in log order. Confined to its loop.
 */
final class Worker {
    private static final int MAX_BATCHES_IN_FLIGHT = 3;
    private static final int MAX_BATCH_EVENTS = 8192;
    private static final Duration PULL_RETRY_DELAY = Duration.ofMillis(25);

    /** The reusable buffers and the position of one batch. */
    private final class Batch {
        final TrainingBatch training = new TrainingBatch(context.getSchema(), context.modelSettings());
        final RowRead read = new RowRead(context.getSchema(), training.getKeys(), training.getRows());
        long fromOffset;
        long toOffset;
        boolean pulled;
    }

    private final TrainerContext context;
    private final EventLoop loop;
    private final QualityMonitor quality;
    private final Consumer<Worker> onMismatch;
    private final GradientPusher pusher;
    private final EventFetcher fetcher;
    private final PeerRowReader rowReader;
    private final EventBatch events;
    private final Deque<Batch> batchesInFlight = new ArrayDeque<>();
    private final Deque<Batch> idleBatches = new ArrayDeque<>();
    private final Timer workerStage;
    private final Timer pullStage;
    private final Timer computeStage;
    private final Counter computedEvents;
    private long nextOffset = -1;
    private long nextBatchNanos;
    private boolean batchScheduled;
    private boolean stopped;
    private volatile long trainedOffset;

    Worker(
            TrainerContext context,
            int partition,
            EventLoop loop,
            Reachability reachability,
            QualityMonitor quality,
            Consumer<Worker> onMismatch) {
        this.context = context;
        this.loop = loop;
        this.quality = quality;
        this.onMismatch = onMismatch;
        this.pusher = new GradientPusher(
                context, partition, loop, reachability, this::handleProgress, this::requestReplacement);
        Consumer<String> onFetchFailure = leader -> {
            reachability.suspectNode(leader);
            // The entries may be truncated because another worker has trained them; only the watermarks can tell.
            pusher.probeShards();
        };
        this.fetcher = new EventFetcher(
                context.cluster(), partition, loop, onFetchFailure, pusher::getTrainedOffset, this::startBatches);
        this.rowReader = context.createRowReader(loop);
        this.events = new EventBatch(context.getSchema().getFeatureCount());
        this.workerStage = FreshnessStage.WORKER.createTimer(context.getMetrics());
        this.pullStage = FreshnessStage.PULL.createTimer(context.getMetrics());
        this.computeStage = FreshnessStage.COMPUTE.createTimer(context.getMetrics());
        this.computedEvents = Counter.builder("tuvalu.worker.events")
                .description("Events whose gradients were computed, recomputations included")
                .register(context.getMetrics());
        this.nextBatchNanos = loop.getNanos();
    }

    EventLoop getLoop() {
        return loop;
    }

    /** Returns the offset below which every shard has committed the partition's events. Thread-safe. */
    long getTrainedOffset() {
        return trainedOffset;
    }

    /** Starts the worker, or turns it to the leader and owners of a new placement. */
    void applyPlacement() {
        pusher.probeShards();
        fetcher.fetchEntries();
    }

    void stop() {
        stopped = true;
        pusher.stop();
        fetcher.stop();
    }

    private void requestReplacement() {
        stop();
        onMismatch.accept(this);
    }

    private void handleProgress() {
        trainedOffset = pusher.getTrainedOffset();
        if (nextOffset < 0 && !stopped && pusher.getEndOffset().isPresent()) {
            nextOffset = pusher.getEndOffset().getAsLong();
            fetcher.start(nextOffset);
        } else if (nextOffset >= 0 && trainedOffset > nextOffset) {
            requestReplacement();
        }
        startBatches();
    }

    private void startBatches() {
        while (!stopped
                && !batchScheduled
                && fetcher.hasEntries()
                && batchesInFlight.size() < MAX_BATCHES_IN_FLIGHT
                && !pusher.isFull()) {
            if (nextBatchNanos - loop.getNanos() > 0) {
                batchScheduled = true;
                loop.scheduleAt(nextBatchNanos, () -> {
                    batchScheduled = false;
                    startBatches();
                });
            } else {
                startBatch();
            }
        }
    }

    private void startBatch() {
        long startNanos = loop.getNanos();
        Batch batch = idleBatches.isEmpty() ? new Batch() : idleBatches.pop();
        batch.fromOffset = nextOffset;
        long nextWatermark = pusher.findNextWatermark(nextOffset);
        events.clear();
        for (;
                fetcher.hasEntries() && nextOffset < nextWatermark && events.getSize() < MAX_BATCH_EVENTS;
                nextOffset++) {
            QueuedEntry queued = fetcher.removeEntry();
            queued.batches().forEach(events::addAll);
            if (!queued.batches().isEmpty()) {
                workerStage.record(startNanos - queued.arrivalNanos(), TimeUnit.NANOSECONDS);
            }
        }
        batch.toOffset = nextOffset;
        batch.training.prepareEvents(events);
        batch.pulled = events.getSize() == 0;
        batchesInFlight.add(batch);
        if (batch.pulled) {
            computeBatches();
            return;
        }
        // A backlog is worked off without pacing.
        nextBatchNanos = startNanos
                + (fetcher.hasEntries() ? 0 : context.settings().batchInterval().toNanos());
        batch.read.begin(ReadOptions.DEFAULT, true, startNanos);
        pullRows(batch, startNanos);
    }

    /** Reads until every shard has answered: a row that cannot be read is never replaced by the default. */
    private void pullRows(Batch batch, long startNanos) {
        if (stopped) {
            return;
        }
        rowReader.readShards(batch.read, PeerRowReader.Mode.ANY, sawLaggingCopy -> {
            if (!batch.read.isComplete()) {
                loop.schedule(PULL_RETRY_DELAY, () -> pullRows(batch, startNanos));
                return;
            }
            pullStage.record(loop.getNanos() - startNanos, TimeUnit.NANOSECONDS);
            batch.pulled = true;
            computeBatches();
            startBatches();
        });
    }

    private void computeBatches() {
        while (!stopped && !batchesInFlight.isEmpty() && batchesInFlight.getFirst().pulled) {
            Batch batch = batchesInFlight.remove();
            List<ByteString> gradients = batch.training.getEventCount() == 0 ? List.of() : computeGradients(batch);
            pusher.addRange(new ComputedRange(batch.fromOffset, batch.toOffset, gradients, loop.getNanos()));
            idleBatches.push(batch);
        }
    }

    private List<ByteString> computeGradients(Batch batch) {
        long startNanos = loop.getNanos();
        TrainingBatch training = batch.training;
        training.computeGradients(batch.read.getNetwork(context.modelSettings()));
        training.recordPredictions(quality);
        var gradients = new ArrayList<ByteString>();
        for (int shard = 0; shard < context.getSchema().shardCount(); shard++) {
            gradients.add(training.encodeGradients(shard));
        }
        gradients.add(training.encodeDenseGradient());
        computeStage.record(loop.getNanos() - startNanos, TimeUnit.NANOSECONDS);
        computedEvents.increment(training.getEventCount());
        return gradients;
    }
}
