package dev.tuvalu.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.ShardStatus;
import dev.tuvalu.core.proto.Role;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MemoryLimitTest {
    private static final long MAX_MEMORY_BYTES = 1_000_000;
    private static final int BATCH_SIZE = 100;
    private static final int MAX_BATCH_COUNT = 1000;

    private long nextId;

    @Test
    void aFullTrainerPausesTrainingSurvivesARestartAndResumesWithMoreTrainers() {
        var scenario = Scenario.startIdle(createSpec(2, 4, "serving.copies=1"));

        fillUntilError(scenario, Role.TRAINER);
        scenario.crashNodes(Role.TRAINER);
        scenario.restartNodes(Role.TRAINER);
        scenario.awaitStableCluster();
        Token untrained = sendNewIds(scenario);
        scenario.simulator.runFor(ofSeconds(5));

        assertThat(listErrors(scenario, Role.TRAINER))
                .isNotEmpty()
                .allSatisfy(error -> assertThat(error)
                        .contains("is paused", "table.max_memory = " + MAX_MEMORY_BYTES, "Add trainers"));
        assertThat(scenario.cluster.getHistory().isTrained(untrained)).isFalse();
        assertWithinLimit(scenario, Role.TRAINER);

        scenario.cluster.addNode(Role.TRAINER);
        scenario.cluster.addNode(Role.TRAINER);

        scenario.verifyConvergence();
        assertThat(listErrors(scenario, Role.TRAINER)).isEmpty();
    }

    @Test
    void aTrainerThatCannotHoldAnotherShardSaysSoAndKeepsRunning() {
        var scenario = Scenario.startIdle(createSpec(4, 4, "serving.copies=1"));
        fillUntilError(scenario, Role.TRAINER);
        List<SimulatedNode> lostTrainers =
                scenario.cluster.listNodes(Role.TRAINER).subList(1, 4);

        lostTrainers.forEach(trainer -> trainer.getProcess().crash());
        scenario.simulator.runFor(ofSeconds(15));

        assertThat(listErrors(scenario, Role.TRAINER)).anyMatch(error -> error.contains("does not fit"));
        assertWithinLimit(scenario, Role.TRAINER);
    }

    @Test
    void aFullReplicaNamesTheShardThatDoesNotFitAndKeepsTheOthers() {
        var scenario = Scenario.startIdle(createSpec(8, 2, "serving.copies=0"));

        fillUntilError(scenario, Role.REPLICA);
        scenario.trainRange(nextId, nextId + 4 * BATCH_SIZE);
        scenario.simulator.runFor(ofSeconds(70));

        SimulatedNode replica = scenario.cluster.getNode("replica-0");
        assertThat(replica.isReady()).isFalse();
        assertThat(replica.getAdmin().getStatus().getShardsList())
                .extracting(ShardStatus::getState)
                .containsExactlyInAnyOrder("serving", "serving", "serving", "loading");
        assertThat(listErrors(scenario, Role.REPLICA))
                .isNotEmpty()
                .allSatisfy(
                        error -> assertThat(error)
                                .matches(
                                        "Shard \\d does not fit: it needs about \\d{6} bytes.* = 1000000\\. Set serving.copies.*"));
        assertWithinLimit(scenario, Role.REPLICA);
    }

    @Test
    void replicasHoldOnlyTheCopiesThatFitAndSaySoUntilMoreJoin() {
        var scenario = Scenario.startIdle(createSpec(8, 2, "serving.copies=2"));
        List<SimulatedNode> replicas = scenario.cluster.listNodes(Role.REPLICA);
        List<Throwable> failures = scenario.collectScoringFailures(() -> replicas);

        while (getCapacityError(scenario).isEmpty()) {
            assertThat(nextId).isLessThan(MAX_BATCH_COUNT * BATCH_SIZE);
            sendNewIds(scenario);
        }
        scenario.simulator.runFor(ofSeconds(10));

        assertThat(getCapacityError(scenario))
                .matches("Only 1 of serving.copies = 2 copies fit.* 4 shards of about \\d{6} bytes.* 2000000 bytes.*");
        assertThat(replicas).allMatch(replica -> replica.getAdmin().getStatus().getShardsCount() == 2);

        scenario.cluster.addNode(Role.REPLICA);
        scenario.cluster.addNode(Role.REPLICA);
        for (int round = 0; round < 200; round++) {
            scenario.simulator.runFor(ofSeconds(1).dividedBy(10));
            assertWithinLimit(scenario, Role.REPLICA);
            assertThat(listErrors(scenario, Role.REPLICA)).isEmpty();
        }

        assertThat(getCapacityError(scenario)).isEmpty();
        assertThat(scenario.cluster.getView().getShard(0).getReplicasCount()).isEqualTo(2);
        assertThat(failures).isEmpty();
    }

    private static String getCapacityError(Scenario scenario) {
        return scenario.cluster.getNode("replica-0").getAdmin().getStatus().getCapacityError();
    }

    private static ClusterSpec createSpec(int trainerCount, int replicaCount, String copies) {
        return new ClusterSpec(2, trainerCount, replicaCount, ClusterSpec.DEFAULT.overrides())
                .withOverrides("table.max_memory=" + MAX_MEMORY_BYTES, copies);
    }

    /** Sends new IDs until a node of {@code role} reports an error. */
    private void fillUntilError(Scenario scenario, Role role) {
        while (listErrors(scenario, role).isEmpty()) {
            assertThat(nextId).isLessThan(MAX_BATCH_COUNT * BATCH_SIZE);
            sendNewIds(scenario);
        }
    }

    private Token sendNewIds(Scenario scenario) {
        nextId += BATCH_SIZE;
        Token token =
                scenario.sendBatch(LongStream.range(nextId - BATCH_SIZE, nextId).toArray());
        scenario.simulator.runFor(ofSeconds(1).dividedBy(10));
        return token;
    }

    private static List<String> listErrors(Scenario scenario, Role role) {
        return scenario.cluster.listNodes(role).stream()
                .filter(node -> node.getProcess().isAlive())
                .flatMap(node -> node.getAdmin().getStatus().getShardsList().stream())
                .map(ShardStatus::getError)
                .filter(error -> !error.isEmpty())
                .toList();
    }

    private static void assertWithinLimit(Scenario scenario, Role role) {
        assertThat(scenario.cluster.listNodes(role))
                .allSatisfy(node ->
                        assertThat(node.getAdmin().getStatus().getTableBytes()).isLessThan(MAX_MEMORY_BYTES));
    }
}
