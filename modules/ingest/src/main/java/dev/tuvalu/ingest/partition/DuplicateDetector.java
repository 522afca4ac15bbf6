package dev.tuvalu.ingest.partition;

import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.ingest.BatchEncoder;
import dev.tuvalu.ingest.proto.AppendBatchRequest;
import dev.tuvalu.ingest.proto.AppendBatchResponse;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the batches that must not be appended again: those that are waiting for their commit or were committed within the
 * retry horizon, and those of a source that do not start at its committed offset.
 */
record DuplicateDetector(CommittedState state, UncommittedBatches uncommitted) {
    /** Returns the response that covers the original of the batch, or null for a new batch. No change of its source's offset may be pending. */
    @Nullable
    CompletableFuture<AppendBatchResponse> findOriginal(AppendBatchRequest request) {
        StoredBatch batch = request.getBatch();
        Fingerprint fingerprint = BatchEncoder.getFingerprint(batch);
        CompletableFuture<AppendBatchResponse> original = uncommitted.findResponse(fingerprint);
        if (original != null) {
            return original;
        }
        long sourceOffset = batch.hasSource() ? state.sources().getOffset(fingerprint) : 0;
        boolean isDuplicate =
                batch.hasSource() ? batch.getSource().getStartOffset() != sourceOffset : isLogged(request, fingerprint);
        return isDuplicate
                ? CompletableFuture.completedFuture(AppendBatchResponse.newBuilder()
                        .setOffset(state.getEndOffset())
                        .setSourceOffset(sourceOffset)
                        .build())
                : null;
    }

    /** An announcement must not follow its deletion, which would then be completed a second time. */
    private boolean isLogged(AppendBatchRequest request, Fingerprint fingerprint) {
        if (request.getBatch().hasAnnouncement()) {
            Fingerprint deletion = PendingDeletions.getDeletionFingerprint(request.getBatch());
            return state.deletions().contains(deletion)
                    || uncommitted.findResponse(deletion) != null
                    || state.fingerprints().getSet().contains(deletion.high(), deletion.low());
        }
        return state.fingerprints().contains(request) && !state.deletions().contains(fingerprint);
    }
}
