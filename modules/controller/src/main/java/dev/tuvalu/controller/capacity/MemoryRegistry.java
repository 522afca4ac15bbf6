package dev.tuvalu.controller.capacity;

import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.controller.proto.NodeMemory;
import dev.tuvalu.core.proto.Role;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Maintains the trainers and replicas whose memory counts toward the row capacity. A node stays registered while it is
 * down, so that neither a failure nor a rolling restart changes the capacity. It is removed when a node with a new name
 * joins in its role, when an operator removes it, or {@link #DRAINED_RETENTION} after it began to drain.
 */
final class MemoryRegistry {
    static final Duration DRAINED_RETENTION = Duration.ofHours(1);

    /** Not stored: a new controller starts these periods again. */
    private final Map<String, Long> drainingSinceNanos = new HashMap<>();

    /** Returns the registered nodes that follow {@code previous}, in order of name. */
    List<NodeMemory> updateNodes(List<NodeMemory> previous, List<LiveNode> liveNodes, long nowNanos) {
        Map<String, NodeMemory> registered = new TreeMap<>();
        previous.forEach(node -> registered.put(node.getName(), node));
        liveNodes.forEach(node -> node.getReport().getRemovedMembersList().forEach(registered::remove));
        // A scorer stores as many rows as fit, and therefore limits nothing.
        liveNodes.stream().filter(LiveNode::isScorer).map(LiveNode::getName).forEach(registered::remove);
        List<NodeMemory> reported = liveNodes.stream()
                .filter(node -> !node.isScorer())
                .map(MemoryRegistry::describeNode)
                .filter(node -> node.getRole() == Role.TRAINER || node.getRole() == Role.REPLICA)
                .toList();
        Set<String> activeNames = reported.stream()
                .filter(node -> !node.getDraining())
                .map(NodeMemory::getName)
                .collect(Collectors.toSet());
        for (NodeMemory node : reported) {
            if (registered.replace(node.getName(), node) == null && !node.getDraining()) {
                registered.values().stream()
                        .filter(other -> other.getRole() == node.getRole() && !activeNames.contains(other.getName()))
                        .max(Comparator.comparing(NodeMemory::getDraining))
                        .ifPresent(replaced -> registered.remove(replaced.getName()));
                registered.put(node.getName(), node);
            }
        }
        drainingSinceNanos
                .keySet()
                .removeIf(name -> activeNames.contains(name)
                        || previous.stream().noneMatch(node -> node.getName().equals(name)));
        return registered.values().stream()
                .filter(node -> !isRetentionOver(node, nowNanos))
                .toList();
    }

    private boolean isRetentionOver(NodeMemory node, long nowNanos) {
        return node.getDraining()
                && nowNanos - drainingSinceNanos.computeIfAbsent(node.getName(), _ -> nowNanos)
                        >= DRAINED_RETENTION.toNanos();
    }

    private static NodeMemory describeNode(LiveNode node) {
        return NodeMemory.newBuilder()
                .setName(node.getName())
                .setRole(node.getMember().getRole())
                .setMachine(node.getMember().getMachine())
                .setMaxTableBytes(node.getReport().getMaxTableBytes())
                .setMaxDiskBytes(node.getReport().getMaxDiskBytes())
                .setDraining(node.getMember().getDraining() && !node.getMember().getStopping())
                .build();
    }
}
