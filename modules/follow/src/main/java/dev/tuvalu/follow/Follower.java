package dev.tuvalu.follow;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tuvalu.api.RoutingHash;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.v1.OperationState;
import dev.tuvalu.api.v1.SnapshotOrigin;
import dev.tuvalu.api.v1.Topology;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * What the followers of all partitions share. Thread-safe.
 *
 * @param targetState identifies the restore from which the target's model descends
 * @param maxTargetFieldCount the most features and objectives that any session has seen in the target
 */
public record Follower(
        ClusterCalls source,
        ClusterCalls target,
        FollowRuntime runtime,
        Topology sourceTopology,
        Topology targetTopology,
        OperationState targetState,
        AtomicInteger maxTargetFieldCount,
        FollowProgress progress) {
    static final String RESTORE_ADVICE =
            "Take a new snapshot of the source, restore it into the target, and follow again";

    /** Blocks until it has checked both clusters, and then follows in the background until {@link FollowProgress#getFailure} completes. */
    public static Follower startFollower(ClusterCalls source, ClusterCalls target, FollowRuntime runtime) {
        Topology sourceTopology = runtime.callUntilSuccess(source::fetchCompleteTopology);
        Topology targetTopology = runtime.callUntilSuccess(target::fetchCompleteTopology);
        checkArgument(
                !sourceTopology.getClusterId().equals(targetTopology.getClusterId()),
                "The source and the target are the same cluster, or copies of one: cluster_id=%s",
                targetTopology.getClusterId());
        String barrier = runtime.callUntilSuccess(target::createBarrier).getToken();
        OperationState state = runtime.callUntilSuccess(() -> target.readOperationState(barrier));
        checkArgument(
                !state.hasIncompleteRestore(), "The target has an incomplete restore or rollback; finish it first");
        SnapshotOrigin origin = state.getSnapshotOrigin();
        checkArgument(
                state.getRestoreId() == 0
                        || (origin.getClusterId().equals(sourceTopology.getClusterId())
                                && origin.getEventOffsetsCount() == sourceTopology.getPartitionLeadersCount()),
                "The target was last restored from %s, but the source has cluster_id=%s. %s",
                origin.getClusterId().isEmpty()
                        ? "a rollback or a snapshot of an earlier release"
                        : "cluster_id=" + origin.getClusterId(),
                sourceTopology.getClusterId(),
                RESTORE_ADVICE);
        int partitionCount = sourceTopology.getPartitionLeadersCount();
        var follower = new Follower(
                source,
                target,
                runtime,
                sourceTopology,
                targetTopology,
                state,
                new AtomicInteger(),
                new FollowProgress(partitionCount));
        IntStream.range(0, partitionCount)
                .forEach(partition -> runtime.execute(new PartitionFollower(follower, partition)::runStep));
        return follower;
    }

    /** Returns the offset at which the target's snapshot ends. A target that was never restored needs the whole log. */
    long getFirstOffset(int partition) {
        return targetState.hasSnapshotOrigin() ? targetState.getSnapshotOrigin().getEventOffsets(partition) : 0;
    }

    /** Each restore has its own sources. The name ends with the lowest nonce that spreads them evenly over the target's partitions. */
    String formatSourceName(int partition) {
        String prefix = "%s%s/%016x/%d/"
                .formatted(
                        SourceNames.FOLLOWER_PREFIX,
                        sourceTopology.getClusterId(),
                        targetState.getRestoreId(),
                        partition);
        int partitionCount = targetTopology.getPartitionLeadersCount();
        return IntStream.iterate(0, nonce -> nonce + 1)
                .mapToObj(nonce -> prefix + nonce)
                .filter(name -> RoutingHash.computeForSource(name).selectPartition(partitionCount)
                        == partition % partitionCount)
                .findFirst()
                .orElseThrow();
    }
}
