package dev.tuvalu.ingest.deduplication;

import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.FingerprintPages;
import dev.tuvalu.api.v1.FingerprintPage;
import dev.tuvalu.api.v1.RestoreFingerprintsRequest;
import dev.tuvalu.core.proto.RestoredFingerprints;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.ingest.IngestSettings;
import dev.tuvalu.ingest.proto.AppendBatchRequest;
import java.util.concurrent.atomic.AtomicLong;

/** Converts a snapshot's fingerprints to the control records that add them to a partition. */
public final class FingerprintRestores {
    /** As {@code missing_age_seconds}, this marks a page of a set that exceeds the limit, and by itself refuses no batch. */
    private static final int EXPIRED_AGE_SECONDS = Integer.MAX_VALUE;

    private FingerprintRestores() {}

    /** Adds {@code elapsedSeconds} to the page's ages. Throws {@code INVALID_ARGUMENT} for malformed records. */
    public static AppendBatchRequest encodeRequest(
            RestoreFingerprintsRequest request, long elapsedSeconds, IngestSettings settings) {
        FingerprintPage page = request.getPage();
        int sizeBytes = page.getRecords().size();
        if (sizeBytes % FingerprintSet.RECORD_BYTES != 0 || sizeBytes > FingerprintPages.MAX_RESTORED_BYTES) {
            throw ErrorMessages.createInvalidArgument(
                    "page.records",
                    "has %d bytes; expected a multiple of %d up to %d"
                            .formatted(sizeBytes, FingerprintSet.RECORD_BYTES, FingerprintPages.MAX_RESTORED_BYTES));
        }
        var restored = RestoredFingerprints.newBuilder()
                .setRecords(
                        FingerprintRecords.mapRecords(page.getRecords(), (_, _, age) -> addAge(age, elapsedSeconds)));
        if (page.hasMissingAgeSeconds()) {
            restored.setMissingAgeSeconds(addAge(page.getMissingAgeSeconds(), elapsedSeconds));
        } else if (request.getTotalRecordCount() > settings.getMaxRestoredFingerprints(/* isComplete= */ true)) {
            restored.setMissingAgeSeconds(EXPIRED_AGE_SECONDS);
        }
        Fingerprint fingerprint = Fingerprint.computeForOperation(request.getBatchId(), request.toByteString());
        return AppendBatchRequest.newBuilder()
                .setRoutingHashHigh(request.getPartition())
                .setBatch(StoredBatch.newBuilder()
                        .setFingerprintHigh(fingerprint.high())
                        .setFingerprintLow(fingerprint.low())
                        .setRestoredFingerprints(restored))
                .build();
    }

    /**
     * Returns {@code batch} without the fingerprints that are expired or in {@code fingerprints}. Those that would exceed the limit,
     * together with {@code uncommittedCount} others, become missing ones, so the partition refuses new batches until they would have expired.
     */
    public static StoredBatch selectNewFingerprints(
            StoredBatch batch, FingerprintIndex fingerprints, long uncommittedCount, IngestSettings settings) {
        RestoredFingerprints.Builder restored = batch.getRestoredFingerprints().toBuilder();
        long maxSize = settings.getMaxRestoredFingerprints(!restored.hasMissingAgeSeconds());
        var size = new AtomicLong(fingerprints.getSize() + uncommittedCount);
        restored.setRecords(FingerprintRecords.mapRecords(restored.getRecords(), (high, low, age) -> {
            if (fingerprints.isExpiredAge(age) || fingerprints.getSet().contains(high, low)) {
                return FingerprintRecords.OMITTED;
            }
            if (size.incrementAndGet() <= maxSize) {
                return age;
            }
            restored.setMissingAgeSeconds(
                    restored.hasMissingAgeSeconds() ? Math.min(age, restored.getMissingAgeSeconds()) : age);
            return FingerprintRecords.OMITTED;
        }));
        return batch.toBuilder().setRestoredFingerprints(restored).build();
    }

    private static int addAge(int ageSeconds, long elapsedSeconds) {
        return (int) Math.min(Integer.MAX_VALUE, Integer.toUnsignedLong(ageSeconds) + elapsedSeconds);
    }
}
