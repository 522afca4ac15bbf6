package dev.tuvalu.core.storage;

import dev.tuvalu.api.v1.RejectedRecord;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.core.proto.LegacyBatch;
import dev.tuvalu.core.proto.LegacyEventEntry;
import dev.tuvalu.core.proto.StoredBatch;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Converts the event log entries of format versions 1 to 7, which {@code legacy_events.proto} specifies. */
public final class LegacyEventEntries {
    static final int LAST_FORMAT_VERSION = 7;

    private LegacyEventEntries() {}

    /** Requires that {@code checksums} is empty, or has one element per offset. */
    public static List<RejectedRecord> convertExclusions(List<Long> offsets, List<Integer> checksums) {
        return IntStream.range(0, offsets.size())
                .mapToObj(index -> RejectedRecord.newBuilder()
                        .setOffset(offsets.get(index))
                        .setChecksum(checksums.isEmpty() ? 0 : checksums.get(index))
                        .build())
                .toList();
    }

    static List<StoredBatch> convertEntry(LegacyEventEntry entry) {
        return entry.getBatchesList().stream()
                .flatMap(LegacyEventEntries::convertBatch)
                .toList();
    }

    private static Stream<StoredBatch> convertBatch(LegacyBatch legacy) {
        var batch = StoredBatch.newBuilder()
                .setFingerprintHigh(
                        legacy.hasFingerprintHigh() ? legacy.getFingerprintHigh() : legacy.getRoutingHashHigh())
                .setFingerprintLow(
                        legacy.hasFingerprintHigh() ? legacy.getFingerprintLow() : legacy.getRoutingHashLow())
                .setHasRoutingHashAsFingerprint(!legacy.hasFingerprintHigh())
                .setIds(legacy.getIds())
                .setLabels(legacy.getLabels())
                .setIdCounts(legacy.getIdCounts())
                .setOmittedLabels(legacy.getOmittedLabels())
                .setWeights(legacy.getWeights());
        if (legacy.hasSourceUpdate()) {
            return ControlRecords.splitUpdate(legacy.getSourceUpdate()).stream()
                    .map(record -> batch.clone().mergeFrom(record).build());
        }
        LegacyBatch.AnnouncedDeletion deletion = legacy.getAnnouncedDeletion();
        if (deletion.getWithdrawn()) {
            batch.getWithdrawalBuilder()
                    .setDeletionHigh(deletion.getFingerprintHigh())
                    .setDeletionLow(deletion.getFingerprintLow());
        } else if (legacy.hasAnnouncedDeletion()) {
            batch.getAnnouncementBuilder()
                    .setDeletionHigh(deletion.getFingerprintHigh())
                    .setDeletionLow(deletion.getFingerprintLow())
                    .setRowOperation(legacy.getOperation());
        } else if (!legacy.getOperation().isEmpty()) {
            batch.getOperationBuilder()
                    .setRowOperation(legacy.getOperation())
                    .addAllAfterOffsets(legacy.getAfterOffsetsList());
        } else if (legacy.getAfterOffsetsCount() > 0) {
            batch.getOrderingMarkerBuilder().addAllAfterOffsets(legacy.getAfterOffsetsList());
        } else if (legacy.getSourceEndOffset() != 0 || !legacy.getSourceName().isEmpty()) {
            batch.setSource(convertSource(legacy));
        }
        return Stream.of(batch.build());
    }

    private static SourceRange.Builder convertSource(LegacyBatch legacy) {
        var source = SourceRange.newBuilder()
                .setName(legacy.getSourceName())
                .setStartOffset(legacy.getSourceStartOffset())
                .setEndOffset(legacy.getSourceEndOffset())
                .addAllRejectedRecords(convertExclusions(
                        legacy.getSourceExcludedOffsetsList(), legacy.getSourceExcludedChecksumsList()));
        return legacy.hasSourceEpoch() ? source.setEpoch(legacy.getSourceEpoch()) : source;
    }
}
