package dev.tuvalu.ingest;

import dev.tuvalu.api.Token;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.ingest.proto.ConfirmOffsetRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Merges a batch's offset with its {@code previous_token}, and lowers any offset of that token that lies beyond the end
 * of its log, as in a token of another cluster. Every later token of that user would inherit it, and no replica would
 * reflect them. A leader is called only for an offset above the highest committed one that this node has seen.
 * Thread-safe.
 */
final class TokenMerger {
    /** An unconfirmed offset is kept, which is safe, so the acknowledgement does not wait for another failover. */
    private static final Duration CONFIRM_TIMEOUT = Duration.ofMillis(200);

    private final Cluster cluster;
    private final AtomicLongArray committedOffsets;

    TokenMerger(Cluster cluster, int partitionCount) {
        this.cluster = cluster;
        committedOffsets = new AtomicLongArray(partitionCount);
    }

    CompletableFuture<Token> mergeToken(int partition, long committedOffset, Token previousToken) {
        committedOffsets.accumulateAndGet(partition, committedOffset, Math::max);
        CompletableFuture<Token> merged = CompletableFuture.completedFuture(Token.of(partition, committedOffset));
        if (previousToken.isEmpty()) {
            return merged;
        }
        var confirmedOffsets = new long[committedOffsets.length()];
        for (int index = 0; index < confirmedOffsets.length; index++) {
            long offset = previousToken.getOffset(index);
            if (offset <= committedOffsets.get(index)) {
                confirmedOffsets[index] = offset;
            } else {
                merged = merged.thenCombine(confirmOffset(index, offset), Token::merge);
            }
        }
        return merged.thenApply(Token.ofOffsets(confirmedOffsets)::merge);
    }

    private CompletableFuture<Token> confirmOffset(int partition, long offset) {
        var request = ConfirmOffsetRequest.newBuilder()
                .setPartition(partition)
                .setOffset(offset)
                .build();
        return cluster.call(
                        cluster.getView().getPartition(partition).getLeader(),
                        LeaderMethods.CONFIRM_OFFSET,
                        request,
                        CONFIRM_TIMEOUT)
                .thenApply(response -> {
                    committedOffsets.accumulateAndGet(partition, response.getEndOffset(), Math::max);
                    return Token.of(partition, Math.min(offset, response.getEndOffset()));
                })
                .exceptionally(_ -> Token.of(partition, offset));
    }
}
