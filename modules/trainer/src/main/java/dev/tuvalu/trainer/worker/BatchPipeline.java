package dev.tuvalu.trainer.worker;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.Backoff;
import dev.tuvalu.api.Token;
import dev.tuvalu.core.cluster.ClusterClock;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.FreshnessStage;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.late.LateLabelLimiter;
import dev.tuvalu.model.learning.QualityMonitor;
import dev.tuvalu.model.learning.TrainingBatch;
import dev.tuvalu.shard.LogPosition;
import dev.tuvalu.shard.read.MemoryRowReader;
import dev.tuvalu.shard.read.PeerRowReader;
import dev.tuvalu.shard.read.RowRead;
import dev.tuvalu.trainer.TrainerContext;
import dev.tuvalu.trainer.worker.BatchTicker.Queued;
import dev.tuvalu.trainer.worker.EventFeed.QueuedEntry;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Turns the entries of one {@link EventFeed} into ranges: cut a batch, pull its rows, compute, and wait for the commit.
 *
 * <p>A few batches overlap. Their entries may be provisional, so a range goes to the pusher only once its last entry is
 * committed, and in log order. Whatever is still here when the feed ends is discarded with it. Confined to its scope.
 */
final class BatchPipeline {

    private static final Duration MIN_PULL_RETRY_DELAY = Duration.ofMillis(4);
    private static final Duration MAX_PULL_RETRY_DELAY = Duration.ofMillis(100);

    /** Lets 16 pulls share a disk with 3,000 reads per second. */
    private static final Duration OVERDUE_TIMEOUT_PER_KEY = Duration.ofMillis(6);

    /** The reusable buffers of one batch, and its result. */
    private final class Batch {
        final ModelSettings modelSettings = context.modelSettings();
        final TrainingBatch training = new TrainingBatch(context.getSchema(), modelSettings, limiter);
        final RowRead read = new RowRead(context.getSchema(), training.getKeys(), training.getRows());

        /** The buffers never shrink, so a batch is reused only under the same limit. */
        final BatchSize sizeLimit = maxBatchSize;

        @Nullable
        ComputedRange range;
    }

    private final TrainerContext context;
    private final EventLoop scope;
    private final EventFeed feed;
    private final GradientPusher pusher;
    private final QualityMonitor quality;
    private final LateLabelLimiter limiter;
    private final MemoryRowReader localRowReader;
    private final PeerRowReader rowReader;

    /** Repeats the pulls that have outlasted their timeout, whose dormant rows may take that long at every attempt. */
    private final PeerRowReader overdueRowReader;

    private final BatchTicker ticker = new BatchTicker();
    private final Backoff pullRetryDelays;
    private final EventBatch events;

    private final Deque<Batch> batchesInFlight = new ArrayDeque<>();
    private final Deque<Batch> idleBatches = new ArrayDeque<>();
    private final Timer workerStage;
    private final Timer pullStage;
    private final Timer computeStage;
    private final Counter computedEvents;
    private LogPosition nextPosition;
    private BatchSize maxBatchSize = BatchSize.ZERO;
    private boolean tickScheduled;

    /** Creates a pipeline whose feed starts at the pusher's end offset. */
    BatchPipeline(
            TrainerContext context,
            EventLoop scope,
            EventFeed feed,
            GradientPusher pusher,
            QualityMonitor quality,
            LateLabelLimiter limiter) {
        this.limiter = limiter;
        this.context = context;
        this.scope = scope;
        this.feed = feed;
        this.pusher = pusher;
        this.quality = quality;
        this.nextPosition = pusher.getEndPosition().orElseThrow();
        this.localRowReader = new MemoryRowReader(context.getSchema().shardCount(), context.viewsByShard());
        this.rowReader = context.createRowReader(scope, Duration.ZERO);
        this.overdueRowReader = context.createRowReader(scope, OVERDUE_TIMEOUT_PER_KEY);
        this.pullRetryDelays = new Backoff(MIN_PULL_RETRY_DELAY, MAX_PULL_RETRY_DELAY, scope.getRandom());
        this.events = new EventBatch(context.getSchema());

        this.workerStage = FreshnessStage.WORKER.createTimer(context.getMetrics());
        this.pullStage = FreshnessStage.PULL.createTimer(context.getMetrics());
        this.computeStage = FreshnessStage.COMPUTE.createTimer(context.getMetrics());
        this.computedEvents = Counter.builder("tuvalu.worker.events")
                .description("Events whose gradients were computed, recomputations included")
                .register(context.getMetrics());
    }

    EventFeed getFeed() {
        return feed;
    }

    /** Releases and cuts every batch that is due. Called after each change of the feed or the pusher. */
    void advanceBatches() {
        ClusterClock clock = context.cluster().getClock();
        Duration interval = context.getTickInterval();
        var limit = new BatchSize(
                pusher.getBudget().maxBatchEvents(), pusher.getBudget().maxBatchIds());
        if (!maxBatchSize.equals(limit)
                || idleBatches.size() > pusher.getBudget().maxBatchesInFlight()) {
            maxBatchSize = limit;
            idleBatches.clear();
        }
        releaseBatches();
        while (batchesInFlight.size() < pusher.getBudget().maxBatchesInFlight()
                && !pusher.isFull()
                && ticker.tryCutBatch(clock.getTick(scope.getNanos(), interval), classifyQueue())) {
            cutBatch();
            releaseBatches();
        }
        // A full pusher is checked at each tick too, because a stalled shard stops counting after a time.
        if (!tickScheduled && (ticker.getTick().isPresent() || feed.peekEntry() != null)) {
            tickScheduled = true;
            scope.scheduleAt(clock.getNextTickNanos(scope.getNanos(), interval), () -> {
                tickScheduled = false;
                advanceBatches();
            });
        }
    }

    private Queued classifyQueue() {
        if (feed.hasQueuedRangeStart()) {
            // The next batch cannot grow by waiting for the tick.
            return Queued.FULL_BATCH;
        }
        if (feed.getQueuedSize().eventCount() == 0) {
            return feed.peekEntry() == null ? Queued.NOTHING : Queued.HEARTBEATS;
        }
        return feed.getQueuedSize().reachesLimit(maxBatchSize) ? Queued.FULL_BATCH : Queued.EVENTS;
    }

    /** Takes whole entries, or the next part of one that exceeds {@code maxBatchSize}. */
    private void cutBatch() {
        long startNanos = scope.getNanos();
        LogPosition fromPosition = nextPosition;
        LogPosition endPosition = pusher.findNextWatermark(fromPosition);
        events.clear();
        QueuedEntry first = feed.peekEntry();
        Token predecessors = first == null ? Token.EMPTY : first.predecessors();
        ByteString operation = first == null ? ByteString.EMPTY : first.getOperation();
        for (QueuedEntry queued = feed.peekEntry();
                queued != null && endPosition.isAfter(nextPosition);
                queued = feed.peekEntry()) {
            if (events.getSize() > 0
                    && new BatchSize(events.getSize(), events.countIds())
                            .addSize(queued.size())
                            .exceedsLimit(maxBatchSize)) {
                break;
            }
            if (nextPosition.isAfter(fromPosition) && (queued.startsRange() || !operation.isEmpty())) {
                break;
            }
            if (!takeEvents(queued, endPosition)) {
                break;
            }
            feed.removeEntry();
            if (queued.getEventCount() > 0) {
                workerStage.record(startNanos - queued.arrivalNanos(), TimeUnit.NANOSECONDS);
                context.backlog().recordEventWait(startNanos - queued.arrivalNanos(), startNanos);
            }
        }
        idleBatches.removeIf(idle -> !idle.modelSettings.equals(context.modelSettings()));
        Batch batch = idleBatches.isEmpty() ? new Batch() : idleBatches.pop();
        batch.training.prepareEvents(events);
        batchesInFlight.add(batch);
        var range = new ComputedRange(
                fromPosition, nextPosition, new ArrayList<>(), !operation.isEmpty(), predecessors, ticker.getTick());
        if (range.isOperation()) {
            RowOperations.splitOperation(context.getSchema(), EventEntryCodec.decodeOperation(operation))
                    .forEach(part -> range.parts().add(part.toByteString()));
        }
        if (events.getSize() == 0) {
            batch.range = range;
        } else {
            batch.read.beginPull(batch.training.needsEventCounts(), startNanos);
            // In a task of its own, so that a backlog's pushes leave between its batches.
            scope.execute(() -> pullRows(batch, range));
        }
    }

    /** Adds the entry's next events below {@code endPosition} to the batch, and returns whether they were its last. */
    private boolean takeEvents(QueuedEntry entry, LogPosition endPosition) {
        long offset = nextPosition.offset();
        int fromIndex = nextPosition.eventIndex();
        int toIndex = Comparators.min(
                        endPosition, new LogPosition(offset, maxBatchSize.findPartEnd(entry.batches(), fromIndex)))
                .eventIndex();
        events.addRange(entry.batches(), fromIndex, toIndex);
        boolean isLast = toIndex == entry.getEventCount();
        nextPosition = isLast ? LogPosition.fromOffset(offset + 1) : new LogPosition(offset, toIndex);
        return isLast;
    }

    /**
     * Reads until every shard has responded: a row that cannot be read is never replaced by the default. The minimum
     * versions exclude a copy that is replaying or that has fallen behind its owner.
     */
    private void pullRows(Batch batch, ComputedRange range) {
        pusher.setMinVersions(batch.read);
        localRowReader.readShards(batch.read);
        boolean isOverdue = scope.getNanos() - batch.read.getStartNanos() >= TrainerContext.PULL_TIMEOUT.toNanos();
        PeerRowReader reader = isOverdue ? overdueRowReader : rowReader;
        reader.readShards(batch.read, PeerRowReader.Mode.ANY, _ -> {
            if (batch.read.isComplete()) {
                pullRetryDelays.reset();
                pullStage.record(scope.getNanos() - batch.read.getStartNanos(), TimeUnit.NANOSECONDS);
                computeGradients(batch, range);
                advanceBatches();
            } else {
                scope.schedule(pullRetryDelays.nextDelay(), () -> pullRows(batch, range));
            }
        });
    }

    private void computeGradients(Batch batch, ComputedRange range) {
        long startNanos = scope.getNanos();
        TrainingBatch training = batch.training;
        training.computeGradients(batch.read.getNetwork(context.modelSettings()));
        for (int shard = 0; shard < context.getSchema().shardCount(); shard++) {
            range.parts().add(training.encodeGradients(shard));
        }
        range.parts().add(training.encodeDenseGradient());
        batch.range = range;
        computeStage.record(scope.getNanos() - startNanos, TimeUnit.NANOSECONDS);
        computedEvents.increment(training.getEventCount());
    }

    private void releaseBatches() {
        while (!batchesInFlight.isEmpty()) {
            Batch batch = batchesInFlight.element();
            ComputedRange range = batch.range;
            if (range == null || range.toPosition().isAfter(LogPosition.fromOffset(feed.getCommittedOffset()))) {
                return;
            }
            pusher.addRange(range);
            batch.training.recordPredictions(quality);
            batch.range = null;
            batchesInFlight.remove();
            if (batch.sizeLimit.equals(maxBatchSize)) {
                idleBatches.push(batch);
            }
        }
    }
}
