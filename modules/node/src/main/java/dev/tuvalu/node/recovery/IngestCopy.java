package dev.tuvalu.node.recovery;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.ingest.deduplication.FingerprintEditor;
import dev.tuvalu.ingest.proto.PartitionHeader;
import dev.tuvalu.ingest.proto.ReadStateRequest;
import dev.tuvalu.ingest.proto.ReadStateResponse;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** A partition's fingerprints and source offsets in a running ingest node, which may have what the storage nodes have lost. */
record IngestCopy(RecoveryContext context, Member node, int partition, ReadStateResponse firstResponse) {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

    /** Returns the copy with the highest offset among the nodes that respond. */
    static Optional<IngestCopy> findNewestCopy(RecoveryContext context, CopyHolders nodes, int partition)
            throws Exception {
        List<IngestCopy> copies = nodes.readCopies(
                node -> new IngestCopy(context, node, partition, readChunk(context, node, partition, 0)));
        return copies.stream().max(Comparator.comparingLong(IngestCopy::getEndOffset));
    }

    PartitionHeader getHeader() {
        return firstResponse.getHeader();
    }

    long getEndOffset() {
        return getEndOffset(firstResponse);
    }

    /** Returns the first offset for which {@link #listBatches} has a result. */
    long getSummarizedOffset() {
        return getEndOffset() - firstResponse.getEntriesCount();
    }

    /** Returns the batches of an entry, without their events. */
    List<StoredBatch> listBatches(long offset) {
        int index = Math.toIntExact(offset - getSummarizedOffset());
        return EventEntryCodec.decodeEntry(firstResponse.getEntries(index).getEntry());
    }

    Optional<List<StoredBatch>> findBatches(long offset) {
        return offset >= getSummarizedOffset() && offset < getEndOffset()
                ? Optional.of(listBatches(offset))
                : Optional.empty();
    }

    /** Requires that the log is locked and its writer is fenced. */
    FingerprintEditor fetchFingerprints() throws Exception {
        var editor = new FingerprintEditor(getHeader());
        editor.addChunk(firstResponse.getChunk());
        while (!editor.hasAllSegments()) {
            ReadStateResponse response = readChunk(context, node, partition, editor.getNextSegment());
            if (getEndOffset(response) != getEndOffset()) {
                throw new TuvaluException(
                        ErrorCode.UNAVAILABLE,
                        "Partition %d changed on %s while it was read: offset %d, expected %d. Run the command again"
                                .formatted(partition, node.getName(), getEndOffset(response), getEndOffset()));
            }
            editor.addChunk(response.getChunk());
        }
        return editor;
    }

    private static long getEndOffset(ReadStateResponse response) {
        return response.getHeader().getPositionsList().getLast().getOffset();
    }

    private static ReadStateResponse readChunk(RecoveryContext context, Member node, int partition, int firstSegment)
            throws Exception {
        var request = ReadStateRequest.newBuilder()
                .setPartition(partition)
                .setFirstSegment(firstSegment)
                .build();
        return context.runOnLoop(() ->
                context.node().transport().call(node.getAddress(), FingerprintEditor.READ_COPY, request, CALL_TIMEOUT));
    }
}
