package dev.tuvalu.shard;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.DigestResponse;
import dev.tuvalu.table.SegmentDigest;
import java.util.concurrent.CompletableFuture;

/**
 * Hashes a copy while steps keep arriving: each version from {@code startVersion} on hashes the next few segments.
 * Every copy follows the same schedule, so equal copies give equal digests without pausing.
 */
final class DigestJob {
    private static final int SEGMENTS_PER_VERSION = 64;

    private final long startVersion;
    private final boolean withOptimizer;
    private final int activeRowLimit;
    private final CompletableFuture<DigestResponse> result;
    private int nextSegment;
    private long rowDigest;
    private long optimizerDigest;
    private long rowCount;

    DigestJob(long startVersion, boolean withOptimizer, int activeRowLimit, CompletableFuture<DigestResponse> result) {
        this.startVersion = startVersion;
        this.withOptimizer = withOptimizer;
        this.activeRowLimit = activeRowLimit;
        this.result = result;
    }

    /** Hashes the segments that are due at {@code version}, and returns whether the job has ended. */
    boolean processVersion(ShardState state, long version) {
        if (version < startVersion) {
            return isDone();
        }
        int endSegment = Math.min(nextSegment + SEGMENTS_PER_VERSION, state.getSegmentCount());
        for (; nextSegment < endSegment; nextSegment++) {
            SegmentDigest digest = state.digestSegment(nextSegment, activeRowLimit);
            rowDigest = rowDigest * 31 + digest.rowDigest();
            optimizerDigest = optimizerDigest * 31 + digest.optimizerDigest();
            rowCount += digest.rowCount();
        }
        if (nextSegment == state.getSegmentCount()) {
            var response = DigestResponse.newBuilder().setRowDigest(rowDigest).setRowCount(rowCount);
            if (withOptimizer) {
                response.setOptimizerDigest(optimizerDigest);
            }
            result.complete(response.build());
        }
        return isDone();
    }

    boolean isRunning() {
        return nextSegment > 0 && !isDone();
    }

    boolean isDone() {
        return result.isDone();
    }

    void fail(String reason) {
        result.completeExceptionally(new TuvaluException(
                ErrorCode.UNAVAILABLE, "No digest from start_version=%d: %s".formatted(startVersion, reason)));
    }
}
