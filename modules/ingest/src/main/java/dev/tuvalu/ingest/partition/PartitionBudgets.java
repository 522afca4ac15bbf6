package dev.tuvalu.ingest.partition;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.ingest.BatchEncoder;
import dev.tuvalu.ingest.IngestSettings;
import dev.tuvalu.ingest.partition.IngestMetrics.Refusal;
import dev.tuvalu.ingest.source.SourceOffsets;
import org.jspecify.annotations.Nullable;

/** Bounds what one partition stores: its backlog, fingerprints, sources and unfinished deletions. */
final class PartitionBudgets {
    static final long MAX_SOURCE_BYTES = Limits.MAX_PARTITION_SOURCE_BYTES;

    private final PartitionContext context;
    private final CommittedState state;
    private final UncommittedBatches uncommitted;
    private final FingerprintQuota fingerprintQuota;

    PartitionBudgets(PartitionContext context, CommittedState state, UncommittedBatches uncommitted) {
        this.context = context;
        this.state = state;
        this.uncommitted = uncommitted;
        this.fingerprintQuota = new FingerprintQuota(context);
    }

    /** Returns the error for a batch that exceeds a limit. Otherwise its new sources count from now on, so it must be appended. */
    @Nullable
    TuvaluException admitBatch(StoredBatch batch) {
        if (batch.hasAnnouncement() && state.deletions().isFull()) {
            return new TuvaluException(
                    ErrorCode.OVERLOADED,
                    "The unfinished deletions of partition=%d have reached their limit of %d bytes"
                            .formatted(context.partition(), PendingDeletions.MAX_SIZE_BYTES));
        }
        IngestSettings settings = context.settings();
        int eventCount = batch.getLabels().size();
        long fingerprintCount = state.fingerprints().getSize() + uncommitted.getFingerprintCount();
        if (!batch.hasSource() && !fingerprintQuota.tryAdmitBatch(eventCount, fingerprintCount)) {
            long maxFingerprints = settings.getMaxFingerprints(eventCount);
            return context.metrics().recordRefusal(Refusal.FINGERPRINTS, context.partition(), maxFingerprints);
        }
        if (state.backlog().getSizeBytes() + uncommitted.getSizeBytes() >= settings.maxPartitionBacklogBytes()) {
            return context.metrics()
                    .recordRefusal(Refusal.BACKLOG, context.partition(), settings.maxPartitionBacklogBytes());
        }
        return batch.hasSource() || batch.hasSourceUpdate() ? admitSources(batch) : null;
    }

    private @Nullable TuvaluException admitSources(StoredBatch batch) {
        if (state.sources().getSizeBytes() + uncommitted.getSourceSizeBytes() >= MAX_SOURCE_BYTES
                && increasesSourceSize(batch)) {
            return new TuvaluException(
                    ErrorCode.OVERLOADED,
                    "The rejected records and states of the sources of partition=%d have reached their limit of %d bytes; remove unused sources if this persists"
                            .formatted(context.partition(), MAX_SOURCE_BYTES));
        }
        if (batch.hasSource()
                && !state.sources()
                        .tryRegisterSource(
                                BatchEncoder.getFingerprint(batch),
                                batch.getSource().getName())) {
            return ErrorMessages.createTooLarge(
                    "source.name",
                    "is new, and partition %d has reached its limit of %d sources"
                            .formatted(context.partition(), SourceOffsets.MAX_SOURCE_COUNT));
        }
        if (batch.hasSourceUpdate() && !state.sources().tryRegisterUpdate(batch.getSourceUpdate())) {
            return ErrorMessages.createTooLarge(
                    "sources",
                    "has new names for which partition %d would exceed its limit of %d sources"
                            .formatted(context.partition(), SourceOffsets.MAX_SOURCE_COUNT));
        }
        return null;
    }

    private boolean increasesSourceSize(StoredBatch batch) {
        return state.sources()
                        .increasesSize(
                                BatchEncoder.getFingerprint(batch),
                                batch.getSource().getRejectedRecordsCount(),
                                batch.getSource().getState())
                || batch.getSourceUpdate().getSourcesList().stream()
                        .anyMatch(source -> state.sources()
                                .increasesSize(
                                        SourceNames.getFingerprint(source.getName()),
                                        source.getRejectedRecordsCount(),
                                        source.getState()));
    }
}
