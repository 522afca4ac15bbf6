package dev.tuvalu.cli.status;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import dev.tuvalu.api.v1.ClusterHealth;
import dev.tuvalu.cli.local.NodeRole;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.monitoring.NodeState;
import org.jspecify.annotations.Nullable;

/** The storage nodes that the cluster expects, by state. */
record StorageCounts(int writable, int readOnly, int missing) {
    /** Returns null if the cluster knows no storage node. */
    static @Nullable StorageCounts countNodes(ClusterHealth health) {
        Multiset<NodeState> states = health.getNodesList().stream()
                .filter(node -> EnumNames.parseName(NodeRole.class, node.getRole()) == NodeRole.STORAGE)
                .map(node -> EnumNames.parseName(NodeState.class, node.getState()))
                .collect(ImmutableMultiset.toImmutableMultiset());
        return states.isEmpty()
                ? null
                : new StorageCounts(
                        states.count(NodeState.READY) + states.count(NodeState.SLOW),
                        states.count(NodeState.READ_ONLY),
                        states.count(NodeState.MISSING));
    }

    int getTotal() {
        return writable + readOnly + missing;
    }
}
