package dev.tuvalu.simulation;

import static dev.tuvalu.simulation.Scenario.TIMEOUT;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.Release;
import dev.tuvalu.api.v1.UpgradeStatus;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.storage.MetadataStore.VersionedValue;
import dev.tuvalu.core.storage.StoredPlacement;
import dev.tuvalu.testkit.SimulatedMetadataStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The cluster version during an upgrade from a release with version 1 to one with versions 1 and 2. */
class UpgradeTest {
    private static final Release OLD_RELEASE = createRelease(1, 1);
    private static final Release NEW_RELEASE = createRelease(1, 2);

    private final Scenario scenario = Scenario.startWithRelease(ClusterSpec.DEFAULT, OLD_RELEASE);
    private final SimulatedCluster cluster = scenario.cluster;

    @Test
    void versionRisesOnlyAtFinalizationAndNodesCanReturnUntilThen() {
        restartNodes(cluster.listNodes(), NEW_RELEASE);
        restartNodes(cluster.listNodes(Role.TRAINER), OLD_RELEASE);
        assertVersions(1);
        assertThatThrownBy(this::requestFinalization).hasMessageContaining(": trainer-0, trainer-1, trainer-2.");

        restartNodes(cluster.listNodes(Role.TRAINER), NEW_RELEASE);
        assertVersions(1);
        finalizeUpgrade();

        scenario.verifyConvergence();
        assertVersions(2);
    }

    @Test
    void missingNodeOfTheOldReleaseBlocksFinalizationUntilItIsRemoved() {
        SimulatedNode missing = cluster.getNode("replica-1");
        missing.getProcess().crash();
        restartNodes(
                cluster.listNodes().stream()
                        .filter(node -> !node.equals(missing))
                        .toList(),
                NEW_RELEASE);

        assertThatThrownBy(this::requestFinalization).hasMessageContaining(": replica-1 (missing).");

        cluster.runUntil(
                "the removal", () -> cluster.getNode("ingest-0").getAdmin().removeNode("replica-1"), TIMEOUT);
        finalizeUpgrade();
    }

    @Test
    void removedNodeOfTheOldReleaseReceivesNoStepAfterFinalization() {
        SimulatedNode paused = cluster.getNode("replica-1");
        restartNodes(
                cluster.listNodes().stream()
                        .filter(node -> !node.equals(paused))
                        .toList(),
                NEW_RELEASE);
        paused.getProcess().pause();
        cluster.listNodes(Role.COORDINATOR)
                .forEach(node -> scenario.network.setPartitioned(node.getProcess(), paused.getProcess(), true));
        cluster.runUntil(
                "the node is missing",
                () -> cluster.getNode("ingest-0").getView().isMissing("replica-1"),
                TIMEOUT);
        cluster.runUntil(
                "the removal", () -> cluster.getNode("ingest-0").getAdmin().removeNode("replica-1"), TIMEOUT);
        finalizeUpgrade();
        Token token = scenario.sendBatch(1);

        paused.getProcess().resume();
        CompletableFuture<?> visibility = scenario.awaitVisibility(paused, token);
        scenario.simulator.runFor(ofSeconds(5));

        assertThat(visibility.state()).isNotEqualTo(Future.State.SUCCESS);
    }

    @Test
    void requestThatTheControllerRefusesDoesNotTakeEffectLater() {
        restartNodes(cluster.listNodes(), NEW_RELEASE);
        SimulatedNode requester = cluster.getNode("replica-0");
        scenario.delayMessages(cluster.listNodes(Role.COORDINATOR), requester, ofSeconds(1));
        SimulatedNode rolledBack = cluster.getNode("ingest-1");
        rolledBack.setRelease(OLD_RELEASE);
        rolledBack.getProcess().restart();
        cluster.runUntil(
                "the controller knows the rollback",
                () -> cluster.getView().getPlacement().getMembersList().stream()
                        .anyMatch(member -> member.getRelease().equals(OLD_RELEASE)),
                TIMEOUT);

        var _ = requester.getAdmin().finalizeUpgrade(2);
        scenario.delayMessages(cluster.listNodes(Role.COORDINATOR), requester, Duration.ZERO);
        scenario.simulator.runFor(ofSeconds(2));
        restartNodes(List.of(rolledBack), NEW_RELEASE);

        assertVersions(1);
    }

    @Test
    void versionBecomesActiveOnlyAfterEveryRunningNodeHasReportedIt() {
        restartNodes(cluster.listNodes(), NEW_RELEASE);
        SimulatedNode late = cluster.getNode("replica-1");
        scenario.delayMessages(cluster.listNodes(Role.COORDINATOR), late, ofSeconds(1));

        requestFinalization();
        cluster.runUntil("the version is active", () -> cluster.getView().getClusterVersion() == 2, TIMEOUT);

        assertThat(late.getView().getPlacement().getVersions().getFinalized()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 4"})
    void releaseWithoutTheClustersVersionNeverBecomesAMember(int minVersion, int maxVersion) {
        restartNodes(cluster.listNodes(), NEW_RELEASE);
        finalizeUpgrade();

        SimulatedNode refused = cluster.getNode("trainer-1");
        refused.setRelease(createRelease(minVersion, maxVersion));
        refused.getProcess().restart();
        scenario.simulator.runFor(ofSeconds(5));

        assertThat(refused.getView()).isEqualTo(ClusterView.EMPTY);
        assertThat(cluster.getView().getPlacement().getRecord().getMissingMembersList())
                .extracting(Member::getRelease)
                .containsExactly(NEW_RELEASE);
    }

    @Test
    void coordinatorOfTheOldReleaseStopsAfterFinalization() {
        restartNodes(cluster.listNodes(), NEW_RELEASE);
        finalizeUpgrade();

        assertThatThrownBy(() -> restartNodes(List.of(cluster.getNode("coordinator-1")), OLD_RELEASE))
                .hasStackTraceContaining("The cluster has version 2, but release 1 supports only version 1");
    }

    @Test
    void rollbackOfThePlacementDoesNotLowerTheVersion() {
        restartNodes(cluster.listNodes(), NEW_RELEASE);
        SimulatedMetadataStore store = scenario.simulator.getMetadataStore();
        VersionedValue backup = store.getValue(StoredPlacement.PATH);
        finalizeUpgrade();

        scenario.crashNodes(Role.COORDINATOR);
        store.restoreValue(StoredPlacement.PATH, backup);
        scenario.restartNodes(Role.COORDINATOR);
        cluster.runUntil("the rollback is superseded", () -> cluster.getView().getGeneration() == 1, TIMEOUT);

        assertThat(StoredPlacement.decodeVersions(
                        store.getValue(StoredPlacement.PATH).value()))
                .isEqualTo(ClusterVersions.createState(2));
    }

    private void restartNodes(List<SimulatedNode> nodes, Release release) {
        for (SimulatedNode node : nodes) {
            node.setRelease(release);
            node.getProcess().restart();
            cluster.runUntil(
                    node + " is ready",
                    () -> {
                        Member member = cluster.getView().findMember(node.getName());
                        return member != null && member.getRelease().equals(release) && node.isReady();
                    },
                    TIMEOUT);
        }
        scenario.simulator.runFor(ofSeconds(1));
    }

    private UpgradeStatus requestFinalization() {
        return cluster.getNode("ingest-0").getAdmin().finalizeUpgrade(2);
    }

    private void finalizeUpgrade() {
        cluster.runUntil("version 2 is active", () -> requestFinalization().getClusterVersion() == 2, TIMEOUT);
    }

    private void assertVersions(int version) {
        assertThat(cluster.listNodes())
                .extracting(node -> node.getView().getPlacement().getVersions())
                .containsOnly(ClusterVersions.createState(version));
    }

    private static Release createRelease(int minVersion, int maxVersion) {
        return Release.newBuilder()
                .setName(Integer.toString(maxVersion))
                .setMinClusterVersion(minVersion)
                .setMaxClusterVersion(maxVersion)
                .build();
    }
}
