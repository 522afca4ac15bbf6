package dev.tuvalu.simulation;

import dev.tuvalu.api.v1.SendEventsRequest;
import java.util.Collections;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The invariants check the event count of every row under the widest schema. */
class FeatureSchemaTest {
    @Test
    void trainsTheLargestBatchOfFullListsInOneStepOfTheOnlyShard() {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT
                .withReplicas(1)
                .withOverrides(
                        "cluster.shards=1",
                        "model.dimension=256",
                        "model.objectives=[a,b,c,d,e,f,g,h]",
                        "features.category.max_ids=512"));
        SimulatedNode replica = scenario.cluster.getNode("replica-0");
        int maxEvents = replica.getAdmin().getTopology().getMaxEvents();
        SendEventsRequest.Builder batch =
                scenario.requests.createBatch(LongStream.range(0, maxEvents).toArray());
        batch.getColumnsBuilder(3)
                .clearIds()
                .addAllIds(LongStream.range(0, 512L * maxEvents).boxed().toList())
                .addAllIdCounts(Collections.nCopies(maxEvents, 512));

        scenario.cluster.awaitResult(scenario.traffic.sendBatch(batch.build()), Scenario.TIMEOUT);

        scenario.cluster.runUntil(
                "the replica has every row", () -> Scenario.countRows(replica) == 515L * maxEvents, Scenario.TIMEOUT);
    }
}
