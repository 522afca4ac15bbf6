package dev.tuvalu.core.cluster;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.api.v1.UpgradeStatus;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import java.util.List;

/** The releases of a placement's nodes, from which the controller and the commands decide whether a version can be finalized. */
public final class UpgradeStatuses {
    private UpgradeStatuses() {}

    public static UpgradeStatus describePlacement(Placement placement) {
        var status = UpgradeStatus.newBuilder()
                .setClusterVersion(placement.getVersions().getActive())
                .setFinalizedVersion(placement.getVersions().getFinalized());
        placement.getMembersList().forEach(member -> status.addNodes(describeMember(member)));
        placement
                .getRecord()
                .getMissingMembersList()
                .forEach(member -> status.addNodes(describeMember(member).setMissing(true)));
        for (StorageStatus.Node node : placement.getRecord().getStorage().getNodesList()) {
            if (node.hasRelease()) {
                status.addNodesBuilder()
                        .setName(node.getName())
                        .setRole(EnumNames.formatName(Role.STORAGE))
                        .setRelease(node.getRelease())
                        .setMissing(node.getState().equals("missing"));
            }
        }
        return status.build();
    }

    /** Lists the nodes, missing ones included, whose latest release does not support {@code version}. */
    public static List<UpgradeStatus.Node> listBlockingNodes(UpgradeStatus status, int version) {
        return status.getNodesList().stream()
                .filter(node -> node.getRelease().getMaxClusterVersion() < version)
                .toList();
    }

    /** Throws {@code INVALID_ARGUMENT} with the names of the {@linkplain #listBlockingNodes blocking nodes}. */
    public static void checkFinalizable(UpgradeStatus status, int version) {
        List<String> names = listBlockingNodes(status, version).stream()
                .map(node -> node.getName() + (node.getMissing() ? " (missing)" : ""))
                .toList();
        if (!names.isEmpty()) {
            throw new TuvaluException(
                    ErrorCode.INVALID_ARGUMENT,
                    ("These nodes do not support cluster version %d: %s. Start each with a release that does, or remove"
                                    + " or drain it if it will not return")
                            .formatted(version, String.join(", ", names)));
        }
    }

    private static UpgradeStatus.Node.Builder describeMember(Member member) {
        return UpgradeStatus.Node.newBuilder()
                .setName(member.getName())
                .setRole(EnumNames.formatName(member.getRole()))
                .setRelease(member.getRelease());
    }
}
