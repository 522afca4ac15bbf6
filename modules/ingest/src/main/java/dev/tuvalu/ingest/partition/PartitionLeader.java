package dev.tuvalu.ingest.partition;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.core.data.Exclusion;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.runtime.Scope;
import dev.tuvalu.core.runtime.Timing;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.ingest.BatchEncoder;
import dev.tuvalu.ingest.IngestSettings;
import dev.tuvalu.ingest.deduplication.FingerprintCheckpointer;
import dev.tuvalu.ingest.partition.IngestMetrics.Refusal;
import dev.tuvalu.ingest.proto.AppendBatchResponse;
import dev.tuvalu.ingest.source.ExcludedOffsets;
import dev.tuvalu.ingest.source.SourceFences;
import dev.tuvalu.ingest.source.SourceHolds;
import dev.tuvalu.ingest.source.SourceOffsets;
import dev.tuvalu.ingest.source.SourceRequests;
import dev.tuvalu.log.LogWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One leadership of a partition, from a completed recovery until the first failed append or {@link #stop}.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A batch is appended only if it is neither committed within the retry horizon nor waiting for its commit.
 *   <li>A batch is accepted only before its {@code RequestDeadlines deadline}.
 *   <li>A batch of a source is appended only if it starts at that source's committed offset, which no pending batch changes.
 *   <li>An update of sources is appended only if its expected offsets are the committed ones, which no pending batch changes.
 *   <li>A batch with events is appended only if it lists the {@link ExcludedOffsets} of its range.
 *   <li>No batch of a source is appended during a {@link SourceHolds hold}.
 *   <li>A batch with an observed offset is appended only if that offset covers every fence that applies to it.
 *   <li>A batch and its duplicates are acknowledged only after its commit.
 *   <li>A head, the absence of a batch, or the offsets in a refusal, are returned only after the commit of an append that began after the request.
 *   <li>Events are truncated only below both the trained offset and the checkpoint's offset.
 * </ul>
 */
public final class PartitionLeader {
    /** Further batches share the next entry, so a busy node sends fewer packets per batch. */
    private static final int MAX_APPENDS_IN_FLIGHT = 2;

    /** A lower bound of the time from the fence of {@code tuvalu recover} until the end of its repair. */
    private static final Duration MIN_REPAIR_DURATION = Duration.ofSeconds(1);

    public static final AppendBatchResponse EXPIRED_RESPONSE =
            AppendBatchResponse.newBuilder().setExpired(true).build();

    private static final AppendBatchResponse FENCED_RESPONSE =
            AppendBatchResponse.newBuilder().setFenced(true).build();

    private record UncommittedBatch(CompletableFuture<AppendBatchResponse> response, long acceptedAtNanos) {}

    private final PartitionContext context;
    /** Cancelled by the partition before it calls {@link #stop}. */
    private final Scope scope;

    private final LogWriter writer;
    private final CommittedState state;
    private final SourceFences fences;
    private final SourceHolds holds;
    private final FingerprintCheckpointer checkpointer;
    private final DeletionCompleter deletionCompleter;
    private final EventServer eventServer;
    private final Runnable onCommit;
    private final Consumer<Throwable> onFailure;
    private final Map<Fingerprint, UncommittedBatch> uncommittedBatches = new LinkedHashMap<>();
    private final ArrayDeque<StoredBatch> queuedBatches = new ArrayDeque<>();
    /** The result of the head requests that wait for the next append to begin. */
    private @Nullable CompletableFuture<Long> requestedHead;

    private CompletableFuture<?> latestSourceUpdate = CompletableFuture.completedFuture(null);
    private long uncommittedBytes;
    private long uncommittedExcludedOffsetCount;
    private int appendsInFlight;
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
        this.holds = new SourceHolds(state.sources().listSources(), scope.getNanos());
        this.checkpointer = new FingerprintCheckpointer(context, scope, state, recovered.checkpointOffset());
        this.deletionCompleter = new DeletionCompleter(context, scope, state, this::appendBatch);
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

    /** Returns an exclusive offset that covers the batch, or its original, once that is committed. */
    CompletableFuture<AppendBatchResponse> appendBatch(StoredBatch batch) {
        Fingerprint fingerprint = BatchEncoder.getFingerprint(batch);
        UncommittedBatch original = uncommittedBatches.get(fingerprint);
        CompletableFuture<?> offsetChange = getOffsetChange(fingerprint);
        if (SourceOffsets.hasSource(batch) && !offsetChange.isDone()) {
            // The offset after that commit decides about this batch.
            return offsetChange.thenCompose(_ -> appendBatch(batch));
        }
        long sourceOffset = state.sources().getOffset(fingerprint);
        if (original != null || batch.getSourceStartOffset() != sourceOffset || isLogged(batch)) {
            context.metrics().recordDuplicate();
            CompletableFuture<AppendBatchResponse> committed = original != null
                    ? original.response()
                    : CompletableFuture.completedFuture(createResponse(state.getEndOffset(), sourceOffset));
            // A deposed leader's source offsets are invalid at once, and its fingerprints after a repair.
            boolean mayHaveMissedRepair = scope.getNanos() - provedAtNanos > MIN_REPAIR_DURATION.toNanos();
            CompletableFuture<?> confirmed =
                    SourceOffsets.hasSource(batch) || mayHaveMissedRepair ? readHead(/* isUrgent= */ true) : committed;
            return committed.thenCombine(
                    confirmed,
                    (response, _) -> response.toBuilder().setDuplicate(true).build());
        }
        if (context.deadlines().isExpired(batch)) {
            return CompletableFuture.completedFuture(EXPIRED_RESPONSE);
        }
        // No barrier of this cluster exceeds the log's end, so such an offset says nothing about this log's fences.
        if (batch.getObservedOffset() > state.getEndOffset()) {
            return confirmLeadership(CompletableFuture.completedFuture(FENCED_RESPONSE));
        }
        if (fences.isFenced(batch)) {
            return CompletableFuture.completedFuture(FENCED_RESPONSE);
        }
        List<Exclusion> unlistedOffsets = state.sources().getExcludedOffsets().findUnlistedOffsets(fingerprint, batch);
        if (!unlistedOffsets.isEmpty()) {
            return confirmLeadership(CompletableFuture.completedFuture(FENCED_RESPONSE.toBuilder()
                    .addAllExcludedOffsets(Exclusion.listOffsets(unlistedOffsets))
                    .addAllExcludedChecksums(Exclusion.listChecksums(unlistedOffsets))
                    .build()));
        }
        List<Source> expectedSources = batch.getSourceUpdate().getExpectedSourcesList();
        for (Source source : expectedSources) {
            CompletableFuture<?> change = getOffsetChange(SourceNames.getFingerprint(source.getName()));
            if (!change.isDone()) {
                return change.thenCompose(_ -> appendBatch(batch));
            }
        }
        TuvaluException mismatch = state.sources().checkOffsets(expectedSources);
        if (mismatch != null) {
            return confirmLeadership(CompletableFuture.failedFuture(mismatch));
        }
        TuvaluException refusal = checkBudgets(batch);
        if (refusal != null) {
            return CompletableFuture.failedFuture(refusal);
        }
        StoredBatch.Builder builder = batch.toBuilder()
                .clearRoutingHashHigh()
                .clearRoutingHashLow()
                .clearObservedOffset()
                .clearSourceFence()
                .clearDeadlineNanos();
        if (batch.hasSourceUpdate()) {
            builder.getSourceUpdateBuilder().clearExpectedSources();
        }
        if (batch.getSourceExcludedOffsetsCount() > 0) {
            List<Exclusion> exclusions = ExcludedOffsets.selectLoggedOffsets(batch);
            builder.clearSourceExcludedOffsets()
                    .clearSourceExcludedChecksums()
                    .addAllSourceExcludedOffsets(Exclusion.listOffsets(exclusions))
                    .addAllSourceExcludedChecksums(Exclusion.listChecksums(exclusions));
        }
        state.deletions().applyAnnouncement(fingerprint, builder);
        StoredBatch logged = builder.build();
        var response = new CompletableFuture<AppendBatchResponse>();
        uncommittedBatches.put(fingerprint, new UncommittedBatch(response, scope.getNanos()));
        if (batch.hasSourceUpdate()) {
            latestSourceUpdate = response;
            holds.applyUpdate(batch.getSourceUpdate(), scope.getNanos());
        }
        if (batch.hasSourceFence()) {
            fences.addFence(
                    batch.getSourceFence(), response.thenApply(AppendBatchResponse::getOffset), scope.getNanos());
        }
        uncommittedBytes += logged.getSerializedSize();
        uncommittedExcludedOffsetCount += logged.getSourceExcludedOffsetsCount();
        queuedBatches.add(logged);
        scheduleFlush();
        return response;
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
        uncommittedBatches.values().forEach(batch -> batch.response().completeExceptionally(cause));
        if (requestedHead != null) {
            requestedHead.completeExceptionally(cause);
        }
    }

    /** Delays a {@code result} that follows from the committed state, which is outdated on a deposed leader. */
    private CompletableFuture<AppendBatchResponse> confirmLeadership(CompletableFuture<AppendBatchResponse> result) {
        return readHead(/* isUrgent= */ true).thenCompose(_ -> result);
    }

    private static AppendBatchResponse createResponse(long endOffset, long sourceOffset) {
        return AppendBatchResponse.newBuilder()
                .setOffset(endOffset)
                .setSourceOffset(sourceOffset)
                .build();
    }

    /** Returns an incomplete future while an uncommitted batch or update may change the offset of {@code source}. */
    private CompletableFuture<?> getOffsetChange(Fingerprint source) {
        UncommittedBatch batch = uncommittedBatches.get(source);
        return batch != null ? batch.response() : latestSourceUpdate;
    }

    /** An announcement must not follow its deletion, which would then be completed a second time. */
    private boolean isLogged(StoredBatch batch) {
        if (batch.hasAnnouncedDeletion()) {
            Fingerprint deletion = PendingDeletions.getDeletionFingerprint(batch);
            return state.deletions().contains(deletion)
                    || uncommittedBatches.containsKey(deletion)
                    || state.fingerprints().getSet().contains(deletion.high(), deletion.low());
        }
        return state.fingerprints().contains(batch) && !state.deletions().contains(BatchEncoder.getFingerprint(batch));
    }

    private @Nullable TuvaluException checkBudgets(StoredBatch batch) {
        if (batch.hasAnnouncedDeletion() && state.deletions().isFull()) {
            return new TuvaluException(
                    ErrorCode.OVERLOADED,
                    "The unfinished deletions of partition=%d have reached their limit of %d bytes"
                            .formatted(context.partition(), PendingDeletions.MAX_SIZE_BYTES));
        }
        if (batch.hasSourceUpdate() && holds.exceedsLimit(batch.getSourceUpdate())) {
            return ErrorMessages.createTooLarge(
                    "sources", "would exceed the limit of %d holds".formatted(SourceHolds.MAX_HOLD_COUNT));
        }
        if (SourceRequests.isHoldUpdate(batch)) {
            return null;
        }
        IngestSettings settings = context.settings();
        long fingerprintCount = state.fingerprints().getSize() + uncommittedBatches.size();
        long maxFingerprints = settings.getMaxFingerprints(batch.getLabels().size());
        if (SourceOffsets.hasSource(batch)) {
            if (holds.isHeld()) {
                return new TuvaluException(
                        ErrorCode.OVERLOADED,
                        "Batch refused because a snapshot holds the sources: partition=" + context.partition());
            }
            if (exceedsExcludedOffsetLimit(batch)) {
                return new TuvaluException(
                        ErrorCode.OVERLOADED,
                        "The sources of partition=%d have reached their limit of %d excluded offsets; remove unused sources if this persists"
                                .formatted(context.partition(), ExcludedOffsets.MAX_OFFSET_COUNT));
            }
            if (!state.sources().tryRegisterSource(BatchEncoder.getFingerprint(batch))) {
                return ErrorMessages.createTooLarge(
                        "source.name",
                        "is new, and partition %d has reached its limit of %d sources"
                                .formatted(context.partition(), SourceOffsets.MAX_SOURCE_COUNT));
            }
        } else if (fingerprintCount >= maxFingerprints) {
            return context.metrics().recordRefusal(Refusal.FINGERPRINTS, context.partition(), maxFingerprints);
        }
        if (state.backlog().getSizeBytes() + uncommittedBytes >= settings.maxPartitionBacklogBytes()) {
            return context.metrics()
                    .recordRefusal(Refusal.BACKLOG, context.partition(), settings.maxPartitionBacklogBytes());
        }
        if (batch.hasSourceUpdate() && !state.sources().tryRegisterUpdate(batch.getSourceUpdate())) {
            return ErrorMessages.createTooLarge(
                    "sources",
                    "has new names for which partition %d would exceed its limit of %d sources"
                            .formatted(context.partition(), SourceOffsets.MAX_SOURCE_COUNT));
        }
        return null;
    }

    private boolean exceedsExcludedOffsetLimit(StoredBatch batch) {
        ExcludedOffsets excluded = state.sources().getExcludedOffsets();
        long addedCount = excluded.countAddedOffsets(BatchEncoder.getFingerprint(batch), batch);
        return addedCount > 0
                && excluded.getSize() + uncommittedExcludedOffsetCount + addedCount > ExcludedOffsets.MAX_OFFSET_COUNT;
    }

    private void removeExpiredHolds() {
        List<String> names = holds.removeExpiredHolds(scope.getNanos());
        if (!names.isEmpty()) {
            var removal = UpdateSourcesRequest.newBuilder()
                    .setBatchId("expiry-" + state.getEndOffset())
                    .addAllRemovedNames(names);
            // If this fails, the next leader repeats it. A removal is independent of the partition count.
            var _ = appendBatch(SourceRequests.encodeUpdate(removal.build(), context.partition(), 1));
        }
    }

    private void sendHeartbeats() {
        removeExpiredHolds();
        fences.dropOldFences(scope.getNanos());
        Duration interval = context.heartbeatInterval().get();
        long nowNanos = scope.getNanos();
        if (nowNanos - lastAppendNanos > interval.toNanos() / 2 && appendsInFlight < MAX_APPENDS_IN_FLIGHT) {
            appendEntry();
        }
        // All idle logs append at the same tick, so that each storage node syncs its journal once for them.
        scope.scheduleAt(context.clock().getNextTickNanos(nowNanos, interval), this::sendHeartbeats);
    }

    /** Defers the append behind the loop's queued tasks, so that the batches among them share its entry. */
    private void scheduleFlush() {
        if (!flushScheduled && appendsInFlight < MAX_APPENDS_IN_FLIGHT) {
            flushScheduled = true;
            scope.execute(() -> {
                flushScheduled = false;
                flushQueue();
            });
        }
    }

    private void flushQueue() {
        while (appendsInFlight < MAX_APPENDS_IN_FLIGHT && (!queuedBatches.isEmpty() || headIsUrgent)) {
            appendEntry();
        }
    }

    private void appendEntry() {
        List<StoredBatch> batches = takeBatches();
        ByteString entry = EventEntryCodec.encodeEntry(batches);
        appendsInFlight++;
        long startNanos = scope.getNanos();
        lastAppendNanos = startNanos;
        CompletableFuture<Long> append = writer.append(entry);
        eventServer.recordAppend(entry);
        scope.onComplete(
                append,
                offset -> {
                    provedAtNanos = startNanos;
                    commitEntry(offset, entry, batches);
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
        while (!queuedBatches.isEmpty()) {
            eventCount += queuedBatches.element().getLabels().size();
            if (!batches.isEmpty()
                    && (eventCount > context.settings().maxEntryEvents()
                            || hasOperation(batches.getFirst())
                            || hasOperation(queuedBatches.element()))) {
                break;
            }
            batches.add(queuedBatches.remove());
        }
        return batches;
    }

    /** An entry is applied atomically, and an operation takes a step of its own. */
    private static boolean hasOperation(StoredBatch batch) {
        return !batch.getOperation().isEmpty();
    }

    private void commitEntry(long offset, ByteString entry, List<StoredBatch> batches) {
        checkState(
                offset == state.getEndOffset(),
                "Out-of-order commit: partition=%s, offset=%s, expectedOffset=%s",
                context.partition(),
                offset,
                state.getEndOffset());
        appendsInFlight--;
        flushQueue();
        state.applyEntry(entry, batches);
        eventServer.recordCommit();
        long nowNanos = scope.getNanos();
        for (StoredBatch batch : batches) {
            UncommittedBatch committed =
                    Objects.requireNonNull(uncommittedBatches.remove(BatchEncoder.getFingerprint(batch)));
            uncommittedBytes -= batch.getSerializedSize();
            uncommittedExcludedOffsetCount -= batch.getSourceExcludedOffsetsCount();
            committed.response().complete(createResponse(offset + 1, batch.getSourceEndOffset()));
            context.metrics().recordCommit(batch.getLabels().size(), nowNanos - committed.acceptedAtNanos());
        }
        checkpointer.startCheckpointIfDue();
        deletionCompleter.startIfPending();
        writer.truncate(Math.min(state.backlog().getTrainedOffset(), checkpointer.getCheckpointOffset()));
        onCommit.run();
    }
}
