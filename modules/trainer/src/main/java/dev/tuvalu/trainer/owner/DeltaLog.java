package dev.tuvalu.trainer.owner;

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
import dev.tuvalu.log.StoredNames;
import dev.tuvalu.shard.ShardFormat;
import dev.tuvalu.shard.ShardMethods;
import dev.tuvalu.shard.ShardSettings;
import dev.tuvalu.shard.proto.LagReport;
import dev.tuvalu.shard.proto.ReadStepsRequest;
import dev.tuvalu.shard.proto.ReadStepsResponse;
import dev.tuvalu.trainer.proto.Push;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One shard's delta log on the node that the placement names as its owner. It passes pushes to the active owner,
 * and serves head reads and replays through it, or from the sealed log while there is none. Confined to its loop.
 */
final class DeltaLog {
    /** Replays share the storage nodes with commits, so few run at once. */
    private static final int MAX_CONCURRENT_REPLAYS = 2;

    /** Each read of a sealed head is a metadata write, so the callers of one interval share it. */
    private static final Duration SEALED_HEAD_INTERVAL = Duration.ofMillis(250);

    private final EventLoop loop;
    private final Log log;
    private final int maxReplaySteps;
    private volatile @Nullable ShardOwner owner;
    private @Nullable CompletableFuture<Long> nextSealedHead;
    private int replayCount;
    private boolean closed;

    /** The streams of workers that wait for the next owner. */
    private final List<PushSession> waitingSessions = new ArrayList<>();

    DeltaLog(NodeContext context, Storage storage, int shard, EventLoop loop) {
        this.loop = loop;
        this.log = new Log(StoredNames.getDeltaLogName(shard), storage, loop, LogSettings.fromConfig(context.config()));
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
        if (newOwner != null) {
            waitingSessions.forEach(newOwner.getInbox()::addSession);
            waitingSessions.clear();
        }
    }

    void close() {
        closed = true;
        waitingSessions.forEach(session -> session.close("the assignment has ended"));
        waitingSessions.clear();
    }

    void addSession(PushSession session) {
        if (closed) {
            session.close("the assignment has ended");
        } else if (owner != null) {
            owner.getInbox().addSession(session);
        } else {
            waitingSessions.add(session);
        }
    }

    void removeSession(PushSession session) {
        waitingSessions.remove(session);
        if (owner != null) {
            owner.getInbox().removeSession(session);
        }
    }

    void acceptPush(PushSession session, Push push) {
        if (owner != null) {
            owner.acceptPush(session, push);
        }
    }

    void recordLag(LagReport report) {
        if (owner != null) {
            owner.recordLag(report);
        }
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

    void readSteps(ReadStepsRequest request, CompletableFuture<ReadStepsResponse> result) {
        // Steps need no proof that they are the latest, and waiting for one would keep the follower behind the window.
        CompletableFuture<Long> committedEnd =
                owner != null ? completedFuture(owner.getCommittedVersion()) : readHead();
        loop.onComplete(committedEnd, head -> readStepsBelow(head, request, result), result::completeExceptionally);
    }

    private CompletableFuture<Long> readCurrentHead() {
        return owner != null ? owner.readHead() : log.readSealedHead();
    }

    private void readStepsBelow(long head, ReadStepsRequest request, CompletableFuture<ReadStepsResponse> result) {
        var snapshotRequired =
                ReadStepsResponse.newBuilder().setSnapshotRequired(true).build();
        long stepCount = head - request.getAfterVersion();
        if (stepCount <= 0) {
            result.complete(ReadStepsResponse.getDefaultInstance());
        } else if (stepCount > maxReplaySteps) {
            result.complete(snapshotRequired);
        } else if (replayCount == MAX_CONCURRENT_REPLAYS) {
            // Repeated refusals make a follower discard its copy, so only one that is known to be behind gets them.
            result.completeExceptionally(new TuvaluException(
                    ErrorCode.OVERLOADED, "Shard %d serves %d replays".formatted(request.getShard(), replayCount)));
        } else {
            replayCount++;
            loop.onComplete(result, response -> replayCount--, error -> replayCount--);
            loop.onComplete(
                    log.readEntries(request.getAfterVersion(), head, 4 * ShardMethods.MAX_FETCH_BYTES),
                    entries -> result.complete(ReadStepsResponse.newBuilder()
                            .addAllSteps(Lists.transform(
                                    entries,
                                    entry -> ShardFormat.selectColumns(
                                            ShardFormat.parseStep(entry), request.getWithOptimizer())))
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
