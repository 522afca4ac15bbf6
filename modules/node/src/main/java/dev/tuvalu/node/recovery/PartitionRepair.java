package dev.tuvalu.node.recovery;

import com.google.common.collect.Comparators;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.log.CheckpointStore;
import dev.tuvalu.log.Log;
import dev.tuvalu.log.LogEditor;
import dev.tuvalu.log.StoredNames;
import dev.tuvalu.log.proto.LogLedger;
import dev.tuvalu.node.recovery.LogScan.LedgerSpan;
import dev.tuvalu.shard.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The damage of one partition's event log and fingerprint checkpoint, and its repair. Every surviving entry keeps its
 * offset, and heartbeats take the offsets of the lost ones, so that watermarks and tokens keep their meaning.
 */
final class PartitionRepair {
    private static final ByteString HEARTBEAT = EventEntryCodec.encodeEntry(List.of());
    private static final int MAX_PENDING_BYTES = 8 << 20;

    private final RecoveryContext context;
    private final LogEditor editor;
    private final FingerprintRepair fingerprints;
    private final LogScan log;
    private final int partitionCount;
    /** No shard has any effect of the entries from this offset on. */
    private final long trainedEndOffset;
    /** The offset below which entries are known to have existed. */
    private final long knownEndOffset;

    private final List<ByteString> pendingEntries = new ArrayList<>();
    private long pendingBytes;

    /** {@code startOffset} and {@code highestWatermark} were read earlier, so a running leader causes no finding. */
    PartitionRepair(
            RecoveryContext context,
            int partition,
            int partitionCount,
            long startOffset,
            LogPosition highestWatermark,
            boolean hasUnknownWatermarks,
            boolean mayLackLedgers,
            CopyHolders ingestNodes)
            throws Exception {
        this.context = context;
        this.partitionCount = partitionCount;
        editor = context.openLog(StoredNames.getEventLogName(partition));
        Optional<IngestCopy> copy = IngestCopy.findNewestCopy(context, ingestNodes, partition);
        CheckpointStore store = context.openCheckpoints(StoredNames.getFingerprintCheckpointName(partition));
        var checkpoint = new CheckpointScan(context, store);
        log = new LogScan(context, editor);
        fingerprints = new FingerprintRepair(context, store, checkpoint, log, startOffset, copy, mayLackLedgers);
        long watermarkEndOffset = highestWatermark.offset() + (highestWatermark.eventIndex() > 0 ? 1 : 0);
        knownEndOffset = Math.max(log.getEndOffset(), Math.max(watermarkEndOffset, fingerprints.getKnownEndOffset()));
        trainedEndOffset = hasUnknownWatermarks ? knownEndOffset : watermarkEndOffset;
    }

    long getKnownEndOffset() {
        return knownEndOffset;
    }

    /** Returns {@code watermark}, or the next position if that is truncated or inside a lost entry. */
    LogPosition findResumePosition(LogPosition watermark) {
        return watermark.eventIndex() > 0 && listLostOffsets().contains(watermark.offset())
                ? LogPosition.fromOffset(watermark.offset() + 1)
                : Comparators.max(watermark, LogPosition.fromOffset(log.getStartOffset()));
    }

    /** Returns one sentence per kind of damage. Every shard keeps the effect of the entries below {@code trainedOffset}. */
    List<Finding> listFindings(long trainedOffset) throws Exception {
        List<Finding> findings = new ArrayList<>();
        RangeSet<Long> trained = listLostOffsets().subRangeSet(Range.lessThan(trainedOffset));
        if (!trained.isEmpty()) {
            findings.add(new Finding("The entries at offsets %s have no intact copy, but every shard has trained them."
                    .formatted(LogScan.formatOffsets(trained, 0))));
        }
        RangeSet<Long> untrained = listLostOffsets().subRangeSet(Range.atLeast(trainedOffset));
        if (!untrained.isEmpty()) {
            findings.add(new Finding(
                    ("LOST: the events at offsets %s, which have no intact copy and which some shard has not trained,"
                                    + " and any deletions, imports and restores among them.")
                            .formatted(LogScan.formatOffsets(untrained, 0)),
                    Loss.EVENTS,
                    Loss.ROW_OPERATIONS));
        }
        findings.addAll(fingerprints
                .findSourceGaps(listLostOffsets(), trainedOffset, trainedEndOffset)
                .listFindings());
        if (!log.isEndCertain()) {
            findings.add(new Finding(
                    ("POSSIBLY LOST: events from offset %d on, if any were acknowledged by the missing disks alone,"
                                    + " with their fingerprints and source offsets, and any deletions, imports and restores among them.")
                            .formatted(knownEndOffset),
                    Loss.EVENTS,
                    Loss.SHARD_UPDATES,
                    Loss.SOURCE_OFFSETS,
                    Loss.ROW_OPERATIONS));
        }
        findings.addAll(fingerprints.listFindings(listLostOffsets(), trainedOffset, trainedEndOffset));
        return findings;
    }

    /**
     * Requires that the log is locked. Copies it from the first damaged ledger on into one new ledger, which also gets
     * the entries from {@code retainedOffset}. Ingest may have recorded those as trained, but it truncates only whole
     * ledgers, and the end of this one lies beyond every watermark. The fingerprints come first, because the new ledger
     * does not show which entries are lost.
     */
    void replacePartition(long retainedOffset, long trainedOffset) throws Exception {
        RangeSet<Long> lostOffsets = listLostOffsets();
        Map<Long, ByteString> removals =
                fingerprints.createRemovals(lostOffsets, trainedOffset, trainedEndOffset, partitionCount);
        fingerprints.replaceCheckpoint(lostOffsets, trainedOffset, trainedEndOffset, partitionCount);
        long firstOffset = lostOffsets.isEmpty()
                ? retainedOffset
                : Math.min(retainedOffset, lostOffsets.span().lowerEndpoint());
        List<LedgerSpan> keptSpans = log.getSpans().stream()
                .takeWhile(
                        span -> span.endOffset() <= firstOffset && span.ledger().getState() != LogLedger.State.OPEN)
                .toList();
        LogEditor.Replacement replacement = context.runOnLoop(editor::beginReplacement);
        long copiedOffset =
                keptSpans.isEmpty() ? log.getStartOffset() : keptSpans.getLast().endOffset();
        log.readEntries(copiedOffset, log.getEndOffset(), (offset, entry) -> {
            if (entry.isEmpty() && !lostOffsets.contains(offset)) {
                throw new TuvaluException(
                        ErrorCode.UNAVAILABLE,
                        "The entry at offset %d has just become unreadable. Run the command again".formatted(offset));
            }
            appendEntry(replacement, entry.orElse(removals.getOrDefault(offset, HEARTBEAT)));
        });
        for (long offset = log.getEndOffset(); offset < knownEndOffset + Log.PADDING_ENTRY_COUNT; offset++) {
            appendEntry(replacement, removals.getOrDefault(offset, HEARTBEAT));
        }
        context.runOnLoop(() -> replacement.appendEntries(pendingEntries));
        context.runOnLoop(() -> replacement.commitLedger(
                log.getStartOffset(), keptSpans.stream().map(LedgerSpan::ledger).toList()));
    }

    private RangeSet<Long> listLostOffsets() {
        RangeSet<Long> lostOffsets = log.copyLostOffsets();
        lostOffsets.add(Range.closedOpen(log.getEndOffset(), knownEndOffset));
        return lostOffsets;
    }

    /** Leaves {@code entry} pending. */
    private void appendEntry(LogEditor.Replacement replacement, ByteString entry) throws Exception {
        if (pendingBytes >= MAX_PENDING_BYTES || pendingEntries.size() == Log.PADDING_ENTRY_COUNT) {
            context.runOnLoop(() -> replacement.appendEntries(pendingEntries));
            pendingEntries.clear();
            pendingBytes = 0;
        }
        pendingEntries.add(entry);
        pendingBytes += entry.size();
    }
}
