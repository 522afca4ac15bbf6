package dev.tuvalu.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.v1.ShardStatus;
import dev.tuvalu.core.proto.Role;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The coordinators return with a placement from before most trainers joined, while the trainers keep running. */
class PlacementRollbackTest {
    private static final int SHARD_COUNT = 6;
    private static final String PLACEMENT_PATH = "/placement";

    @Test
    void trainersKeepTheirUnassignedCopiesUntilTheOwnersWrite() {
        var scenario = Scenario.startIdle(new ClusterSpec(1, 2, 1, ClusterSpec.DEFAULT.overrides())
                .withOverrides("cluster.shards=" + SHARD_COUNT));
        SimulatedCluster cluster = scenario.cluster;
        List<SimulatedNode> initialTrainers = cluster.listNodes(Role.TRAINER);
        var backup = scenario.simulator.getMetadataStore().getValue(PLACEMENT_PATH);
        IntStream.range(0, 4).forEach(_ -> cluster.addNode(Role.TRAINER));
        scenario.trainRange(0, 200);
        cluster.runUntil(
                "a shard has left the initial trainers",
                () -> listCopies(initialTrainers).stream().distinct().count() < SHARD_COUNT,
                Scenario.TIMEOUT);

        scenario.simulator.getLedgerStore().getConditions().setUnavailable(true);
        scenario.crashNodes(Role.COORDINATOR);
        scenario.simulator.getMetadataStore().restoreValue(PLACEMENT_PATH, backup);
        scenario.restartNodes(Role.COORDINATOR);
        scenario.simulator.runFor(ofSeconds(15));

        List<SimulatedNode> trainers = cluster.listNodes(Role.TRAINER);
        assertThat(trainers).allMatch(trainer -> trainer.getView().getGeneration() == 1);
        assertThat(listCopies(trainers).stream().distinct()).hasSize(SHARD_COUNT);

        scenario.simulator.getLedgerStore().getConditions().heal();
        scenario.verifyConvergence();
        cluster.runUntil(
                "no unassigned copy remains", () -> listCopies(trainers).size() == 2 * SHARD_COUNT, Scenario.TIMEOUT);
    }

    /** Returns the shard of each copy that has rows. */
    private static List<Integer> listCopies(List<SimulatedNode> trainers) {
        return trainers.stream()
                .flatMap(trainer -> trainer.getAdmin().getStatus().getShardsList().stream())
                .filter(copy -> copy.getRowCount() > 0)
                .map(ShardStatus::getShard)
                .toList();
    }
}
