package dev.tuvalu.controller.capacity;

import com.google.common.collect.Maps;
import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.controller.placement.Plan;
import dev.tuvalu.controller.proto.NodeMemory;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Role;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The trainers and replicas whose limits determine the row capacity. A node enters with its first heartbeat, unless it is too small for the
 * stored model. It leaves only by an operator's action: a finished drain, a removal or a lower limit. So no failure changes the members.
 *
 * @param stored the members, and the drained nodes that {@code tuvalu remove} still accepts, in order of name
 * @param stayingNames the live nodes that are not draining
 */
record CapacityMembers(List<NodeMemory> stored, Set<String> stayingNames) {

    static CapacityMembers updateMembers(Plan previous, List<LiveNode> liveNodes, long unixMillis) {
        var view = new ClusterView(previous.placement());
        Map<String, NodeMemory> nodes = new TreeMap<>();
        for (NodeMemory node : previous.nodeMemories()) {
            nodes.put(node.getName(), updateDrain(node, isDrained(node, view), unixMillis));
        }
        liveNodes.forEach(node -> node.getReport().getRemovedMembersList().forEach(nodes::remove));
        List<LiveNode> holders = liveNodes.stream()
                .filter(node -> node.getRole() == Role.TRAINER || (node.getRole() == Role.REPLICA && !node.isScorer()))
                .toList();
        if (holders.stream().anyMatch(node -> !nodes.containsKey(node.getName()))) {
            // Bounds the list in a cluster whose names keep changing.
            nodes.values().removeIf(NodeMemory::getHasLeft);
        }
        // A scorer stores as many rows as fit, and therefore limits nothing.
        liveNodes.stream().filter(LiveNode::isScorer).map(LiveNode::getName).forEach(nodes::remove);
        for (LiveNode node : holders) {
            NodeMemory described =
                    describeNode(node, nodes.getOrDefault(node.getName(), NodeMemory.getDefaultInstance()));
            boolean isDrained = isDraining(node.getMember()) && view.hasFinishedDrain(node.getName());
            nodes.put(node.getName(), updateDrain(described, isDrained, unixMillis));
        }
        return new CapacityMembers(
                List.copyOf(nodes.values()),
                holders.stream()
                        .filter(node -> !isDraining(node.getMember()))
                        .map(LiveNode::getName)
                        .collect(Collectors.toSet()));
    }

    /** Returns the members without those whose drain finished at {@code maxUnixMillis} or earlier. */
    CapacityMembers releaseDrainedNodes(long maxUnixMillis) {
        return new CapacityMembers(
                stored.stream()
                        .map(node -> node.getDrainedUnixMillis() > 0 && node.getDrainedUnixMillis() <= maxUnixMillis
                                ? node.toBuilder().setHasLeft(true).build()
                                : node)
                        .toList(),
                stayingNames);
    }

    CapacityMembers removeNodes(List<String> names) {
        return new CapacityMembers(
                stored.stream().filter(node -> !names.contains(node.getName())).toList(), stayingNames);
    }

    /** Lists the members that {@code previous} did not count, or counted with more memory or disk space. The largest comes first. */
    List<NodeMemory> listNewOrSmallerNodes(Plan previous) {
        Map<String, NodeMemory> previousNodes = Maps.uniqueIndex(previous.nodeMemories(), NodeMemory::getName);
        return listAll().stream()
                .filter(node -> {
                    NodeMemory before = previousNodes.get(node.getName());
                    return before == null
                            || before.getHasLeft()
                            || getMemoryBytes(node) < getMemoryBytes(before)
                            || node.getMaxDiskBytes() < before.getMaxDiskBytes();
                })
                .sorted(Comparator.comparingLong(NodeMemory::getMaxDiskBytes)
                        .thenComparingLong(CapacityMembers::getMemoryBytes)
                        .reversed())
                .toList();
    }

    /** Lists the members, whether or not they are alive. */
    List<NodeMemory> listAll() {
        return stored.stream().filter(node -> !node.getHasLeft()).toList();
    }

    /** Lists the members that are alive and not draining, and all members of a role without such a one. */
    List<NodeMemory> listStaying() {
        Set<Role> stayingRoles = stored.stream()
                .filter(node -> stayingNames.contains(node.getName()))
                .map(NodeMemory::getRole)
                .collect(Collectors.toSet());
        return listAll().stream()
                .filter(node -> stayingNames.contains(node.getName()) || !stayingRoles.contains(node.getRole()))
                .toList();
    }

    /** Returns whether the cluster no longer expects the node. Placements of format version 1 do not list the missing ones. */
    private static boolean isDrained(NodeMemory node, ClusterView view) {
        if (view.findMember(node.getName()) != null) {
            return view.hasFinishedDrain(node.getName());
        }
        return view.getPlacement().hasRecord()
                ? !view.isMissing(node.getName())
                : node.getHasLeft() || node.getDrainedUnixMillis() > 0;
    }

    private static NodeMemory updateDrain(NodeMemory node, boolean isDrained, long unixMillis) {
        if (!isDrained) {
            return node.toBuilder().clearHasLeft().clearDrainedUnixMillis().build();
        }
        return node.getDrainedUnixMillis() > 0
                ? node
                : node.toBuilder().setDrainedUnixMillis(unixMillis).build();
    }

    private static long getMemoryBytes(NodeMemory node) {
        return node.getMaxTableBytes() == 0 ? Long.MAX_VALUE : node.getMaxTableBytes();
    }

    /** A stopping node hands its work over too, but is expected back. */
    private static boolean isDraining(Member member) {
        return member.getDraining() && !member.getStopping();
    }

    private static NodeMemory describeNode(LiveNode node, NodeMemory previous) {
        return previous.toBuilder()
                .setName(node.getName())
                .setRole(node.getRole())
                .setMachine(node.getMember().getMachine())
                .setZone(node.getMember().getZone())
                .setMaxTableBytes(node.getReport().getMaxTableBytes())
                .setMaxDiskBytes(node.getReport().getMaxDiskBytes())
                .build();
    }
}
