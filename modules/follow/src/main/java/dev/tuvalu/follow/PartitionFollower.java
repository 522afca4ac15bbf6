package dev.tuvalu.follow;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.tuvalu.follow.Follower.RESTORE_ADVICE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.AppendEventsRequest;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.OperationState;
import dev.tuvalu.api.v1.ReadEventsRequest;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.core.proto.EventEntry;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.storage.ControlRecords;
import dev.tuvalu.core.storage.EventEntryCodec;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Copies one event log of the source into one source of the target, whose offset is the log's. Its steps run one at a time.
 *
 * <ul>
 *   <li>An entry is copied only once the target has saved everything below its {@code after_offsets}, as in a shard.
 *   <li>A deletion is acknowledged before the offset passes it. Until then no event that follows it is copied, so it may be repeated.
 *   <li>Each batch names a barrier at which the target still had the same restore, so a later restore fences it.
 *   <li>The source's epoch is the time of the last copied entry, which reveals a log that has since reused its offsets.
 *   <li>Any failure, fence or duplicate ends the session. The next one reads the offset from the target again.
 * </ul>
 */
final class PartitionFollower {
    private final Follower follower;
    private final int partition;
    private final String sourceName;
    /** The entries from {@link #offset} that have been read. */
    private final Deque<EventEntry> entries = new ArrayDeque<>();

    private @Nullable FollowSession session;
    private long offset;
    private String observedBarrier = "";
    /** Kept across attempts, because a target with a backlog would never reflect the latest barrier in time. */
    private @Nullable String pendingBarrier;

    PartitionFollower(Follower follower, int partition) {
        this.follower = follower;
        this.partition = partition;
        sourceName = follower.formatSourceName(partition);
    }

    void runStep() {
        if (follower.progress().getFailure().isDone()) {
            return;
        }
        var _ = completedFuture(null)
                .thenCompose(_ -> startStep())
                .whenCompleteAsync(
                        (_, error) -> {
                            if (error == null) {
                                runStep();
                            } else {
                                handleFailure(EventLoop.unwrapFailure(error));
                            }
                        },
                        follower.runtime());
    }

    private void handleFailure(Throwable error) {
        session = null;
        if (error instanceof TuvaluException failure
                && List.of(ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED, ErrorCode.STALE)
                        .contains(failure.getCode())) {
            follower.progress().recordError(partition, String.valueOf(failure.getMessage()));
            follower.runtime().scheduleRetry(this::runStep);
        } else {
            follower.progress().getFailure().completeExceptionally(error);
        }
    }

    private CompletableFuture<?> startStep() {
        FollowSession current = session;
        if (current == null || current.isOutdated()) {
            return startSession();
        }
        if (entries.isEmpty()) {
            return readEntries(offset).thenAccept(entries::addAll);
        }
        EventEntry first = entries.element();
        checkArgument(
                !first.getLost(),
                "\"tuvalu recover\" has reported the loss of offset %s of the source's partition %s. %s",
                offset,
                partition,
                RESTORE_ADVICE);
        if (!current.canRead(first)) {
            throw new TuvaluException(ErrorCode.UNAVAILABLE, "The source's schema has grown");
        }
        for (StoredBatch batch : first.getBatchesList()) {
            List<Long> afterOffsets = ControlRecords.listAfterOffsets(batch);
            if (!follower.progress().hasSaved(afterOffsets)) {
                return follower.progress().awaitOffsets(afterOffsets);
            }
        }
        return applyOperation(current, first).thenComposeAsync(_ -> copyEvents(current), follower.runtime());
    }

    private CompletableFuture<?> applyOperation(FollowSession current, EventEntry entry) {
        CompletableFuture<?> applied = completedFuture(null);
        if (hasOperation(entry)) {
            RowOperation operation = EventEntryCodec.decodeOperation(
                    entry.getBatches(0).getOperation().getRowOperation());
            RowOperation remainder = operation.toBuilder()
                    .clearDeletedKeys()
                    .clearAnnouncedKeys()
                    .clearDeletionTimestamp()
                    .build();
            checkArgument(
                    remainder.getSerializedSize() == 0,
                    "The source has had %s at offset %s of partition %s, which the target cannot repeat. %s",
                    operation.getRestoreId() == 0 ? "an import" : "a restore or a rollback",
                    offset,
                    partition,
                    RESTORE_ADVICE);
            for (DeleteRowsRequest request : current.convertDeletion(operation, sourceName + "/" + offset)) {
                applied = applied.thenCompose(_ -> follower.target().deleteRows(request));
            }
        }
        return applied;
    }

    /** Copies the first entry, and the following ones up to the next that needs a step of its own. */
    private CompletableFuture<?> copyEvents(FollowSession current) {
        int deletionCount = hasOperation(entries.element()) ? 1 : 0;
        long endOffset = offset;
        long unixMillis = 0;
        while (!entries.isEmpty()
                && (endOffset == offset || (isUnconditional(entries.element()) && current.canRead(entries.element())))
                && current.tryAddEvents(entries.element())) {
            unixMillis = entries.remove().getUnixMs();
            endOffset++;
        }
        return appendBatch(current.takeBatch(), endOffset, unixMillis, deletionCount);
    }

    private boolean isUnconditional(EventEntry entry) {
        return !entry.getLost()
                && !hasOperation(entry)
                && entry.getBatchesList().stream()
                        .map(ControlRecords::listAfterOffsets)
                        .allMatch(follower.progress()::hasSaved);
    }

    private static boolean hasOperation(EventEntry entry) {
        return entry.getBatchesList().stream().anyMatch(StoredBatch::hasOperation);
    }

    private CompletableFuture<?> appendBatch(StoredBatch batch, long endOffset, long unixMillis, int deletionCount) {
        var request = AppendEventsRequest.newBuilder()
                .setSource(SourceRange.newBuilder()
                        .setName(sourceName)
                        .setStartOffset(offset)
                        .setEndOffset(endOffset)
                        .setEpoch((int) unixMillis)
                        .setObservedToken(observedBarrier))
                .setBatch(batch.toByteString());
        return follower.target().appendEvents(request.build()).thenAccept(response -> {
            if (response.getFenced() || response.getDuplicate()) {
                session = null;
            } else {
                offset = endOffset;
                follower.progress().recordCounts(batch.getLabels().size(), deletionCount);
                follower.progress().recordOffset(partition, offset, unixMillis);
            }
        });
    }

    private CompletableFuture<?> startSession() {
        entries.clear();
        return follower.source()
                .fetchCompleteTopology()
                .thenCombine(
                        follower.target().fetchCompleteTopology(),
                        (source, target) -> new FollowSession(follower, source, target))
                .thenCompose(next -> verifyRestore()
                        .thenCompose(_ -> follower.target().listSources())
                        .thenCompose(sources -> {
                            session = next;
                            return resumeSource(sources);
                        }));
    }

    private CompletableFuture<?> verifyRestore() {
        CompletableFuture<String> barrier = pendingBarrier != null
                ? completedFuture(pendingBarrier)
                : follower.target().createBarrier().thenApply(response -> response.getToken());
        return barrier.thenCompose(token -> {
            pendingBarrier = token;
            return follower.target().readOperationState(token).thenAccept((OperationState state) -> {
                checkArgument(
                        state.getRestoreId() == follower.targetState().getRestoreId(),
                        "A restore or a rollback of the target has begun. Follow again once a snapshot of the source is restored");
                observedBarrier = token;
                pendingBarrier = null;
            });
        });
    }

    private CompletableFuture<?> resumeSource(SourceList sources) {
        checkArgument(
                findSource(sources, SourceNames.PROMOTED_MARKER).isEmpty(),
                "The target refuses events, because another cluster was promoted in its place. Run: tuvalu sources --remove '%s'",
                SourceNames.PROMOTED_MARKER);
        Optional<Source> stored = findSource(sources, sourceName);
        offset = stored.map(Source::getOffset).orElse(0L);
        long nextOffset = stored.isPresent() ? offset : follower.getFirstOffset(partition);
        CompletableFuture<Long> previousUnixMillis = nextOffset == 0
                ? completedFuture(0L)
                : readEntries(nextOffset - 1)
                        .thenApply(previous -> previous.getFirst().getUnixMs());
        return previousUnixMillis.thenCompose(unixMillis -> {
            if (stored.isEmpty()) {
                checkArgument(
                        SourceNames.findUnknownOffsetsTime(sources.getSourcesList())
                                .filter(time -> time.toEpochMilli() > unixMillis + 1000)
                                .isEmpty(),
                        "\"tuvalu recover\" may have removed the target's source %s. %s",
                        sourceName,
                        RESTORE_ADVICE);
                return appendBatch(StoredBatch.getDefaultInstance(), nextOffset, unixMillis, /* deletionCount= */ 0)
                        .thenRun(() -> {});
            }
            checkArgument(
                    !stored.get().hasEpoch() || stored.get().getEpoch() == unixMillis.intValue(),
                    "Offset %s of the source's partition %s is not the entry that the target has saved, so the source has lost entries. %s",
                    offset - 1,
                    partition,
                    RESTORE_ADVICE);
            follower.progress().recordOffset(partition, offset, unixMillis);
            return completedFuture(null);
        });
    }

    static Optional<Source> findSource(SourceList sources, String name) {
        return sources.getSourcesList().stream()
                .filter(source -> source.getName().equals(name))
                .findAny();
    }

    private CompletableFuture<List<EventEntry>> readEntries(long fromOffset) {
        return follower.source()
                .readEvents(ReadEventsRequest.newBuilder()
                        .setPartition(partition)
                        .setOffset(fromOffset)
                        .build())
                .handleAsync(
                        (response, error) -> {
                            if (error != null) {
                                throw describeReadError(EventLoop.unwrapFailure(error));
                            }
                            return response.getEntriesList().stream()
                                    .map(EventEntryCodec::parseEntry)
                                    .toList();
                        },
                        follower.runtime());
    }

    private static TuvaluException describeReadError(Throwable error) {
        ErrorCode code = error instanceof TuvaluException failure ? failure.getCode() : ErrorCode.INTERNAL;
        String advice = code == ErrorCode.DATA_LOSS || code == ErrorCode.INVALID_ARGUMENT ? ". " + RESTORE_ADVICE : "";
        return new TuvaluException(code, "Cannot read the source: " + error.getMessage() + advice, error);
    }
}
