package dev.tuvalu.shard;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.DigestResponse;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.codec.SegmentDigest;
import dev.tuvalu.table.dormant.DormantDigest;
import dev.tuvalu.table.dormant.DormantTier;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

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
    private final List<CompletableFuture<DormantDigest>> dormantDigests = new ArrayList<>();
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
    boolean processVersion(ShardState state, @Nullable DormantTier tier, long version) {
        if (version < startVersion) {
            return isDone();
        }
        int endSegment = Math.min(nextSegment + SEGMENTS_PER_VERSION, state.getSegmentCount());
        for (; nextSegment < endSegment; nextSegment++) {
            SegmentDigest digest = state.digestSegment(nextSegment, activeRowLimit);
            rowDigest = rowDigest * 31 + digest.rowDigest();
            optimizerDigest = optimizerDigest * 31 + digest.optimizerDigest();
            rowCount += digest.rowCount();
            if (tier != null && activeRowLimit == ShardTable.ALL_ROWS) {
                dormantDigests.add(tier.getSegment(nextSegment).computeDigest());
                rowCount += tier.getSegment(nextSegment).getRowCount();
            }
        }
        if (nextSegment < state.getSegmentCount()) {
            return isDone();
        }
        var _ = LoopFutures.collectValues(dormantDigests).whenComplete((digests, error) -> {
            if (error == null) {
                completeJob(digests);
            } else {
                fail("the copy was discarded");
            }
        });
        return true;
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

    private void completeJob(List<DormantDigest> digests) {
        var response = DigestResponse.newBuilder()
                .setRowDigest(rowDigest
                        + digests.stream().mapToLong(DormantDigest::rowDigest).sum())
                .setRowCount(rowCount);
        if (withOptimizer) {
            response.setOptimizerDigest(optimizerDigest
                    + digests.stream().mapToLong(DormantDigest::optimizerDigest).sum());
        }
        result.complete(response.build());
    }
}
