package dev.tuvalu.cli.local;

import static com.google.common.base.Preconditions.checkArgument;

import org.jspecify.annotations.Nullable;

/**
 * The zones of a local cluster. A node's zone is its index modulo their number.
 *
 * @param zoneCount null in a cluster without zones
 */
record ZoneLayout(@Nullable Integer zoneCount) {
    private static final int STORAGE_NODES_PER_ZONE = 2;

    /** Three zones add an ingest node and two storage nodes, which take the ports of this many trainers. */
    private static final int DISPLACED_TRAINER_COUNT = 2;

    /** A cluster can gain zones, but another number of them would move nodes with their data to other zones. */
    static ZoneLayout selectLayout(@Nullable Integer requestedCount, @Nullable Integer storedCount) {
        if (requestedCount == null) {
            return new ZoneLayout(storedCount);
        }
        int maxCount = NodeRole.COORDINATOR.maxNodeCount;
        checkArgument(
                requestedCount >= 1 && requestedCount <= maxCount,
                "--zones is %s; expected 1 to %s, because each zone has one of the coordinators",
                requestedCount,
                maxCount);
        checkArgument(
                storedCount == null || storedCount.equals(requestedCount),
                "--zones is %s, but the cluster has %s",
                requestedCount,
                storedCount);
        return new ZoneLayout(requestedCount);
    }

    @Nullable
    String findZone(NodeSlot slot) {
        return zoneCount == null ? null : "zone-" + slot.index() % zoneCount;
    }

    int getMinNodeCount(NodeRole role) {
        return zoneCount == null ? 1 : zoneCount * (role == NodeRole.STORAGE ? STORAGE_NODES_PER_ZONE : 1);
    }

    int getDefaultNodeCount(NodeRole role) {
        return Math.max(role.defaultNodeCount, getMinNodeCount(role));
    }

    int getMaxNodeCount(NodeRole role) {
        boolean hasExtraNodes = getMinNodeCount(NodeRole.STORAGE) > NodeRole.STORAGE.maxNodeCount;
        return role.maxNodeCount - (role == NodeRole.TRAINER && hasExtraNodes ? DISPLACED_TRAINER_COUNT : 0);
    }
}
