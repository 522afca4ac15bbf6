package dev.tuvalu.ingest.operation;

import dev.tuvalu.api.Token;
import dev.tuvalu.ingest.proto.ConfirmOffsetRequest;
import dev.tuvalu.ingest.proto.ConfirmOffsetResponse;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;

/**
 * Merges a batch's offset with its {@code previous_token}, and lowers any offset of that token that lies beyond the end
 * of its log, as in a token from before a repair that lost entries. Every later token of that user would inherit it, and no replica would
 * reflect them. A leader is called only for an offset above the highest committed one that this node has seen.
 * Without that leader, either offset could be wrong, so the call fails. Thread-safe.
 */
public final class TokenMerger {
    private final Function<ConfirmOffsetRequest, CompletableFuture<ConfirmOffsetResponse>> callLeader;
    private final AtomicLongArray committedOffsets;

    public TokenMerger(
            Function<ConfirmOffsetRequest, CompletableFuture<ConfirmOffsetResponse>> callLeader, int partitionCount) {
        this.callLeader = callLeader;
        committedOffsets = new AtomicLongArray(partitionCount);
    }

    public CompletableFuture<Token> mergeToken(int partition, long committedOffset, Token previousToken) {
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
        return callLeader.apply(request).thenApply(response -> {
            committedOffsets.accumulateAndGet(partition, response.getEndOffset(), Math::max);
            return Token.of(partition, Math.min(offset, response.getEndOffset()));
        });
    }
}
