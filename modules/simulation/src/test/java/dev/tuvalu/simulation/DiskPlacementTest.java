package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.tuvalu.api.Token;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.ShardAssignment;
import dev.tuvalu.simulation.SimulatedDisk.Damage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The placement of copies on nodes whose disks are absent, full or small. */
class DiskPlacementTest {
    private static final int BATCH_SIZE = 100;
    private static final ClusterSpec TWO_TRAINERS = new ClusterSpec(2, 2, 3, ClusterSpec.DEFAULT.overrides())
            .withDormantRows()
            .withOverrides("checkpoint.interval=2s");

    @Test
    void restartedTrainerReplacesAnOwnerThatRestoresWithoutADisk() {
        verifyFailoverDuringRestore(/* hasDisk= */ false);
    }

    @Test
    void restartedTrainerReplacesAnOwnerThatRestoresOnAFullDisk() {
        verifyFailoverDuringRestore(/* hasDisk= */ true);
    }

    @Test
    void ownerWithAFullDiskLosesItsShardsUnderLightTraffic() {
        var scenario = Scenario.startIdle(TWO_TRAINERS);
        trainIds(scenario, 0, 1200);
        scenario.simulator.runFor(ofSeconds(6));
        SimulatedNode faulty = scenario.cluster.getNode("trainer-1");
        faulty.getDisk().getFiles().setFull(true);
        for (long id = 1200;
                faulty.getAdmin().getStatus().getShardsList().stream()
                        .allMatch(shard -> shard.getError().isEmpty());
                id++) {
            assertThat(id).isLessThan(2400);
            scenario.trainRange(id, id + 1);
        }

        scenario.simulator.runFor(ofSeconds(9));
        assertThat(listSparseOwners(scenario)).contains("trainer-1");
        scenario.simulator.runFor(ofSeconds(3));
        assertThat(listSparseOwners(scenario)).containsOnly("trainer-0");

        faulty.getDisk().getFiles().setFull(false);
        scenario.verifyConvergence();
    }

    private static void verifyFailoverDuringRestore(boolean hasDisk) {
        var scenario = Scenario.startIdle(TWO_TRAINERS);
        trainIds(scenario, 0, 1200);
        scenario.simulator.runFor(ofSeconds(6));
        SimulatedNode faulty = scenario.cluster.getNode("trainer-1");
        faulty.getDisk().damageFiles(Damage.ERASE, scenario.simulator.getRandom());
        faulty.getDisk().getFiles().setFull(hasDisk);
        faulty.restartWithOverrides(hasDisk ? "" : "table.max_disk=0");
        scenario.simulator.runFor(ofSeconds(20));

        restartTrainer(scenario, "trainer-0");

        trainIds(scenario, 0, BATCH_SIZE);
        assertThat(listSparseOwners(scenario)).containsOnly("trainer-0");
        faulty.getDisk().getFiles().setFull(false);
        faulty.restartWithOverrides("");
        scenario.verifyConvergence();
    }

    @Test
    void restartedTrainerReplacesAnOwnerThatReplaysOnAStuckDisk() {
        verifyFailoverDuringReplay(/* isFull= */ false);
    }

    @Test
    void restartedTrainerReplacesAnOwnerThatReplaysOnAFullDisk() {
        verifyFailoverDuringReplay(/* isFull= */ true);
    }

    private static void verifyFailoverDuringReplay(boolean isFull) {
        var scenario = Scenario.startIdle(TWO_TRAINERS.withOverrides("checkpoint.interval=1h"));
        trainIds(scenario, 0, 1200);
        SimulatedDisk disk = scenario.cluster.getNode("trainer-1").getDisk();
        disk.getFiles().setFull(isFull);
        disk.setMaxDelay(isFull ? SimulatedDisk.NORMAL_DELAY : ofSeconds(100_000));
        trainIds(scenario, 1200, 3000);
        scenario.simulator.runFor(ofSeconds(30));

        restartTrainer(scenario, "trainer-0");

        trainIds(scenario, 3000, 3500);
        assertThat(listSparseOwners(scenario)).containsOnly("trainer-0");
    }

    @Test
    void trainingContinuesAfterTheLossOfTheOnlyTrainerWithADisk() {
        var scenario = Scenario.startIdle(TWO_TRAINERS);
        scenario.cluster.getHistory().allowUnusedDisks();
        scenario.cluster.getNode("trainer-1").restartWithOverrides("table.max_disk=0");
        scenario.awaitStableCluster();
        trainIds(scenario, 0, 3000);

        scenario.cluster.getNode("trainer-0").getProcess().crash();

        trainIds(scenario, 0, BATCH_SIZE);
        assertThat(listSparseOwners(scenario)).containsOnly("trainer-1");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void scoringContinuesAfterTheLossOfTheOnlyReplicaWithADisk(int servingCopies) {
        var scenario =
                Scenario.startIdle(TWO_TRAINERS.withReplicas(2).withOverrides("serving.copies=" + servingCopies));
        SimulatedNode survivor = scenario.cluster.getNode("replica-1");
        survivor.restartWithOverrides("table.max_disk=0");
        scenario.awaitStableCluster();
        trainIds(scenario, 0, 3000);
        scenario.cluster.runUntil(
                "the shards are handed over",
                () -> survivor.getAdmin().getStatus().getShardsCount() == 0,
                Scenario.TIMEOUT);

        scenario.cluster.getNode("replica-0").getProcess().crash();
        Token token = scenario.sendBatch(3000);
        scenario.simulator.runFor(ofSeconds(4));

        for (int round = 0; round < 10; round++) {
            assertThat(survivor.isReady()).isTrue();
            assertThatNoException().isThrownBy(() -> scenario.readEveryShard(survivor, false));
            assertThat(scenario.readClip(survivor, 1, token).getPresent(0)).isTrue();
            assertThat(scenario.readClip(survivor, 3000, token).getPresent(0)).isTrue();
            scenario.simulator.runFor(ofSeconds(5));
        }
    }

    /** With an {@code endId} of 1300, the backlog of the full disk is still below its limit when the drain starts. */
    @ParameterizedTest
    @CsvSource({
        "trainer,0,1300",
        "trainer,0,3000",
        "replica,0,1300",
        "replica,0,3000",
        "replica,2,1300",
        "replica,2,3000"
    })
    void drainWaitsWhileTheDiskOfTheOnlySuccessorIsFull(String role, int servingCopies, int endId) {
        var scenario =
                Scenario.startIdle(TWO_TRAINERS.withReplicas(2).withOverrides("serving.copies=" + servingCopies));
        trainIds(scenario, 0, 1200);
        SimulatedDisk disk = scenario.cluster.getNode(role + "-1").getDisk();
        disk.getFiles().setFull(true);
        trainIds(scenario, 1200, endId);
        scenario.simulator.runFor(ofSeconds(40));
        SimulatedNode draining = scenario.cluster.getNode(role + "-0");

        var _ = draining.getAdmin().drainNode();
        scenario.simulator.runFor(ofSeconds(60));

        assertThat(draining.getAdmin().drainNode().getDrained()).isFalse();
        assertThat(draining.getAdmin().getVerdict().getReasonsList())
                .anyMatch(reason -> reason.getCause().equals("drain_blocked"));
        trainIds(scenario, endId, 3500);
        scenario.simulator.runFor(ofSeconds(40));
        assertThatNoException().isThrownBy(() -> scenario.readEveryShard(scenario.cluster.getNode("replica-1"), false));

        disk.getFiles().setFull(false);
        scenario.cluster.runUntil(
                "the drain finishes", () -> draining.getAdmin().drainNode().getDrained(), Scenario.TIMEOUT);
        trainIds(scenario, 3500, 3600);
    }

    @ParameterizedTest
    @EnumSource(names = {"TRAINER", "REPLICA"})
    void drainIsReportedAsBlockedWhileItsSuccessorLoadsOnAHungDisk(Role role) {
        var scenario = Scenario.startIdle(TWO_TRAINERS.withReplicas(2).withOverrides("serving.copies=2"));
        trainIds(scenario, 0, 1200);
        var admin = scenario.cluster.listNodes(role).getFirst().getAdmin();
        SimulatedNode successor = scenario.cluster.addNode(role);
        successor.getDisk().setMaxDelay(ofSeconds(1_000_000));
        scenario.simulator.runFor(ofSeconds(3));

        var _ = admin.drainNode();
        scenario.simulator.runFor(ofSeconds(30));

        assertThat(admin.getVerdict().getReasonsList())
                .anyMatch(reason -> reason.getCause().equals("drain_blocked"))
                .anyMatch(reason -> reason.getCause().equals("table_memory_exhausted")
                        && reason.getMessage().matches(".*completed no file.*" + successor.getName() + ".*"));
    }

    @Test
    void drainFinishesWhileWritesOnlyWaitForTheDeletionOfReplacedFiles() {
        var scenario = Scenario.startIdle(TWO_TRAINERS
                .withReplicas(1)
                .withOverrides("table.segments=8", "table.max_memory=220KiB", "table.max_disk=1300KiB"));
        fillRowCapacity(scenario);
        var admin = scenario.cluster.getNode("trainer-1").getAdmin();

        boolean isDrained = false;
        for (long second = 0; second < 80 && !isDrained; second++) {
            long firstId = 1_000_000 + second * BATCH_SIZE;
            trainIds(scenario, firstId, firstId + BATCH_SIZE);
            scenario.simulator.runFor(ofSeconds(1));
            isDrained = second >= 40 && admin.drainNode().getDrained();
        }

        assertThat(isDrained).isTrue();
    }

    @Test
    void onlyHolderGivesUpItsShardsWhileItsDiskIsFull() {
        var scenario = Scenario.startIdle(TWO_TRAINERS.withReplicas(2).withOverrides("serving.copies=1"));
        trainIds(scenario, 0, 1200);
        SimulatedNode holder = scenario.cluster.getNode("replica-1");
        holder.getDisk().getFiles().setFull(true);

        trainIds(scenario, 1200, 3000);
        assertEveryReplicaReadsEveryShard(scenario);
        trainIds(scenario, 3000, 3500);
        assertEveryReplicaReadsEveryShard(scenario);

        holder.getDisk().getFiles().setFull(false);
        scenario.cluster.runUntil("the holder has rows again", () -> Scenario.countRows(holder) > 0, Scenario.TIMEOUT);
    }

    @Test
    void stoppingOwnerKeepsItsShardsUntilATrainerWithAWorkingDiskHasLoadedThem() {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT.withDormantRows());
        trainIds(scenario, 0, 1200);
        ShardAssignment shard = scenario.cluster.getView().getShard(0);
        scenario.cluster.getNode(shard.getStandbys(0)).getDisk().getFiles().setFull(true);
        trainIds(scenario, 1200, 3000);
        scenario.simulator.runFor(ofSeconds(3));

        scenario.cluster.getNode(shard.getOwner()).requestStop();
        scenario.cluster.runUntil(
                "the shard has another owner",
                () -> !scenario.cluster.getView().getShard(0).getOwner().equals(shard.getOwner()),
                Scenario.TIMEOUT);

        ShardAssignment moved = scenario.cluster.getView().getShard(0);
        assertThat(moved.getOwner()).isNotEqualTo(shard.getStandbys(0)).isIn(moved.getLoadedList());
        trainIds(scenario, 3000, 3500);
    }

    @Test
    void rowsSurviveAFailureAlthoughMostNodesHaveNoDisk() {
        var scenario = Scenario.startIdle(new ClusterSpec(2, 5, 5, ClusterSpec.DEFAULT.overrides()).withDormantRows());
        for (String role : List.of("trainer-", "replica-")) {
            for (int index = 0; index < 3; index++) {
                scenario.cluster.getNode(role + index).restartWithOverrides("table.max_disk=0");
                scenario.awaitStableCluster();
            }
        }
        trainIds(scenario, 0, 3000);
        assertEveryReplicaReadsEveryShard(scenario);

        scenario.cluster.getNode("trainer-3").getProcess().crash();
        trainIds(scenario, 3000, 3500);

        assertThat(listSparseOwners(scenario)).containsOnly("trainer-4");
        // The last step is committed, but may still be in transit to the replica.
        scenario.simulator.runFor(ofMillis(20));
        assertThat(Scenario.countRows(scenario.cluster.getNode("replica-4"))).isEqualTo(4 * 3500);
        assertEveryReplicaReadsEveryShard(scenario);
    }

    /** Until those checkpoints, a real node refuses the limit at its start, which is not simulated. */
    @Test
    void modelThatHasShrunkIntoMemoryLoadsWithoutDisksAfterTwoCheckpoints() {
        var scenario = Scenario.startIdle(TWO_TRAINERS.withOverrides("feature_defaults.ttl=20s"));
        trainIds(scenario, 0, 1200);
        scenario.cluster.runUntil(
                "no dormant rows",
                () -> scenario.cluster.listNodes(Role.TRAINER).stream()
                        .flatMap(node -> node.getAdmin().getStatus().getShardsList().stream())
                        .allMatch(shard -> shard.getDormantRowCount() == 0),
                ofSeconds(30));
        scenario.simulator.runFor(ofSeconds(4));

        scenario.cluster.listNodes(Role.TRAINER).forEach(node -> node.restartWithOverrides("table.max_disk=0"));

        scenario.trainRange(0, 10);
    }

    @Test
    void diskWithFourFilesHasSpaceToRewriteOneAtTheRowCapacity() {
        var scenario = Scenario.startIdle(TWO_TRAINERS.withOverrides("table.max_disk=1MiB"));

        trainIds(scenario, 0, 7000);
    }

    @Test
    void diskWithFourFilesHasNoFailedWriteAtTheRowCapacity() {
        var scenario = Scenario.startIdle(TWO_TRAINERS.withOverrides("table.max_disk=1MiB"));

        for (long id = 0; id < 7000; id += BATCH_SIZE) {
            scenario.trainRange(id, id + BATCH_SIZE);

            assertThat(scenario.cluster.listNodes(Role.TRAINER))
                    .extracting(node -> node.getAdmin().getStatus().toString())
                    .noneMatch(status -> status.contains("Cannot write the dormant rows"));
        }
    }

    @Test
    void servingGroupsYieldTheDiskToOneCompleteCopy() {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT
                .withReplicas(4)
                .withOverrides("table.segments=4", "table.max_memory=1MiB", "table.max_disk=4MiB")
                .withOverrides("serving.copies=4"));
        restartWithOverrides(scenario, Role.REPLICA, "table.max_disk=512KiB");

        fillRowCapacity(scenario);

        assertEveryReplicaReadsEveryShard(scenario);
        assertThat(scenario.cluster.getView().getPlacement().getCapacityError()).contains("table.max_disk");
    }

    @Test
    void replicaWithoutADiskGivesUpItsShardsOnceRowsAreDormant() {
        var scenario = Scenario.startIdle(TWO_TRAINERS.withOverrides("serving.copies=1"));
        scenario.cluster.getNode("replica-0").restartWithOverrides("table.max_disk=0");
        scenario.awaitStableCluster();
        assertThat(scenario.cluster.getView().getPlacement().getShardsList().subList(0, 2))
                .anyMatch(shard -> shard.getReplicasList().contains("replica-0"));

        trainIds(scenario, 0, 3000);

        assertEveryReplicaReadsEveryShard(scenario);
    }

    private static void assertEveryReplicaReadsEveryShard(Scenario scenario) {
        Token token = scenario.sendBatch(0);
        scenario.simulator.runFor(ofSeconds(40));
        assertThat(scenario.cluster.listNodes(Role.REPLICA)).allSatisfy(replica -> {
            assertThat(replica.isReady()).as("%s is ready", replica).isTrue();
            assertThatNoException().isThrownBy(() -> scenario.readEveryShard(replica, false));
            assertThat(scenario.readClip(replica, 0, token).getTokenReflected()).isTrue();
        });
    }

    /** Each ID creates four rows. */
    private static void fillRowCapacity(Scenario scenario) {
        var placement = scenario.cluster.getView().getPlacement();
        assertThat(placement.getShardMemoryCapacity()).isPositive();
        long idCount = placement.getShardRowCapacity() * (placement.getShardsCount() - 1) / 4;
        trainIds(scenario, 0, idCount * 95 / 100);
    }

    private static void trainIds(Scenario scenario, long firstId, long endId) {
        for (long id = firstId; id < endId; id += BATCH_SIZE) {
            scenario.trainRange(id, id + BATCH_SIZE);
        }
    }

    private static void restartWithOverrides(Scenario scenario, Role role, String overrides) {
        scenario.cluster.listNodes(role).forEach(node -> node.restartWithOverrides(overrides));
        scenario.awaitStableCluster();
    }

    private static void restartTrainer(Scenario scenario, String name) {
        SimulatedNode trainer = scenario.cluster.getNode(name);
        trainer.requestStop();
        scenario.cluster.runUntil(
                "the trainer exits", () -> !trainer.getProcess().isAlive(), Scenario.TIMEOUT);
        scenario.simulator.runFor(ofSeconds(3));
        trainer.getProcess().restart();
    }

    private static List<String> listSparseOwners(Scenario scenario) {
        List<ShardAssignment> shards = scenario.cluster.getView().getPlacement().getShardsList();
        return shards.stream()
                .limit(shards.size() - 1)
                .map(ShardAssignment::getOwner)
                .toList();
    }
}
