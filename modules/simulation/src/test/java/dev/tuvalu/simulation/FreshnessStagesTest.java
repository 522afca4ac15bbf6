package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import dev.tuvalu.api.Token;
import dev.tuvalu.core.proto.Overview;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.runtime.FreshnessStage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the stages that the status page adds with a client's measurement, which needs no CPU in virtual time. */
class FreshnessStagesTest {
    private final Scenario scenario = Scenario.startIdle(ClusterSpec.DEFAULT);

    @ParameterizedTest
    @ValueSource(ints = {10, 100})
    void stagesAddUpToTheMeasuredFreshness(int batchIntervalMillis) {
        for (SimulatedNode node : scenario.cluster.listNodes()) {
            node.getProcess().enableTimers();
            node.getProcess().restart();
        }
        scenario.awaitStableCluster();
        List<Double> measuredMillis = new ArrayList<>();
        scenario.traffic.repeatAction(ofMillis(batchIntervalMillis), () -> {
            var _ = scenario.traffic
                    .sendBatch(scenario.requests.drawBatch(2).build())
                    .thenCompose(this::measureFreshnessMillis)
                    .thenAccept(measuredMillis::add);
        });
        collectOverview();

        List<Double> shownMillis = new ArrayList<>();
        for (int round = 0; round < 12; round++) {
            shownMillis.add(collectOverview().getActivity().getLatenciesMap().entrySet().stream()
                    .filter(stage -> isFreshnessStage(stage.getKey()))
                    .mapToDouble(stage -> stage.getValue().getMeanMs())
                    .sum());
        }

        double medianMillis = Quantiles.median().compute(measuredMillis);
        assertThat(shownMillis)
                .allSatisfy(millis -> assertThat(millis).isBetween(medianMillis / 1.5, medianMillis * 1.5));
    }

    private static boolean isFreshnessStage(String label) {
        return Stream.of(FreshnessStage.values())
                .anyMatch(
                        stage -> stage != FreshnessStage.LOG && stage.getLabel().equals(label));
    }

    private CompletableFuture<Double> measureFreshnessMillis(Token token) {
        long acknowledgedNanos = scenario.simulator.getNanos();
        return CompletableFuture.allOf(scenario.cluster.listNodes(Role.REPLICA).stream()
                        .map(replica -> scenario.awaitVisibility(replica, token))
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> (scenario.simulator.getNanos() - acknowledgedNanos) / 1e6);
    }

    private Overview collectOverview() {
        scenario.simulator.runFor(ofSeconds(1));
        return scenario.cluster.awaitResult(
                scenario.cluster.getNode("replica-0").getAdmin().getOverview(), Scenario.TIMEOUT);
    }
}
