package dev.tuvalu.trainer.worker;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.Backoff;
import dev.tuvalu.api.Token;
import dev.tuvalu.core.cluster.ClusterClock;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.FreshnessStage;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.learning.PredictionRecorder;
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
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Turns the entries of one {@link EventFeed} into ranges: cut a batch, pull its rows, compute, and wait for the commit.
 *
 * <p>A few batches overlap. Their entries may be provisional, so a range goes to the pusher only once its last entry is
 * committed, and in log order. Whatever is still here when the feed ends is discarded with it. Confined to its scope, except that
 * {@link #runStage} may pass one batch to another loop.
 */
final class BatchPipeline {

    private static final Duration MIN_PULL_RETRY_DELAY = Duration.ofMillis(4);
    private static final Duration MAX_PULL_RETRY_DELAY = Duration.ofMillis(100);

    /** Lets 16 pulls share a disk with 3,000 reads per second. */
    private static final Duration OVERDUE_TIMEOUT_PER_KEY = Duration.ofMillis(6);

    /** The reusable buffers of one batch, and its result. */
    private final class Batch {
        final Schema batchSchema = schema;
        final ModelSettings modelSettings = context.modelSettings();
        final EventBatch events = new EventBatch(schema);
        final TrainingBatch training = new TrainingBatch(schema, modelSettings);
        final RowRead read = new RowRead(schema, training.getKeys(), training.getRows());

        /** The buffers never shrink, so a batch is reused only under the same limit. */
        final BatchSize sizeLimit = maxBatchSize;

        List<Integer> omittedShards = List.of();

        @Nullable
        ComputedRange range;
    }

    private final TrainerContext context;
    private final EventLoop scope;
    private final EventFeed feed;
    private final GradientPusher pusher;
    private final PredictionRecorder quality;
    private final MemoryRowReader localRowReader;
    private final PeerRowReader rowReader;

    /** Repeats the pulls that have outlasted their timeout, whose dormant rows may take that long at every attempt. */
    private final PeerRowReader overdueRowReader;

    private final BatchTicker ticker = new BatchTicker();
    private final Backoff pullRetryDelays;

    private final Deque<Batch> batchesInFlight = new ArrayDeque<>();
    private final Deque<Batch> idleBatches = new ArrayDeque<>();
    private final Timer workerStage;
    private final Timer pullStage;
    private final Timer computeStage;
    private final Counter computedEvents;
    private Schema schema;

    private LogPosition nextPosition;
    private BatchSize maxBatchSize = BatchSize.ZERO;
    private boolean tickScheduled;

    /** Creates a pipeline whose feed starts at the pusher's end offset. */
    BatchPipeline(
            TrainerContext context,
            EventLoop scope,
            EventFeed feed,
            GradientPusher pusher,
            PredictionRecorder quality) {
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
        this.schema = context.getSchema();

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
        schema = context.getSchema();
        releaseBatches();
        while (batchesInFlight.size() < pusher.getBudget().maxBatchesInFlight()
                && !pusher.isFull()
                && canRead(feed.peekEntry())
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

    /** An entry of a later schema waits for the placement that has that schema. */
    private boolean canRead(@Nullable QueuedEntry entry) {
        return entry == null || Iterables.all(entry.batches(), schema::canRead);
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
        idleBatches.removeIf(
                idle -> !idle.batchSchema.equals(schema) || !idle.modelSettings.equals(context.modelSettings()));
        Batch batch = idleBatches.isEmpty() ? new Batch() : idleBatches.pop();
        EventBatch events = batch.events;
        events.clear();
        QueuedEntry first = feed.peekEntry();
        Token predecessors = first == null ? Token.EMPTY : first.predecessors();
        ByteString operation = first == null ? ByteString.EMPTY : first.getOperation();
        boolean isAlone = first != null && first.endsRange();
        batch.omittedShards = first == null ? List.of() : first.getOmittedShards();
        for (QueuedEntry queued = feed.peekEntry();
                queued != null && endPosition.isAfter(nextPosition) && canRead(queued);
                queued = feed.peekEntry()) {
            if (events.getSize() > 0
                    && new BatchSize(events.getSize(), events.countIds())
                            .addSize(queued.size())
                            .exceedsLimit(maxBatchSize)) {
                break;
            }
            if (nextPosition.isAfter(fromPosition) && (queued.startsRange() || isAlone)) {
                break;
            }
            if (!takeEvents(queued, endPosition, events)) {
                break;
            }
            feed.removeEntry();
            if (queued.getEventCount() > 0) {
                workerStage.record(startNanos - queued.arrivalNanos(), TimeUnit.NANOSECONDS);
                context.backlog().recordWait(startNanos, startNanos - queued.arrivalNanos());
            }
        }
        batchesInFlight.add(batch);
        var range = new ComputedRange(
                fromPosition,
                nextPosition,
                new ArrayList<>(),
                !operation.isEmpty(),
                predecessors,
                ticker.getTick(),
                schema.getFieldCount());
        if (range.isOperation()) {
            RowOperations.splitOperation(context.getSchema(), EventEntryCodec.decodeOperation(operation))
                    .forEach(part -> range.parts().add(part.toByteString()));
        }
        if (events.getSize() == 0) {
            batch.training.prepareEvents(events);
            batch.range = range;
        } else {
            Runnable prepareBatch = () -> {
                batch.training.prepareEvents(events);
                batch.read.beginPull(startNanos);
            };
            // In a task of its own, so that a backlog's pushes leave between its batches.
            scope.execute(() -> runStage(prepareBatch, () -> pullRows(batch, range)));
        }
    }

    /** Adds the entry's next events below {@code endPosition} to the batch, and returns whether they were its last. */
    private boolean takeEvents(QueuedEntry entry, LogPosition endPosition, EventBatch events) {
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
                runStage(() -> computeGradients(batch, range), () -> {
                    batch.range = range;
                    advanceBatches();
                });
            } else {
                scope.schedule(pullRetryDelays.nextDelay(), () -> pullRows(batch, range));
            }
        });
    }

    /**
     * Runs {@code stage}, which accesses only one batch, and then {@code onFinished} in the scope. While several batches are
     * uncomputed, the stage runs on any free model loop, so that a backlog is not limited to one core per partition.
     */
    private void runStage(Runnable stage, Runnable onFinished) {
        if (batchesInFlight.stream().filter(batch -> batch.range == null).count() == 1) {
            stage.run();
            onFinished.run();
            return;
        }
        context.stageQueue().submitStage(() -> {
            stage.run();
            scope.execute(onFinished);
        });
    }

    private void computeGradients(Batch batch, ComputedRange range) {
        long startNanos = scope.getNanos();
        TrainingBatch training = batch.training;
        training.computeGradients(batch.read.getNetwork(batch.modelSettings));
        for (int shard = 0; shard < context.getSchema().shardCount(); shard++) {
            range.parts().add(training.encodeGradients(shard));
        }
        range.parts().add(training.encodeDenseGradient());
        batch.omittedShards.forEach(shard -> range.parts().set(shard, ByteString.EMPTY));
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
