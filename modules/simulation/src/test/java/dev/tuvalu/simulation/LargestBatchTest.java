package dev.tuvalu.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.Token;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.simulation.history.History;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LargestBatchTest {
    @Test
    void trainsTheLargestBatchOfNewIdsInTheOnlyShard() {
        var scenario = Scenario.startIdle(
                ClusterSpec.DEFAULT.withReplicas(1).withOverrides("cluster.shards=1", "model.dimension=256"));
        SimulatedNode replica = scenario.cluster.getNode("replica-0");
        int maxEvents = replica.getAdmin().getTopology().getMaxEvents();

        scenario.trainRange(0, maxEvents);

        scenario.cluster.runUntil(
                "the replica has every row", () -> Scenario.countRows(replica) == 4L * maxEvents, Scenario.TIMEOUT);
    }

    /** Release 0.1.0 acknowledged such batches. The simulation has no public server that would refuse it. */
    @Test
    void trainsALoggedBatchWhoseRowsExceedALedgerEntryExactlyOnceAcrossACrash() {
        int eventCount = 50_000;
        var scenario = Scenario.startIdle(new ClusterSpec(1, 1, 1, ClusterSpec.DEFAULT.overrides())
                .withOverrides("cluster.shards=1", "model.dimension=256"));
        History history = scenario.cluster.getHistory();

        Token token = scenario.sendBatch(LongStream.range(0, eventCount).toArray());
        scenario.cluster.runUntil("a part is trained", () -> history.getDenseEventCount() > 0, Scenario.TIMEOUT);
        scenario.crashNodes(Role.TRAINER);
        assertThat(history.isTrained(token)).isFalse();
        scenario.restartNodes(Role.TRAINER);

        scenario.cluster.runUntil("the batch is trained", () -> history.isTrained(token), Scenario.TIMEOUT);
        assertThat(history.getDenseEventCount()).isEqualTo(eventCount);
    }
}
