package dev.tuvalu.ingest.partition;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.core.proto.LoggedOperation;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.ingest.deduplication.FingerprintCheckpointCodec;
import dev.tuvalu.ingest.deduplication.FingerprintIndex;
import dev.tuvalu.ingest.proto.EntrySummary;
import dev.tuvalu.ingest.proto.PartitionHeader;
import dev.tuvalu.ingest.proto.ReadStateRequest;
import dev.tuvalu.ingest.proto.ReadStateResponse;
import dev.tuvalu.ingest.source.SourceOffsets;
import dev.tuvalu.log.EntryWindow;
import dev.tuvalu.log.Log;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;

/**
 * What a node derives from the committed entries of a log. Recovery, live commits and standbys change it by the same code.
 *
 * @param latestAppendTime the highest {@code append_time}, or 0
 * @param window the latest entries; empty on a standby
 * @param summaries the latest entries as standbys receive them
 * @param lostFingerprintsOffset the first offset at which an entry can accept the loss of fingerprints
 */
public record CommittedState(
        FingerprintIndex fingerprints,
        SourceOffsets sources,

        PendingDeletions deletions,
        Backlog backlog,
        LongAccumulator latestAppendTime,
        EntryWindow<ByteString> window,
        EntryWindow<EntrySummary> summaries,
        long lostFingerprintsOffset) {
    /**
     * A state that is further behind its log is never continued. It may include entries that the log has lost, which
     * padding then follows.
     */
    static final int MAX_STANDBY_LAG_ENTRIES = Log.PADDING_ENTRY_COUNT / 10;

    /** Restores the state at the header's offset, except for the segments of the fingerprint set. */
    static CommittedState restoreHeader(
            PartitionContext context, PartitionHeader header, EntryWindow<ByteString> window) {
        var backlog = new Backlog(context.settings().maxPartitionBacklogBytes(), header);
        window.reset(backlog.getEnd().getOffset());
        var summaries = new EntryWindow<>(
                context.settings().getSummaryBytes(), MAX_STANDBY_LAG_ENTRIES, EntrySummary::getSerializedSize);
        summaries.reset(backlog.getEnd().getOffset());
        return new CommittedState(
                new FingerprintIndex(context.loop(), context.deadlines()::getFingerprintRetention, header),
                new SourceOffsets(header),
                new PendingDeletions(header),
                backlog,
                new LongAccumulator(Math::max, header.getLatestAppendTime()),
                window,
                summaries,
                header.getLostFingerprintsOffset());
    }

    public long getEndOffset() {
        return backlog.getEnd().getOffset();
    }

    void applyEntry(ByteString entry, List<StoredBatch> batches) {
        window.add(entry);
        long sizeBytes = 0;
        for (StoredBatch batch : batches) {
            sizeBytes += batch.getSerializedSize();
        }
        EntrySummary summary = EntrySummary.newBuilder()
                .setEntry(EventEntryCodec.encodeEntry(Lists.transform(batches, CommittedState::removePayload)))
                .setSizeBytes(sizeBytes)
                .build();
        // The replay from a repair's checkpoint can include the acceptance of an earlier repair's loss.
        applySummary(
                summary,
                getEndOffset() < lostFingerprintsOffset
                        ? batches.stream()
                                .map(batch -> batch.toBuilder()
                                        .clearFingerprintLossAcceptance()
                                        .build())
                                .toList()
                        : batches);
    }

    void applySummary(EntrySummary summary, List<StoredBatch> batches) {
        summaries.add(summary);
        var fingerprinted = new ArrayList<>(batches);
        fingerprinted.removeIf(StoredBatch::hasSource);
        fingerprints.addBatches(fingerprinted);
        sources.addBatches(batches);

        deletions.addBatches(batches);
        batches.forEach(batch -> latestAppendTime.accumulate(batch.getAppendTime()));
        backlog.addEntry(summary.getSizeBytes());
    }

    ReadStateResponse readForStandby(ReadStateRequest request) {
        var response = ReadStateResponse.newBuilder().setTrainedOffset(backlog.getTrainedOffset());
        if (request.hasFromOffset() && request.getFromOffset() > getEndOffset()) {
            throw new TuvaluException(
                    ErrorCode.UNAVAILABLE,
                    "The standby is ahead of this leader: fromOffset=%d, endOffset=%d"
                            .formatted(request.getFromOffset(), getEndOffset()));
        }
        if (request.hasFromOffset() && request.getFromOffset() >= summaries.getStartOffset()) {
            response.addAllEntries(summaries.readEntries(request.getFromOffset(), Integer.MAX_VALUE))
                    .setChunk(FingerprintCheckpointCodec.encodeChunk(fingerprints.getSet(), request.getFirstSegment()));
        } else {
            response.setHeader(FingerprintCheckpointCodec.encodeHeader(this))
                    .setChunk(FingerprintCheckpointCodec.encodeChunk(fingerprints.getSet(), 0));
        }
        return response.setClockMillis(fingerprints.getClockMillis()).build();
    }

    /** See {@code FingerprintEditor.READ_COPY}. */
    ReadStateResponse readForRepair(int firstSegment) {
        return ReadStateResponse.newBuilder()
                .setHeader(FingerprintCheckpointCodec.encodeHeader(this))
                .addAllEntries(
                        firstSegment == 0
                                ? summaries.readEntries(summaries.getStartOffset(), Integer.MAX_VALUE)
                                : List.of())
                .setChunk(FingerprintCheckpointCodec.encodeChunk(fingerprints.getSet(), firstSegment))
                .build();
    }

    /** Includes the pseudo-source by whose removal an operator accepts a loss of fingerprints. */
    SourceList listSources() {
        SourceList.Builder list = sources.listSources().toBuilder();
        if (fingerprints.hasLostFingerprints()) {
            list.addSourcesBuilder().setName(SourceNames.LOST_FINGERPRINTS_MARKER);
        }
        return list.build();
    }

    private static StoredBatch removePayload(StoredBatch batch) {
        if (batch.hasOperation()) {
            return batch.toBuilder()
                    .setOperation(LoggedOperation.getDefaultInstance())
                    .build();
        }
        return batch.toBuilder()
                .clearIds()
                .clearIdCounts()
                .clearLabels()
                .clearOmittedLabels()
                .clearWeights()
                .clearSkips()
                .clearLate()
                .clearFractions()
                .clearObjectiveWeights()
                .clearActionKinds()
                .build();
    }
}
