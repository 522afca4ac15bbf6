package dev.tuvalu.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.CheckpointPart;
import dev.tuvalu.api.v1.CheckpointRequest;
import dev.tuvalu.api.v1.SnapshotSteps;
import dev.tuvalu.api.v1.SnapshotStepsRequest;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.runtime.Timing;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.log.CheckpointReader;
import dev.tuvalu.log.CheckpointStore;
import dev.tuvalu.log.Log;
import dev.tuvalu.log.LogSettings;
import dev.tuvalu.log.LogTruncatedException;
import dev.tuvalu.log.StoredNames;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Serves a shard's history to a caller outside the cluster: its retained checkpoints, and steps from the copy's window or the delta log. */
public record HistorySource(ShardStore store, Storage storage, LogSettings logSettings) {
    /** An idle shard steps twice in this time, so a copy without a further step is cut off or stalled. */
    private static final Duration STEP_TIMEOUT = Timing.MAX_HEARTBEAT_INTERVAL.multipliedBy(2);

    /** Thread-safe. */
    public CompletableFuture<CheckpointPart> readCheckpoint(CheckpointRequest request) {
        return store.runOnCopy(
                request.getShard(),
                (copy, result) -> copy.getLoop()
                        .onComplete(
                                readFragments(copy.getLoop(), request),
                                result::complete,
                                result::completeExceptionally));
    }

    /** Thread-safe. */
    public CompletableFuture<SnapshotSteps> readSteps(SnapshotStepsRequest request) {
        return store.runOnCopy(
                request.getShard(),
                (copy, result) -> copy.getLoop()
                        .onComplete(
                                new LoopFutures(copy.getLoop())
                                        .chainStage(
                                                copy.awaitReadView(
                                                        readView -> readView.version() > request.getAfterVersion(),
                                                        STEP_TIMEOUT),
                                                _ -> readCommittedSteps(copy, request)),
                                result::complete,
                                result::completeExceptionally));
    }

    private CompletableFuture<CheckpointPart> readFragments(EventLoop loop, CheckpointRequest request) {
        var futures = new LoopFutures(loop);
        var checkpoints = new CheckpointStore(StoredNames.getShardCheckpointName(request.getShard()), storage, loop);
        return futures.chainStage(checkpoints.readCheckpointBelow(request.getMaxVersion()), found -> {
            CheckpointReader checkpoint = found.orElseThrow(() -> new TuvaluException(
                    ErrorCode.DATA_LOSS,
                    "Shard %d no longer retains version %d".formatted(request.getShard(), request.getMaxVersion())));
            return futures.mapValue(
                    checkpoint.readFragmentsFrom(
                            request.getAttachmentKey(), request.getFirstFragment(), Limits.MAX_OPERATION_BYTES),
                    fragments -> CheckpointPart.newBuilder()
                            .setOldestVersion(checkpoint.getOldestVersion())
                            .setNewestVersion(checkpoint.getNewestVersion())
                            .addAllFragments(fragments)
                            .build());
        });
    }

    private CompletableFuture<SnapshotSteps> readCommittedSteps(ShardCopy copy, SnapshotStepsRequest request) {
        long afterVersion = request.getAfterVersion();
        if (afterVersion >= copy.getWindow().getStartOffset()) {
            return completedFuture(encodeSteps(
                    copy,
                    request,
                    Lists.transform(
                            copy.getWindow().readEntries(afterVersion, request.getMaxBytes()),
                            timed -> timed.step().toByteString())));
        }
        if (afterVersion >= copy.getVersion()) {
            return completedFuture(encodeSteps(copy, request, List.of()));
        }
        var futures = new LoopFutures(copy.getLoop());
        var log = new Log(StoredNames.getDeltaLogName(request.getShard()), storage, copy.getLoop(), logSettings);
        return futures.handleFailure(
                futures.mapValue(
                        log.readEntries(afterVersion, copy.getVersion(), request.getMaxBytes()),
                        steps -> encodeSteps(copy, request, steps)),
                error -> failedFuture(
                        error instanceof LogTruncatedException
                                ? new TuvaluException(
                                        ErrorCode.DATA_LOSS,
                                        "The command has fallen behind: shard %d no longer retains the steps after version %d. Run it again"
                                                .formatted(request.getShard(), afterVersion))
                                : error));
    }

    private static SnapshotSteps encodeSteps(ShardCopy copy, SnapshotStepsRequest request, List<ByteString> steps) {
        if (steps.isEmpty()) {
            throw new TuvaluException(
                    ErrorCode.UNAVAILABLE,
                    "Shard %d has no step after version %d".formatted(request.getShard(), request.getAfterVersion()));
        }
        return SnapshotSteps.newBuilder()
                .addAllSteps(steps)
                .setHasMore(request.getAfterVersion() + steps.size() < copy.getVersion())
                .build();
    }
}
