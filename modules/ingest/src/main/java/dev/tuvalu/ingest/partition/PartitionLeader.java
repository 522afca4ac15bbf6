package dev.tuvalu.ingest.partition;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.runtime.Scope;
import dev.tuvalu.core.runtime.Timing;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.ingest.BatchEncoder;
import dev.tuvalu.ingest.clock.LeaderClock;
import dev.tuvalu.ingest.deduplication.FingerprintCheckpointer;
import dev.tuvalu.ingest.deduplication.FingerprintHistory;
import dev.tuvalu.ingest.deduplication.FingerprintRestores;
import dev.tuvalu.ingest.proto.AppendBatchRequest;
import dev.tuvalu.ingest.proto.AppendBatchResponse;
import dev.tuvalu.ingest.source.FenceDelays;
import dev.tuvalu.ingest.source.SourceFences;
import dev.tuvalu.ingest.source.SourceHistory;
import dev.tuvalu.log.LogWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One leadership of a partition, from a completed recovery until the first failed append or {@link #stop}.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A batch is appended only if it passes the {@link DuplicateDetector}, its {@link RequestDeadlines deadline}, the {@link
 *       SourceFences} and the {@link PartitionBudgets}, in that order.
 *   <li>A source's offset is compared only while no pending batch changes it.
 *   <li>A batch and its duplicates are acknowledged only after its commit, and with events only once the {@link LeaderClock} has passed its time.
 *   <li>A head, the absence of a batch, or the offsets in a refusal, are returned only after the commit of an append that began after the request.
 *   <li>Events are truncated only below both the trained offset and the checkpoint's offset.
 * </ul>
 */
public final class PartitionLeader {
    /** A lower bound of the time from the fence of {@code tuvalu recover} until the end of its repair. */
    private static final Duration MIN_REPAIR_DURATION = Duration.ofSeconds(1);

    public static final AppendBatchResponse EXPIRED_RESPONSE =
            AppendBatchResponse.newBuilder().setExpired(true).build();

    private static final AppendBatchResponse FENCED_RESPONSE =
            AppendBatchResponse.newBuilder().setFenced(true).build();

    private final PartitionContext context;
    /** Cancelled by the partition before it calls {@link #stop}. */
    private final Scope scope;

    private final LogWriter writer;
    private final CommittedState state;
    private final UncommittedBatches uncommitted = new UncommittedBatches();
    private final AppendWindow appendWindow = new AppendWindow();
    private final DuplicateDetector duplicates;
    private final PartitionBudgets budgets;
    private final SourceFences fences;
    private final FenceDelays fenceDelays;
    private final SourceHistory sourceHistory;
    private final FingerprintHistory fingerprintHistory;
    private final FingerprintCheckpointer checkpointer;
    private final DeletionCompleter deletionCompleter;
    private final EventServer eventServer;
    private final LeaderClock leaderClock;
    private final AppendClock appendClock;
    private final Runnable onCommit;
    private final Consumer<Throwable> onFailure;

    private final ArrayDeque<StoredBatch> queuedBatches = new ArrayDeque<>();
    /** The result of the head requests that wait for the next append to begin. */
    private @Nullable CompletableFuture<Long> requestedHead;

    private long queuedEventCount;
    private long lastAppendNanos;
    /** The start of the latest committed append, or of this leadership. */
    private long provedAtNanos;

    private boolean headIsUrgent;
    private boolean flushScheduled;

    PartitionLeader(
            PartitionContext context,
            Scope scope,
            PartitionRecovery.Result recovered,
            EventServer eventServer,
            Runnable onCommit,
            Consumer<Throwable> onFailure) {
        this.context = context;
        this.scope = scope;
        this.writer = recovered.writer();
        this.state = recovered.state();
        this.fences = new SourceFences(state.getEndOffset(), context.schema());
        this.fenceDelays = new FenceDelays(scope);
        this.sourceHistory = new SourceHistory(
                state.sources(), state.getEndOffset(), context.settings().maxPartitionBacklogBytes(), scope.getNanos());
        this.fingerprintHistory = new FingerprintHistory(
                state.fingerprints(),
                state.getEndOffset(),
                context.settings().getFingerprintHistoryBytes(),
                scope.getNanos());
        this.duplicates = new DuplicateDetector(state, uncommitted);
        this.budgets = new PartitionBudgets(context, state, uncommitted);
        this.checkpointer = new FingerprintCheckpointer(context, scope, state, recovered.checkpointOffset());
        this.deletionCompleter = new DeletionCompleter(context, scope, state, this::appendBatch);
        this.leaderClock = new LeaderClock(
                context.clockExchange(),
                scope,
                context.partition(),
                state.getEndOffset(),
                state.latestAppendTime().get(),
                writer.getRepairTimestamp());
        this.appendClock = new AppendClock(context.clock(), leaderClock);
        this.eventServer = eventServer;
        this.onCommit = onCommit;
        this.onFailure = onFailure;
        this.lastAppendNanos = scope.getNanos() - Timing.MAX_HEARTBEAT_INTERVAL.toNanos();
        this.provedAtNanos = scope.getNanos();
        scope.execute(this::sendHeartbeats);
    }

    CommittedState getState() {
        return state;
    }

    LeaderClock getClock() {
        return leaderClock;
    }

    SourceHistory getSourceHistory() {
        return sourceHistory;
    }

    FingerprintHistory getFingerprintHistory() {
        return fingerprintHistory;
    }

    /** Returns an exclusive offset that covers the batch, or its original, once that is committed. */
    CompletableFuture<AppendBatchResponse> appendBatch(AppendBatchRequest request) {
        if (request.getBatch().getLabels().isEmpty()) {
            return commitBatch(request);
        }
        if (leaderClock.isAwaitingConfirmation()) {
            return leaderClock.awaitConfirmation().thenCompose(_ -> appendBatch(request));
        }
        return commitBatch(request).thenCompose(this::awaitAppendTime);
    }

    /** The time of a duplicate's original is unknown, so every response waits for the latest committed one. */
    private CompletableFuture<AppendBatchResponse> awaitAppendTime(AppendBatchResponse response) {
        long time = state.latestAppendTime().get();
        return leaderClock.hasPassed(time)
                ? CompletableFuture.completedFuture(response)
                : leaderClock.awaitTime(time).thenApply(_ -> response);
    }

    private CompletableFuture<AppendBatchResponse> commitBatch(AppendBatchRequest request) {
        StoredBatch batch = request.getBatch();
        CompletableFuture<?> offsetChange = findOffsetChange(request);
        if (offsetChange != null) {
            return offsetChange.thenCompose(_ -> commitBatch(request));
        }
        CompletableFuture<AppendBatchResponse> original = duplicates.findOriginal(request);
        if (original != null) {
            return acknowledgeDuplicate(batch, original);
        }
        if (context.deadlines().isExpired(request)) {
            return CompletableFuture.completedFuture(EXPIRED_RESPONSE);
        }
        // No barrier of this cluster exceeds the log's end, so such an offset says nothing about this log's fences.
        if (request.getInvalid() || request.getObservedOffset() > state.getEndOffset()) {
            return confirmLeadership(CompletableFuture.completedFuture(FENCED_RESPONSE));
        }
        if (fences.isFenced(request)) {
            fenceDelays.recordRefusal(request);
            return CompletableFuture.completedFuture(FENCED_RESPONSE);
        }
        CompletableFuture<Void> delay = fenceDelays.admitRequest(request);
        if (delay != null) {
            return delay.thenCompose(_ -> commitBatch(request));
        }
        TuvaluException mismatch = state.sources().checkOffsets(request.getExpectedSourcesList());
        if (mismatch != null) {
            return confirmLeadership(CompletableFuture.failedFuture(mismatch));
        }
        TuvaluException refusal = budgets.admitBatch(batch);
        return refusal == null ? queueBatch(request) : CompletableFuture.failedFuture(refusal);
    }

    /** Returns an offset above every entry that any leader acknowledged before this call. Unless {@code isUrgent}, it waits for an append that happens anyway. */
    CompletableFuture<Long> readHead(boolean isUrgent) {
        if (requestedHead == null) {
            requestedHead = new CompletableFuture<>();
        }
        if (isUrgent) {
            headIsUrgent = true;
            scheduleFlush();
        }
        return requestedHead;
    }

    /** Fails every pending request with {@code cause}. The outcome of each pending batch is unknown. */
    void stop(TuvaluException cause) {
        writer.close();
        uncommitted.failBatches(cause);
        leaderClock.failWaits(cause);
        fenceDelays.failDelay(cause);
        if (requestedHead != null) {
            requestedHead.completeExceptionally(cause);
        }
    }

    /** Delays a {@code result} that follows from the committed state, which is outdated on a deposed leader. */
    private CompletableFuture<AppendBatchResponse> confirmLeadership(CompletableFuture<AppendBatchResponse> result) {
        return readHead(/* isUrgent= */ true).thenCompose(_ -> result);
    }

    /** Returns a pending commit that may change an offset on which the request depends. */
    private @Nullable CompletableFuture<?> findOffsetChange(AppendBatchRequest request) {
        if (request.getBatch().hasSource()) {
            return uncommitted.findOffsetChange(BatchEncoder.getFingerprint(request.getBatch()));
        }
        for (Source source : request.getExpectedSourcesList()) {
            CompletableFuture<?> change = uncommitted.findOffsetChange(SourceNames.getFingerprint(source.getName()));
            if (change != null) {
                return change;
            }
        }
        return null;
    }

    private CompletableFuture<AppendBatchResponse> acknowledgeDuplicate(
            StoredBatch batch, CompletableFuture<AppendBatchResponse> original) {
        context.metrics().recordDuplicate();
        // A deposed leader's source offsets are invalid at once, and its fingerprints after a repair.
        boolean mayHaveMissedRepair = scope.getNanos() - provedAtNanos > MIN_REPAIR_DURATION.toNanos();
        CompletableFuture<?> confirmed =
                batch.hasSource() || mayHaveMissedRepair ? readHead(/* isUrgent= */ true) : original;
        return original.thenCombine(
                confirmed,
                (response, _) -> response.toBuilder().setDuplicate(true).build());
    }

    private CompletableFuture<AppendBatchResponse> queueBatch(AppendBatchRequest request) {
        StoredBatch batch = request.getBatch().hasRestoredFingerprints()
                ? FingerprintRestores.selectNewFingerprints(
                        request.getBatch(), state.fingerprints(), uncommitted.getFingerprintCount(), context.settings())
                : state.deletions().applyAnnouncement(request.getBatch());
        long nowNanos = scope.getNanos();
        CompletableFuture<AppendBatchResponse> response = uncommitted.addBatch(batch, nowNanos);
        if (request.hasFence()) {
            fences.addFence(request.getFence(), response.thenApply(AppendBatchResponse::getOffset), nowNanos);
        }
        queuedBatches.add(batch);
        queuedEventCount += batch.getLabels().size();
        scheduleFlush();
        return response;
    }

    private void sendHeartbeats() {
        sourceHistory.dropTrainedChanges(state.backlog().getTrainedOffset(), scope.getNanos());
        fingerprintHistory.dropTrainedChanges(state.backlog().getTrainedOffset(), scope.getNanos());
        fences.dropOldFences(scope.getNanos());
        Duration interval = context.heartbeatInterval().get();
        long nowNanos = scope.getNanos();
        if (nowNanos - lastAppendNanos > interval.toNanos() / 2 && appendWindow.hasCapacity(/* isFullEntry= */ false)) {
            appendEntry();
        }
        // All idle logs append at the same tick, so that each storage node syncs its journal once for them.
        scope.scheduleAt(context.clock().getNextTickNanos(nowNanos, interval), this::sendHeartbeats);
    }

    /** Defers the append behind the loop's queued tasks, so that the batches among them share its entry. */
    private void scheduleFlush() {
        if (!flushScheduled && mayAppend()) {
            flushScheduled = true;
            scope.execute(() -> {
                flushScheduled = false;
                flushQueue();
            });
        }
    }

    private void flushQueue() {
        while (mayAppend() && (!queuedBatches.isEmpty() || headIsUrgent)) {
            appendEntry();
        }
    }

    private boolean mayAppend() {
        return appendWindow.hasCapacity(queuedEventCount >= context.settings().maxEntryEvents());
    }

    private void appendEntry() {
        List<StoredBatch> batches = takeBatches();
        List<StoredBatch> timedBatches = appendClock.setAppendTimes(batches, scope.getNanos());
        ByteString entry = EventEntryCodec.encodeEntry(timedBatches);
        int queuePosition = appendWindow.addAppend();
        long startNanos = scope.getNanos();
        lastAppendNanos = startNanos;
        CompletableFuture<Long> append = writer.append(entry);
        eventServer.recordAppend(entry);
        scope.onComplete(
                append,
                offset -> {
                    provedAtNanos = startNanos;
                    appendWindow.recordCommit(queuePosition, scope.getNanos() - startNanos);
                    commitEntry(offset, entry, batches, timedBatches);
                },
                onFailure);
        CompletableFuture<Long> head = requestedHead;
        if (head != null) {
            requestedHead = null;
            headIsUrgent = false;
            // The append proves that no other leader existed when it began, so the end at that time is the head.
            long endOffset = state.getEndOffset();
            context.loop().onComplete(append, _ -> head.complete(endOffset), head::completeExceptionally);
        }
    }

    private List<StoredBatch> takeBatches() {
        var batches = new ArrayList<StoredBatch>();
        int eventCount = 0;
        int idCount = 0;
        while (!queuedBatches.isEmpty()) {
            eventCount += queuedBatches.element().getLabels().size();
            idCount += queuedBatches.element().getIds().size() / Long.BYTES;
            if (!batches.isEmpty()
                    && (eventCount > context.settings().maxEntryEvents()
                            || idCount > context.settings().maxEntryIds()
                            || hasOperation(batches.getFirst())
                            || hasOperation(queuedBatches.element()))) {
                break;
            }
            queuedEventCount -= queuedBatches.element().getLabels().size();
            batches.add(queuedBatches.remove());
        }
        return batches;
    }

    /** An entry is applied atomically, and an operation takes a step of its own. */
    private static boolean hasOperation(StoredBatch batch) {
        return batch.hasOperation() || batch.hasAnnouncement();
    }

    private void commitEntry(long offset, ByteString entry, List<StoredBatch> batches, List<StoredBatch> timedBatches) {
        checkState(
                offset == state.getEndOffset(),
                "Out-of-order commit: partition=%s, offset=%s, expectedOffset=%s",
                context.partition(),
                offset,
                state.getEndOffset());
        flushQueue();
        sourceHistory.recordEntry(batches);
        state.applyEntry(entry, timedBatches);
        fingerprintHistory.recordEntry(batches);
        eventServer.recordCommit();
        long nowNanos = scope.getNanos();
        for (StoredBatch batch : batches) {
            UncommittedBatches.Batch committed = uncommitted.removeBatch(batch);
            committed
                    .response()
                    .complete(AppendBatchResponse.newBuilder()
                            .setOffset(offset + 1)
                            .setSourceOffset(batch.getSource().getEndOffset())
                            .build());
            context.metrics().recordCommit(batch.getLabels().size(), nowNanos - committed.acceptedAtNanos());
        }
        checkpointer.startCheckpointIfDue();
        deletionCompleter.startIfPending();
        writer.truncate(Math.min(state.backlog().getTrainedOffset(), checkpointer.getCheckpointOffset()));
        leaderClock.recordCommit();
        onCommit.run();
    }
}
