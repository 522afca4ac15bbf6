package dev.tuvalu.ingest.partition;

import static java.util.Objects.requireNonNull;

import dev.tuvalu.api.Backoff;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.FingerprintPage;
import dev.tuvalu.api.v1.ReadFingerprintsRequest;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.proto.EventMessage;
import dev.tuvalu.core.proto.EventRequest;
import dev.tuvalu.core.proto.WriterState;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.runtime.MessageStream;
import dev.tuvalu.core.runtime.Scope;
import dev.tuvalu.core.runtime.StreamListener;
import dev.tuvalu.ingest.clock.LeaderClock;
import dev.tuvalu.ingest.proto.AppendBatchRequest;
import dev.tuvalu.ingest.proto.AppendBatchResponse;
import dev.tuvalu.ingest.proto.ReadStateRequest;
import dev.tuvalu.ingest.proto.ReadStateResponse;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's role in one partition. Only {@link #getProgress} and {@link #getLoop} may be called from other threads.
 *
 * <ul>
 *   <li>UNASSIGNED to RECOVERING: the placement names this node. A new epoch restarts the recovery.
 *   <li>RECOVERING to LEADING: the recovery succeeds and the first entry commits.
 *   <li>RECOVERING or LEADING to RECOVERING: the recovery or an append fails; the next attempt follows a backoff.
 *   <li>Any state to UNASSIGNED: the placement names another node, which the {@link PartitionStandby} then follows.
 * </ul>
 */
public final class Partition {
    private static final Logger LOGGER = LoggerFactory.getLogger(Partition.class);
    private static final Duration MIN_BACKOFF = Duration.ofMillis(20);
    private static final Duration MAX_BACKOFF = Duration.ofMillis(640);

    public enum State {
        UNASSIGNED,
        RECOVERING,
        LEADING
    }

    /**
     * A snapshot for other threads.
     *
     * @param backlogBytes as of this node's last commit in the current epoch; empty before the first
     * @param advancedAtNanos the time of the last progress with the storage
     */
    public record Progress(
            State state,
            long offset,
            OptionalLong backlogBytes,
            long backlogAgeNanos,
            long fingerprintCount,
            long advancedAtNanos) {}

    private final PartitionContext context;
    private final EventLoop loop;
    private final EventServer eventServer;
    private final PartitionStandby standby;
    private final BacklogAge backlogAge = new BacklogAge();
    private long epoch;
    private long repairTimestamp;
    /** The latest failure since the last commit, or the empty string. */
    private volatile String takeoverError = "";

    private @Nullable CompletableFuture<PartitionRecovery.Result> recovery;
    private @Nullable PartitionLeader leader;
    private final Backoff backoff;
    private Scope attempt;
    private int failureCount;
    private volatile boolean hasLostFingerprints;
    private volatile @Nullable LeaderClock leaderClock;
    private volatile Progress progress = new Progress(State.UNASSIGNED, 0, OptionalLong.empty(), 0, 0, 0);

    public Partition(PartitionContext context, Cluster cluster) {
        this.context = context;
        this.loop = context.loop();
        this.backoff = new Backoff(MIN_BACKOFF, MAX_BACKOFF, loop.getRandom());
        this.attempt = new Scope(loop);
        this.eventServer = new EventServer(context);
        this.standby = new PartitionStandby(context, cluster, eventServer.getWindow());
    }

    public EventLoop getLoop() {
        return loop;
    }

    public Progress getProgress() {
        return progress;
    }

    /** Returns whether this node leads the partition, and the other leaders have confirmed that. Thread-safe. */
    public boolean isReady() {
        return progress.state() == State.LEADING && requireNonNull(leaderClock).isReady();
    }

    /** Returns whether this node leads the partition, and the {@link RepairGuard} refuses new batches. Thread-safe. */
    public boolean hasLostFingerprints() {
        return hasLostFingerprints && progress.state() == State.LEADING;
    }

    /** Thread-safe. */
    public WriterState describeWriter() {
        return WriterState.newBuilder()
                .setIndex(context.partition())
                .setActive(progress.state() == State.LEADING)
                .setError(takeoverError)
                .build();
    }

    public void assignLeadership(long assignedEpoch) {
        if (progress.state() == State.UNASSIGNED || assignedEpoch != epoch) {
            stopAttempt();
            epoch = assignedEpoch;
            resetBackoff();
            resetProgress(State.RECOVERING);
            startRecovery();
        }
    }

    public void followLeader(String otherLeader) {
        if (progress.state() != State.UNASSIGNED) {
            stopAttempt();
            resetProgress(State.UNASSIGNED);
        }
        standby.followLeader(otherLeader);
    }

    /** Thread-safe. */
    public boolean isLoadingStandby() {
        return progress.state() == State.UNASSIGNED && standby.isLoading();
    }

    public CompletableFuture<ReadStateResponse> readState(ReadStateRequest request) {
        return callLeader(currentLeader -> new LoopFutures(loop)
                .mapValue(CompletableFuture.completedFuture(request), currentLeader.getState()::readForStandby));
    }

    /** See {@code FingerprintEditor.READ_COPY}. */
    public CompletableFuture<ReadStateResponse> readCopy(ReadStateRequest request) {
        return Optional.ofNullable(leader)
                .map(PartitionLeader::getState)
                .or(standby::findCompleteState)
                .map(state -> CompletableFuture.completedFuture(state.readForRepair(request.getFirstSegment())))
                .orElseGet(() -> CompletableFuture.failedFuture(createNotLeaderError()));
    }

    public CompletableFuture<AppendBatchResponse> appendBatch(AppendBatchRequest request) {
        return callLeader(currentLeader -> RepairGuard.appendBatch(currentLeader, repairTimestamp, request));
    }

    public CompletableFuture<Long> readHead(boolean isUrgent) {
        return callLeader(currentLeader -> currentLeader.readHead(isUrgent));
    }

    /** The head proves that no other leader has changed an offset before this call. */
    public CompletableFuture<SourceList> listSources() {
        return callLeader(currentLeader -> currentLeader
                .readHead(true)
                .thenApply(_ -> currentLeader.getState().listSources())
                .thenApply(list -> repairTimestamp == 0
                        ? list
                        : list.toBuilder().clearExhaustive().build()));
    }

    /** The head follows every entry that a shard has trained. */
    public CompletableFuture<SourceList> listSourcesAt(long offset) {
        return callLeader(currentLeader -> new LoopFutures(loop)
                .mapValue(
                        currentLeader.readHead(true),
                        _ -> currentLeader.getSourceHistory().listSourcesAt(offset)));
    }

    /** Committed entries never change, so a deposed leader's page is valid too. */
    public CompletableFuture<FingerprintPage> readFingerprints(ReadFingerprintsRequest request) {
        return callLeader(currentLeader -> new LoopFutures(loop)
                .mapValue(
                        CompletableFuture.completedFuture(request),
                        _ -> currentLeader
                                .getFingerprintHistory()
                                .readPage(request.getAtOffset(), request.getFirstSegment())
                                .setUnixMillis(loop.getUnixMillis())
                                .build()));
    }

    /** Accepts a worker's stream, also while recovering. Thread-safe. */
    public StreamListener<EventRequest> acceptWorker(EventRequest first, MessageStream<EventMessage> stream) {
        var subscriber = new EventServer.Subscriber(stream, first.getFromOffset());
        Consumer<EventRequest> handleRequest = request -> {
            if (leader != null) {
                leader.getState().backlog().recordTrainedOffset(request.getTrainedOffset());
                if (progress.state() == State.LEADING) {
                    recordCommit(leader.getState());
                }
            }
            eventServer.addCredit(subscriber, request.getCreditBytes());
        };
        loop.execute(() -> {
            if (progress.state() == State.UNASSIGNED) {
                stream.close("the node does not lead partition=" + context.partition());
            } else {
                eventServer.addSubscriber(subscriber);
                handleRequest.accept(first);
            }
        });
        return StreamListener.runOnLoop(loop, handleRequest, _ -> eventServer.removeSubscriber(subscriber));
    }

    /** Returns a committed end of the log that is at least {@code offset}, or else the head. */
    public CompletableFuture<Long> confirmOffset(long offset) {
        return callLeader(currentLeader -> {
            long endOffset = currentLeader.getState().getEndOffset();
            return offset <= endOffset ? CompletableFuture.completedFuture(endOffset) : currentLeader.readHead(true);
        });
    }

    /** Runs the operation now, or when the current recovery ends. */
    private <T> CompletableFuture<T> callLeader(Function<PartitionLeader, CompletableFuture<T>> operation) {
        if (leader != null) {
            return operation.apply(leader);
        }
        if (recovery == null) {
            return CompletableFuture.failedFuture(createNotLeaderError());
        }
        var result = new CompletableFuture<T>();
        loop.onComplete(
                recovery,
                _ -> loop.onComplete(callLeader(operation), result::complete, result::completeExceptionally),
                _ -> result.completeExceptionally(createNotLeaderError()));
        return result;
    }

    private void startRecovery() {
        // Repeated attempts that each read a little and then fail must not look like progress.
        boolean reportsProgress = failureCount <= 1;
        standby.stopPolling();
        recovery = PartitionRecovery.recoverPartition(context, epoch, eventServer, standby.findCompleteState(), () -> {
            if (reportsProgress) {
                publishRecovery(loop.getNanos());
            }
        });
        attempt.onComplete(recovery, this::startLeading, this::scheduleRetry);
    }

    private void startLeading(PartitionRecovery.Result recovered) {
        LOGGER.info(
                "Leading partition={}: epoch={}, offset={}, fingerprintCount={}",
                context.partition(),
                epoch,
                recovered.state().getEndOffset(),
                recovered.state().fingerprints().getSize());
        recovery = null;
        standby.discardState();
        repairTimestamp = recovered.writer().getRepairTimestamp();
        leader = new PartitionLeader(
                context, attempt, recovered, eventServer, () -> recordCommit(recovered.state()), this::scheduleRetry);
        leaderClock = leader.getClock();
    }

    private void recordCommit(CommittedState state) {
        takeoverError = "";
        hasLostFingerprints = state.fingerprints().hasLostFingerprints();
        resetBackoff();
        progress = new Progress(
                State.LEADING,
                state.getEndOffset(),
                OptionalLong.of(state.backlog().getSizeBytes()),
                backlogAge.updateAgeNanos(state.backlog(), loop.getNanos()),
                state.fingerprints().getSize(),
                loop.getNanos());
    }

    private void scheduleRetry(Throwable error) {
        LOGGER.warn("Taking over partition={} again at epoch={}: {}", context.partition(), epoch, error.getMessage());
        takeoverError = String.valueOf(error.getMessage());
        stopAttempt();
        publishRecovery(progress.advancedAtNanos());
        failureCount++;
        attempt.schedule(backoff.nextDelay(), this::startRecovery);
    }

    private void resetBackoff() {
        backoff.reset();
        failureCount = 0;
    }

    private void stopAttempt() {
        attempt.cancel();
        attempt = new Scope(loop);
        if (recovery != null) {
            recovery.completeExceptionally(createNotLeaderError());
            recovery = null;
        }
        if (leader != null) {
            leader.stop(createNotLeaderError());
            standby.adoptState(leader.getState());
            leader = null;
        }
        eventServer.reset();
    }

    private void resetProgress(State state) {
        takeoverError = "";
        progress = new Progress(state, 0, OptionalLong.empty(), 0, 0, loop.getNanos());
    }

    private void publishRecovery(long advancedAtNanos) {
        progress = new Progress(
                State.RECOVERING,
                progress.offset(),
                progress.backlogBytes(),
                progress.backlogAgeNanos(),
                0,
                advancedAtNanos);
    }

    private TuvaluException createNotLeaderError() {
        return new TuvaluException(
                ErrorCode.UNAVAILABLE,
                "The node does not lead partition=" + context.partition()
                        + (takeoverError.isEmpty() ? "" : ": " + takeoverError));
    }
}
