package dev.tuvalu.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.v1.Release;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.controller.proto.HeartbeatRequest;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.NodeReport;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.VersionState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The simulation has no storage nodes, so this covers their part of an upgrade. */
class VersionPlannerTest {
    private static final Release NEW_RELEASE =
            Release.newBuilder().setMinClusterVersion(1).setMaxClusterVersion(2).build();
    private static final VersionState FINALIZED =
            VersionState.newBuilder().setActive(1).setFinalized(2).build();

    private final StorageStatus.Node.Builder storageNode = StorageStatus.Node.newBuilder()
            .setState("writable")
            .setRelease(NEW_RELEASE)
            .setFinalizedVersion(1);

    @Test
    void missingStorageNodeOfAnEarlierReleaseBlocksFinalization() {
        storageNode.setState("missing").setRelease(Release.getDefaultInstance());

        assertThat(computeVersions(ClusterVersions.createState(1), 2)).isEqualTo(ClusterVersions.createState(1));
    }

    @Test
    void externalBookieDoesNotCount() {
        storageNode.clearRelease().clearFinalizedVersion();

        assertThat(computeVersions(ClusterVersions.createState(1), 2)).isEqualTo(FINALIZED);
        assertThat(computeVersions(FINALIZED, 0)).isEqualTo(ClusterVersions.createState(2));
    }

    @Test
    void versionBecomesActiveOnceEveryRunningStorageNodeHasRecordedIt() {
        assertThat(computeVersions(FINALIZED, 0)).isEqualTo(FINALIZED);

        storageNode.setFinalizedVersion(2);

        assertThat(computeVersions(FINALIZED, 0)).isEqualTo(ClusterVersions.createState(2));
    }

    @Test
    void storageDiskRaisesTheVersionOfMetadataThatWasRolledBack() {
        storageNode.setState("missing").setFinalizedVersion(2);

        assertThat(computeVersions(ClusterVersions.createState(1), 0)).isEqualTo(FINALIZED);
    }

    private VersionState computeVersions(VersionState known, int requestedVersion) {
        var heartbeat = HeartbeatRequest.newBuilder()
                .setMember(Member.newBuilder()
                        .setName("ingest-0")
                        .setRole(Role.INGEST)
                        .setRelease(NEW_RELEASE))
                .setReport(NodeReport.newBuilder().setVersions(known).setRequestedVersion(requestedVersion))
                .build();
        Placement.Builder placement = Placement.newBuilder().addMembers(heartbeat.getMember());
        placement.getRecordBuilder().getStorageBuilder().addNodes(storageNode);
        return VersionPlanner.computeVersions(
                known, placement.build(), List.of(new LiveNode(heartbeat, Duration.ZERO, false, true)));
    }
}
