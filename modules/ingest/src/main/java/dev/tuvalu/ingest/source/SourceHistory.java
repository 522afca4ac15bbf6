package dev.tuvalu.ingest.source;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.ingest.BatchEncoder;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * An undo log of one leadership's {@link SourceOffsets}. A cut lies where the shards are, which is behind the log's end by the
 * backlog, so its sources are those of an earlier offset. Confined to the partition's loop.
 */
public final class SourceHistory {
    /** A cut is at or above the trained offset when it is created, and its sources are requested within this time. */
    static final Duration TRAINED_RETENTION = Duration.ofSeconds(10);

    /** The heap of a change, apart from the serialized size of its source. */
    private static final int CHANGE_OVERHEAD_BYTES = 160;

    /** Covers a full backlog of batches with about 450 events of the default schema. */
    private static final int BACKLOG_BYTES_PER_BYTE = 64;

    private static final long MIN_CAPACITY_BYTES = 4 << 20;

    /** The entry at {@code offset} has replaced {@code previous}, which is the default instance for a new source. */
    private record Change(long offset, Fingerprint source, Source previous, int sizeBytes) {}

    private final SourceOffsets sources;
    private final long capacityBytes;
    private final Deque<Change> changes = new ArrayDeque<>();
    private long startOffset;
    private long endOffset;
    private long sizeBytes;
    private long sampledTrainedOffset;
    private long sampledNanos;

    /** {@code sources} reflects the entries below {@code endOffset}. */
    public SourceHistory(SourceOffsets sources, long endOffset, long maxBacklogBytes, long nowNanos) {
        this.sources = sources;
        this.capacityBytes = Math.max(MIN_CAPACITY_BYTES, maxBacklogBytes / BACKLOG_BYTES_PER_BYTE);
        this.startOffset = endOffset;
        this.endOffset = endOffset;
        this.sampledNanos = nowNanos;
    }

    /** Must be called for every committed entry, before the sources apply it. */
    public void recordEntry(List<StoredBatch> batches) {
        for (StoredBatch batch : batches) {
            if (batch.hasSource()) {
                addChange(BatchEncoder.getFingerprint(batch), batch.getSource().hasState());
            } else if (batch.hasSourceUpdate()) {
                Stream.concat(
                                batch.getSourceUpdate().getSourcesList().stream()
                                        .map(Source::getName),
                                batch.getSourceUpdate().getRemovedNamesList().stream())
                        .forEach(name -> addChange(SourceNames.getFingerprint(name), /* replacesState= */ true));
            }
        }
        endOffset++;
        while (sizeBytes > capacityBytes) {
            dropOldestChange();
        }
    }

    /** Drops the changes that have been trained for {@link #TRAINED_RETENTION} or longer. */
    public void dropTrainedChanges(long trainedOffset, long nowNanos) {
        if (nowNanos - sampledNanos >= TRAINED_RETENTION.toNanos()) {
            while (!changes.isEmpty() && changes.element().offset() < sampledTrainedOffset) {
                dropOldestChange();
            }
            sampledTrainedOffset = trainedOffset;
            sampledNanos = nowNanos;
        }
    }

    /** Returns the sources as the entries below {@code offset} left them, or throws {@code STALE}. */
    public SourceList listSourcesAt(long offset) {
        if (offset < startOffset || offset > endOffset) {
            throw new TuvaluException(
                    ErrorCode.STALE,
                    "The partition's leader has the sources at offsets %d to %d, but not at offset %d"
                            .formatted(startOffset, endOffset, offset));
        }
        Map<Fingerprint, Source> earlier = sources.copySources();
        changes.reversed().stream()
                .takeWhile(change -> change.offset() >= offset)
                .forEachOrdered(change -> earlier.put(change.source(), change.previous()));
        earlier.values().removeIf(source -> source.getName().isEmpty());
        return SourceList.newBuilder().addAllSources(earlier.values()).build();
    }

    /** A state that is not replaced is shared with the source's next value. */
    private void addChange(Fingerprint source, boolean replacesState) {
        Source previous = sources.getSource(source);
        int changeBytes = CHANGE_OVERHEAD_BYTES
                + previous.getSerializedSize()
                - (replacesState ? 0 : previous.getState().size());
        changes.add(new Change(endOffset, source, previous, changeBytes));
        sizeBytes += changeBytes;
    }

    private void dropOldestChange() {
        Change dropped = changes.remove();
        sizeBytes -= dropped.sizeBytes();
        startOffset = dropped.offset() + 1;
    }
}
