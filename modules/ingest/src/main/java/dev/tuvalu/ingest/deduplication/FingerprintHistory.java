package dev.tuvalu.ingest.deduplication;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.FingerprintPage;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.ingest.partition.UndoLog;
import dev.tuvalu.ingest.proto.FingerprintChunk;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Supplies one leadership's fingerprints as of a cut. The set dates them only by second, so an {@link UndoLog} names those that
 * follow the cut within its second. The first page of a cut copies them, and the later pages do not depend on that log.
 * Confined to the partition's loop.
 */
public final class FingerprintHistory {
    /** The heap of an entry, apart from its fingerprints. */
    private static final int ENTRY_OVERHEAD_BYTES = 96;

    /** Exceeds the number of snapshots that are written at once. */
    private static final int MAX_CUT_COUNT = 8;

    /** {@code halves} has the high and the low half of each batch. */
    @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
    private record Entry(int second, long[] halves) {}

    /** A cut has the fingerprints up to {@code lastSecond}, except {@code laterBatches}. */
    private record CutFilter(int lastSecond, FingerprintSet laterBatches) {
        void excludeEntry(Entry entry) {
            for (int index = 0; entry.second() <= lastSecond && index < entry.halves().length; index += 2) {
                laterBatches.add(entry.halves()[index], entry.halves()[index + 1], entry.second());
            }
        }
    }

    private final FingerprintIndex fingerprints;
    private final UndoLog<Entry> entries;
    private final SequencedMap<Long, CutFilter> filtersByOffset = new LinkedHashMap<>();

    /** {@code fingerprints} reflects the entries below {@code endOffset}. */
    public FingerprintHistory(FingerprintIndex fingerprints, long endOffset, long capacityBytes, long nowNanos) {
        this.fingerprints = fingerprints;
        this.entries = new UndoLog<>("fingerprints", endOffset, capacityBytes, nowNanos);
    }

    /** Must be called for every committed entry, after the fingerprints have applied it. */
    public void recordEntry(List<StoredBatch> batches) {
        int count = 0;
        for (StoredBatch batch : batches) {
            count += batch.hasSource() ? 0 : 1;
        }
        var halves = new long[2 * count];
        int index = 0;
        boolean hasRestoredFingerprints = false;
        for (StoredBatch batch : batches) {
            if (!batch.hasSource()) {
                halves[index++] = batch.getFingerprintHigh();
                halves[index++] = batch.getFingerprintLow();
                hasRestoredFingerprints |=
                        !batch.getRestoredFingerprints().getRecords().isEmpty();
            }
        }
        if (count > 0) {
            var entry = new Entry(fingerprints.getLatestSecond(), halves);
            entries.addChange(entry, ENTRY_OVERHEAD_BYTES + halves.length * Long.BYTES);
            filtersByOffset.values().forEach(filter -> filter.excludeEntry(entry));
        }
        entries.finishEntry();
        if (hasRestoredFingerprints) {
            // Those have earlier seconds, so no filter separates them from the batches of a cut.
            entries.dropAllChanges();
            filtersByOffset.clear();
        }
    }

    public void dropTrainedChanges(long trainedOffset, long nowNanos) {
        entries.dropTrainedChanges(trainedOffset, nowNanos);
    }

    /** Returns the unexpired fingerprints of the entries below {@code offset}, from one segment on, or throws {@code STALE}. */
    public FingerprintPage.Builder readPage(long offset, int firstSegment) {
        CutFilter filter = filtersByOffset.computeIfAbsent(offset, this::createFilter);
        if (filtersByOffset.size() > MAX_CUT_COUNT) {
            filtersByOffset.pollFirstEntry();
        }
        FingerprintChunk chunk = FingerprintCheckpointCodec.encodeChunk(fingerprints.getSet(), firstSegment);
        ByteString records = FingerprintRecords.mapRecords(
                ByteString.copyFrom(chunk.getSegmentsList()),
                (high, low, second) -> second > filter.lastSecond()
                                || fingerprints.isUncertainSecond(second)
                                || filter.laterBatches().contains(high, low)
                        ? FingerprintRecords.OMITTED
                        : fingerprints.computeAgeSeconds(second));
        var page = FingerprintPage.newBuilder()
                .setRecords(records)
                .setNextSegment((firstSegment + chunk.getSegmentsCount()) % FingerprintSet.SEGMENT_COUNT);
        fingerprints
                .findLastIncompleteSecond()
                .map(fingerprints::computeAgeSeconds)
                .ifPresent(page::setMissingAgeSeconds);
        return page;
    }

    private CutFilter createFilter(long offset) {
        List<Entry> laterEntries = entries.streamChangesFrom(offset).toList();
        int cutSecond = laterEntries.isEmpty()
                ? fingerprints.getLatestSecond()
                : laterEntries.getLast().second();
        // A loaded segment has the seconds of another leader, whose clock may have been ahead.
        var filter =
                new CutFilter(Math.max(cutSecond, fingerprints.getSet().getLastLoadedSecond()), new FingerprintSet());
        laterEntries.forEach(filter::excludeEntry);
        return filter;
    }
}
