package dev.tuvalu.ingest;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.core.proto.StoredBatch;
import java.util.List;
import java.util.Set;

/** The committed {@code SourceRange.excluded_offsets} that the sources of one partition have not yet passed. */
final class ExcludedOffsets {
    /** Keeps them below 3 MB of the checkpoint's header. */
    static final int MAX_OFFSET_COUNT = 1 << 18;

    private final SetMultimap<Fingerprint, Long> offsetsBySource =
            MultimapBuilder.linkedHashKeys().treeSetValues().build();

    /** Returns the excluded offsets that {@code batch} does not pass itself. */
    static List<Long> selectLoggedOffsets(StoredBatch batch) {
        return batch.getSourceExcludedOffsetsList().stream()
                .filter(offset -> offset >= batch.getSourceEndOffset())
                .toList();
    }

    int getSize() {
        return offsetsBySource.size();
    }

    List<Long> listOffsets(Fingerprint source) {
        return List.copyOf(offsetsBySource.get(source));
    }

    /** Returns the offsets in the range of {@code batch} whose events it may have, although they are excluded. */
    List<Long> findUnlistedOffsets(Fingerprint source, StoredBatch batch) {
        if (batch.getLabels().isEmpty() || !offsetsBySource.containsKey(source)) {
            return List.of();
        }
        Set<Long> listedOffsets = Set.copyOf(batch.getSourceExcludedOffsetsList());
        return offsetsBySource.get(source).stream()
                .filter(offset -> offset < batch.getSourceEndOffset() && !listedOffsets.contains(offset))
                .toList();
    }

    /** Returns how many offsets the commit of {@code batch} would add. */
    long countAddedOffsets(Fingerprint source, StoredBatch batch) {
        return selectLoggedOffsets(batch).stream()
                .filter(offset -> !offsetsBySource.containsEntry(source, offset))
                .count();
    }

    /** Also removes the offsets below {@code sourceOffset}. */
    void addOffsets(Fingerprint source, List<Long> offsets, long sourceOffset) {
        offsetsBySource.putAll(source, offsets);
        if (offsetsBySource.containsKey(source)) {
            offsetsBySource.get(source).removeIf(offset -> offset < sourceOffset);
        }
    }

    void removeSource(Fingerprint source) {
        offsetsBySource.removeAll(source);
    }
}
