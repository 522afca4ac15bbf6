package dev.tuvalu.shard;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.UndoneRange;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.table.ShardTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a complete copy publishes to readers after each step. A sparse shard's table may already be at a later version
 * when it is read, so {@code version} and {@code watermarks} are lower bounds there. Nothing may modify the arrays.
 *
 * @param tokenOffsets the watermarks, or the dense shard's {@code Step.deferred_offsets}
 */
@SuppressWarnings("ArrayRecordComponent") // Watermarks are checked on every request; read views are never compared.
public record ShardReadView(
        long version,
        long[] watermarks,
        long[] tokenOffsets,
        long publishedNanos,
        long rowCount,
        List<Long> eventCounts,
        @Nullable ShardTable table,
        @Nullable DenseNetwork network,
        ByteString encodedNetwork,
        boolean hasIncompleteRestore,
        List<UndoneRange> undoneRanges) {
    /** A running owner publishes a deferred network within this time, so an older view shows that it has failed to. */
    private static final long MAX_DEFERRAL_NANOS = 1_000_000_000;

    /** Ignores {@code undoneRanges}, because no wait changes their effect. */
    public boolean reflectsToken(Token token, long nowNanos) {
        return token.isCoveredBy(nowNanos - publishedNanos <= MAX_DEFERRAL_NANOS ? tokenOffsets : watermarks);
    }
}
