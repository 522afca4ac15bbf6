package dev.tuvalu.simulation;

import org.junit.jupiter.api.Test;

class LargestBatchTest {
    @Test
    void trainsTheLargestBatchOfNewIdsInOneStepOfTheOnlyShard() {
        var scenario = Scenario.startIdle(
                ClusterSpec.DEFAULT.withReplicas(1).withOverrides("cluster.shards=1", "model.dimension=256"));
        SimulatedNode replica = scenario.cluster.getNode("replica-0");
        int maxEvents = replica.getAdmin().getTopology().getMaxEvents();

        scenario.trainRange(0, maxEvents);

        scenario.cluster.runUntil(
                "the replica has every row", () -> Scenario.countRows(replica) == 4L * maxEvents, Scenario.TIMEOUT);
    }
}
