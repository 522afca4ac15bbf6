package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.core.proto.ClusterRecord;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.service.AdminService;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SettingsAgreementTest {
    private static final String LONG_TTL = "features.user.ttl=30d";
    private static final String SHORT_TTL = "features.user.ttl=2s";

    @Test
    void shorterTtlExpiresNothingUntilEveryTrainerHasIt() {
        Scenario scenario = startWithLongTtl();
        scenario.trainRange(0, 500);

        for (String trainer : List.of("trainer-0", "trainer-1")) {
            restartNode(scenario, trainer, SHORT_TTL);
            assertThat(countRows(scenario)).isEqualTo(4 * 500);
        }
        assertThat(getRecord(scenario).getSettingDifferencesList())
                .containsExactly(ClusterRecord.SettingDifference.newBuilder()
                        .setKey("features.user.ttl")
                        .setValue("2s")
                        .addNodes("trainer-0")
                        .addNodes("trainer-1")
                        .build());

        restartNode(scenario, "trainer-2", SHORT_TTL);
        assertThat(countRows(scenario)).isEqualTo(3 * 500);
        assertThat(getRecord(scenario).getSettingDifferencesList()).isEmpty();
    }

    @Test
    void missingTrainersKeepTheirValueAcrossPowerLossUntilTheyAreRemoved() {
        Scenario scenario = startWithLongTtl();
        scenario.trainRange(0, 500);
        restartNode(scenario, "trainer-0", SHORT_TTL);

        scenario.cluster.listNodes().forEach(node -> node.getProcess().restart());
        scenario.cluster.getNode("trainer-1").getProcess().crash();
        scenario.cluster.getNode("trainer-2").getProcess().crash();
        scenario.awaitStableCluster();
        assertThat(countRows(scenario)).isEqualTo(4 * 500);

        AdminService admin = scenario.cluster.getNode("replica-0").getAdmin();
        scenario.cluster.runUntil(
                "both are removed", () -> admin.removeNode("trainer-1") && admin.removeNode("trainer-2"), ofSeconds(5));
        scenario.simulator.runFor(ofSeconds(5));
        assertThat(countRows(scenario)).isEqualTo(3 * 500);
    }

    @Test
    void idleClusterStaysFreshUnderAMaxLagThatTheIngestNodesLack() {
        Scenario scenario = Scenario.startIdle(ClusterSpec.DEFAULT);
        Stream.of(Role.TRAINER, Role.REPLICA)
                .flatMap(role -> scenario.cluster.listNodes(role).stream())
                .forEach(node -> node.restartWithOverrides("serving.max_lag=1s"));
        scenario.awaitStableCluster();
        scenario.simulator.runFor(ofSeconds(5));

        for (int index = 0; index < 100; index++) {
            assertThat(scenario.scoreCandidates(scenario.cluster.getNode("replica-0"), false)
                            .getAgeMs())
                    .isLessThan(500);
            scenario.simulator.runFor(ofMillis(37));
        }
    }

    @Test
    void rollbackOfThePlacementRestoresNoTtlThatOnlyARemovedTrainerHad() {
        Scenario scenario = Scenario.startIdle(ClusterSpec.DEFAULT.withOverrides(SHORT_TTL));
        var backup = scenario.simulator.getMetadataStore().getValue("/placement");
        scenario.cluster.listNodes(Role.TRAINER).forEach(trainer -> trainer.restartWithOverrides(LONG_TTL));
        scenario.awaitStableCluster();
        scenario.trainRange(0, 500);
        scenario.cluster.getNode("trainer-2").getProcess().crash();
        scenario.simulator.runFor(ofSeconds(3));
        AdminService admin = scenario.cluster.getNode("replica-0").getAdmin();
        scenario.cluster.runUntil("it is removed", () -> admin.removeNode("trainer-2"), ofSeconds(10));
        scenario.simulator.runFor(ofSeconds(5));

        // Storage nodes refuse old metadata until the repair.
        scenario.simulator.getLedgerStore().getConditions().setUnavailable(true);
        scenario.crashNodes(Role.COORDINATOR);
        scenario.simulator.getMetadataStore().restoreValue("/placement", backup);
        scenario.restartNodes(Role.COORDINATOR);
        scenario.simulator.runFor(ofSeconds(10));
        scenario.simulator.getLedgerStore().getConditions().heal();
        scenario.simulator.runFor(ofSeconds(15));

        assertThat(countRows(scenario)).isEqualTo(4 * 500);
    }

    @ParameterizedTest
    @CsvSource({"features.user.ttl, 2s, 10h, 2h", "table.max_rows, 40, 0, 90000", "table.max_rows, 40, 100000, 90000"})
    void rollbackDuringARollingChangeKeepsTheHighestRetention(
            String key, String backupValue, String highestValue, String otherValue) {
        Scenario scenario =
                Scenario.startIdle(ClusterSpec.DEFAULT.withOverrides(LONG_TTL + "," + key + "=" + backupValue));
        var backup = scenario.simulator.getMetadataStore().getValue("/placement");
        scenario.cluster
                .listNodes(Role.TRAINER)
                .forEach(trainer -> trainer.restartWithOverrides(key + "=" + highestValue));
        scenario.awaitStableCluster();
        restartNode(scenario, "trainer-0", key + "=" + otherValue);

        scenario.crashNodes(Role.COORDINATOR);
        scenario.simulator.getMetadataStore().restoreValue("/placement", backup);
        scenario.restartNodes(Role.COORDINATOR);
        scenario.simulator.runFor(ofSeconds(15));

        assertThat(getRecord(scenario).getSettingsMap()).containsEntry(key, highestValue);
        assertThat(getRecord(scenario).getMembersWithUnknownSettingsList()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"2s, 30d", "30d, 2s"})
    void rollbackKeepsTheLongerTtlForTrainersThatStartAfterIt(String backupTtl, String liveTtl) {
        Scenario scenario = Scenario.startIdle(ClusterSpec.DEFAULT.withOverrides("features.user.ttl=" + backupTtl));
        var backup = scenario.simulator.getMetadataStore().getValue("/placement");
        scenario.crashNodes(Role.TRAINER);
        scenario.simulator.runFor(ofSeconds(5));
        scenario.crashNodes(Role.COORDINATOR);
        scenario.simulator.getMetadataStore().restoreValue("/placement", backup);
        scenario.restartNodes(Role.COORDINATOR);
        scenario.simulator.runFor(ofSeconds(10));

        for (String trainer : List.of("trainer-0", "trainer-1")) {
            scenario.cluster.getNode(trainer).restartWithOverrides("features.user.ttl=" + liveTtl);
        }
        scenario.simulator.runFor(ofSeconds(10));

        assertThat(getRecord(scenario).getSettingsMap()).containsEntry("features.user.ttl", "30d");
        AdminService admin = scenario.cluster.getNode("replica-0").getAdmin();
        scenario.cluster.runUntil("it is removed", () -> admin.removeNode("trainer-2"), ofSeconds(10));
        scenario.simulator.runFor(ofSeconds(1));
        assertThat(getRecord(scenario).getSettingsMap()).containsEntry("features.user.ttl", liveTtl);
    }

    @Test
    void labelChangesOnlyOnceEveryIngestNodeHasIt() {
        Scenario scenario = Scenario.startIdle(ClusterSpec.DEFAULT);
        SimulatedNode first = scenario.cluster.getNode("ingest-0");
        String overrides = "actions { like = false, share = null, buy = true }";

        first.restartWithOverrides(overrides);
        Scenario.assertFailsWith(ErrorCode.UNAVAILABLE, () -> sendLike(scenario, first, 1));
        scenario.awaitStableCluster();
        assertThat(sendLike(scenario, first, 2)).isPositive();
        assertThat(first.getProcess().getContext().schema().actionLabels())
                .containsKey("share")
                .doesNotContainKey("buy");

        restartNode(scenario, "ingest-1", overrides);
        assertThat(sendLike(scenario, first, 3)).isNegative();
        assertThat(first.getProcess().getContext().schema().actionLabels())
                .containsKey("buy")
                .doesNotContainKey("share");
    }

    @Test
    void everyRolePublishesTheActionsAndTheHorizonOfTheIngestNodes() {
        Scenario scenario = Scenario.startIdle(ClusterSpec.DEFAULT);
        for (String ingest : List.of("ingest-0", "ingest-1")) {
            restartNode(
                    scenario, ingest, "actions { like = false, share = null, buy = true }, ingest.retry_horizon = 2h");
        }
        scenario.simulator.runFor(ofSeconds(1));

        for (String name : List.of("ingest-0", "trainer-0", "replica-0")) {
            Topology topology = scenario.cluster.getNode(name).getAdmin().getTopology();
            assertThat(topology.getActionLabelsMap())
                    .containsEntry("like", false)
                    .containsKey("buy")
                    .doesNotContainKey("share");
            assertThat(topology.getRetryHorizonMs()).isEqualTo(7_200_000);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"table.max_rows=100", "features.clip.initial_norm=0"})
    void oneTrainerWithAnotherValueChangesNoRow(String override) {
        Scenario scenario = Scenario.startIdle(ClusterSpec.DEFAULT.withOverrides("features.clip.initial_norm=4"));
        restartNode(scenario, "trainer-0", override);

        scenario.trainRange(0, 500);
        scenario.simulator.runFor(ofSeconds(1));

        assertThat(countRows(scenario)).isEqualTo(4 * 500);
        assertThat(scenario.readEveryShard(scenario.cluster.getNode("replica-0"), false)
                        .getEmbeddingsList())
                .allMatch(weight -> Math.abs(weight) > 1);
    }

    @Test
    void oneIngestNodeWithShorterRetryHorizonForgetsNoBatch() {
        Scenario scenario = Scenario.startIdle(ClusterSpec.DEFAULT);
        restartNode(scenario, "ingest-0", "ingest.retry_horizon=1s");
        List<SendEventsRequest> batches = Stream.generate(
                        () -> scenario.requests.drawBatch(1).build())
                .limit(20)
                .toList();

        for (int attempt = 0; attempt < 2; attempt++) {
            batches.forEach(batch -> scenario.cluster.awaitResult(scenario.traffic.sendBatch(batch), Scenario.TIMEOUT));
            scenario.simulator.runFor(ofSeconds(5));
        }

        assertThat(scenario.cluster.getHistory().getDenseEventCount()).isEqualTo(batches.size());
    }

    @Test
    void oneReplicaWithLongerMaxLagStillFlagsOldResponses() {
        Scenario scenario = Scenario.startIdle(ClusterSpec.DEFAULT.withOverrides("serving.max_lag=5s"));
        restartNode(scenario, "replica-0", "serving.max_lag=1h");

        scenario.crashNodes(Role.TRAINER);
        scenario.simulator.runFor(ofSeconds(10));

        assertThat(scenario.scoreCandidates(scenario.cluster.getNode("replica-0"), false)
                        .getStale())
                .isTrue();
    }

    @Test
    void rollingRestartChangesServingCopies() {
        Scenario scenario = Scenario.startIdle(ClusterSpec.DEFAULT);

        for (Role role : List.of(Role.COORDINATOR, Role.REPLICA)) {
            for (SimulatedNode node : scenario.cluster.listNodes(role)) {
                assertThat(scenario.cluster.getView().getShard(0).getReplicasList())
                        .hasSize(3);
                restartNode(scenario, node.getName(), "serving.copies=1");
            }
        }

        assertThat(scenario.cluster.getView().getShard(0).getReplicasList()).hasSize(1);
    }

    /** The invariants take the cluster's configuration as the shortest permitted TTL. */
    private static Scenario startWithLongTtl() {
        Scenario scenario = Scenario.startIdle(ClusterSpec.DEFAULT.withOverrides(SHORT_TTL));
        scenario.cluster.listNodes(Role.TRAINER).forEach(trainer -> trainer.restartWithOverrides(LONG_TTL));
        scenario.awaitStableCluster();
        return scenario;
    }

    private static void restartNode(Scenario scenario, String name, String overrides) {
        scenario.cluster.getNode(name).restartWithOverrides(overrides);
        scenario.awaitStableCluster();
    }

    /** Sends one like of a new clip through {@code ingest}, and returns the clip's bias, which has the label's sign. */
    private static float sendLike(Scenario scenario, SimulatedNode ingest, long id) {
        SendEventsRequest request = scenario.requests
                .createBatch(id)
                .setActions(ByteString.copyFrom(new byte[] {1}))
                .build();
        TokenResponse response = scenario.cluster.awaitResult(
                ingest.callService(services -> services.ingest().sendEvents(request)), Scenario.TIMEOUT);
        return scenario.readClip(scenario.cluster.getNode("replica-0"), id, Token.parse(response.getToken(), "token"))
                .getBiases(0);
    }

    private static long countRows(Scenario scenario) {
        return Scenario.countRows(scenario.cluster.getNode("replica-0"));
    }

    private static ClusterRecord getRecord(Scenario scenario) {
        return scenario.cluster.getView().getPlacement().getRecord();
    }
}
