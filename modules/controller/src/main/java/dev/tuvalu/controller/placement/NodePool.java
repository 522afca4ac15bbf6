package dev.tuvalu.controller.placement;

import com.google.common.collect.Maps;
import dev.tuvalu.controller.ControllerSettings;
import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.core.proto.Role;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The live nodes of one role, in order of name, classified by the work that they may have. Being cut off or draining is
 * ignored when it would leave no node, and a writer with work keeps it while no other can write logs.
 *
 * @param usable may keep their work for now
 * @param eligible may keep their work indefinitely: usable and not draining
 * @param targets receive work that has no node
 * @param expectedTargets the targets, and the eligible nodes that are still within the stable delay
 * @param stable receive copies, and once they are current also work, for balance: eligible, not slow, alive for the stable delay, and proved to reach storage
 */
record NodePool(
        Map<String, LiveNode> usable,
        Map<String, LiveNode> eligible,
        List<LiveNode> targets,
        List<LiveNode> expectedTargets,
        List<LiveNode> stable) {
    /**
     * Classifies {@code nodes}, of which the {@code assigned} ones have work. While none has, the pool is empty as long
     * as nodes are joining, so that the first node does not receive everything.
     */
    static NodePool classifyNodes(List<LiveNode> nodes, Set<String> assigned, ControllerSettings settings) {
        List<LiveNode> usable = preferNodes(
                nodes, node -> node.getRole() == Role.REPLICA || node.getHealth() != LiveNode.Health.CUT_OFF);

        List<LiveNode> eligible = preferNodes(usable, node -> !node.getMember().getDraining());
        if (eligible.stream().allMatch(node -> node.getMember().getDraining())) {
            // A node that has finished draining is about to stop, and must not receive work again.
            eligible = preferNodes(usable, node -> assigned.contains(node.getName()));
        }
        Predicate<LiveNode> canWrite =
                node -> node.getRole() != Role.REPLICA && node.canWriteLogs(settings.failureTimeout());
        if (eligible.stream().noneMatch(canWrite)) {
            Predicate<LiveNode> isRequired = canWrite.and(node -> assigned.contains(node.getName()));
            eligible = usable.stream()
                    .filter(isRequired.or(Set.copyOf(eligible)::contains))
                    .toList();
        }
        boolean hasWork = !assigned.isEmpty();
        List<LiveNode> stable = eligible.stream()
                .filter(node -> !node.isSlow()
                        && node.hasUptime(settings.stableDelay())
                        && !node.getReport().getStorageProbePending()
                        && !node.isStorageStalled(settings.failureTimeout()))
                .toList();
        boolean isJoining = eligible.stream().anyMatch(node -> !node.hasUptime(settings.failureTimeout()));
        if (!hasWork && isJoining && stable.isEmpty()) {
            return new NodePool(Map.of(), Map.of(), List.of(), List.of(), List.of());
        }
        List<LiveNode> targets = hasWork && !stable.isEmpty() ? stable : preferNodes(eligible, node -> !node.isSlow());
        return new NodePool(
                Maps.uniqueIndex(usable, LiveNode::getName),
                Maps.uniqueIndex(eligible, LiveNode::getName),
                targets,
                Stream.concat(
                                targets.stream(),
                                eligible.stream().filter(node -> !node.hasUptime(settings.stableDelay())))
                        .distinct()
                        .toList(),
                stable);
    }

    @Nullable
    LiveNode findUsable(String name) {
        return usable.get(name);
    }

    boolean isEligible(String name) {
        return eligible.containsKey(name);
    }

    /** Returns whether the node may keep work that needs no loading, which a slow node loses unless no other can take it. */
    boolean canKeepWork(String name) {
        LiveNode node = eligible.get(name);
        return node != null && (!node.isSlow() || stable.isEmpty());
    }

    private static List<LiveNode> preferNodes(List<LiveNode> nodes, Predicate<LiveNode> isPreferred) {
        List<LiveNode> preferred = nodes.stream().filter(isPreferred).toList();
        return preferred.isEmpty() ? nodes : preferred;
    }
}
