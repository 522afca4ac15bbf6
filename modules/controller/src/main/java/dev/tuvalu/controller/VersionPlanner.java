package dev.tuvalu.controller;

import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.api.v1.UpgradeStatus;
import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.core.cluster.UpgradeStatuses;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.VersionState;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decides the cluster version of each plan. It rises in two steps, each of which is one placement:
 *
 * <ol>
 *   <li>At an operator's request it is <em>finalized</em>, if every member supports it. From then on a node that does not is refused.
 *   <li>It becomes <em>active</em> once every running node reports the first step. A node that was rolled back concurrently
 *       exits instead, so it never meets the new formats.
 * </ol>
 *
 * Coordinators and storage nodes record the first step on their disks before they report it. Neither version falls below a
 * node's report, so they survive a rollback of the metadata wherever data in the new formats does.
 */
final class VersionPlanner {
    private VersionPlanner() {}

    /**
     * Returns the versions of {@code next}, which already has its members and its record.
     *
     * @param known the highest versions of the previous plan and of any heartbeat
     */
    static VersionState computeVersions(VersionState known, Placement next, List<LiveNode> nodes) {
        List<StorageStatus.Node> storageNodes = next.getRecord().getStorage().getNodesList().stream()
                .filter(StorageStatus.Node::hasRelease)
                .toList();
        UpgradeStatus status = UpgradeStatuses.describePlacement(next);
        int finalized = IntStream.concat(
                        storageNodes.stream().mapToInt(StorageStatus.Node::getFinalizedVersion),
                        nodes.stream()
                                .mapToInt(node -> node.getReport().getRequestedVersion())
                                .filter(version -> version > known.getFinalized()
                                        && UpgradeStatuses.listBlockingNodes(status, version)
                                                .isEmpty()))
                .reduce(known.getFinalized(), Math::max);
        boolean isRecordedEverywhere = nodes.stream()
                        .allMatch(node -> node.getReport().getVersions().getFinalized() >= finalized)
                && storageNodes.stream()
                        .allMatch(node -> node.getState().equals("missing") || node.getFinalizedVersion() >= finalized);
        return VersionState.newBuilder()
                .setFinalized(finalized)
                .setActive(isRecordedEverywhere ? finalized : known.getActive())
                .build();
    }
}
