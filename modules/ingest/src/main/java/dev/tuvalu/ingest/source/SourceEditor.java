package dev.tuvalu.ingest.source;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.v1.RejectedRecord;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.ingest.BatchEncoder;
import dev.tuvalu.ingest.deduplication.FingerprintEditor.Outcome;
import dev.tuvalu.ingest.proto.PartitionHeader;
import dev.tuvalu.ingest.proto.PartitionHeader.SourceOffset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Edits a header's source offsets after a loss of entries, so that none directly follows lost records. An offset returns to the
 * start of batches that no shard has trained. If the records before it may be lost for some shard, its source is removed. So is a
 * source whose state such a batch has replaced, because the earlier state is unknown, unless the new one survives a rewind.
 */
public final class SourceEditor {
    private final Map<Fingerprint, Long> rewoundOffsets = new HashMap<>();
    /** The end of each source's last intact batch or update. */
    private final Map<Fingerprint, Long> intactOffsets = new HashMap<>();
    /** The sources without an intact batch after their last uncertain one. */
    private final Set<Fingerprint> uncertainSources = new HashSet<>();

    /** The rejected records of the rewound batches, which the connector may have reported, and so must not train. */
    private final SetMultimap<Fingerprint, RejectedRecord> rewoundRejections = LinkedHashMultimap.create();

    private boolean hasUnknownEntry;

    /** Receives the known batches in the log's order. */
    public void addBatch(StoredBatch batch, Outcome outcome) {
        for (Source source : batch.getSourceUpdate().getSourcesList()) {
            addIntactOffset(SourceNames.getFingerprint(source.getName()), source.getOffset());
        }
        if (batch.hasSource()) {
            Fingerprint source = BatchEncoder.getFingerprint(batch);
            switch (outcome) {
                case INTACT -> addIntactOffset(source, batch.getSource().getEndOffset());
                case UNCERTAIN -> uncertainSources.add(source);
                case UNTRAINED -> rewindSource(source, batch.getSource());
            }
        }
    }

    /** Records the loss of an entry below the header's offset that may have advanced any source. */
    public void addUnknownEntry() {
        hasUnknownEntry = true;
    }

    public List<SourceOffset> listKeptSources(PartitionHeader header) {
        return rewindSources(header).stream()
                .filter(source -> !mayFollowLostRecords(source))
                .toList();
    }

    public List<SourceOffset> listRemovedSources(PartitionHeader header) {
        return rewindSources(header).stream().filter(this::mayFollowLostRecords).toList();
    }

    private void rewindSource(Fingerprint source, SourceRange range) {
        rewoundOffsets.putIfAbsent(source, range.getStartOffset());
        rewoundRejections.putAll(source, range.getRejectedRecordsList());
        if (range.hasState() && !range.getStateSurvivesRewind()) {
            uncertainSources.add(source);
        }
    }

    private void addIntactOffset(Fingerprint source, long offset) {
        intactOffsets.put(source, offset);
        rewoundOffsets.remove(source);
        rewoundRejections.removeAll(source);
        uncertainSources.remove(source);
    }

    private List<SourceOffset> rewindSources(PartitionHeader header) {
        return header.getSourceOffsetsList().stream()
                .map(source -> source.toBuilder()
                        .setOffset(Math.min(
                                source.getOffset(),
                                rewoundOffsets.getOrDefault(getFingerprint(source), Long.MAX_VALUE)))
                        .clearRejectedRecords()
                        .addAllRejectedRecords(Sets.union(
                                rewoundRejections.get(getFingerprint(source)),
                                new LinkedHashSet<>(source.getRejectedRecordsList())))
                        .build())
                .toList();
    }

    private boolean mayFollowLostRecords(SourceOffset source) {
        Fingerprint fingerprint = getFingerprint(source);
        return uncertainSources.contains(fingerprint)
                || (hasUnknownEntry && source.getOffset() > intactOffsets.getOrDefault(fingerprint, 0L));
    }

    private static Fingerprint getFingerprint(SourceOffset source) {
        return new Fingerprint(source.getFingerprintHigh(), source.getFingerprintLow());
    }
}
