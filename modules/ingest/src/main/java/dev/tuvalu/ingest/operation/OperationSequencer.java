package dev.tuvalu.ingest.operation;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.RowKeys;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.proto.DeletionAnnouncement;
import dev.tuvalu.core.proto.GetBarrierResponse;
import dev.tuvalu.core.proto.LoggedOperation;
import dev.tuvalu.core.proto.OrderingMarker;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.ingest.RequestDeadlines;
import dev.tuvalu.ingest.proto.AppendBatchRequest;
import dev.tuvalu.ingest.proto.SourceFence;
import dev.tuvalu.ingest.source.SourceFences;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Logs row operations, and orders them against the events of all partitions. It waits for no trainer.
 *
 * <ol>
 *   <li>The operation goes to one partition, with a barrier as its {@code after_offsets}. It therefore follows everything
 *       that was acknowledged before its call.
 *   <li>A deletion is acknowledged only once every other partition has an <em>ordering marker</em>, whose {@code
 *       after_offsets} cover the deletion. It therefore precedes every event that is sent afterwards.
 *   <li>Before its barrier, a deletion logs an <em>announcement</em>, which only adds the keys to the record of deletions. That
 *       entry and its markers are {@link SourceFences fences}. A source's batch is therefore either covered by the barrier, or
 *       filtered by a record that has the keys. The announcement also fixes the deletion's time, and commits the cluster to it:
 *       if the call fails afterwards, the {@code DeletionCompleter} of their common partition logs the deletion.
 *   <li>The beginning of a restore and its carried deletions have markers too, and are general fences.
 * </ol>
 *
 * <p>An entry waits only for entries that were committed before its append, so the order has no cycle. Its state is
 * confined to its loop.
 */
public final class OperationSequencer {
    /** Each deletion makes every worker end two batches early. With one barrier round per 50 ms, this bounds their rate. */
    private static final int MAX_ACTIVE_DELETIONS = 4;

    private record QueuedDeletion(
            AppendBatchRequest announcement,
            AppendBatchRequest batch,
            long queuedNanos,
            CompletableFuture<Token> result) {}

    private final EventLoop loop;
    private final BarrierRounds barriers;
    private final int partitionCount;
    private final Duration queueTimeout;
    private final RequestDeadlines deadlines;
    private final Function<AppendBatchRequest, CompletableFuture<Long>> appendBatch;
    private final Deque<QueuedDeletion> queuedDeletions = new ArrayDeque<>();
    private int activeDeletionCount;

    /** {@code appendBatch} returns an exclusive offset that covers the batch in the partition of its routing hash. */
    public OperationSequencer(
            EventLoop loop,
            BarrierRounds barriers,
            int partitionCount,
            Duration queueTimeout,
            RequestDeadlines deadlines,
            Function<AppendBatchRequest, CompletableFuture<Long>> appendBatch) {
        this.loop = loop;
        this.barriers = barriers;
        this.partitionCount = partitionCount;
        this.queueTimeout = queueTimeout;
        this.deadlines = deadlines;
        this.appendBatch = appendBatch;
    }

    /** Thread-safe. */
    public CompletableFuture<Token> sendOperation(String batchId, RowOperation operation) {
        AppendBatchRequest batch = encodeOperation(batchId, operation);
        if (beginsRestore(operation) || operation.hasCarriedDeletions()) {
            AppendBatchRequest fence = addFence(batch, RowKeys.getDefaultInstance());
            return LoopFutures.callOnLoop(loop, () -> appendWithMarkers(fence), Function.identity());
        }
        return LoopFutures.callOnLoop(loop, () -> appendAfterBarrier(batch), Function.identity());
    }

    /** Thread-safe. */
    public CompletableFuture<Token> sendDeletion(String batchId, RowOperation operation) {
        AppendBatchRequest batch = encodeOperation(batchId, operation);
        RowKeys keys = operation.getDeletedKeys();
        AppendBatchRequest.Builder unfenced =
                encodeOperation(
                                batchId,
                                RowOperation.newBuilder().setAnnouncedKeys(keys).build())
                        .toBuilder()
                        .setRoutingHashHigh(batch.getRoutingHashHigh())
                        .setDeadlineNanos(batch.getDeadlineNanos());
        var record = DeletionAnnouncement.newBuilder()
                .setDeletionHigh(batch.getBatch().getFingerprintHigh())
                .setDeletionLow(batch.getBatch().getFingerprintLow())
                .setRowOperation(unfenced.getBatch().getOperation().getRowOperation());
        unfenced.getBatchBuilder().setAnnouncement(record);
        AppendBatchRequest announcement = addFence(unfenced.build(), keys);
        var result = new CompletableFuture<Token>();
        loop.execute(() -> {
            queuedDeletions.add(new QueuedDeletion(announcement, batch, loop.getNanos(), result));
            startDeletions();
        });
        return result;
    }

    /** Adds the missing markers of a logged announcement, which {@code token} covers, and returns the barrier for its deletion. Thread-safe. */
    public CompletableFuture<List<Long>> resumeDeletion(StoredBatch announcement, Token token, int partition) {
        AppendBatchRequest fence = addFence(
                AppendBatchRequest.newBuilder()
                        .setBatch(announcement)
                        .setRoutingHashHigh(partition)
                        .build(),
                EventEntryCodec.decodeOperation(announcement.getAnnouncement().getRowOperation())
                        .getAnnouncedKeys());
        return appendMarkers(fence, token)
                .thenComposeAsync(_ -> barriers.requestBarrier(), loop)
                .thenApply(GetBarrierResponse::getOffsetsList);
    }

    private void startDeletions() {
        while (activeDeletionCount < MAX_ACTIVE_DELETIONS && !queuedDeletions.isEmpty()) {
            QueuedDeletion deletion = queuedDeletions.remove();
            CompletableFuture<Token> result = deletion.result();
            if (loop.getNanos() - deletion.queuedNanos() > queueTimeout.toNanos()) {
                result.completeExceptionally(
                        new TuvaluException(
                                ErrorCode.OVERLOADED,
                                "The deletion waited for earlier ones for longer than ingest.request_timeout; send more IDs per call"));
            } else {
                activeDeletionCount++;
                loop.onComplete(
                        appendDeletion(deletion.announcement(), deletion.batch()),
                        result::complete,
                        result::completeExceptionally);
                loop.onComplete(result, _ -> finishDeletion(), _ -> finishDeletion());
            }
        }
    }

    private void finishDeletion() {
        activeDeletionCount--;
        startDeletions();
    }

    private CompletableFuture<Token> appendDeletion(AppendBatchRequest announcement, AppendBatchRequest deletion) {
        return appendOperation(announcement)
                .thenCompose(token -> reportPartialFailure(appendMarkers(announcement, token)
                        .thenComposeAsync(_ -> appendAfterBarrier(deletion), loop)
                        .thenCompose(deletionToken -> appendMarkers(deletion, deletionToken))));
    }

    private CompletableFuture<Token> appendWithMarkers(AppendBatchRequest batch) {
        return appendAfterBarrier(batch).thenCompose(token -> reportPartialFailure(appendMarkers(batch, token)));
    }

    private CompletableFuture<Token> appendAfterBarrier(AppendBatchRequest batch) {
        return barriers.requestBarrier()
                .thenApply(GetBarrierResponse::getOffsetsList)
                .thenCompose(offsets -> {
                    AppendBatchRequest.Builder ordered = batch.toBuilder();
                    ordered.getBatchBuilder().getOperationBuilder().addAllAfterOffsets(offsets);
                    return appendOperation(ordered.build());
                });
    }

    private CompletableFuture<Token> appendOperation(AppendBatchRequest batch) {
        return appendBatch.apply(batch).thenApply(offset -> Token.of((int) batch.getRoutingHashHigh(), offset));
    }

    /** The markers have the fence of {@code batch}, if it has one. */
    private CompletableFuture<Token> appendMarkers(AppendBatchRequest batch, Token token) {
        var record = OrderingMarker.newBuilder();
        IntStream.range(0, partitionCount).forEach(partition -> record.addAfterOffsets(token.getOffset(partition)));
        AppendBatchRequest.Builder marker = batch.toBuilder();
        marker.getBatchBuilder().setOrderingMarker(record);
        var appends = new ArrayList<CompletableFuture<Long>>();
        for (int partition = 0; partition < partitionCount; partition++) {
            if (partition != batch.getRoutingHashHigh()) {
                // Each marker has a fingerprint of its own, so a retry adds exactly the missing ones.
                marker.setRoutingHashHigh(partition)
                        .getBatchBuilder()
                        .setFingerprintHigh(batch.getBatch().getFingerprintHigh() + 1 + partition);
                appends.add(appendBatch.apply(marker.build()));
            }
        }
        return LoopFutures.collectValues(appends).thenApply(_ -> token);
    }

    private static CompletableFuture<Token> reportPartialFailure(CompletableFuture<Token> remainingAppends) {
        return remainingAppends.exceptionally(error -> {
            if (EventLoop.unwrapFailure(error) instanceof TuvaluException failure
                    && failure.getCode() == ErrorCode.DATA_LOSS) {
                throw failure;
            }
            // OVERLOADED would tell the caller that nothing was saved.
            throw new TuvaluException(
                    ErrorCode.UNAVAILABLE,
                    "The operation is saved only in part; send it again: "
                            + EventLoop.unwrapFailure(error).getMessage(),
                    error);
        });
    }

    private AppendBatchRequest addFence(AppendBatchRequest batch, RowKeys keys) {
        List<Long> ids =
                keys.getIdsCount() > SourceFences.computeMaxFenceIds(partitionCount) ? List.of() : keys.getIdsList();
        List<Integer> tables = IntStream.range(0, ids.size())
                .mapToObj(index -> (int) keys.getFeatures().byteAt(index))
                .distinct()
                .toList();
        return batch.toBuilder()
                .setFence(SourceFence.newBuilder().addAllIds(ids).addAllTables(tables))
                .build();
    }

    private static boolean beginsRestore(RowOperation operation) {
        return operation.getRestorePhase() == RowOperation.RestorePhase.RESTORE_PHASE_BEGIN;
    }

    /** The routing hash is the number of the partition, which the fingerprint selects. The beginnings of restores share one, which orders them. */
    private AppendBatchRequest encodeOperation(String batchId, RowOperation operation) {
        ByteString bytes = operation.toByteString();
        Fingerprint fingerprint = Fingerprint.computeForOperation(batchId, bytes);
        if (operation.hasDeletedKeys() || operation.hasAnnouncedKeys()) {
            // The time differs between attempts, so the fingerprint omits it.
            bytes = operation.toBuilder()
                    .setDeletionTimestamp(loop.getUnixMillis())
                    .build()
                    .toByteString();
        }
        return deadlines.addDeadline(AppendBatchRequest.newBuilder()
                .setRoutingHashHigh(
                        beginsRestore(operation) ? 0 : Long.remainderUnsigned(fingerprint.high(), partitionCount))
                .setBatch(StoredBatch.newBuilder()
                        .setFingerprintHigh(fingerprint.high())
                        .setFingerprintLow(fingerprint.low())
                        .setOperation(LoggedOperation.newBuilder().setRowOperation(bytes)))
                .build());
    }
}
