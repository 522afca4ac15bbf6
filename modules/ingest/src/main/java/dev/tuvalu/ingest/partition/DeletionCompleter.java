package dev.tuvalu.ingest.partition;

import com.google.common.collect.Lists;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.Token;
import dev.tuvalu.core.proto.LoggedOperation;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.runtime.Scope;
import dev.tuvalu.ingest.proto.AppendBatchRequest;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Completes the deletions whose calls have failed after their announcements, so that no key is recorded as deleted while its row
 * remains. It appends through its own leadership only, and so a deposed leader's outdated state has no effect.
 */
final class DeletionCompleter {
    /** A running call usually needs less, and a race with it costs only duplicates. */
    private static final Duration DELAY = Duration.ofMillis(500);

    /** The deletions of a group run concurrently, and share their barrier rounds. */
    private static final int MAX_GROUP_SIZE = 64;

    private final PartitionContext context;
    private final Scope scope;
    private final CommittedState state;
    private final Function<AppendBatchRequest, CompletableFuture<?>> appendBatch;
    private boolean isRunning;

    DeletionCompleter(
            PartitionContext context,
            Scope scope,
            CommittedState state,
            Function<AppendBatchRequest, CompletableFuture<?>> appendBatch) {
        this.context = context;
        this.scope = scope;
        this.state = state;
        this.appendBatch = appendBatch;
    }

    /** Called after each commit, and so with every heartbeat, which also repeats a failed attempt. */
    void startIfPending() {
        if (isRunning) {
            return;
        }
        List<StoredBatch> announcements = state.deletions().listAnnouncements();
        if (!announcements.isEmpty()) {
            isRunning = true;
            scope.schedule(
                    DELAY,
                    () -> completeGroups(
                            Lists.partition(announcements, MAX_GROUP_SIZE).iterator()));
        }
    }

    private void completeGroups(Iterator<List<StoredBatch>> groups) {
        if (!groups.hasNext()) {
            isRunning = false;
            startIfPending();
            return;
        }
        CompletableFuture<?>[] completions =
                groups.next().stream().map(this::completeDeletion).toArray(CompletableFuture<?>[]::new);
        scope.onComplete(CompletableFuture.allOf(completions), _ -> completeGroups(groups), _ -> isRunning = false);
    }

    private CompletableFuture<?> completeDeletion(StoredBatch announcement) {
        Fingerprint deletion = PendingDeletions.getDeletionFingerprint(announcement);
        if (!state.deletions().contains(deletion)) {
            return CompletableFuture.completedFuture(null);
        }
        return context.sequencer()
                .resumeDeletion(announcement, Token.of(context.partition(), state.getEndOffset()), context.partition())
                .thenComposeAsync(barrier -> appendDeletion(deletion, barrier), scope);
    }

    private CompletableFuture<?> appendDeletion(Fingerprint deletion, List<Long> barrier) {
        if (!state.deletions().contains(deletion)) {
            return CompletableFuture.completedFuture(null);
        }
        StoredBatch batch = StoredBatch.newBuilder()
                .setFingerprintHigh(deletion.high())
                .setFingerprintLow(deletion.low())
                .setOperation(LoggedOperation.newBuilder().addAllAfterOffsets(barrier))
                .build();
        return appendBatch.apply(AppendBatchRequest.newBuilder().setBatch(batch).build());
    }
}
