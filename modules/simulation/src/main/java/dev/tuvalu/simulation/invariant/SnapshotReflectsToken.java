package dev.tuvalu.simulation.invariant;

import static com.google.common.base.Verify.verify;

import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.simulation.history.History;
import dev.tuvalu.simulation.history.RowKey;
import dev.tuvalu.simulation.history.RowValue;
import dev.tuvalu.simulation.history.ShardHistory;
import java.util.Map;
import java.util.stream.LongStream;

/** A part of a snapshot equals the reference copy at one committed version that covers the request's token. */
record SnapshotReflectsToken(History history) implements Invariant {
    @Override
    public void checkSnapshotPart(SnapshotPartRequest request, SnapshotPart part) {
        if (request.getLifecycleOnly()) {
            return;
        }
        ShardHistory shard = history.getShard(request.getShard());
        Token token = Token.parse(request.getMinToken(), "min_token");
        RowOperation operation = part.getOperation();
        Map<RowKey, RowValue> rows = RowValue.decodeRows(operation.getWrittenRows());
        boolean isCommitted = LongStream.iterate(
                        shard.getHead(),
                        version -> version > 0 && shard.isTokenCovered(token, version),
                        version -> version - 1)
                .anyMatch(version -> operation.hasDenseModel()
                        ? history.getEncodedNetwork(version)
                                .equals(operation.getDenseModel().getNetwork())
                        : shard.getRows(operation.getReplacedRange(), version).equals(rows));
        verify(isCommitted, "No version that covers token=%s has the part of request=%s", token, request);
    }
}
