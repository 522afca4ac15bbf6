package dev.tuvalu.core.storage;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.core.proto.FingerprintLossAcceptance;
import dev.tuvalu.core.proto.SourceUpdate;
import dev.tuvalu.core.proto.StoredBatch;
import java.util.ArrayList;
import java.util.List;

/** Creates and reads the control records of an event log, which are the batches without events or a source. */
public final class ControlRecords {
    private ControlRecords() {}

    /** Returns the serialized row operation that the shards apply, or nothing if the batch has none. */
    public static ByteString getRowOperation(StoredBatch batch) {
        return batch.hasAnnouncement()
                ? batch.getAnnouncement().getRowOperation()
                : batch.getOperation().getRowOperation();
    }

    /** Returns, by partition, the offset below which a shard applies the entries first. Empty for an unordered batch. */
    public static List<Long> listAfterOffsets(StoredBatch batch) {
        return batch.hasOrderingMarker()
                ? batch.getOrderingMarker().getAfterOffsetsList()
                : batch.getOperation().getAfterOffsetsList();
    }

    /** Returns at least one record, without a fingerprint. The public API addresses the loss of fingerprints by a reserved source name. */
    public static List<StoredBatch> splitUpdate(UpdateSourcesRequest request) {
        var sources = SourceUpdate.newBuilder();

        var records = new ArrayList<StoredBatch>();
        for (Source source : request.getSourcesList()) {
            if (!SourceNames.isLegacyHold(source.getName())
                    && !source.getName().equals(SourceNames.LOST_FINGERPRINTS_MARKER)) {
                // A snapshot can list that marker, but only a repair loses fingerprints.
                sources.addSources(source);
            }
        }
        for (String name : ImmutableSet.copyOf(request.getRemovedNamesList())) {
            if (name.equals(SourceNames.LOST_FINGERPRINTS_MARKER)) {
                records.add(StoredBatch.newBuilder()
                        .setFingerprintLossAcceptance(FingerprintLossAcceptance.getDefaultInstance())
                        .build());
            } else if (!SourceNames.isLegacyHold(name)) {
                sources.addRemovedNames(name);
            }
        }
        if (records.isEmpty() || sources.getSourcesCount() + sources.getRemovedNamesCount() > 0) {
            records.add(StoredBatch.newBuilder().setSourceUpdate(sources).build());
        }
        return records;
    }
}
