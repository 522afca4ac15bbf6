package dev.tuvalu.core.cluster;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.PartitionAssignment;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.ShardAssignment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An indexed placement. Before the first placement arrives, every assignment is empty. */
public final class ClusterView {
    public static final ClusterView EMPTY = new ClusterView(Placement.getDefaultInstance());

    private final Placement placement;
    private final ImmutableMap<String, Member> members;

    public ClusterView(Placement placement) {
        this.placement = placement;
        this.members = Maps.uniqueIndex(placement.getMembersList(), Member::getName);
    }

    public Placement getPlacement() {
        return placement;
    }

    public @Nullable Member findMember(String name) {
        return members.get(name);
    }

    public List<Member> listMembers(Role role) {
        return members.values().stream()
                .filter(member -> member.getRole() == role)
                .toList();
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
