package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.Token;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.shard.proto.ReadRowsRequest;
import dev.tuvalu.simulation.history.ShardHistory;
import dev.tuvalu.testkit.StoreConditions;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Without coordinators, an owner that has lost the storage keeps its shards. */
class StalledShardTest {
    @ParameterizedTest
    @CsvSource({"16MiB, 30, 8000", "32KiB, 700, 50"})
    void otherShardsKeepTrainingForMaxLagAndTheStalledOneCatchesUp(String bufferSize, int batchCount, int batchSize) {
        var scenario = Scenario.startWithTraffic(
                ClusterSpec.DEFAULT.withOverrides("model.dimension=32", "trainer.resend_buffer_size=" + bufferSize));
        ClusterView view = scenario.cluster.getView();
        String stalledOwner = view.getShard(0).getOwner();
        scenario.crashNodes(Role.COORDINATOR);
        StoreConditions storage = scenario.simulator.getLedgerStore().getConditions();
        storage.setDisconnected(scenario.cluster.getNode(stalledOwner).getProcess(), true);
        scenario.simulator.runFor(ofSeconds(1));

        for (int batch = 0; batch < batchCount; batch++) {
            Token token = scenario.sendBatch(
                    scenario.simulator.getRandom().longs(batchSize, 0, 20_000).toArray());
            scenario.simulator.runFor(ofMillis(50));
            for (int shard = 0; shard < view.getPlacement().getShardsCount(); shard++) {
                ShardHistory history = scenario.cluster.getHistory().getShard(shard);
                assertThat(history.isTokenCovered(token, history.getHead()))
                        .isEqualTo(!view.getShard(shard).getOwner().equals(stalledOwner));
            }
        }

        storage.heal();
        Token token = scenario.sendBatch(1);
        scenario.cluster.runUntil(
                "every shard has caught up", () -> scenario.cluster.getHistory().isTrained(token), ofSeconds(10));
        scenario.restartNodes(Role.COORDINATOR);
        scenario.verifyConvergence();
    }

    @Test
    void workersWaitForRowsThatNoTrainerCanSupply() {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT);
        for (SimulatedNode trainer : scenario.cluster.listNodes(Role.TRAINER)) {
            // Each of the three trainers lacks a copy of some shard.
            scenario.network.dropRequests(trainer.getProcess(), ReadRowsRequest.class::isInstance);
        }

        Token token = scenario.sendBatch(LongStream.range(0, 100).toArray());
        scenario.simulator.runFor(ofSeconds(5));

        ShardHistory otherShard = scenario.cluster.getHistory().getShard(1);
        assertThat(otherShard.isTokenCovered(token, otherShard.getHead())).isFalse();
        scenario.network.heal();
        scenario.verifyConvergence();
    }
}
