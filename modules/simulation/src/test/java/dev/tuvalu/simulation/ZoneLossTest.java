package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.tuvalu.client.TuvaluClient;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.monitoring.HealthCause;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One of three zones fails in a busy cluster with production timeouts. */
class ZoneLossTest {
    private static final Duration MAX_ACKNOWLEDGEMENT = ofSeconds(3);
    private static final Duration MAX_FRESHNESS = ofSeconds(5);
    private static final Duration MAX_SCORE_P99 = ofMillis(50);

    /** The scores of 10 s. */
    private static final int SCORES_PER_WINDOW = 500;

    private static final ClusterSpec SPEC = new ClusterSpec(3, 6, 12, 3, ClusterSpec.DEFAULT.overrides())
            .withOverrides("cluster.shards=6", "cluster.partitions=3", "serving.relay_fanout=2");

    /** The load of an application, which runs in no zone and reaches all of them. */
    private static final class Load {
        final List<CompletableFuture<Duration>> acknowledgements = new ArrayList<>();
        final List<CompletableFuture<Duration>> scores = new ArrayList<>();
        final Set<String> slowNames = new TreeSet<>();

        Load(Scenario scenario, String preferredZone) {
            TuvaluClient client = scenario.cluster.awaitResult(
                    SimulatedClientRuntime.connectClient(scenario.cluster, preferredZone), Scenario.TIMEOUT);
            scenario.traffic.enableBatchRouting();
            scenario.traffic.repeatAction(ofMillis(20), () -> {
                long startNanos = scenario.simulator.getNanos();
                Supplier<Duration> getElapsed = () -> Duration.ofNanos(scenario.simulator.getNanos() - startNanos);
                acknowledgements.add(scenario.traffic
                        .sendBatch(scenario.requests.drawBatch(1).build())
                        .thenApply(_ -> getElapsed.get()));
                scores.add(client.scoreCandidates(
                                scenario.requests.drawScoreRequest().build())
                        .thenApply(response -> response.getStale() ? Scenario.TIMEOUT : getElapsed.get()));
                scenario.cluster.getView().getPlacement().getMembersList().stream()
                        .filter(Member::getSlow)
                        .forEach(member -> slowNames.add(member.getName()));
            });
            scenario.simulator.runFor(ofSeconds(1));
        }

        /** Call after the traffic has stopped. */
        void verifyLimits(List<SimulatedNode> survivors) {
            assertThat(findMax(acknowledgements)).isLessThan(MAX_ACKNOWLEDGEMENT);
            assertThat(findMax(scores)).as("no score failed or was stale").isLessThan(Scenario.TIMEOUT);
            for (List<CompletableFuture<Duration>> window : Lists.partition(scores, SCORES_PER_WINDOW)) {
                assertThat(window)
                        .filteredOn(latency -> latency.resultNow().compareTo(MAX_SCORE_P99) >= 0)
                        .hasSizeLessThan(SCORES_PER_WINDOW / 100);
            }
            assertThat(slowNames).doesNotContainAnyElementsOf(Lists.transform(survivors, SimulatedNode::getName));
        }

        private static Duration findMax(List<CompletableFuture<Duration>> latencies) {
            return Collections.max(Lists.transform(latencies, CompletableFuture::resultNow));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "KILL, true, 4000, ''",
        "KILL, false, 4000, serving.copies=3",
        "PAUSE, true, 4000, serving.copies=3",
        "PAUSE, false, 800, ''",
        "ISOLATION, true, 12000, ''",
        "ISOLATION, true, 900, ''",
        "ISOLATION, false, 400, ''",
        "ISOLATION, false, 1600, serving.copies=3",
        "POWER_LOSS, false, 4000, serving.copies=2",
        "POWER_LOSS, true, 25000, serving.copies=3",
    })
    void serviceContinuesThroughTheLossAndTheReturn(
            ZoneOutage.Kind kind, boolean hasController, long outageMillis, String override) {
        var scenario = Scenario.startIdle(override.isEmpty() ? SPEC : SPEC.withOverrides(override));
        String zone = selectZone(scenario, hasController);
        var load = new Load(scenario, hasController ? zone : "");

        var outage = ZoneOutage.startOutage(scenario.cluster, zone, kind);
        scenario.simulator.schedule(ofMillis(outageMillis), outage::endOutage);
        Duration visibility = scenario.measureMaxVisibility(listReplicas(outage), ofMillis(outageMillis + 6000));
        scenario.verifyConvergence();

        assertThat(visibility).isLessThan(MAX_FRESHNESS);
        load.verifyLimits(outage.listSurvivors());
        assertThat(scenario.cluster.getNode("replica-0").getAdmin().getVerdict().getReasonsList())
                .noneMatch(HealthCause.ZONE_LOSS_UNSAFE::matches);
    }

    @Test
    void survivorsRestartOneByOneDuringTheOutage() {
        var scenario = Scenario.startIdle(new ClusterSpec(3, 3, 3, 3, SPEC.overrides()).withDormantRows());
        scenario.trainRange(0, 2000);
        var load = new Load(scenario, "");
        var outage = ZoneOutage.startOutage(scenario.cluster, selectZone(scenario, true), ZoneOutage.Kind.DESTRUCTION);
        scenario.simulator.runFor(ofSeconds(25));

        for (SimulatedNode node : outage.listSurvivors()) {
            if (node.getRole() != Role.COORDINATOR) {
                node.requestStop();
                scenario.cluster.runUntil(
                        node + " has exited", () -> !node.getProcess().isAlive(), Scenario.TIMEOUT);
                node.getProcess().restart();
                scenario.simulator.runFor(ofSeconds(4));
            }
        }
        assertThat(scenario.measureMaxVisibility(listReplicas(outage), ofSeconds(1)))
                .isLessThan(MAX_FRESHNESS);
        outage.endOutage();
        scenario.verifyConvergence();

        load.verifyLimits(outage.listSurvivors());
    }

    /** The controller hears both sides, whose observers accuse each other. */
    @Test
    void zoneThatReachesOnlyTheCoordinatorsMakesNoOtherNodeSlow() {
        var scenario = Scenario.startIdle(SPEC);
        String zone = selectZone(scenario, false);
        var load = new Load(scenario, "");

        var outage = ZoneOutage.startOutage(scenario.cluster, zone, ZoneOutage.Kind.ISOLATION);
        for (SimulatedNode coordinator : scenario.cluster.listNodes(Role.COORDINATOR)) {
            scenario.cluster
                    .listNodes()
                    .forEach(node ->
                            scenario.network.setPartitioned(coordinator.getProcess(), node.getProcess(), false));
        }
        Duration visibility = scenario.measureMaxVisibility(listReplicas(outage), ofSeconds(8));
        outage.endOutage();
        scenario.verifyConvergence();

        assertThat(visibility).isLessThan(MAX_FRESHNESS);
        load.verifyLimits(outage.listSurvivors());
    }

    private static String selectZone(Scenario scenario, boolean hasController) {
        ClusterView view = scenario.cluster.getView();
        String controllerZone = view.getZone(view.getPlacement().getController());
        return view.listZones().stream()
                .filter(zone -> zone.equals(controllerZone) == hasController)
                .findFirst()
                .orElseThrow();
    }

    private static List<SimulatedNode> listReplicas(ZoneOutage outage) {
        return outage.listSurvivors().stream()
                .filter(node -> node.getRole() == Role.REPLICA)
                .toList();
    }
}
