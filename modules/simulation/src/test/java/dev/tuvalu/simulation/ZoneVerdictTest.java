package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import dev.tuvalu.api.v1.ClusterHealth;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.client.TuvaluClient;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.monitoring.HealthCause;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the verdict says about a zone's loss before it happens, and how a running cluster gains zones. */
class ZoneVerdictTest {
    private static final ClusterSpec SPEC = new ClusterSpec(3, 6, 6, ClusterSpec.DEFAULT.overrides());

    @Test
    void clusterWithTwoZonesIsToldWhichLossItDoesNotSurvive() {
        var scenario = Scenario.startIdle(new ClusterSpec(2, 2, 2, 2, SPEC.overrides()));

        assertHealthy(scenario);
        assertThat(listMessages(scenario, HealthCause.ZONE_LAYOUT_UNSAFE))
                .containsExactly(
                        "The cluster would not survive the loss of the zone zone-0: 1 of 3 coordinators would remain, which is no majority");
    }

    @Test
    void verdictNamesTheRolesThatOnlyOneZoneHas() {
        var scenario = Scenario.startIdle(new ClusterSpec(1, 1, 1, 3, SPEC.overrides()));

        assertHealthy(scenario);
        assertThat(listMessages(scenario, HealthCause.ZONE_LAYOUT_UNSAFE))
                .singleElement(STRING)
                .contains("zone-0", "startup_grace", "ready ingest node", "has a trainer", "ready replica");
    }

    @Test
    void verdictNamesTheShardsThatOnlyOneZoneServes() {
        var scenario = Scenario.startIdle(SPEC.withZones(3).withOverrides("serving.copies=1"));

        assertHealthy(scenario);
        assertThat(listMessages(scenario, HealthCause.ZONE_LAYOUT_UNSAFE))
                .hasSize(3)
                .allMatch(message -> message.contains("no ready replica in another zone has all rows of shard"));
    }

    @Test
    void riskFromAFaultIsDegradedBesideTheNoticeOfTheLayout() {
        var scenario = Scenario.startIdle(new ClusterSpec(2, 2, 2, 2, SPEC.overrides()));

        scenario.cluster.getNode("replica-1").getProcess().crash();
        scenario.simulator.runFor(ofSeconds(4));

        assertThat(listMessages(scenario, HealthCause.ZONE_LOSS_UNSAFE))
                .containsExactly(
                        "The cluster would not survive the loss of the zone zone-0: no other zone has a ready replica");
        assertThat(listMessages(scenario, HealthCause.ZONE_LAYOUT_UNSAFE))
                .singleElement(STRING)
                .endsWith("no majority");
    }

    @Test
    void verdictNamesTheShardsWhoseStandbyWasLost() {
        var scenario = Scenario.startIdle(SPEC.withZones(3));
        ClusterView view = scenario.cluster.getView();
        assertThat(listMessages(scenario, HealthCause.ZONE_LOSS_UNSAFE)).isEmpty();

        scenario.cluster.getNode(view.getShard(0).getStandbys(0)).getProcess().crash();
        scenario.simulator.runFor(ofSeconds(2));

        assertThat(listMessages(scenario, HealthCause.ZONE_LOSS_UNSAFE))
                .anyMatch(message -> message.contains(
                        view.getZone(view.getShard(0).getOwner()) + ": no trainer in another zone has loaded shard 0"));
    }

    @ParameterizedTest
    @CsvSource({"0", "3"})
    void clusterGainsZonesByRestartsWithoutAFailedScore(int servingCopies) {
        var scenario = Scenario.startIdle(SPEC.withOverrides("serving.copies=" + servingCopies));
        TuvaluClient client =
                scenario.cluster.awaitResult(SimulatedClientRuntime.connectClient(scenario.cluster), Scenario.TIMEOUT);
        List<CompletableFuture<ScoreResponse>> scores = new ArrayList<>();
        scenario.traffic.repeatAction(ofMillis(100), () -> {
            var _ = scenario.traffic.sendBatch(scenario.requests.drawBatch(2).build());
            scores.add(client.scoreCandidates(
                    scenario.requests.createFullScoreRequest().build()));
            assertThat(scenario.cluster.getView().getPlacement().getShardsList())
                    .allMatch(shard -> shard.getLoadedList().stream().anyMatch(name -> name.startsWith("trainer")));
        });

        for (SimulatedNode node : scenario.cluster.listNodes()) {
            List<SimulatedNode> peers = scenario.cluster.listNodes(node.getRole());
            node.restartWithOverrides("node.zone = zone-" + 3 * peers.indexOf(node) / peers.size());
            scenario.simulator.runFor(ofSeconds(4));
            if (!node.equals(scenario.cluster.listNodes().getLast())) {
                assertThat(listMessages(scenario, HealthCause.NODE_WITHOUT_ZONE))
                        .singleElement(STRING)
                        .contains("node.zone");
            }
        }
        scenario.simulator.runFor(ofSeconds(3));
        scenario.verifyConvergence();

        assertThat(scores).allMatch(score -> !score.resultNow().getStale());
        assertThat(scenario.cluster.getNode("ingest-0").getAdmin().getVerdict().getReasonsList())
                .isEmpty();
    }

    private static void assertHealthy(Scenario scenario) {
        assertThat(scenario.cluster.getNode("ingest-0").getAdmin().getVerdict().getVerdict())
                .isEqualTo("healthy");
    }

    private static List<String> listMessages(Scenario scenario, HealthCause cause) {
        return scenario.cluster.getNode("ingest-0").getAdmin().getVerdict().getReasonsList().stream()
                .filter(cause::matches)
                .map(ClusterHealth.Reason::getMessage)
                .toList();
    }
}
