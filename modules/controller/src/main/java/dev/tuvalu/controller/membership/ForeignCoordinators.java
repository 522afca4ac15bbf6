package dev.tuvalu.controller.membership;

import static com.google.common.base.Preconditions.checkState;

import java.util.Map;
import java.util.TreeMap;

/**
 * Terminates a process that has outlived its cluster, so that its supervisor can start it in the new one. That takes
 * most coordinators, because a single one of another cluster must not stop a working cluster. Runs on the control loop.
 */
final class ForeignCoordinators {
    private final int coordinatorCount;

    /** The coordinators whose latest heartbeat response named another cluster. */
    private final Map<String, String> clusterIdsByAddress = new TreeMap<>();

    ForeignCoordinators(int coordinatorCount) {
        this.coordinatorCount = coordinatorCount;
    }

    void addCoordinator(String address, String foreignClusterId, String ownClusterId) {
        clusterIdsByAddress.put(address, foreignClusterId);
        checkState(
                2 * clusterIdsByAddress.size() <= coordinatorCount,
                "This process belongs to a cluster that was replaced: clusterId=%s, but the coordinators have %s."
                        + " Restart it to join the new cluster",
                ownClusterId,
                clusterIdsByAddress);
    }

    void removeCoordinator(String address) {
        clusterIdsByAddress.remove(address);
    }
}
