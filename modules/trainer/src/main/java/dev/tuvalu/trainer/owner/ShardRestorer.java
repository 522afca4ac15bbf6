package dev.tuvalu.trainer.owner;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.Scope;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.log.CheckpointReader;
import dev.tuvalu.log.CheckpointStore;
import dev.tuvalu.log.Log;
import dev.tuvalu.log.LogTruncatedException;
import dev.tuvalu.shard.CheckpointChunks;
import dev.tuvalu.shard.MemoryGuard;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.ShardFormat;
import dev.tuvalu.shard.ShardMethods;
import dev.tuvalu.trainer.TrainerContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Brings a copy to the end of its delta log from storage: from the checkpoint unless the copy is complete, and then by
 * replay. A truncated log without a checkpoint is a failure, never an empty table. Confined to the copy's loop.
 */
final class ShardRestorer {
    private final ShardCopy copy;
    private final EventLoop loop;
    private final Log log;
    private final CheckpointStore checkpoints;

    private final Consumer<Throwable> onFailure;
    private final Runnable onMemoryExhausted;

    /** Creates a restorer that stops touching the copy, and calls nothing, once {@code scope} is cancelled. */
    ShardRestorer(
            TrainerContext context,
            ShardCopy copy,
            Log log,
            Scope scope,
            Consumer<Throwable> onFailure,
            Runnable onMemoryExhausted) {
        this.copy = copy;
        this.loop = scope;
        this.log = log;
        this.checkpoints = Checkpointer.createStore(context, copy);

        this.onFailure = onFailure;
        this.onMemoryExhausted = onMemoryExhausted;
    }

    /** Replaces the copy's state by the checkpoint, or by an empty one when there is none, and replays to the head. */
    void restoreCopy(long head, Runnable onRestored) {
        awaitResult(checkpoints.readLatest(), checkpoint -> {
            if (checkpoint.isEmpty()) {
                copy.beginEmpty();
                replaySteps(head, onRestored);
            } else {
                copy.beginLoading(checkpoint.get().getOldestVersion() - 1);
                importChunks(checkpoint.get(), () -> replaySteps(head, onRestored));
            }
        });
    }

    /** Adds the log's steps up to version {@code head}. A copy that is older than the log is discarded. */
    void replaySteps(long head, Runnable onReplayed) {
        if (copy.getVersion() >= head) {
            onReplayed.run();
        } else {
            addEntries(log.readEntries(copy.getVersion(), head, ShardMethods.MAX_FETCH_BYTES), head, onReplayed);
        }
    }

    /** Passes the result of {@code future} on, on the loop, unless the restorer has been cancelled meanwhile. */
    <T> void awaitResult(CompletableFuture<T> future, Consumer<T> onSuccess) {
        loop.onComplete(future, onSuccess, error -> {
            boolean isTruncated = error instanceof LogTruncatedException;
            boolean lacksCheckpoint = isTruncated && !copy.isComplete();
            if (isTruncated) {
                copy.discardState();
            }
            onFailure.accept(
                    lacksCheckpoint
                            ? new TuvaluException(
                                    ErrorCode.UNAVAILABLE,
                                    error.getMessage() + ". " + LedgerStore.RECOVERY_ADVICE,
                                    error)
                            : error);
        });
    }

    /** Like {@link #awaitResult}, but discards the copy instead if the node has no memory for more of it. */
    private <T> void awaitData(CompletableFuture<T> read, Consumer<T> onSuccess) {
        awaitResult(read, data -> runIfCopyFits(() -> onSuccess.accept(data)));
    }

    private void runIfCopyFits(Runnable action) {
        if (copy.isDiskBacklogged()) {
            loop.schedule(MemoryGuard.DISK_POLL_INTERVAL, () -> runIfCopyFits(action));
        } else if (copy.getMemoryGuard().permitsCopy()) {
            action.run();
        } else {
            copy.discardState();
            onMemoryExhausted.run();
        }
    }

    private void importChunks(CheckpointReader reader, Runnable onImported) {
        if (!reader.hasNextChunk()) {
            onImported.run();
            return;
        }
        awaitData(new CheckpointChunks(copy, loop).readChunk(reader), chunk -> {
            checkState(
                    copy.installSegments(chunk) >= reader.getOldestVersion(),
                    "A segment is older than its checkpoint: shard=%s, oldestVersion=%s",
                    copy.getShard(),
                    reader.getOldestVersion());
            importChunks(reader, onImported);
        });
    }

    private void addEntries(CompletableFuture<List<ByteString>> read, long head, Runnable onReplayed) {
        awaitData(read, entries -> {
            long nextOffset = copy.getVersion() + entries.size();
            if (nextOffset < head) {
                // The next read runs while these entries are applied.
                addEntries(log.readEntries(nextOffset, head, ShardMethods.MAX_FETCH_BYTES), head, onReplayed);
            }
            entries.forEach(entry -> copy.addStep(ShardFormat.parseStep(entry)));
            if (nextOffset == head) {
                runIfCopyFits(onReplayed);
            }
        });
    }
}
