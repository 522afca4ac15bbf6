package dev.tuvalu.ingest.operation;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.RowKeys;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.proto.AnnouncedDeletion;
import dev.tuvalu.core.proto.GetBarrierResponse;
import dev.tuvalu.core.proto.SourceFence;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.ingest.RequestDeadlines;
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
            StoredBatch announcement, StoredBatch batch, long queuedNanos, CompletableFuture<Token> result) {}

    private final EventLoop loop;
    private final BarrierRounds barriers;
    private final int partitionCount;
    private final Duration queueTimeout;
    private final RequestDeadlines deadlines;
    private final Function<StoredBatch, CompletableFuture<Long>> appendBatch;
    private final Deque<QueuedDeletion> queuedDeletions = new ArrayDeque<>();
    private int activeDeletionCount;

    /** {@code appendBatch} returns an exclusive offset that covers the batch in the partition of its routing hash. */
    public OperationSequencer(
            EventLoop loop,
            BarrierRounds barriers,
            int partitionCount,
            Duration queueTimeout,
            RequestDeadlines deadlines,
            Function<StoredBatch, CompletableFuture<Long>> appendBatch) {
        this.loop = loop;
        this.barriers = barriers;
        this.partitionCount = partitionCount;
        this.queueTimeout = queueTimeout;
        this.deadlines = deadlines;
        this.appendBatch = appendBatch;
    }

    /** Thread-safe. */
    public CompletableFuture<Token> sendOperation(String batchId, RowOperation operation) {
        StoredBatch batch = encodeOperation(batchId, operation);
        if (beginsRestore(operation) || operation.hasCarriedDeletions()) {
            StoredBatch fence = addFence(batch, RowKeys.getDefaultInstance());
            return LoopFutures.callOnLoop(loop, () -> appendWithMarkers(fence), Function.identity());
        }
        return LoopFutures.callOnLoop(loop, () -> appendAfterBarrier(batch), Function.identity());
    }

    /** Thread-safe. */
    public CompletableFuture<Token> sendDeletion(String batchId, RowOperation operation) {
        StoredBatch batch = encodeOperation(batchId, operation);
        RowKeys keys = operation.getDeletedKeys();
        StoredBatch announcement = addFence(
                encodeOperation(
                                batchId,
                                RowOperation.newBuilder().setAnnouncedKeys(keys).build())
                        .toBuilder()
                        .setRoutingHashHigh(batch.getRoutingHashHigh())
                        .setDeadlineNanos(batch.getDeadlineNanos())
                        .setAnnouncedDeletion(AnnouncedDeletion.newBuilder()
                                .setFingerprintHigh(batch.getFingerprintHigh())
                                .setFingerprintLow(batch.getFingerprintLow()))
                        .build(),
                keys);
        var result = new CompletableFuture<Token>();
        loop.execute(() -> {
            queuedDeletions.add(new QueuedDeletion(announcement, batch, loop.getNanos(), result));
            startDeletions();
        });
        return result;
    }

    /** Adds the missing markers of a logged announcement, which {@code token} covers, and returns the barrier for its deletion. Thread-safe. */
    public CompletableFuture<List<Long>> resumeDeletion(StoredBatch announcement, Token token, int partition) {
        StoredBatch fence = addFence(
                announcement.toBuilder().setRoutingHashHigh(partition).build(),
                EventEntryCodec.decodeOperation(announcement.getOperation()).getAnnouncedKeys());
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

    private CompletableFuture<Token> appendDeletion(StoredBatch announcement, StoredBatch deletion) {
        return appendOperation(announcement)
                .thenCompose(token -> reportPartialFailure(appendMarkers(announcement, token)
                        .thenComposeAsync(_ -> appendAfterBarrier(deletion), loop)
                        .thenCompose(deletionToken -> appendMarkers(deletion, deletionToken))));
    }

    private CompletableFuture<Token> appendWithMarkers(StoredBatch batch) {
        return appendAfterBarrier(batch).thenCompose(token -> reportPartialFailure(appendMarkers(batch, token)));
    }

    private CompletableFuture<Token> appendAfterBarrier(StoredBatch batch) {
        return barriers.requestBarrier()
                .thenApply(GetBarrierResponse::getOffsetsList)
                .thenCompose(offsets -> appendOperation(
                        batch.toBuilder().addAllAfterOffsets(offsets).build()));
    }

    private CompletableFuture<Token> appendOperation(StoredBatch batch) {
        return appendBatch.apply(batch).thenApply(offset -> Token.of((int) batch.getRoutingHashHigh(), offset));
    }

    /** The markers have the fence of {@code batch}, if it has one. */
    private CompletableFuture<Token> appendMarkers(StoredBatch batch, Token token) {
        StoredBatch.Builder marker =
                batch.toBuilder().clearOperation().clearAfterOffsets().clearAnnouncedDeletion();
        IntStream.range(0, partitionCount).forEach(partition -> marker.addAfterOffsets(token.getOffset(partition)));
        var appends = new ArrayList<CompletableFuture<Long>>();
        for (int partition = 0; partition < partitionCount; partition++) {
            if (partition != batch.getRoutingHashHigh()) {
                // Each marker has a fingerprint of its own, so a retry adds exactly the missing ones.
                marker.setRoutingHashHigh(partition).setFingerprintHigh(batch.getFingerprintHigh() + 1 + partition);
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

    private StoredBatch addFence(StoredBatch batch, RowKeys keys) {
        List<Long> ids =
                keys.getIdsCount() > SourceFences.computeMaxFenceIds(partitionCount) ? List.of() : keys.getIdsList();
        List<Integer> tables = IntStream.range(0, ids.size())
                .mapToObj(index -> (int) keys.getFeatures().byteAt(index))
                .distinct()
                .toList();
        return batch.toBuilder()
                .setSourceFence(SourceFence.newBuilder().addAllIds(ids).addAllTables(tables))
                .build();
    }

    private static boolean beginsRestore(RowOperation operation) {
        return operation.getRestorePhase() == RowOperation.RestorePhase.RESTORE_PHASE_BEGIN;
    }

    /** The routing hash is the number of the partition, which the fingerprint selects. The beginnings of restores share one, which orders them. */
    private StoredBatch encodeOperation(String batchId, RowOperation operation) {
        ByteString bytes = operation.toByteString();
        Fingerprint fingerprint = Fingerprint.computeForOperation(batchId, bytes);
        if (operation.hasDeletedKeys() || operation.hasAnnouncedKeys()) {
            // The time differs between attempts, so the fingerprint omits it.
            bytes = operation.toBuilder()
                    .setDeletionTimestamp(loop.getUnixMillis())
                    .build()
                    .toByteString();
        }
        return deadlines.addDeadline(StoredBatch.newBuilder()
                .setRoutingHashHigh(
                        beginsRestore(operation) ? 0 : Long.remainderUnsigned(fingerprint.high(), partitionCount))
                .setFingerprintHigh(fingerprint.high())
                .setFingerprintLow(fingerprint.low())
                .setOperation(bytes)
                .build());
    }
}
