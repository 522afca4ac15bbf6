package dev.tuvalu.ingest.source;

import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.ingest.proto.PartitionHeader;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The names of the holds in the committed entries of one partition. See {@link SourceHolds}. */
public final class CommittedHolds {
    private final Set<String> names;

    public CommittedHolds(PartitionHeader header) {
        names = new LinkedHashSet<>(header.getHoldNamesList());
    }

    public void addBatches(List<StoredBatch> batches) {
        for (StoredBatch batch : batches) {
            if (batch.hasHoldUpdate()) {
                names.addAll(batch.getHoldUpdate().getAcquiredNamesList());
                batch.getHoldUpdate().getReleasedNamesList().forEach(names::remove);
            }
        }
    }

    public void writeHeader(PartitionHeader.Builder header) {
        header.addAllHoldNames(names);
    }

    List<String> listNames() {
        return List.copyOf(names);
    }
}
