package dev.tuvalu.controller.placement;

import static dev.tuvalu.controller.placement.PlacementQueries.computeImbalance;
import static dev.tuvalu.controller.placement.PlacementQueries.listAssignedShards;
import static dev.tuvalu.controller.placement.PlacementQueries.listOwners;
import static dev.tuvalu.controller.placement.PlacementQueries.listTrainerCopies;
import static dev.tuvalu.controller.placement.PlacementQueries.listTrainers;
import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.ConfigFactory;
import dev.tuvalu.controller.ControllerSettings;
import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.controller.membership.LiveNode.Health;
import dev.tuvalu.controller.proto.HeartbeatRequest;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.NodeReport;
import dev.tuvalu.core.proto.PartitionAssignment;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.ShardAssignment;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class WriterPlacementTest {
    private final PlannerFixture fixture = new PlannerFixture(16, 16, 0);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 16, 40})
    void createsBalancedPlacementThatNeedsNoMove(int trainerCount) {
        Placement placement = createCluster(trainerCount);

        assertBalanced(placement);
        assertThat(placement.getShardsList())
                .allMatch(shard -> shard.getEpoch() == 1 && shard.getStandbysCount() == Math.min(1, trainerCount - 1));
    }

    @Test
    void assignsNothingWhileTheFirstNodesAreJoining() {
        fixture.addNode("trainer-0").uptime = Duration.ofMillis(1500);
        fixture.addNode("trainer-1").uptime = Duration.ofMillis(200);
        assertThat(listOwners(fixture.planOnce())).containsOnly(PlannerFixture.CONTROLLER);

        fixture.addNode("trainer-1").uptime = Duration.ofSeconds(1);
        assertThat(listOwners(fixture.planOnce())).containsOnly("trainer-0", "trainer-1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"fails", "restarts", "is slow"})
    void promotesLoadedStandbysOfOwnerThat(String fault) {
        Placement before = createCluster(8);
        switch (fault) {
            case "fails" -> fixture.nodes.remove("trainer-3");
            case "restarts" -> fixture.addNode("trainer-3").loadedShards = List.of();
            default -> fixture.addNode("trainer-3").health = Health.SLOW;
        }

        Placement after = fixture.planOnce();

        for (int shard = 0; shard < before.getShardsCount(); shard++) {
            ShardAssignment previous = before.getShards(shard);
            assertThat(after.getShards(shard).getOwner())
                    .isEqualTo(previous.getOwner().equals("trainer-3") ? previous.getStandbys(0) : previous.getOwner());
            assertThat(after.getShards(shard).getStandbysCount()).isEqualTo(1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 9, 15})
    void movesWorkerAndShardOfFailedTrainerToDifferentTrainers(int trainerIndex) {
        createCluster(16);
        fixture.nodes.remove("trainer-" + trainerIndex);

        Placement placement = fixture.planOnce();

        List<String> owners = listOwners(placement);
        List<String> workers = placement.getPartitionsList().stream()
                .map(PartitionAssignment::getWorker)
                .toList();
        assertThat(workers)
                .allMatch(name -> Collections.frequency(workers, name) + Collections.frequency(owners, name) <= 3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"times out", "stops", "is slow"})
    void movesNoCopyOfTrainerThat(String fault) {
        List<Integer> shards = listAssignedShards(createCluster(3), "trainer-0");
        switch (fault) {
            case "times out" ->
                fixture.reserved.add(fixture.nodes.remove("trainer-0").member.getName());
            case "stops" ->
                fixture.addNode("trainer-0").member.setDraining(true).setStopping(true);
            default -> fixture.addNode("trainer-0").health = Health.BLOCKED;
        }

        assertThat(fixture.converge()).isZero();
        assertThat(listOwners(fixture.getPlacement())).doesNotContain("trainer-0");
        assertThat(listAssignedShards(fixture.getPlacement(), "trainer-0")).isEqualTo(shards);
    }

    @Test
    void rebuildsTheCopiesOfTrainerThatStaysCutOff() {
        int copyCount = listAssignedShards(createCluster(3), "trainer-0").size();
        fixture.addNode("trainer-0").health = Health.CUT_OFF;

        assertThat(fixture.converge()).isEqualTo(copyCount);
    }

    @Test
    void cutOffTrainerKeepsItsCopyUntilTheNewOwnerWrites() {
        int shard = listAssignedShards(createCluster(3), "trainer-0").getFirst();
        fixture.addNode("trainer-0").health = Health.CUT_OFF;
        fixture.converge();
        ShardAssignment assignment = fixture.getPlacement().getShards(shard);
        assertThat(assignment.getStandbysList()).contains("trainer-0");

        var report = NodeReport.newBuilder().setReady(true).addLoadedShards(shard);
        report.addWritersBuilder().setIndex(shard).setActive(true);
        List<LiveNode> nodes = fixture.nodes.values().stream()
                .map(node -> new LiveNode(
                        HeartbeatRequest.newBuilder()
                                .setMember(node.member)
                                .setReport(report)
                                .build(),
                        node.uptime,
                        /* hasLaggedRecently= */ false,
                        /* hasRecentHeartbeat= */ true))
                .toList();
        nodes.forEach(node -> node.setHealth(fixture.addNode(node.getName()).health));
        Plan plan = new PlacementPlanner(ControllerSettings.fromConfig(ConfigFactory.load()), 16, 16)
                .computePlan(
                        fixture.getPlan(),
                        new PlacementPlanner.Observation(PlannerFixture.CONTROLLER, nodes, Set.of()));

        assertThat(listAssignedShards(plan.placement(), "trainer-0")).doesNotContain(shard);
    }

    @Test
    void returnsWorkOnlyToCurrentTrainer() {
        List<Integer> shards = listAssignedShards(createCluster(3), "trainer-0");
        PlannerFixture.Node trainer = fixture.addNode("trainer-0");
        trainer.health = Health.SLOW;
        fixture.converge();
        trainer.health = Health.HEALTHY;
        trainer.laggingShards = shards.subList(0, 1);
        fixture.converge();
        assertThat(new ClusterView(fixture.getPlacement()).isWriterOrWorker("trainer-0"))
                .isFalse();

        trainer.laggingShards = List.of();
        assertThat(fixture.converge()).isZero();
        assertBalanced(fixture.getPlacement());
    }

    @Test
    void slowOwnerKeepsShardWhoseStandbyLags() {
        ShardAssignment before = createCluster(3).getShards(0);
        fixture.addNode(before.getOwner()).health = Health.SLOW;
        fixture.addNode(before.getStandbys(0)).laggingShards = List.of(0);

        assertThat(fixture.planOnce().getShards(0)).isEqualTo(before);
    }

    @Test
    void leavesRestoringOwnerAlone() {
        fixture.addNodes("trainer", 2);
        Placement restoring = fixture.planOnce();
        fixture.addNode("trainer-2");

        assertThat(fixture.planOnce().getShardsList()).isEqualTo(restoring.getShardsList());
    }

    @Test
    void namesTheControllerAsOwnerWhileNoTrainerIsAlive() {
        createCluster(1);
        fixture.nodes.remove("trainer-0");

        Placement placement = fixture.planOnce();

        assertThat(listOwners(placement)).containsOnly(PlannerFixture.CONTROLLER);
        assertThat(placement.getPartitionsList())
                .allMatch(partition -> partition.getWorker().isEmpty());
    }

    @Test
    void movesOnlyTheFailedLeadersPartitions() {
        Placement before = createCluster(2);
        fixture.nodes.remove("ingest-1");

        Placement after = fixture.planOnce();

        for (int partition = 0; partition < before.getPartitionsCount(); partition++) {
            boolean isMoved = before.getPartitions(partition).getLeader().equals("ingest-1");
            assertThat(after.getPartitions(partition).getEpoch()).isEqualTo(isMoved ? 2 : 1);
            assertThat(after.getPartitions(partition).getLeader()).isNotEqualTo("ingest-1");
        }
    }

    @Test
    void givesWorkToNewNodesOnlyOnceTheyAreStable() {
        Placement before = createCluster(2);
        fixture.addNode("trainer-2").uptime = Duration.ofSeconds(2);
        fixture.addNode("ingest-9").uptime = Duration.ofSeconds(2);

        Placement after = fixture.planOnce();

        assertThat(after.getShardsList()).isEqualTo(before.getShardsList());
        assertThat(after.getPartitionsList()).isEqualTo(before.getPartitionsList());
    }

    @Test
    void movesOnlyTheNewTrainersCopiesAndKeepsTwoLoaded() {
        createCluster(7);
        fixture.addNode("trainer-7");

        assertThat(fixture.converge(this::assertLoadedOwnerAndStandby)).isEqualTo(2 * 16 / 8);
        assertBalanced(fixture.getPlacement());
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void interruptsOnlyTheShardsThatANewTrainerTakesOver(int trainerCount) {
        Placement before = createCluster(trainerCount);
        fixture.addNode("trainer-9");

        fixture.converge();

        assertThat(sumEpochs(fixture.getPlacement()) - sumEpochs(before))
                .isLessThanOrEqualTo(Math.ceilDiv(16, trainerCount + 1));
    }

    @Test
    void drainsTrainerAndKeepsTwoCopiesLoaded() {
        int copyCount = listAssignedShards(createCluster(5), "trainer-0").size();
        fixture.addNode("trainer-0").member.setDraining(true);

        assertThat(fixture.converge(this::assertLoadedOwnerAndStandby)).isEqualTo(copyCount);
        assertThat(listAssignedShards(fixture.getPlacement(), "trainer-0")).isEmpty();
        assertBalanced(fixture.getPlacement());
    }

    @Test
    void drainPromotesTheStandbyWhoseDiskWorks() {
        createCluster(3);
        int ownedCount = Collections.frequency(listOwners(fixture.getPlacement()), "trainer-1");
        fixture.addNode("trainer-1").isDiskFailing = true;
        fixture.addNode("trainer-0").member.setDraining(true);
        fixture.converge();

        assertThat(listAssignedShards(fixture.getPlacement(), "trainer-0")).isEmpty();
        assertThat(listOwners(fixture.getPlacement()))
                .filteredOn("trainer-1"::equals)
                .hasSize(ownedCount);
    }

    @Test
    void drainWaitsWhileTheDisksOfBothTrainersFail() {
        List<Integer> shards = listAssignedShards(createCluster(2), "trainer-0");
        fixture.addNode("trainer-0").isDiskFailing = true;
        fixture.addNode("trainer-1").isDiskFailing = true;
        fixture.addNode("trainer-0").member.setDraining(true);

        assertThat(listAssignedShards(fixture.planOnce(), "trainer-0")).isEqualTo(shards);

        fixture.addNode("trainer-1").isDiskFailing = false;
        assertThat(listAssignedShards(fixture.planOnce(), "trainer-0")).isEmpty();
    }

    @Test
    void drainDoesNotWaitForASlowTrainerToBecomeAStandby() {
        createCluster(3);
        fixture.addNode("trainer-2").health = Health.SLOW;
        fixture.addNode("trainer-0").member.setDraining(true);

        fixture.converge();

        assertThat(listAssignedShards(fixture.getPlacement(), "trainer-0")).isEmpty();
    }

    @Test
    void stopPromotesTheStandbyWhoseDiskWorks() {
        List<String> previousOwners = listOwners(createCluster(3));
        fixture.addNode("trainer-1").isDiskFailing = true;
        fixture.addNode("trainer-0").member.setDraining(true).setStopping(true);

        fixture.converge(() -> assertThat(Collections.frequency(listOwners(fixture.getPlacement()), "trainer-1"))
                .isLessThanOrEqualTo(Collections.frequency(previousOwners, "trainer-1")));

        assertThat(listOwners(fixture.getPlacement())).doesNotContain("trainer-0");
    }

    @Test
    void drainFinishesAlthoughTheStandbysLag() {
        fixture.addNode("trainer-1").laggingShards = listAssignedShards(createCluster(2), "trainer-1");
        fixture.addNode("trainer-0").member.setDraining(true);

        assertThat(listAssignedShards(fixture.planOnce(), "trainer-0")).isEmpty();
    }

    @Test
    void keepsTheWorkOfTheLastTrainerWhenItDrains() {
        createCluster(2);
        fixture.addNode("trainer-0").member.setDraining(true);
        fixture.converge();
        fixture.addNode("trainer-1").member.setDraining(true);
        fixture.converge();

        assertThat(listOwners(fixture.getPlacement())).containsOnly("trainer-1");
    }

    @Test
    void spreadsCopiesOverMachinesOnceThereAreTwo() {
        for (int index = 0; index < 3; index++) {
            fixture.addNode("trainer-" + index).member.setMachine("shared");
        }
        fixture.converge();
        fixture.addNode("trainer-3");
        fixture.converge(this::assertLoadedOwnerAndStandby);

        assertThat(fixture.getPlacement().getShardsList())
                .allSatisfy(shard -> assertThat(listTrainers(shard)).hasSize(2).contains("trainer-3"));
    }

    @Test
    void convergesToBalanceAfterRandomMembershipChanges() {
        for (int seed = 0; seed < 200; seed++) {
            var random = new Random(seed);
            var cluster = new PlannerFixture(1 + random.nextInt(32), 1 + random.nextInt(8), 0);
            cluster.addNode("trainer-permanent");
            for (int round = 0; round < 40; round++) {
                String name = "trainer-" + random.nextInt(8);
                switch (random.nextInt(6)) {
                    case 0 -> cluster.nodes.remove(name);
                    case 1 -> cluster.addNode(name).member.setDraining(true);
                    case 2 -> cluster.addNode(name).loadedShards = List.of();
                    case 3 -> cluster.addNode(name).member.setDraining(false);
                    default -> cluster.loadShards();
                }
                cluster.planOnce();
            }
            cluster.converge();

            Placement placement = cluster.getPlacement();
            assertThat(computeImbalance(placement, Role.TRAINER, listTrainerCopies(placement)))
                    .as("seed=%d", seed)
                    .isLessThanOrEqualTo(1);
            assertThat(computeImbalance(placement, Role.TRAINER, listOwners(placement)))
                    .as("seed=%d", seed)
                    .isLessThanOrEqualTo(2);
        }
    }

    private Placement createCluster(int trainerCount) {
        fixture.addNodes("trainer", trainerCount);
        fixture.addNodes("ingest", 3);
        assertThat(fixture.converge()).isEqualTo(17 * Math.min(2, trainerCount));
        return fixture.getPlacement();
    }

    private void assertLoadedOwnerAndStandby() {
        assertThat(fixture.getPlacement().getShardsList())
                .allSatisfy(shard -> assertThat(shard.getLoadedList())
                        .hasSizeGreaterThanOrEqualTo(2)
                        .contains(shard.getOwner()));
    }

    private static long sumEpochs(Placement placement) {
        return placement.getShardsList().stream()
                .mapToLong(ShardAssignment::getEpoch)
                .sum();
    }

    private static void assertBalanced(Placement placement) {
        List<PartitionAssignment> partitions = placement.getPartitionsList();
        List<String> leaders =
                partitions.stream().map(PartitionAssignment::getLeader).toList();
        List<String> workers =
                partitions.stream().map(PartitionAssignment::getWorker).toList();
        assertThat(List.of(
                        computeImbalance(placement, Role.TRAINER, listOwners(placement)),
                        computeImbalance(placement, Role.TRAINER, listTrainerCopies(placement)),
                        computeImbalance(placement, Role.TRAINER, workers),
                        computeImbalance(placement, Role.INGEST, leaders)))
                .allMatch(imbalance -> imbalance <= 1);
    }
}
