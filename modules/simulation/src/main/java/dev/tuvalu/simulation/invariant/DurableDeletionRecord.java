package dev.tuvalu.simulation.invariant;

import static com.google.common.base.Verify.verify;

import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.core.data.DeletionSet;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.simulation.history.CommittedBatch;
import dev.tuvalu.simulation.history.History;
import dev.tuvalu.simulation.history.RowKey;
import java.util.ArrayList;
import java.util.List;

/** Every trainer's record of deletions has each deletion that the request's token covers, unless it reports a truncation. */
final class DurableDeletionRecord implements Invariant {
    private final Schema schema;
    private final List<CommittedBatch> deletions = new ArrayList<>();

    DurableDeletionRecord(History history) {
        this.schema = history.getSchema();
    }

    @Override
    public void checkBatch(CommittedBatch batch) {
        if (batch.operation().hasDeletedKeys()) {
            deletions.add(batch);
        }
    }

    @Override
    public void checkSnapshotPart(SnapshotPartRequest request, SnapshotPart part) {
        DeletionSet recorded = DeletionSet.fromRecord(part.getLifecycle().getDeletions());
        if (!request.getLifecycleOnly() || recorded.getTruncatedTimestamp() > 0) {
            return;
        }
        Token token = Token.parse(request.getMinToken(), "min_token");
        deletions.stream()
                .filter(batch -> batch.endOffset() <= token.getOffset(batch.partition()))
                .flatMap(batch -> RowKey.listKeys(batch.operation().getDeletedKeys()).stream())
                .filter(key -> key.selectShard(schema) == request.getShard())
                .forEach(key -> verify(
                        recorded.findTimestamp(schema.getFeature(key.feature()).name(), key.id()) > 0,
                        "The record lacks the deletion of %s",
                        key));
    }
}
