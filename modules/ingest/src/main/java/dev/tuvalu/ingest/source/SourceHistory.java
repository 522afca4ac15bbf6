package dev.tuvalu.ingest.source;

import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.ingest.BatchEncoder;
import dev.tuvalu.ingest.partition.UndoLog;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The {@link UndoLog} of one leadership's {@link SourceOffsets}. Confined to the partition's loop. */
public final class SourceHistory {
    /** The heap of a change, apart from the serialized size of its source. */
    private static final int CHANGE_OVERHEAD_BYTES = 160;

    /** Covers a full backlog of batches with about 450 events of the default schema. */
    private static final int BACKLOG_BYTES_PER_BYTE = 64;

    private static final long MIN_CAPACITY_BYTES = 4 << 20;

    /** {@code previous} is the default instance for a new source. */
    private record Change(Fingerprint source, Source previous) {}

    private final SourceOffsets sources;
    private final UndoLog<Change> changes;

    /** {@code sources} reflects the entries below {@code endOffset}. */
    public SourceHistory(SourceOffsets sources, long endOffset, long maxBacklogBytes, long nowNanos) {
        this.sources = sources;
        this.changes = new UndoLog<>(
                "sources", endOffset, Math.max(MIN_CAPACITY_BYTES, maxBacklogBytes / BACKLOG_BYTES_PER_BYTE), nowNanos);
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
        changes.finishEntry();
    }

    public void dropTrainedChanges(long trainedOffset, long nowNanos) {
        changes.dropTrainedChanges(trainedOffset, nowNanos);
    }

    /** Returns the sources as the entries below {@code offset} left them, or throws {@code STALE}. */
    public SourceList listSourcesAt(long offset) {
        Map<Fingerprint, Source> earlier = sources.copySources();
        changes.streamChangesFrom(offset).forEachOrdered(change -> earlier.put(change.source(), change.previous()));
        earlier.values().removeIf(source -> source.getName().isEmpty());
        return SourceList.newBuilder().addAllSources(earlier.values()).build();
    }

    /** A state that is not replaced is shared with the source's next value. */
    private void addChange(Fingerprint source, boolean replacesState) {
        Source previous = sources.getSource(source);
        int changeBytes = CHANGE_OVERHEAD_BYTES
                + previous.getSerializedSize()
                - (replacesState ? 0 : previous.getState().size());
        changes.addChange(new Change(source, previous), changeBytes);
    }
}
