package dev.tuvalu.ingest;

import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.ingest.proto.PartitionHeader;
import dev.tuvalu.ingest.proto.PartitionHeader.SourceOffset;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The end of the last committed batch of each source of one partition. An offset never expires. */
final class SourceOffsets {
    /** Keeps the checkpoint's header, which is one chunk, near 100 KB. */
    static final int MAX_SOURCE_COUNT = 4096;

    private final Map<Fingerprint, Long> offsets = new LinkedHashMap<>();

    SourceOffsets(PartitionHeader header) {
        for (SourceOffset source : header.getSourceOffsetsList()) {
            offsets.put(new Fingerprint(source.getFingerprintHigh(), source.getFingerprintLow()), source.getOffset());
        }
    }

    static boolean hasSource(StoredBatch batch) {
        return batch.getSourceEndOffset() != 0;
    }

    /** Returns 0 for an unknown source. */
    long getOffset(Fingerprint source) {
        return offsets.getOrDefault(source, 0L);
    }

    /** Counts a source toward the limit before its first commit. Returns false for a new source at the limit. */
    boolean tryRegisterSource(Fingerprint source) {
        if (offsets.size() < MAX_SOURCE_COUNT) {
            offsets.putIfAbsent(source, 0L);
        }
        return offsets.containsKey(source);
    }

    void addBatches(List<StoredBatch> batches) {
        for (StoredBatch batch : batches) {
            if (hasSource(batch)) {
                offsets.put(BatchEncoder.getFingerprint(batch), batch.getSourceEndOffset());
            }
        }
    }

    void writeHeader(PartitionHeader.Builder header) {
        offsets.forEach((source, offset) -> header.addSourceOffsets(SourceOffset.newBuilder()
                .setFingerprintHigh(source.high())
                .setFingerprintLow(source.low())
                .setOffset(offset)));
    }
}
