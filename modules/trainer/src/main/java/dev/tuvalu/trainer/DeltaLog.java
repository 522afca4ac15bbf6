package dev.tuvalu.trainer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.log.Log;
import dev.tuvalu.log.LogSettings;
import dev.tuvalu.log.LogTruncatedException;
import dev.tuvalu.shard.ShardFormat;
import dev.tuvalu.shard.ShardMethods;
import dev.tuvalu.shard.ShardSettings;
import dev.tuvalu.shard.StepServer;
import dev.tuvalu.shard.proto.FetchStepsRequest;
import dev.tuvalu.shard.proto.FetchStepsResponse;
import dev.tuvalu.shard.proto.FetchStepsResponse.Outcome;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One shard's delta log on the node that the placement names as its owner. It answers head reads and replays through
 * the active owner, or from the sealed log while there is none. Confined to its loop.
 */
final class DeltaLog {
    /** Replays share the storage nodes with commits, so few run at once. */
    private static final int MAX_CONCURRENT_REPLAYS = 2;

    /** Each read of a sealed head is a metadata write, so the callers of one interval share it. */
    private static final Duration SEALED_HEAD_INTERVAL = Duration.ofMillis(250);

    private final EventLoop loop;
    private final Log log;
    private final int maxReplaySteps;
    private @Nullable ShardOwner owner;
    private @Nullable CompletableFuture<Long> nextSealedHead;
    private int replayCount;

    DeltaLog(NodeContext context, Storage storage, int shard, EventLoop loop) {
        this.loop = loop;
        this.log = new Log("deltas-" + shard, storage, loop, LogSettings.fromConfig(context.config()));
        this.maxReplaySteps = ShardSettings.fromConfig(context.config()).maxReplaySteps();
    }

    EventLoop getLoop() {
        return loop;
    }

    Log getLog() {
        return log;
    }

    @Nullable
    ShardOwner getOwner() {
        return owner;
    }

    void setOwner(@Nullable ShardOwner newOwner) {
        owner = newOwner;
    }

    /** Returns a version that no version committed before this call exceeds. */
    CompletableFuture<Long> readHead() {
        if (owner != null) {
            return owner.readHead();
        }
        if (nextSealedHead == null) {
            var result = new CompletableFuture<Long>();
            nextSealedHead = result;
            loop.schedule(SEALED_HEAD_INTERVAL, () -> {
                nextSealedHead = null;
                loop.onComplete(readCurrentHead(), result::complete, result::completeExceptionally);
            });
        }
        return nextSealedHead;
    }

    void readSteps(FetchStepsRequest request, CompletableFuture<FetchStepsResponse> result) {
        if (replayCount == MAX_CONCURRENT_REPLAYS) {
            result.completeExceptionally(new TuvaluException(
                    ErrorCode.OVERLOADED, "Shard %d serves %d replays".formatted(request.getShard(), replayCount)));
            return;
        }
        replayCount++;
        loop.onComplete(result, response -> replayCount--, error -> replayCount--);
        // Steps need no proof that they are the latest, and waiting for one would keep the follower behind the window.
        CompletableFuture<Long> committedEnd =
                owner != null ? completedFuture(owner.getCommittedVersion()) : readHead();
        loop.onComplete(committedEnd, head -> readStepsBelow(head, request, result), result::completeExceptionally);
    }

    private CompletableFuture<Long> readCurrentHead() {
        return owner != null ? owner.readHead() : log.readSealedHead();
    }

    private void readStepsBelow(long head, FetchStepsRequest request, CompletableFuture<FetchStepsResponse> result) {
        var snapshotRequired = FetchStepsResponse.newBuilder()
                .setOutcome(Outcome.SNAPSHOT_REQUIRED)
                .build();
        long stepCount = head - request.getAfterVersion();
        if (stepCount <= 0) {
            result.complete(FetchStepsResponse.getDefaultInstance());
        } else if (stepCount > maxReplaySteps) {
            result.complete(snapshotRequired);
        } else {
            loop.onComplete(
                    log.readEntries(request.getAfterVersion(), head, 4 * ShardMethods.MAX_FETCH_BYTES),
                    entries -> result.complete(
                            StepServer.buildResponse(request, Lists.transform(entries, ShardFormat::parseStep))
                                    .build()),
                    error -> {
                        if (error instanceof LogTruncatedException) {
                            result.complete(snapshotRequired);
                        } else {
                            result.completeExceptionally(error);
                        }
                    });
        }
    }
}
