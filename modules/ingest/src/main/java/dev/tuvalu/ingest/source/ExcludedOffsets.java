package dev.tuvalu.ingest.source;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.core.data.Exclusion;
import dev.tuvalu.core.proto.StoredBatch;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * The committed {@code SourceRange.excluded_offsets} that the sources of one partition have not yet passed. After a truncation of a
 * source's log, an offset can have several exclusions, each with the checksum of another record.
 */
public final class ExcludedOffsets {
    /** Keeps them below 3.5 MB of the checkpoint's header. */
    public static final int MAX_OFFSET_COUNT = 1 << 18;

    private final SetMultimap<Fingerprint, Exclusion> offsetsBySource = MultimapBuilder.linkedHashKeys()
            .treeSetValues(Comparator.comparingLong(Exclusion::offset).thenComparingInt(Exclusion::checksum))
            .build();

    /** Returns the exclusions that {@code batch} does not pass itself. */
    public static List<Exclusion> selectLoggedOffsets(StoredBatch batch) {
        return listExclusions(batch).stream()
                .filter(exclusion -> exclusion.offset() >= batch.getSourceEndOffset())
                .toList();
    }

    public int getSize() {
        return offsetsBySource.size();
    }

    List<Exclusion> listOffsets(Fingerprint source) {
        return List.copyOf(offsetsBySource.get(source));
    }

    /** Returns the exclusions in the range of {@code batch} whose events it may have. */
    public List<Exclusion> findUnlistedOffsets(Fingerprint source, StoredBatch batch) {
        if (batch.getLabels().isEmpty() || !offsetsBySource.containsKey(source)) {
            return List.of();
        }
        Set<Exclusion> listed = Set.copyOf(listExclusions(batch));
        return offsetsBySource.get(source).stream()
                .filter(exclusion -> exclusion.offset() < batch.getSourceEndOffset() && !exclusion.isCoveredBy(listed))
                .toList();
    }

    /** Returns how many exclusions the commit of {@code batch} would add. */
    public long countAddedOffsets(Fingerprint source, StoredBatch batch) {
        return selectLoggedOffsets(batch).stream()
                .filter(exclusion -> !offsetsBySource.containsEntry(source, exclusion))
                .count();
    }

    /** Also removes the exclusions below {@code sourceOffset}. */
    void addOffsets(Fingerprint source, List<Exclusion> exclusions, long sourceOffset) {
        offsetsBySource.putAll(source, exclusions);
        if (offsetsBySource.containsKey(source)) {
            offsetsBySource.get(source).removeIf(exclusion -> exclusion.offset() < sourceOffset);
        }
    }

    void removeSource(Fingerprint source) {
        offsetsBySource.removeAll(source);
    }

    private static List<Exclusion> listExclusions(StoredBatch batch) {
        return Exclusion.zipLists(batch.getSourceExcludedOffsetsList(), batch.getSourceExcludedChecksumsList());
    }
}
