package dev.tuvalu.trainer.worker;

import static java.util.Objects.requireNonNull;

import dev.tuvalu.core.cluster.IngestMethods;
import dev.tuvalu.core.cluster.StreamClient;
import dev.tuvalu.core.proto.EventMessage;
import dev.tuvalu.core.proto.EventRequest;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.Scope;
import dev.tuvalu.model.late.LateLabelLimiter;
import dev.tuvalu.shard.LogPosition;
import dev.tuvalu.trainer.TrainerContext;
import dev.tuvalu.trainer.proto.RestoreState;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns one partition's events into gradients, with a {@link BatchPipeline} per stream of events and one {@link
 * GradientPusher}.
 *
 * <p>A worker keeps nothing that must survive. It starts at the lowest watermark of any shard, and when the watermarks
 * stop matching its ranges it requests its replacement. Two workers of one partition are therefore harmless. Confined to its
 * loop.
 */
public final class Worker {
    private final TrainerContext context;
    private final int partition;
    private final EventLoop loop;
    private final Scope scope;
    private final QualityMetrics quality;
    private final Consumer<Worker> onMismatch;
    private final GradientPusher pusher;
    private final StreamClient<EventRequest, EventMessage> events;
    private final LateLabelLimiter limiter;
    private RestoreState restoreState = RestoreState.getDefaultInstance();
    private @Nullable BatchPipeline pipeline;
    private boolean started;
    private volatile long trainedOffset;

    public Worker(
            TrainerContext context,
            int partition,
            EventLoop loop,
            QualityMetrics quality,
            Consumer<Worker> onMismatch) {
        this.context = context;
        this.partition = partition;
        this.loop = loop;
        this.scope = new Scope(loop);
        this.quality = quality;
        this.onMismatch = onMismatch;
        this.limiter = new LateLabelLimiter(context.getSchema().getObjectiveCount());
        this.pusher = new GradientPusher(context, partition, scope, this::handleProgress, this::requestReplacement);
        this.events = new StreamClient<>(
                scope, context.cluster(), IngestMethods.FOLLOW_EVENTS, this::handleEvents, this::retryEvents);
    }

    public EventLoop getLoop() {
        return loop;
    }

    /** Returns the offset below which every shard has committed the partition's events. Thread-safe. */
    public long getTrainedOffset() {
        return trainedOffset;
    }

    /** Starts the worker, or turns it to the leader and owners of a new placement. Thread-safe. */
    public void applyPlacement() {
        scope.execute(() -> {
            pusher.applyPlacement();
            if (started && !events.getNode().equals(getLeader())) {
                events.resetBackoff();
                followEvents();
            }
        });
    }

    public void stop() {
        scope.cancel();
        pusher.stop();
        events.close();
    }

    /** Runs as a task of its own, because the caller is in the middle of changing the pusher. */
    private void requestReplacement() {
        scope.execute(() -> {
            stop();
            onMismatch.accept(this);
        });
    }

    private void handleProgress() {
        trainedOffset = pusher.getTrainedOffset();
        Optional<LogPosition> endPosition = pusher.getEndPosition();
        if (endPosition.isEmpty()) {
            return;
        }
        quality.observeRestoreState(pusher.getRestoreState());
        if (!restoreState.equals(pusher.getRestoreState())) {
            restoreState = pusher.getRestoreState();
            limiter.clear();
        }
        if (trainedOffset > endPosition.get().offset()) {
            // Another worker has trained the next entries, which may be truncated by now.
            requestReplacement();
        } else if (!started) {
            started = true;
            followEvents();
        } else if (pipeline != null) {
            pipeline.getFeed().reportTrainedOffset(trainedOffset);
            pipeline.advanceBatches();
        }
    }

    private void followEvents() {
        var feed = new EventFeed(
                events,
                getLeader(),
                partition,
                pusher.getEndPosition().orElseThrow().offset(),
                trainedOffset,
                () -> pusher.getBudget().eventWindowBytes());
        pipeline = new BatchPipeline(context, events.getAttempt(), feed, pusher, quality.getMonitor(), limiter);
    }

    private void retryEvents() {
        pipeline = null;
        events.scheduleRetry(this::followEvents);
    }

    private void handleEvents(EventMessage message) {
        requireNonNull(pipeline).getFeed().addMessage(message, scope.getNanos());
        pipeline.advanceBatches();
    }

    private String getLeader() {
        return context.cluster().getView().getPartition(partition).getLeader();
    }
}
