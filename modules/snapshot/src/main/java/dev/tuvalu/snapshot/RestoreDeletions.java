package dev.tuvalu.snapshot;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tuvalu.api.v1.DeletionRecord;
import dev.tuvalu.core.data.DeletionSet;
import dev.tuvalu.core.data.RowOperations;
import java.util.List;
import java.util.stream.Stream;

/**
 * Compares the records of deletions of a snapshot, a cluster, and other clusters. A deletion followed the snapshot if the
 * snapshot's record lacks it, so no two machines' clocks are compared. Records are mostly equal and take up to 50 MB each, so
 * their differences are taken before any union.
 */
record RestoreDeletions(Snapshot snapshot, List<ModelLifecycle> otherClusters, boolean allowTruncation) {
    DeletionSet selectLaterDeletions(ModelLifecycle cluster) {
        checkCompleteness(cluster);
        DeletionSet earlier = snapshot.getDeletions();
        return mergeWithOtherClusters(
                        cluster.selectDeletionsMissingFrom(earlier).collectDeletions(), earlier)
                .selectAfter(Math.min(
                        earlier.getTruncatedTimestamp(), snapshot.getLifecycle().getCommonTimestamp()));
    }

    void checkCompleteness(ModelLifecycle cluster) {
        checkArgument(
                allowTruncation
                        || Stream.concat(Stream.of(cluster), otherClusters.stream())
                                .noneMatch(later -> later.isTruncatedAfter(snapshot.getLifecycle())),
                "The record of deletions has overflowed or was lost since the snapshot, so deleted rows could return."
                        + " Restore a later snapshot, or pass --allow-unrecorded-deletions and repeat those deletions");
    }

    /** Returns what the record of {@code cluster} lacks, in parts that each fit in an operation. */
    List<DeletionRecord> listCarriedRecords(ModelLifecycle cluster) {
        DeletionSet recorded = cluster.collectDeletions();
        DeletionSet missing = mergeWithOtherClusters(snapshot.getDeletions().selectMissingFrom(recorded), recorded)
                .selectAfter(recorded.getTruncatedTimestamp());
        return missing.getSize() == 0 && missing.getTruncatedTimestamp() <= recorded.getTruncatedTimestamp()
                ? List.of()
                : missing.splitIntoRecords(1 + missing.getSize() / RowOperations.computeTargetRowCount(0));
    }

    /** Adds the other clusters' deletions that {@code known} lacks. */
    private DeletionSet mergeWithOtherClusters(DeletionSet deletions, DeletionSet known) {
        return otherClusters.stream()
                .map(other -> other.selectDeletionsMissingFrom(known).collectDeletions())
                .reduce(deletions, DeletionSet::mergeWith);
    }
}
