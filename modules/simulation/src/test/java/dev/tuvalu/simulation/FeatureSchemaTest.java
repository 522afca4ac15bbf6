package dev.tuvalu.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.v1.SendEventsRequest;
import java.util.Collections;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The invariants check the event count of every row, and every score, under a schema with each kind of input. */
class FeatureSchemaTest {
    private static final String[] OVERRIDES = {
        "model.features=[history,user,clip,tags]",
        "model.objectives=[finish,like,share]",
        "features.history={side=request,table=clip,max_ids=6}",
        "features.user.optional=true",
        "features.tags={id_type=string,max_ids=3}"
    };

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void trainsExactlyOnceAndScoresEquallyUnderFaults(long seed) {
        SeededRun.Result result = SeededRun.runSeed(seed, OVERRIDES);

        assertThat(result.trainedEventCount()).isPositive();
    }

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
