package dev.tuvalu.ingest.partition;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.storage.ControlRecords;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.ingest.BatchEncoder;
import dev.tuvalu.ingest.deduplication.FingerprintIndex;
import dev.tuvalu.ingest.proto.AppendBatchRequest;
import dev.tuvalu.ingest.proto.AppendBatchResponse;
import dev.tuvalu.ingest.source.SourceOffsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Refuses the batches that a repaired partition could apply twice, or acknowledge without applying them. */
public final class RepairGuard {
    public static final String LOST_FINGERPRINTS_MESSAGE =
            "Batches are refused for ingest.retry_horizon after \"tuvalu recover\" or a restore, because fingerprints are lost and a retry"
                    + " would take effect twice. Once no client retries a batch from before the loss, run: tuvalu sources --remove '"
                    + SourceNames.LOST_FINGERPRINTS_MARKER + "'";

    private RepairGuard() {}

    static CompletableFuture<AppendBatchResponse> appendBatch(
            PartitionLeader leader, long repairTimestamp, AppendBatchRequest request) {
        StoredBatch batch = request.getBatch();
        if (batch.hasOrderingMarker()) {
            // A marker from before a repair is no duplicate: it may be lost, or cover the offset of a lost
            // operation that its retry has logged again. A second marker changes no row.
            return leader.appendBatch(request.toBuilder()
                    .setBatch(batch.toBuilder().setFingerprintLow(batch.getFingerprintLow() + repairTimestamp))
                    .build());
        }
        FingerprintIndex fingerprints = leader.getState().fingerprints();
        if (fingerprints.isUncertain(batch)) {
            return refuseBatch(
                    ErrorCode.DATA_LOSS,
                    "batch_id: this batch was received before a loss of data that \"tuvalu recover\" has reported, and the"
                            + " model may lack some or all of it. A new batch_id applies all of it again");
        }
        if (batch.hasSource()) {
            if (mayRepeatLostSource(leader.getState().sources(), batch)) {
                return refuseBatch(
                        ErrorCode.DATA_LOSS,
                        "source.name: has no offset, and \"tuvalu recover\" has removed offsets, so its records may be trained"
                                + " already. Set its offset first, with UpdateSources or a batch without events");
            }
        } else if (fingerprints.hasLostFingerprints()
                && !fingerprints.contains(request)
                && requiresFingerprint(batch)) {
            return refuseBatch(ErrorCode.OVERLOADED, LOST_FINGERPRINTS_MESSAGE);
        }
        return leader.appendBatch(request);
    }

    /** A restore is exempt, because its operations have no effect once it has finished or is superseded. */
    private static boolean requiresFingerprint(StoredBatch batch) {
        ByteString operation = ControlRecords.getRowOperation(batch);
        return operation.isEmpty()
                ? !batch.getLabels().isEmpty()
                : EventEntryCodec.decodeOperation(operation).getRestoreId() == 0;
    }

    private static boolean mayRepeatLostSource(SourceOffsets offsets, StoredBatch batch) {
        if (batch.getLabels().isEmpty()
                || batch.getSource().getStartOffset() > 0
                || offsets.getOffset(BatchEncoder.getFingerprint(batch)) > 0) {
            return false;
        }
        List<String> names = offsets.listSources().getSourcesList().stream()
                .map(Source::getName)
                .toList();
        return !names.contains(batch.getSource().getName())
                && names.stream().anyMatch(SourceNames::isLostOffsetsMarker);
    }

    private static CompletableFuture<AppendBatchResponse> refuseBatch(ErrorCode code, String message) {
        return CompletableFuture.failedFuture(new TuvaluException(code, message));
    }
}
