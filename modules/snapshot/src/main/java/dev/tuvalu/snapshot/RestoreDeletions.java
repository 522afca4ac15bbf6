package dev.tuvalu.snapshot;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tuvalu.api.v1.DeletionRecord;
import dev.tuvalu.core.data.DeletionSet;
import dev.tuvalu.core.data.RowOperations;
import java.util.List;
import java.util.stream.Stream;

/**
 * Compares the records of deletions of a snapshot, a cluster, and other clusters. A deletion followed the snapshot if the
 * snapshot's record lacks it, so no two machines' clocks are compared.
 */
record RestoreDeletions(ModelLifecycle snapshot, List<ModelLifecycle> otherClusters, boolean allowTruncation) {
    DeletionSet selectLaterDeletions(ModelLifecycle cluster) {
        checkCompleteness(cluster);
        DeletionSet earlier = snapshot.collectDeletions();
        return mergeWithOtherClusters(cluster)
                .selectMissingFrom(earlier)
                .selectAfter(Math.min(earlier.getTruncatedTimestamp(), snapshot.getCommonTimestamp()));
    }

    void checkCompleteness(ModelLifecycle cluster) {
        checkArgument(
                allowTruncation
                        || Stream.concat(Stream.of(cluster), otherClusters.stream())
                                .noneMatch(later -> later.isTruncatedAfter(snapshot)),
                "The record of deletions has overflowed or was lost since the snapshot, so deleted rows could return."
                        + " Restore a later snapshot, or pass --allow-unrecorded-deletions and repeat those deletions");
    }

    /** Returns what the record of {@code cluster} lacks, in parts that each fit in an operation. */
    List<DeletionRecord> listCarriedRecords(ModelLifecycle cluster) {
        DeletionSet recorded = cluster.collectDeletions();
        DeletionSet missing = mergeWithOtherClusters(snapshot)
                .selectMissingFrom(recorded)
                .selectAfter(recorded.getTruncatedTimestamp());
        return missing.getSize() == 0 && missing.getTruncatedTimestamp() <= recorded.getTruncatedTimestamp()
                ? List.of()
                : missing.splitIntoRecords(1 + missing.getSize() / RowOperations.computeTargetRowCount(0));
    }

    private DeletionSet mergeWithOtherClusters(ModelLifecycle lifecycle) {
        return otherClusters.stream()
                .map(ModelLifecycle::collectDeletions)
                .reduce(lifecycle.collectDeletions(), DeletionSet::mergeWith);
    }
}
