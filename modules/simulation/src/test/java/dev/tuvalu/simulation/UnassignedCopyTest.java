package dev.tuvalu.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.v1.ShardStatus;
import dev.tuvalu.core.proto.Role;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A trainer's copy may be the last of its shard while no owner can read the stored one. */
class UnassignedCopyTest {
    private static final int SHARD_COUNT = 6;
    private static final String PLACEMENT_PATH = "/placement";

    @Test
    void copiesOutlastARollbackOfThePlacementUntilTheOwnersWrite() {
        var scenario = Scenario.startIdle(new ClusterSpec(1, 2, 6, ClusterSpec.DEFAULT.overrides())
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

    @Test
    void copiesOutlastTheGraceOfTheirTrainersUntilTheOwnersWrite() {
        var scenario = Scenario.startIdle(new ClusterSpec(1, 4, 1, ClusterSpec.DEFAULT.overrides())
                .withOverrides("cluster.shards=" + SHARD_COUNT));
        SimulatedCluster cluster = scenario.cluster;
        scenario.trainRange(0, 200);
        List<SimulatedNode> trainers = cluster.listNodes(Role.TRAINER);
        List<SimulatedNode> holders = trainers.stream()
                .filter(trainer -> listCopies(List.of(trainer)).contains(0))
                .toList();

        scenario.simulator.getLedgerStore().getConditions().setUnavailable(true);
        holders.forEach(holder -> holder.getProcess().pause());
        scenario.simulator.runFor(ofSeconds(35));
        holders.forEach(holder -> holder.getProcess().resume());
        scenario.simulator.runFor(ofSeconds(5));

        assertThat(listCopies(holders)).contains(0);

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
