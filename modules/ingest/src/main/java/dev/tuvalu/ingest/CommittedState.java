package dev.tuvalu.ingest;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.ingest.proto.PartitionHeader;
import dev.tuvalu.log.EntryWindow;
import java.util.List;

/**
 * What a leader derives from the committed entries of its log. Recovery and live commits change it by the same code.
 */
record CommittedState(
        FingerprintIndex fingerprints, SourceOffsets sources, Backlog backlog, EntryWindow<ByteString> window) {
    /** Restores the state at the header's offset, except for the segments of the fingerprint set. */
    static CommittedState restoreHeader(
            PartitionContext context, PartitionHeader header, EntryWindow<ByteString> window) {
        var backlog = new Backlog(context.settings().maxPartitionBacklogBytes(), header);
        window.reset(backlog.getEnd().getOffset());
        return new CommittedState(
                new FingerprintIndex(context.loop(), context.retryHorizon(), header),
                new SourceOffsets(header),
                backlog,
                window);
    }

    long getEndOffset() {
        return backlog.getEnd().getOffset();
    }

    void applyEntry(ByteString entry, List<StoredBatch> batches) {
        window.add(entry);
        fingerprints.addBatches(batches.stream()
                .filter(batch -> !SourceOffsets.hasSource(batch))
                .toList());
        sources.addBatches(batches);
        backlog.addEntry(batches);
    }
}
