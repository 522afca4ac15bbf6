package dev.tuvalu.ingest.deduplication;

import dev.tuvalu.api.SourceNames;
import dev.tuvalu.core.storage.LegacyEventEntries;
import dev.tuvalu.ingest.proto.PartitionHeader;

/** Converts the checkpoint headers of format versions 1 to 5. */
final class LegacyPartitionHeaders {
    static final int LAST_FORMAT_VERSION = 5;

    private LegacyPartitionHeaders() {}

    static PartitionHeader convertHeader(PartitionHeader legacy) {
        PartitionHeader.Builder header = legacy.toBuilder().clearSourceOffsets();
        if (legacy.getFormatVersion() == 1) {
            header.setLastRoutingHashSecond(FingerprintIndex.convertToSecond(legacy.getClockMillis()));
        }
        for (PartitionHeader.SourceOffset source : legacy.getSourceOffsetsList()) {
            if (!SourceNames.isLegacyHold(source.getName())
                    && !source.getName().equals(SourceNames.LOST_FINGERPRINTS_MARKER)) {
                header.addSourceOffsets(source.toBuilder()
                        .clearLegacyRejectedOffsets()
                        .clearLegacyRejectedChecksums()
                        .addAllRejectedRecords(LegacyEventEntries.convertExclusions(
                                source.getLegacyRejectedOffsetsList(), source.getLegacyRejectedChecksumsList())));
            }
        }
        return header.build();
    }
}
