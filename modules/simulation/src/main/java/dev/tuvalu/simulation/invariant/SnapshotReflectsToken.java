package dev.tuvalu.simulation.invariant;

import static com.google.common.base.Verify.verify;

import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.shard.ShardReplay;
import dev.tuvalu.simulation.history.History;
import dev.tuvalu.simulation.history.RowValue;
import dev.tuvalu.simulation.history.ShardHistory;
import java.util.List;

/** A part of a snapshot equals the reference copy at its version, which is committed and covers the request's token. */
record SnapshotReflectsToken(History history) implements Invariant {
    @Override
    public void checkSnapshotPart(SnapshotPartRequest request, SnapshotPart part) {
        if (request.getLifecycleOnly()) {
            return;
        }
        ShardHistory shard = history.getShard(request.getShard());
        Token token = Token.parse(request.getMinToken(), "min_token");
        long version = part.getVersion();
        verify(
                version >= request.getMinVersion()
                        && version <= shard.getHead()
                        && shard.isTokenCovered(token, version),
                "version=%s does not satisfy request=%s",
                version,
                request);
        // One page of a segment's dormant rows is no complete range. CutTest compares the snapshot that has all of
        // them.
        boolean isPage = request.getMinHash() != 0 || !ShardReplay.completesSegment(part);
        for (RowOperation operation : isPage ? List.<RowOperation>of() : history.convertPart(request, part)) {
            verify(
                    operation.hasDenseModel()
                            ? history.getEncodedNetwork(version)
                                    .equals(operation.getDenseModel().getNetwork())
                            : shard.getRows(operation.getReplacedRange(), version)
                                    .equals(RowValue.decodeRows(operation.getWrittenRows())),
                    "The part of request=%s differs from version=%s",
                    request,
                    version);
        }
    }
}
