package dev.tuvalu.controller.placement;

import static dev.tuvalu.core.cluster.ClusterView.VERSIONS_PER_GENERATION;

import com.google.common.collect.Iterables;
import dev.tuvalu.controller.proto.NodeMemory;
import dev.tuvalu.controller.proto.StoredAssignment;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.VersionState;
import java.util.List;

/** A placement, and the state that only the planner needs. Members and the lists of replicas are ordered by name. */
public record Plan(Placement placement, List<StoredAssignment> assignments, List<NodeMemory> nodeMemories) {
    public static final Plan EMPTY = new Plan(Placement.getDefaultInstance(), List.of());

    public Plan(Placement placement, List<StoredAssignment> assignments) {
        this(placement, assignments, List.of());
    }

    public long getVersion() {
        return placement.getVersion();
    }

    /** Returns the metadata store's version of the value that holds this plan. */
    public long getStoreVersion() {
        return getVersion() % VERSIONS_PER_GENERATION - 1;
    }

    /**
     * Returns the successor of this plan, whose version and epochs exceed those of every plan up to {@code lostVersion}.
     * An epoch rises at most once per version, so it never exceeds its plan's version.
     */
    public Plan supersedeVersion(long lostVersion) {
        long version = (lostVersion / VERSIONS_PER_GENERATION + 1) * VERSIONS_PER_GENERATION + getStoreVersion() + 2;
        Placement.Builder next =
                placement.toBuilder().setFormatVersion(PlanCodec.FORMAT_VERSION).setVersion(version);
        next.getPartitionsBuilderList().forEach(partition -> partition.setEpoch(version));
        next.getShardsBuilderList().forEach(shard -> shard.setEpoch(version));
        if (placement.hasRecord()) {
            next.getRecordBuilder()
                    .clearMembersWithUnknownSettings()
                    .addAllMembersWithUnknownSettings(Iterables.transform(
                            Iterables.concat(
                                    placement.getMembersList(),
                                    placement.getRecord().getMissingMembersList()),
                            Member::getName));
        }
        return new Plan(next.build(), assignments, nodeMemories);
    }

    /** Returns whether every shard's epoch is as {@link #supersedeVersion} sets it, which lasts until a plan keeps an owner. */
    public boolean isSuperseding() {
        return getVersion() > VERSIONS_PER_GENERATION
                && placement.getShardsList().stream().allMatch(shard -> shard.getEpoch() == getVersion());
    }

    public Plan withStartTime(long unixMillis) {
        return new Plan(placement.toBuilder().setStartUnixMillis(unixMillis).build(), assignments, nodeMemories);
    }

    public Plan withClusterVersions(VersionState versions) {
        return new Plan(placement.toBuilder().setVersions(versions).build(), assignments, nodeMemories);
    }

    public Plan withVersion(long version) {
        return new Plan(placement.toBuilder().setVersion(version).build(), assignments, nodeMemories);
    }
}
