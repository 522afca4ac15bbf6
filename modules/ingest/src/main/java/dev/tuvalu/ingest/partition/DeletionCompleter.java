package dev.tuvalu.ingest.partition;

import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.Token;
import dev.tuvalu.core.proto.LoggedOperation;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.runtime.Scope;
import dev.tuvalu.ingest.proto.AppendBatchRequest;
import java.time.Duration;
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
        if (!isRunning) {
            state.deletions().findOldestAnnouncement().ifPresent(announcement -> {
                isRunning = true;
                scope.schedule(DELAY, () -> fencePartitions(announcement));
            });
        }
    }

    private void fencePartitions(StoredBatch announcement) {
        Fingerprint deletion = PendingDeletions.getDeletionFingerprint(announcement);
        if (!state.deletions().contains(deletion)) {
            finishAttempt();
            return;
        }
        scope.onComplete(
                context.sequencer()
                        .resumeDeletion(
                                announcement, Token.of(context.partition(), state.getEndOffset()), context.partition()),
                barrier -> appendDeletion(deletion, barrier),
                _ -> isRunning = false);
    }

    private void appendDeletion(Fingerprint deletion, List<Long> barrier) {
        if (!state.deletions().contains(deletion)) {
            finishAttempt();
            return;
        }
        StoredBatch batch = StoredBatch.newBuilder()
                .setFingerprintHigh(deletion.high())
                .setFingerprintLow(deletion.low())
                .setOperation(LoggedOperation.newBuilder().addAllAfterOffsets(barrier))
                .build();
        scope.onComplete(
                appendBatch.apply(
                        AppendBatchRequest.newBuilder().setBatch(batch).build()),
                _ -> finishAttempt(),
                _ -> isRunning = false);
    }

    private void finishAttempt() {
        isRunning = false;
        startIfPending();
    }
}
