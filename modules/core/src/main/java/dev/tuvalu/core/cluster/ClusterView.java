package dev.tuvalu.core.cluster;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.PartitionAssignment;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.ShardAssignment;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An indexed placement. Before the first placement arrives, every assignment is empty. */
public final class ClusterView {
    public static final ClusterView EMPTY = new ClusterView(Placement.getDefaultInstance());

    /** A placement version's low bits count the writes of the stored value, and its high bits the rollbacks of the store. */
    public static final long VERSIONS_PER_GENERATION = 1L << 32;

    private final Placement placement;
    private final ImmutableMap<String, Member> members;
    private final ImmutableListMultimap<Role, Member> membersByRole;
    private final ImmutableList<String> zones;

    public ClusterView(Placement placement) {
        this.placement = placement;
        this.members = Maps.uniqueIndex(placement.getMembersList(), Member::getName);
        this.membersByRole = Multimaps.index(placement.getMembersList(), Member::getRole);
        this.zones = Stream.concat(
                        placement.getMembersList().stream(), placement.getRecord().getMissingMembersList().stream())
                .map(Member::getZone)
                .filter(zone -> !zone.isEmpty())
                .distinct()
                .sorted()
                .collect(ImmutableList.toImmutableList());
    }

    public Placement getPlacement() {
        return placement;
    }

    /** Returns the number of rollbacks of the metadata store that precede this placement. */
    public long getGeneration() {
        return placement.getVersion() / VERSIONS_PER_GENERATION;
    }

    /** Returns the cluster version whose formats this node must write; see {@link ClusterVersions}. */
    public int getClusterVersion() {
        return Math.max(ClusterVersions.MIN_VERSION, placement.getVersions().getActive());
    }

    public @Nullable Member findMember(String name) {
        return members.get(name);
    }

    public boolean isSlow(String name) {
        Member member = members.get(name);
        return member != null && member.getSlow();
    }

    /** Returns the zone of a live member, or the empty string. */
    public String getZone(String name) {
        Member member = members.get(name);
        return member == null ? "" : member.getZone();
    }

    /** Lists the zones of the live and the missing members, in order of name. */
    public List<String> listZones() {
        return zones;
    }

    /** Returns the value in effect of {@code serving.copies}, which is 0 while every replica holds every shard. */
    public int getServingCopies() {
        return Integer.parseInt(placement.getRecord().getSettingsOrDefault("serving.copies", "0"));
    }

    public boolean isScorer(String name) {
        Member member = members.get(name);
        return member != null && member.getScorer();
    }

    public List<Member> listMembers(Role role) {
        return membersByRole.get(role);
    }

    /** Returns whether the node has a partition, a shard to write or follow, or a copy that others may read. */
    public boolean hasWork(String name) {
        return isWriterOrWorker(name)
                || placement.getShardsList().stream()
                        .anyMatch(shard -> shard.getStandbysList().contains(name)
                                || shard.getLoadedList().contains(name));
    }

    /** Returns whether the node's drain has finished, so that the cluster does not expect it after its exit. */
    public boolean hasFinishedDrain(String name) {
        Member member = findMember(name);
        return member != null
                && member.getDraining()
                && !member.getStopping()
                && (member.getDrained() || !hasWork(name));
    }

    /** Returns whether the node leads or trains a partition, or owns a shard. */
    public boolean isWriterOrWorker(String name) {
        return placement.getPartitionsList().stream()
                        .anyMatch(partition -> partition.getLeader().equals(name)
                                || partition.getWorker().equals(name))
                || placement.getShardsList().stream()
                        .anyMatch(shard -> shard.getOwner().equals(name));
    }

    public boolean isMissing(String name) {
        return placement.getRecord().getMissingMembersList().stream()
                .anyMatch(member -> member.getName().equals(name));
    }

    public PartitionAssignment getPartition(int partition) {
        return partition < placement.getPartitionsCount()
                ? placement.getPartitions(partition)
                : PartitionAssignment.getDefaultInstance();
    }

    public ShardAssignment getShard(int shard) {
        return shard < placement.getShardsCount() ? placement.getShards(shard) : ShardAssignment.getDefaultInstance();
    }
}
