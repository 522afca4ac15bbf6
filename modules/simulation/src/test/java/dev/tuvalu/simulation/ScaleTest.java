package dev.tuvalu.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableMap;
import dev.tuvalu.simulation.TrafficMeter.Cost;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Checks the message rates of the busiest node against limits that do not depend on the number of replicas, and prints
 * the rates. {@code -Dsimulation.nodes=1000} runs 1,000 nodes with 256 shards.
 */
class ScaleTest {
    private static final int CLUSTER_SIZE = Integer.getInteger("simulation.nodes", 250);

    private static final Duration STARTUP_TIMEOUT = ofSeconds(10);
    private static final Duration MIN_STARTUP_PERIOD = ofSeconds(4);

    /** Messages per second, requests and responses together, by role and method. */
    private static final ImmutableMap<String, Integer> STEADY_LIMITS = ImmutableMap.of(
            "replica Heartbeat", 25,
            "replica GetBarrier", 5,
            "replica GetShardHeads", 25,
            "replica FollowSteps", 200,
            "trainer Heartbeat", 50,
            "trainer GetShardHeads", 1200,
            "trainer FollowSteps", 300,
            "ingest GetBarrier", 400);

    private static final ImmutableMap<String, Integer> RESTART_LIMITS = ImmutableMap.of(
            "replica Heartbeat", 25,
            "replica GetShardHeads", 100,
            "replica FollowSteps", 300,
            "trainer FollowSteps", 600);

    @Test
    void costPerNodeIsBoundedInSteadyStateAndInAMassRestart() {
        var cluster = new SimulatedCluster(1, createSpec());
        runStartup(cluster);
        cluster.getSimulator().runFor(ofSeconds(1));

        var steadyMeter = new TrafficMeter(cluster);
        cluster.getSimulator().runFor(ofSeconds(2));
        Map<String, Cost> steadyRates = reportRates("steady", steadyMeter);

        var restartMeter = new TrafficMeter(cluster);
        cluster.listNodes().forEach(node -> node.getProcess().restart());
        runStartup(cluster);
        Map<String, Cost> restartRates = reportRates("restart", restartMeter);

        assertLimits(steadyRates, STEADY_LIMITS);
        assertLimits(restartRates, RESTART_LIMITS);
        // A coordinator receives heartbeats from every node, so its limit is per member.
        assertLimits(steadyRates, Map.of("coordinator Heartbeat", 8 * CLUSTER_SIZE));
    }

    private static ClusterSpec createSpec() {
        int ingestCount = CLUSTER_SIZE * 16 / 1000;
        int trainerCount = 4 * ingestCount;
        return new ClusterSpec(
                        ingestCount,
                        trainerCount,
                        CLUSTER_SIZE - 3 - ingestCount - trainerCount,
                        ClusterSpec.DEFAULT.overrides())
                .withOverrides(
                        "cluster.shards=" + 4 * trainerCount,
                        "cluster.partitions=" + ingestCount,
                        "table.segments=1",
                        "serving.copies=8",
                        "serving.relay_fanout=4");
    }

    /** Runs until every node is ready, and for a minimum period so that the rates of two sizes are comparable. */
    private static void runStartup(SimulatedCluster cluster) {
        List<SimulatedNode> nodes = cluster.listNodes();
        long startNanos = cluster.getSimulator().getNanos();
        cluster.runUntil(
                "every node is ready",
                () -> nodes.stream().allMatch(SimulatedNode::isReady)
                        && nodes.stream().allMatch(node -> node.isCurrent(ofSeconds(3))),
                STARTUP_TIMEOUT);
        Duration elapsed = Duration.ofNanos(cluster.getSimulator().getNanos() - startNanos);
        System.out.printf("%d nodes ready after %d ms%n", CLUSTER_SIZE, elapsed.toMillis());
        cluster.getSimulator().runFor(Comparators.max(Duration.ZERO, MIN_STARTUP_PERIOD.minus(elapsed)));
    }

    private static Map<String, Cost> reportRates(String phase, TrafficMeter meter) {
        Map<String, Cost> rates = meter.computeMaxRates();
        rates.forEach((key, cost) ->
                System.out.printf("%-8s%-30s%8.0f messages/s%12.0f B/s%n", phase, key, cost.messages(), cost.bytes()));
        return rates;
    }

    private static void assertLimits(Map<String, Cost> rates, Map<String, Integer> limits) {
        limits.forEach(
                (key, limit) -> assertThat(rates.get(key).messages()).as(key).isLessThanOrEqualTo(limit));
    }
}
