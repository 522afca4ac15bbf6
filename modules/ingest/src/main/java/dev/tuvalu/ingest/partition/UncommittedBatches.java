package dev.tuvalu.ingest.partition;

import static java.util.Objects.requireNonNull;

import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.FingerprintPages;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.ingest.BatchEncoder;
import dev.tuvalu.ingest.proto.AppendBatchResponse;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The batches that one leadership has accepted and not yet committed. */
final class UncommittedBatches {
    record Batch(CompletableFuture<AppendBatchResponse> response, long acceptedAtNanos) {}

    private final Map<Fingerprint, Batch> batches = new LinkedHashMap<>();
    private CompletableFuture<?> latestSourceUpdate = CompletableFuture.completedFuture(null);
    private long restoredFingerprintCount;
    private long sizeBytes;
    private long sourceSizeBytes;

    /** Returns the response, which the caller completes after {@link #removeBatch}. */
    CompletableFuture<AppendBatchResponse> addBatch(StoredBatch batch, long nowNanos) {
        var response = new CompletableFuture<AppendBatchResponse>();
        batches.put(BatchEncoder.getFingerprint(batch), new Batch(response, nowNanos));
        if (batch.hasSourceUpdate()) {
            latestSourceUpdate = response;
        }
        restoredFingerprintCount += countRestoredFingerprints(batch);
        sizeBytes += batch.getSerializedSize();
        sourceSizeBytes += batch.getSource().getSerializedSize();
        return response;
    }

    Batch removeBatch(StoredBatch batch) {
        restoredFingerprintCount -= countRestoredFingerprints(batch);
        sizeBytes -= batch.getSerializedSize();
        sourceSizeBytes -= batch.getSource().getSerializedSize();
        return requireNonNull(batches.remove(BatchEncoder.getFingerprint(batch)));
    }

    @Nullable
    CompletableFuture<AppendBatchResponse> findResponse(Fingerprint fingerprint) {
        Batch batch = batches.get(fingerprint);
        return batch == null ? null : batch.response();
    }

    /** Returns the commit of a batch or an update that may change the offset of {@code source}, if one is pending. */
    @Nullable
    CompletableFuture<?> findOffsetChange(Fingerprint source) {
        Batch batch = batches.get(source);
        CompletableFuture<?> change = batch != null ? batch.response() : latestSourceUpdate;
        return change.isDone() ? null : change;
    }

    /** Returns an upper bound of the fingerprints that the commit of these batches adds. */
    long getFingerprintCount() {
        return batches.size() + restoredFingerprintCount;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the part of {@link #getSizeBytes} that the ranges of sources take. */
    long getSourceSizeBytes() {
        return sourceSizeBytes;
    }

    void failBatches(TuvaluException cause) {
        batches.values().forEach(batch -> batch.response().completeExceptionally(cause));
    }

    private static int countRestoredFingerprints(StoredBatch batch) {
        return batch.getRestoredFingerprints().getRecords().size() / FingerprintPages.RECORD_BYTES;
    }
}
