package dev.tuvalu.node.recovery;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.ingest.deduplication.FingerprintEditor;
import dev.tuvalu.ingest.deduplication.FingerprintEditor.Outcome;
import dev.tuvalu.ingest.proto.EventPosition;
import dev.tuvalu.ingest.proto.FingerprintChunk;
import dev.tuvalu.ingest.proto.PartitionHeader;
import dev.tuvalu.log.CheckpointStore;
import dev.tuvalu.log.CheckpointWriter;
import dev.tuvalu.log.Log;
import dev.tuvalu.storage.bookkeeper.LedgerSalvage.EntryConsumer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Makes a partition's fingerprint checkpoint agree with what remains of its events: it lists the trained batches that the log
 * has lost, as far as an ingest node remembers them, and it lets no retry pass for a duplicate of a batch that is gone.
 */
final class FingerprintRepair {
    private final RecoveryContext context;
    private final CheckpointStore store;
    private final CheckpointScan checkpoint;
    private final LogScan log;
    private final long startOffset;
    private final boolean isCheckpointLost;
    /** Present only if it is newer than the checkpoint. */
    private final Optional<IngestCopy> memory;
    /** Whether a snapshot may have the effect of batches after the last known offset. */
    private final boolean mayLackLaterBatches;

    /**
     * {@code startOffset} and {@code newestCopy} were read before {@code checkpoint}, and that before {@code log}. With {@code
     * mayLackLedgers}, neither {@code log} nor any shard bounds the offsets that were trained.
     */
    FingerprintRepair(
            RecoveryContext context,
            CheckpointStore store,
            CheckpointScan checkpoint,
            LogScan log,
            long startOffset,
            Optional<IngestCopy> newestCopy,
            boolean mayLackLedgers) {
        this.context = context;
        this.store = store;
        this.checkpoint = checkpoint;
        this.log = log;
        this.startOffset = startOffset;
        // An interrupted repair can leave a checkpoint that has only an offset.
        isCheckpointLost = checkpoint.getLostFragmentCount() > 0
                || checkpoint.getOldestVersion() < startOffset
                || (checkpoint.getFragmentCount() == 0 && checkpoint.getOldestVersion() > 0);
        // A copy from before the padding of an earlier repair lacks that repair's changes.
        long supersededOffset = Math.max(checkpoint.getOldestVersion(), log.getEndOffset() - Log.PADDING_ENTRY_COUNT);
        memory = newestCopy.filter(copy -> isCheckpointLost || copy.getEndOffset() > supersededOffset);
        mayLackLaterBatches = mayLackLedgers && getRecordedOffset() < Math.max(1, log.getEndOffset());
    }

    /** Returns an offset below which entries are known to have existed. */
    long getKnownEndOffset() {
        return Math.max(
                checkpoint.getOldestVersion(),
                memory.map(IngestCopy::getEndOffset).orElse(0L));
    }

    /** See {@link #replaceCheckpoint} for the parameters. */
    List<Finding> listFindings(RangeSet<Long> lostOffsets, long trainedOffset, long untrainedOffset) throws Exception {
        List<Finding> findings = new ArrayList<>();
        if (isCheckpointLost) {
            findings.add(new Finding("Its fingerprint checkpoint has no intact copy."));
        }
        RangeSet<Long> remembered = listUnstoredOffsets(lostOffsets).subRangeSet(Range.lessThan(getRecordedOffset()));
        if (!remembered.isEmpty()) {
            findings.add(new Finding("The memory of %s has the fingerprints of the batches at offsets %s."
                    .formatted(memory.orElseThrow().node().getName(), LogScan.formatOffsets(remembered, 0))));
            if (findSourceCopy(addTruncatedOffsets(lostOffsets), trainedOffset).isEmpty()) {
                findings.add(new Finding("LOST: their source offsets.", Loss.SOURCE_OFFSETS, Loss.ROW_OPERATIONS));
            }
        }
        RangeSet<Long> unrecorded = listUnrecordedOffsets(lostOffsets);
        if (!unrecorded.isEmpty()) {
            findings.add(new Finding(
                    "LOST: the fingerprints and source offsets of the batches at offsets %s."
                            .formatted(LogScan.formatOffsets(unrecorded, 0)),
                    Loss.SOURCE_OFFSETS,
                    Loss.ROW_OPERATIONS));
        }
        if (unrecorded.intersects(Range.lessThan(untrainedOffset))) {
            findings.add(new Finding(
                    "Some shard may have trained those, so the partition refuses new batches.", Loss.FINGERPRINTS));
        } else if (mayLackLaterBatches) {
            findings.add(new Finding(
                    "POSSIBLY LOST: the fingerprints of the latest batches. A snapshot may have those, so the partition refuses new batches.",
                    Loss.FINGERPRINTS));
        }
        RangeSet<Long> missing = addTruncatedOffsets(lostOffsets);
        if (trainedOffset < startOffset || lostOffsets.intersects(Range.atLeast(trainedOffset))) {
            PartitionHeader position = selectPosition(missing, trainedOffset, readStoredChunks());
            var editor = new FingerprintEditor(position);
            addEntries(editor, missing, trainedOffset, untrainedOffset);
            editor.listRemovedSources(position).forEach(source -> findings.add(describeRemoval(source)));
        }
        return findings;
    }

    /** See {@link #replaceCheckpoint} for the parameters. */
    SourceGaps findSourceGaps(RangeSet<Long> lostOffsets, long trainedOffset, long untrainedOffset) throws Exception {
        var gaps = new SourceGaps();
        if (trainedOffset >= startOffset && !lostOffsets.intersects(Range.atLeast(trainedOffset))) {
            return gaps;
        }
        Optional<IngestCopy> copy = memory.filter(candidate -> candidate.getEndOffset() >= log.getStartOffset());
        long firstOffset = Math.min(
                log.getStartOffset(), copy.map(IngestCopy::getSummarizedOffset).orElse(Long.MAX_VALUE));
        if (firstOffset > 0) {
            gaps.addUnknownEntry(
                    trainedOffset < Math.min(firstOffset, startOffset) ? Outcome.UNCERTAIN : Outcome.INTACT);
        }
        Optional<PartitionHeader> header =
                readStoredChunks().stream().findFirst().map(FingerprintEditor::decodeHeader);
        EntryConsumer addEntry = (offset, entry) -> {
            header.filter(position -> getOffset(position) == offset).ifPresent(gaps::addHeader);
            Outcome outcome = classifyEntry(offset, entry.isEmpty(), trainedOffset, untrainedOffset);
            entry.map(EventEntryCodec::decodeEntry)
                    .or(() -> copy.flatMap(node -> node.findBatches(offset)))
                    .ifPresentOrElse(
                            batches -> batches.forEach(batch -> gaps.addBatch(batch, outcome)),
                            () -> gaps.addUnknownEntry(outcome));
        };
        for (long offset = firstOffset; offset < log.getStartOffset(); offset++) {
            addEntry.acceptEntry(offset, Optional.empty());
        }
        log.readEntries(log.getStartOffset(), log.getEndOffset(), addEntry);
        return gaps;
    }

    private static Outcome classifyEntry(long offset, boolean isMissing, long trainedOffset, long untrainedOffset) {
        if (offset < trainedOffset || !isMissing) {
            return Outcome.INTACT;
        }
        return offset < untrainedOffset ? Outcome.UNCERTAIN : Outcome.UNTRAINED;
    }

    private static Finding describeRemoval(PartitionHeader.SourceOffset source) {
        return new Finding(
                "POSSIBLY LOST: records of source \"%s\" below offset %d, so that source is removed."
                        .formatted(TextFormat.escapeBytes(source.getNameBytes()), source.getOffset()),
                Loss.EVENTS,
                Loss.SOURCE_OFFSETS);
    }

    /** Returns the offsets of the entries that neither the log nor the checkpoint has. */
    private RangeSet<Long> listUnstoredOffsets(RangeSet<Long> lostOffsets) {
        // A running leader may have truncated the log beyond an intact checkpoint since that was read.
        return isCheckpointLost
                ? addTruncatedOffsets(lostOffsets)
                : lostOffsets.subRangeSet(Range.atLeast(checkpoint.getOldestVersion()));
    }

    /** Returns the offsets of the entries whose fingerprints exist nowhere. */
    private RangeSet<Long> listUnrecordedOffsets(RangeSet<Long> lostOffsets) {
        return listUnstoredOffsets(lostOffsets).subRangeSet(Range.atLeast(getRecordedOffset()));
    }

    private long getRecordedOffset() {
        return memory.map(IngestCopy::getEndOffset).orElse(0L);
    }

    /**
     * Requires that the log is locked, and still lacks the entries at {@code lostOffsets}. Every shard keeps the effect of the
     * entries below {@code trainedOffset}, and none has any effect of those from {@code untrainedOffset} on.
     */
    void replaceCheckpoint(RangeSet<Long> lostOffsets, long trainedOffset, long untrainedOffset, int partitionCount)
            throws Exception {
        if (isCheckpointLost) {
            context.runOnLoop(() -> store.resetCheckpoint(log.getStartOffset()));
        } else if (lostOffsets.isEmpty()
                && trainedOffset >= log.getStartOffset()
                && log.isEndCertain()
                && !mayLackLaterBatches) {
            return;
        }
        List<ByteString> storedChunks = readStoredChunks();
        Optional<PartitionHeader> storedHeader =
                storedChunks.stream().findFirst().map(FingerprintEditor::decodeHeader);
        FingerprintEditor editor;
        if (memory.isPresent()) {
            editor = memory.get().fetchFingerprints();
        } else if (storedHeader.isPresent()) {
            editor = new FingerprintEditor(storedHeader.get());
            for (ByteString chunk : storedChunks.subList(1, storedChunks.size())) {
                editor.addChunk(FingerprintChunk.parseFrom(chunk));
            }
        } else {
            editor = new FingerprintEditor(createStartPosition());
        }
        RangeSet<Long> missing = addTruncatedOffsets(lostOffsets);
        addEntries(editor, missing, trainedOffset, untrainedOffset);
        PartitionHeader position = selectPosition(missing, trainedOffset, storedChunks);
        if (mayLackLaterBatches || listUnrecordedOffsets(lostOffsets).intersects(Range.lessThan(untrainedOffset))) {
            editor.markFingerprintsLost(log.getEndOffset());
        }
        if (!editor.listRemovedSources(position).isEmpty()
                || lacksTrainedSourceOffsets(lostOffsets, trainedOffset, untrainedOffset)) {
            editor.markOffsetsLost(
                    Instant.ofEpochMilli(context.node().controlLoop().getUnixMillis()));
        }
        editor.addReplayGaps(
                findSourceGaps(lostOffsets, trainedOffset, untrainedOffset).listNewReplayGaps(position),
                position,
                partitionCount);
        long offset = getOffset(position);
        CheckpointWriter writer = context.runOnLoop(store::begin);
        for (ByteString chunk : editor.encodeCheckpoint(position)) {
            context.runOnLoop(() -> writer.append(chunk));
        }
        context.runOnLoop(() -> writer.commit(offset, offset));
    }

    /**
     * Returns, by offset, the entries that replace lost ones; call it before {@link #replaceCheckpoint}. Lost entries that were
     * trained may have advanced any source, whose consumer would train their records again. The sources are removed instead,
     * which stops a consumer that has committed an offset. Those entries may also have had any announced deletion, which would
     * erase later events if it were logged again, so the announcements are withdrawn.
     */
    Map<Long, ByteString> createRemovals(
            RangeSet<Long> lostOffsets, long trainedOffset, long untrainedOffset, int partitionCount) throws Exception {
        RangeSet<Long> trained = lostOffsets.subRangeSet(Range.lessThan(untrainedOffset));
        if (trained.isEmpty()) {
            return Map.of();
        }
        long lastOffset = trained.span().upperEndpoint() - 1;
        PartitionHeader position = selectPosition(addTruncatedOffsets(lostOffsets), trainedOffset, readStoredChunks());
        if (lastOffset < getOffset(position)) {
            return Map.of();
        }
        List<StoredBatch> laterBatches = new ArrayList<>();
        readBatches(
                getOffset(position),
                lastOffset,
                batch -> laterBatches.add(batch.toBuilder()
                        .clearIds()
                        .clearIdCounts()
                        .clearOperation()
                        .build()));
        return FingerprintEditor.encodeRemovals(position, laterBatches, partitionCount)
                .map(entry -> Map.of(lastOffset, entry))
                .orElse(Map.of());
    }

    private boolean lacksTrainedSourceOffsets(RangeSet<Long> lostOffsets, long trainedOffset, long untrainedOffset) {
        RangeSet<Long> unknownOffsets =
                findSourceCopy(addTruncatedOffsets(lostOffsets), trainedOffset).isPresent()
                        ? listUnrecordedOffsets(lostOffsets)
                        : listUnstoredOffsets(lostOffsets);
        return unknownOffsets.intersects(Range.lessThan(untrainedOffset));
    }

    private List<ByteString> readStoredChunks() throws Exception {
        List<ByteString> chunks = new ArrayList<>();
        if (!isCheckpointLost) {
            checkpoint.readChunks(chunks::add);
        }
        return chunks;
    }

    /** Returns the header from which the repaired partition continues, apart from its fingerprints. */
    private PartitionHeader selectPosition(RangeSet<Long> missing, long trainedOffset, List<ByteString> storedChunks) {
        return findSourceCopy(missing, trainedOffset)
                .map(IngestCopy::getHeader)
                .or(() -> storedChunks.stream().findFirst().map(FingerprintEditor::decodeHeader))
                .orElseGet(this::createStartPosition);
    }

    private static long getOffset(PartitionHeader header) {
        return header.getPositionsList().getLast().getOffset();
    }

    /** A copy's source offsets would skip lost records, unless it knows the batches that some shard has not trained. */
    private Optional<IngestCopy> findSourceCopy(RangeSet<Long> missing, long trainedOffset) {
        return memory.filter(copy -> copy.getEndOffset() >= log.getStartOffset()
                && !missing.intersects(Range.closedOpen(
                        Math.min(trainedOffset, copy.getSummarizedOffset()), copy.getSummarizedOffset())));
    }

    private void addEntries(FingerprintEditor editor, RangeSet<Long> missing, long trainedOffset, long untrainedOffset)
            throws Exception {
        long summarizedOffset = memory.map(IngestCopy::getSummarizedOffset).orElse(log.getEndOffset());
        long memoryEndOffset = memory.map(IngestCopy::getEndOffset).orElse(log.getEndOffset());
        Consumer<StoredBatch> addIntactBatch = batch -> editor.addBatch(batch, Outcome.INTACT);
        readBatches(0, summarizedOffset, addIntactBatch);
        for (long offset = summarizedOffset; offset < memoryEndOffset; offset++) {
            Outcome outcome = classifyEntry(offset, missing.contains(offset), trainedOffset, untrainedOffset);
            memory.orElseThrow().listBatches(offset).forEach(batch -> editor.addBatch(batch, outcome));
        }
        readBatches(memoryEndOffset, log.getEndOffset(), addIntactBatch);
        addUnknownEntries(editor, missing.subRangeSet(Range.atLeast(trainedOffset)));
    }

    private void readBatches(long fromOffset, long toOffset, Consumer<StoredBatch> consumer) throws Exception {
        log.readEntries(
                fromOffset,
                toOffset,
                (_, entry) -> entry.map(EventEntryCodec::decodeEntry).ifPresent(batches -> batches.forEach(consumer)));
    }

    /** A checkpoint's segments are copied after its header, so they can list batches beyond its offset. */
    private void addUnknownEntries(FingerprintEditor editor, RangeSet<Long> untrainedOffsets) {
        long unknownEndOffset = memory.map(IngestCopy::getSummarizedOffset).orElse(checkpoint.getOldestVersion());
        if (untrainedOffsets.intersects(Range.lessThan(unknownEndOffset))) {
            editor.addUnknownEntry(/* followsHeader= */ false);
        } else if (memory.isEmpty() && (!untrainedOffsets.isEmpty() || !log.isEndCertain())) {
            editor.addUnknownEntry(/* followsHeader= */ true);
        }
    }

    private PartitionHeader createStartPosition() {
        long offset = isCheckpointLost ? log.getStartOffset() : checkpoint.getOldestVersion();
        return PartitionHeader.newBuilder()
                .addPositions(EventPosition.newBuilder().setOffset(offset))
                .build();
    }

    private RangeSet<Long> addTruncatedOffsets(RangeSet<Long> lostOffsets) {
        RangeSet<Long> missing = TreeRangeSet.create(lostOffsets);
        missing.add(Range.closedOpen(0L, log.getStartOffset()));
        return missing;
    }
}
