package dev.tuvalu.node.recovery;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import dev.tuvalu.api.ReplayGap;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.ingest.deduplication.FingerprintEditor.Outcome;
import dev.tuvalu.ingest.proto.PartitionHeader;
import dev.tuvalu.ingest.proto.PartitionHeader.SourceOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the records that lost entries of an event log may have held, and to which their source does not return, because a later
 * batch of it survives. It receives the entries in the log's order.
 */
final class SourceGaps {
    /** Of the entries so far whose batches are unknown: those that some shard lacks, and those that some shard may have trained. */
    private record UnknownCounts(long lostCount, long trainedCount) {}

    /** The time at which a surviving batch had passed a gap: the number of batches so far, and the unknown entries before it. */
    private record Confirmation(long batchCount, UnknownCounts counts) {}

    private final class Progress {
        private final RangeMap<Long, Outcome> gaps = TreeRangeMap.create();
        private final RangeMap<Long, Confirmation> confirmations = TreeRangeMap.create();
        /** The losses after the last intact batch. */
        private final RangeMap<Long, Outcome> pendingGaps = TreeRangeMap.create();

        private long endOffset;
        private UnknownCounts countsAtEnd;
        /** The number of batches when the offset last left 0, or -1 if that is unknown. */
        private long startBatchCount = -1;

        Progress(UnknownCounts countsAtEnd) {
            this.countsAtEnd = countsAtEnd;
        }

        void confirmGaps() {
            pendingGaps.asMapOfRanges().forEach(gaps::putCoalescing);
            pendingGaps
                    .asMapOfRanges()
                    .keySet()
                    .forEach(offsets -> confirmations.put(offsets, new Confirmation(batchCount, counts)));
            pendingGaps.clear();
        }
    }

    private final Map<String, Progress> progressByName = new LinkedHashMap<>();
    private UnknownCounts counts = new UnknownCounts(0, 0);
    /** At this point, every source without a {@link Progress} had offset 0. */
    private UnknownCounts initialCounts = counts;

    private long batchCount;
    private boolean hasLoss;

    void addUnknownEntry(Outcome outcome) {
        hasLoss |= outcome != Outcome.INTACT;
        counts = new UnknownCounts(
                counts.lostCount() + (outcome == Outcome.INTACT ? 0 : 1),
                counts.trainedCount() + (outcome == Outcome.UNTRAINED ? 0 : 1));
    }

    /** {@code header} has the offsets before the next entry. After a loss, they would conceal it. */
    void addHeader(PartitionHeader header) {
        if (!hasLoss) {
            progressByName.clear();
            initialCounts = counts;
            header.getSourceOffsetsList().forEach(source -> setOffset(source.getName(), source.getOffset()));
        }
    }

    void addBatch(StoredBatch batch, Outcome outcome) {
        hasLoss |= outcome != Outcome.INTACT;
        batchCount++;
        batch.getSourceUpdate().getSourcesList().forEach(source -> setOffset(source.getName(), source.getOffset()));
        batch.getSourceUpdate().getRemovedNamesList().forEach(name -> setOffset(name, 0));
        SourceRange range = batch.getSource();
        if (range.getName().isEmpty()) {
            return;
        }
        Progress progress = getProgress(range.getName());
        if (range.getStartOffset() == 0) {
            progress.startBatchCount = batchCount;
        }
        if (progress.countsAtEnd.lostCount() < counts.lostCount() && progress.endOffset < range.getStartOffset()) {
            progress.pendingGaps.put(
                    Range.closedOpen(progress.endOffset, range.getStartOffset()),
                    progress.countsAtEnd.trainedCount() < counts.trainedCount()
                            ? Outcome.UNCERTAIN
                            : Outcome.UNTRAINED);
        }
        if (outcome == Outcome.INTACT) {
            progress.confirmGaps();
        } else {
            progress.pendingGaps.put(Range.closedOpen(range.getStartOffset(), range.getEndOffset()), outcome);
        }
        progress.endOffset = range.getEndOffset();
        progress.countsAtEnd = counts;
    }

    List<Finding> listFindings() {
        List<Finding> findings = new ArrayList<>();
        progressByName.forEach((name, progress) -> progress.gaps
                .asMapOfRanges()
                .forEach((offsets, outcome) -> findings.add(describeGap(name, offsets, outcome))));
        return findings;
    }

    /** Omits the losses for which {@code position} has a gap already, because an earlier or interrupted repair has found them. */
    List<ReplayGap> listNewReplayGaps(PartitionHeader position) {
        List<ReplayGap> newGaps = new ArrayList<>();
        progressByName.forEach((name, progress) -> {
            if (ReplayGap.canHaveGaps(name)) {
                RangeMap<Long, Outcome> gaps = TreeRangeMap.create();
                gaps.putAll(progress.gaps);
                for (SourceOffset source : position.getSourceOffsetsList()) {
                    ReplayGap.parseName(source.getName())
                            .filter(gap -> gap.parentName().equals(name) && gap.startOffset() < gap.endOffset())
                            .ifPresent(gap -> progress.confirmations
                                    .subRangeMap(Range.closedOpen(gap.startOffset(), gap.endOffset()))
                                    .asMapOfRanges()
                                    .forEach((offsets, confirmation) ->
                                            subtractStoredGap(gaps, offsets, confirmation, source)));
                }
                gaps.asMapOfRanges()
                        .forEach((offsets, outcome) -> newGaps.add(new ReplayGap(
                                name, offsets.lowerEndpoint(), offsets.upperEndpoint(), outcome == Outcome.UNCERTAIN)));
            }
        });
        return newGaps;
    }

    /**
     * A replay starts a gap only after the batch that has passed it. So one that started before {@code confirmation} belongs to an
     * earlier loss of the same offsets, after which its parent was rewound.
     */
    private void subtractStoredGap(
            RangeMap<Long, Outcome> gaps, Range<Long> offsets, Confirmation confirmation, SourceOffset storedGap) {
        Progress progress = progressByName.getOrDefault(storedGap.getName(), new Progress(initialCounts));
        if (Math.max(storedGap.getOffset(), progress.endOffset) == 0
                || progress.startBatchCount > confirmation.batchCount()) {
            gaps.remove(offsets);
        } else if (progress.startBatchCount < 0 && !counts.equals(confirmation.counts())) {
            // It may have started in a later unknown entry.
            List.copyOf(gaps.subRangeMap(offsets).asMapOfRanges().keySet())
                    .forEach(remaining -> gaps.put(remaining, Outcome.UNCERTAIN));
        }
    }

    /** The records from {@code offset} on are read again. */
    private void setOffset(String name, long offset) {
        Progress progress = getProgress(name);
        progress.confirmGaps();
        progress.gaps.remove(Range.atLeast(offset));
        progress.startBatchCount = batchCount;
        progress.endOffset = offset;
        progress.countsAtEnd = counts;
    }

    private Progress getProgress(String name) {
        return progressByName.computeIfAbsent(name, _ -> new Progress(initialCounts));
    }

    private static Finding describeGap(String name, Range<Long> offsets, Outcome outcome) {
        boolean isReplayed = name.startsWith(ReplayGap.SOURCE_PREFIX) && outcome == Outcome.UNTRAINED;
        return new Finding(
                "POSSIBLY LOST: records of source \"%s\" from %s to offset %d.%s"
                        .formatted(
                                TextFormat.escapeBytes(ByteString.copyFromUtf8(name)),
                                offsets.lowerEndpoint() == 0 && outcome == Outcome.UNCERTAIN
                                        ? "an unknown offset"
                                        : "offset " + offsets.lowerEndpoint(),
                                offsets.upperEndpoint() - 1,
                                isReplayed ? " A repetition of that replay trains them." : ""),
                Loss.EVENTS);
    }
}
