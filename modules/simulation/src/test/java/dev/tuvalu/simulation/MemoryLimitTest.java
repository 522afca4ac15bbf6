package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.ShardStatus;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.core.proto.Role;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryLimitTest {
    private static final long MAX_MEMORY_BYTES = 1_000_000;
    private static final int BATCH_SIZE = 100;
    private static final int MAX_BATCH_COUNT = 1000;
    private static final long ACTIVE_ID = -1;

    private long nextId;

    @ParameterizedTest
    @CsvSource({"2, 4, 1", "8, 2, 0", "8, 3, 2"})
    void newRowsDisplaceIdleOnesWhileActiveRowsKeepTraining(int trainerCount, int replicaCount, int copies) {
        var scenario = Scenario.startIdle(createSpec(trainerCount, replicaCount, "serving.copies=" + copies));
        List<Throwable> failures = scenario.collectScoringFailures(() -> scenario.cluster.listNodes(Role.REPLICA));
        int roundCount = 40;

        for (int round = 0; round < roundCount; round++) {
            scenario.sendBatch(ACTIVE_ID);
            trainNewIds(scenario, 500);
            assertWithinLimit(scenario, Role.TRAINER);
            assertWithinLimit(scenario, Role.REPLICA);
        }

        SimulatedNode trainer = scenario.cluster.getNode("trainer-0");
        assertThat(scenario.readClip(trainer, ACTIVE_ID, Token.EMPTY).getEventCounts(0))
                .isEqualTo(roundCount);
        assertThat(scenario.readClip(trainer, 0, Token.EMPTY).getPresent(0)).isFalse();
        assertThat(scenario.readClip(trainer, nextId - 1, Token.EMPTY).getPresent(0))
                .isTrue();
        assertThat(failures).isEmpty();
        scenario.verifyConvergence();
        StatusResponse status = trainer.getAdmin().getStatus();
        assertThat(status.getRowCapacity()).isEqualTo(countOwnedRows(scenario));
        assertThat(status.getRowCapacityReason())
                .contains("table.max_memory = ", trainerCount == 2 ? "trainer" : "replica");
        assertThat(sumEvictedRows(scenario)).isEqualTo(4 * (nextId + 1) - status.getRowCapacity());
    }

    @Test
    void rowsExpireAtTheLimit() {
        var scenario = Scenario.startIdle(createSpec(2, 2, "feature_defaults.ttl=10s"));
        for (int round = 0; round < 20; round++) {
            trainNewIds(scenario, 500);
        }
        assertThat(countOwnedRows(scenario)).isGreaterThan(10_000);

        scenario.simulator.runFor(ofSeconds(11));

        assertThat(countOwnedRows(scenario)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void losingOrDrainingOneOfThreeTrainersJustBelowTheCapacityEvictsNothing(boolean drains) {
        var scenario = Scenario.startIdle(createSpec(3, 2, "cluster.shards=12").withOverrides("table.segments=1"));
        SimulatedNode lost = scenario.cluster.getNode("trainer-0");
        long maxRowCount = scenario.cluster.getView().getPlacement().getShardRowCapacity() - 50;
        while (streamStatuses(scenario, Role.TRAINER)
                .flatMap(status -> status.getShardsList().stream())
                .allMatch(shard -> shard.getRowCount() < maxRowCount)) {
            trainNewIds(scenario, 20);
        }

        if (drains) {
            scenario.cluster.runUntil(
                    "the trainer is drained", () -> lost.getAdmin().drainNode().getDrained(), Scenario.TIMEOUT);
        }
        lost.getProcess().crash();
        scenario.simulator.runFor(ofSeconds(10));
        trainNewIds(scenario, BATCH_SIZE);
        scenario.verifyConvergence();

        assertThat(countOwnedRows(scenario)).isEqualTo(4 * nextId);
        SimulatedNode survivor = scenario.cluster.getNode("trainer-1");
        assertThat(survivor.getAdmin().getStatus().getCapacityError()).contains("shards have no standby", "2 trainers");

        lost.getProcess().restart();
        scenario.verifyConvergence();

        assertThat(scenario.cluster.getView().getPlacement().getShardsList())
                .allMatch(shard -> shard.getStandbysCount() == 1);
        assertThat(survivor.getAdmin().getStatus().getCapacityError()).isEmpty();
        assertThat(countOwnedRows(scenario)).isEqualTo(4 * nextId);
    }

    @Test
    void standbysYieldToOwnersUntilOnlyTheOwnersFit() {
        var scenario = Scenario.startIdle(
                createSpec(6, 8, "cluster.shards=12").withOverrides("table.segments=1", "serving.copies=1"));
        fillToCapacity(scenario);
        long rowCount = countOwnedRows(scenario);

        scenario.cluster
                .listNodes(Role.TRAINER)
                .subList(3, 6)
                .forEach(trainer -> trainer.getProcess().crash());
        trainNewIds(scenario, BATCH_SIZE);
        scenario.verifyConvergence();
        scenario.cluster.listNodes(Role.TRAINER).subList(0, 3).forEach(trainer -> {
            trainer.getProcess().crash();
            trainer.getProcess().restart();
        });
        trainNewIds(scenario, BATCH_SIZE);

        scenario.verifyConvergence();
        assertThat(countOwnedRows(scenario)).isEqualTo(rowCount);
    }

    @ParameterizedTest
    @ValueSource(strings = {"restarted", "replaced", "removed"})
    void outageOfSeveralTrainersPausesTrainingInsteadOfEvicting(String resolution) {
        var scenario = Scenario.startIdle(
                createSpec(4, 8, "cluster.shards=12").withOverrides("table.segments=1", "serving.copies=1"));
        SimulatedNode survivor = scenario.cluster.getNode("trainer-0");
        long capacity = survivor.getAdmin().getStatus().getRowCapacity();
        List<SimulatedNode> lost = scenario.cluster.listNodes(Role.TRAINER).subList(1, 4);
        lost.forEach(node -> node.getProcess().crash());
        scenario.simulator.runFor(ofSeconds(10));

        while (4 * nextId < capacity * 8 / 10) {
            scenario.sendBatch(LongStream.range(nextId, nextId + BATCH_SIZE).toArray());
            nextId += BATCH_SIZE;
            scenario.simulator.runFor(ofMillis(200));
        }
        scenario.simulator.runFor(ofSeconds(30));

        assertThat(sumEvictedRows(scenario)).isZero();
        long pausedRowCount = countOwnedRows(scenario);
        assertThat(pausedRowCount).isBetween(capacity / 3, 4 * nextId - 1);
        assertWithinLimit(scenario, Role.TRAINER);
        assertThat(survivor.getAdmin().getVerdict().getReasonsList())
                .anyMatch(reason -> reason.getMessage().matches("Training is paused.*tuvalu remove.*"));

        for (SimulatedNode node : lost) {
            switch (resolution) {
                case "restarted" -> node.getProcess().restart();
                case "replaced" -> scenario.cluster.addNode(Role.TRAINER);
                default ->
                    scenario.cluster.runUntil(
                            "the trainer is removed",
                            () -> survivor.getAdmin().removeNode(node.getName()),
                            Scenario.TIMEOUT);
            }
        }
        scenario.verifyConvergence();

        assertThat(countOwnedRows(scenario))
                .isGreaterThanOrEqualTo(resolution.equals("removed") ? pausedRowCount : 4 * nextId);
        assertThat(survivor.getAdmin().getStatus().getCapacityError()).isEmpty();
        assertWithinLimit(scenario, Role.TRAINER);
    }

    @Test
    void drainedTrainersLeaveTheCapacitySoThatTrainingNeverPauses() {
        var scenario = Scenario.startIdle(
                createSpec(4, 8, "cluster.shards=12").withOverrides("table.segments=1", "serving.copies=1"));
        SimulatedNode survivor = scenario.cluster.getNode("trainer-0");
        long capacity = survivor.getAdmin().getStatus().getRowCapacity();
        List<SimulatedNode> drained = scenario.cluster.listNodes(Role.TRAINER).subList(1, 4);
        drained.forEach(node -> drainAndStop(scenario, node));

        while (4 * nextId < capacity) {
            trainNewIds(scenario, 500);
        }

        assertThat(countOwnedRows(scenario))
                .isEqualTo(survivor.getAdmin().getStatus().getRowCapacity())
                .isLessThan(capacity);
        assertWithinLimit(scenario, Role.TRAINER);
        assertThat(survivor.getAdmin().removeNode("trainer-1"))
                .as("the plan knows the drained trainer")
                .isFalse();
        scenario.cluster.runUntil(
                "the trainer is removed", () -> survivor.getAdmin().removeNode("trainer-1"), Scenario.TIMEOUT);
    }

    @Test
    void replacementOfATrainerOfAFullModelSurvivesTheLossOfAnother() {
        var scenario = Scenario.startIdle(
                createSpec(2, 8, "cluster.shards=12").withOverrides("table.segments=1", "serving.copies=1"));
        fillToCapacity(scenario);
        long rowCount = countOwnedRows(scenario);
        scenario.cluster.addNode(Role.TRAINER);
        scenario.awaitStableCluster();
        drainAndStop(scenario, scenario.cluster.getNode("trainer-1"));

        trainNewIds(scenario, 2000);
        scenario.cluster.getNode("trainer-0").getProcess().crash();
        trainNewIds(scenario, BATCH_SIZE);

        assertThat(countOwnedRows(scenario)).isEqualTo(rowCount);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rollingRestartAfterAScaleOutEvictsNothing(boolean drains) {
        var scenario = Scenario.startIdle(
                createSpec(2, 8, "cluster.shards=12").withOverrides("table.segments=1", "serving.copies=1"));
        fillToCapacity(scenario);
        scenario.cluster.addNode(Role.TRAINER);
        scenario.awaitStableCluster();
        long lostCount = 4 * nextId - countOwnedRows(scenario);
        trainNewIds(scenario, BATCH_SIZE);

        for (SimulatedNode trainer : scenario.cluster.listNodes(Role.TRAINER)) {
            if (drains) {
                drainAndStop(scenario, trainer);
            } else {
                trainer.requestStop();
            }
            scenario.cluster.runUntil(
                    "the trainer exits", () -> !trainer.getProcess().isAlive(), Scenario.TIMEOUT);
            trainNewIds(scenario, BATCH_SIZE);
            trainer.getProcess().restart();
            scenario.awaitStableCluster();
        }

        assertThat(countOwnedRows(scenario)).isEqualTo(4 * nextId - lostCount);
    }

    @Test
    void aTrainerThatCannotHoldEveryOwnerSaysSoAndLosesNothing() {
        var scenario = Scenario.startIdle(createSpec(8, 4, "serving.copies=1"));
        fillToCapacity(scenario);
        long rowCount = countOwnedRows(scenario);
        List<SimulatedNode> lostTrainers =
                scenario.cluster.listNodes(Role.TRAINER).subList(1, 8);

        lostTrainers.forEach(trainer -> trainer.getProcess().crash());
        scenario.simulator.runFor(ofSeconds(15));

        assertThat(listErrors(scenario, Role.TRAINER)).anyMatch(error -> error.contains("does not fit"));
        assertWithinLimit(scenario, Role.TRAINER);

        lostTrainers.forEach(trainer -> trainer.getProcess().restart());
        Token token = scenario.sendBatch(nextId - 1);
        scenario.cluster.runUntil(
                "every shard trains", () -> scenario.cluster.getHistory().isTrained(token), ofSeconds(10));
        scenario.verifyConvergence();
        assertThat(countOwnedRows(scenario)).isEqualTo(rowCount);
    }

    @Test
    void aReplicaThatIsTooSmallNamesTheShardThatDoesNotFitAndEvictsNothing() {
        var scenario = Scenario.startIdle(createSpec(8, 2, "serving.copies=0"));
        fillToCapacity(scenario);
        long rowCount = countOwnedRows(scenario);

        SimulatedNode replica = scenario.cluster.addNode(Role.REPLICA, "table.max_memory=750000");
        scenario.simulator.runFor(ofSeconds(70));

        assertThat(replica.isReady()).isFalse();
        assertThat(replica.getAdmin().getStatus().getShardsList())
                .extracting(ShardStatus::getState)
                .containsExactlyInAnyOrder("serving", "serving", "serving", "loading");
        assertThat(listErrors(scenario, Role.REPLICA))
                .isNotEmpty()
                .allMatch(error -> error.matches(
                        "Shard \\d does not fit: it needs about \\d{6} bytes.* = 750000\\. Set serving.copies.*"));
        assertThat(replica.getAdmin().getStatus().getTableBytes()).isLessThan(750_000);
        assertThat(countOwnedRows(scenario)).isEqualTo(rowCount);
    }

    @Test
    void replicasHoldOnlyTheCopiesThatFitAndSaySoUntilMoreJoin() {
        var scenario = Scenario.startIdle(createSpec(8, 4, "serving.copies=4").withOverrides("table.segments=1"));
        List<SimulatedNode> replicas = scenario.cluster.listNodes(Role.REPLICA);
        List<Throwable> failures = scenario.collectScoringFailures(() -> replicas);

        while (getCapacityError(scenario).isEmpty()) {
            assertThat(nextId).isLessThan(MAX_BATCH_COUNT * BATCH_SIZE);
            trainNewIds(scenario, BATCH_SIZE);
        }
        scenario.simulator.runFor(ofSeconds(10));

        assertThat(getCapacityError(scenario))
                .matches("Only 2 of serving.copies = 4 copies fit.* 4 shards of about \\d{6} bytes.* 4000000 bytes.*");
        assertThat(replicas).allMatch(replica -> replica.getAdmin().getStatus().getShardsCount() == 2);

        replicas.forEach(_ -> scenario.cluster.addNode(Role.REPLICA));
        for (int round = 0; round < 200; round++) {
            scenario.simulator.runFor(ofSeconds(1).dividedBy(10));
            assertWithinLimit(scenario, Role.REPLICA);
            assertThat(listErrors(scenario, Role.REPLICA)).isEmpty();
        }

        assertThat(getCapacityError(scenario)).isEmpty();
        assertThat(scenario.cluster.getView().getShard(0).getReplicasCount()).isEqualTo(4);
        assertThat(failures).isEmpty();
    }

    private static void drainAndStop(Scenario scenario, SimulatedNode node) {
        scenario.cluster.runUntil(
                "the drain finishes", () -> node.getAdmin().drainNode().getDrained(), Scenario.TIMEOUT);
        node.getProcess().crash();
        scenario.simulator.runFor(ofSeconds(5));
    }

    private static String getCapacityError(Scenario scenario) {
        return scenario.cluster.getNode("replica-0").getAdmin().getStatus().getCapacityError();
    }

    private static ClusterSpec createSpec(int trainerCount, int replicaCount, String override) {
        return new ClusterSpec(2, trainerCount, replicaCount, ClusterSpec.DEFAULT.overrides())
                .withOverrides("table.max_memory=" + MAX_MEMORY_BYTES, override);
    }

    /** Sends new IDs until every shard is at the row capacity. */
    private void fillToCapacity(Scenario scenario) {
        do {
            assertThat(nextId).isLessThan(MAX_BATCH_COUNT * BATCH_SIZE);
            trainNewIds(scenario, 500);
        } while (countOwnedRows(scenario)
                < scenario.cluster.getNode("trainer-0").getAdmin().getStatus().getRowCapacity());
    }

    private void trainNewIds(Scenario scenario, int idCount) {
        nextId += idCount;
        scenario.trainRange(nextId - idCount, nextId);
        scenario.simulator.runFor(ofSeconds(1).dividedBy(10));
    }

    private static long countOwnedRows(Scenario scenario) {
        return streamStatuses(scenario, Role.TRAINER)
                .flatMap(status -> status.getShardsList().stream())
                .filter(shard -> shard.getState().equals("owner"))
                .mapToLong(ShardStatus::getRowCount)
                .sum();
    }

    private static long sumEvictedRows(Scenario scenario) {
        return streamStatuses(scenario, Role.TRAINER)
                .mapToLong(StatusResponse::getEvictedRowCount)
                .sum();
    }

    private static Stream<StatusResponse> streamStatuses(Scenario scenario, Role role) {
        return scenario.cluster.listNodes(role).stream()
                .filter(node -> node.getProcess().isAlive())
                .map(node -> node.getAdmin().getStatus());
    }

    private static List<String> listErrors(Scenario scenario, Role role) {
        return streamStatuses(scenario, role)
                .flatMap(status -> status.getShardsList().stream())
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
