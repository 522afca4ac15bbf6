package dev.tuvalu.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.storage.MetadataStore.VersionedValue;
import dev.tuvalu.core.storage.StoredMessages;
import dev.tuvalu.node.proto.FixedSettings;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The new cluster keeps the stored data here, so that nothing but its ID distinguishes it from the old one. */
class ClusterIdentityTest {
    private static final String SETTINGS_PATH = "/settings";

    private final Scenario scenario = Scenario.startIdle(ClusterSpec.DEFAULT.withOverrides("serving.max_lag=5s"));

    @ParameterizedTest
    @ValueSource(strings = {"coordinator-0", "ingest-0", "trainer-0", "replica-0"})
    void processOfReplacedClusterTerminates(String nodeName) {
        replaceClusterExcept(scenario.cluster.getNode(nodeName));

        assertThatThrownBy(() -> scenario.simulator.runFor(ofSeconds(5)))
                .hasMessageContaining("belongs to a cluster that was replaced")
                .hasMessageContaining("=new-cluster");
    }

    @Test
    void replicaThatHasNotNoticedTheReplacementNeitherJoinsNorFollows() {
        SimulatedNode oldReplica = scenario.cluster.getNode("replica-0");
        // It reaches only the acting controller, which is not a majority of the coordinators.
        String controller = scenario.cluster.getView().getPlacement().getController();
        for (SimulatedNode coordinator : scenario.cluster.listNodes(Role.COORDINATOR)) {
            scenario.network.setPartitioned(
                    oldReplica.getProcess(),
                    coordinator.getProcess(),
                    !coordinator.getName().equals(controller));
        }

        replaceClusterExcept(oldReplica);
        scenario.simulator.runFor(ofSeconds(15));

        assertThat(scenario.listReplicasExcept(oldReplica)).allMatch(SimulatedNode::isReady);
        assertThat(scenario.cluster.getView().findMember(oldReplica.getName())).isNull();
        Scenario.assertFailsWith(ErrorCode.STALE, () -> scenario.scoreCandidates(oldReplica, false));
    }

    @Test
    void oneCoordinatorOfAnotherClusterStopsNoOtherNode() {
        SimulatedNode foreign = scenario.cluster.getNode("coordinator-2");
        scenario.network.dropRequests(foreign.getProcess(), _ -> true);

        replaceClusterId(List.of(foreign));

        assertThat(scenario.measureMaxVisibility(scenario.cluster.listNodes(Role.REPLICA), ofSeconds(10)))
                .isLessThan(ofSeconds(1));
    }

    @Test
    void tokenOfAnotherClusterIsNotReflectedAlthoughItsOffsetsAre() {
        Token ownToken = scenario.sendBatch(1);
        Token foreignToken = Scenario.startIdle(2, ClusterSpec.DEFAULT).sendBatch(1);
        scenario.simulator.runFor(ofSeconds(5));
        SimulatedNode replica = scenario.cluster.getNode("replica-0");
        Function<Token, Boolean> isReflected = token -> {
            var request = RowsRequest.newBuilder()
                    .setFeature("clip")
                    .addIds(1)
                    .setMinToken(token.encode())
                    .build();
            return scenario.cluster
                    .awaitResult(replica.callService(services -> services.rows().getRows(request)), Scenario.TIMEOUT)
                    .getTokenReflected();
        };

        assertThat(isReflected.apply(foreignToken)).isFalse();
        assertThat(isReflected.apply(foreignToken.withClusterTag(ownToken.getClusterTag())))
                .isTrue();
    }

    private void replaceClusterExcept(SimulatedNode survivor) {
        replaceClusterId(scenario.cluster.listNodes().stream()
                .filter(node -> !node.equals(survivor))
                .toList());
    }

    private void replaceClusterId(List<SimulatedNode> newNodes) {
        scenario.simulator.getMetadataStore().setStaleReadProbability(0);
        VersionedValue stored = scenario.simulator.getMetadataStore().getValue(SETTINGS_PATH);
        FixedSettings settings =
                StoredMessages.parseMessage("fixed settings", FixedSettings.parser(), stored.value()).toBuilder()
                        .setClusterId("new-cluster")
                        .build();
        var metadata = scenario.cluster
                .getNode("coordinator-1")
                .getProcess()
                .getStorage()
                .metadata();
        scenario.cluster.awaitResult(
                metadata.compareAndSet(SETTINGS_PATH, stored.version(), settings.toByteString()), Scenario.TIMEOUT);
        newNodes.forEach(node -> node.getProcess().restart());
    }
}
