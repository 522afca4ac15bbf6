package dev.tuvalu.controller.placement;

import static dev.tuvalu.controller.placement.PlacementQueries.listAssignedShards;
import static dev.tuvalu.controller.placement.PlacementQueries.listSparseShards;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.controller.proto.StoredAssignment;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.ShardAssignment;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReplicaPlacementTest {
    private static final int SHARD_COUNT = 24;

    @Test
    void givesEveryShardAndItsOwnGroupToEachReplicaByDefault() {
        PlannerFixture fixture = createCluster(0, 4);
        fixture.nodes.remove("replica-1");
        fixture.converge();
        fixture.addNode("replica-7");
        fixture.addNode("replica-8");
        fixture.converge();

        assertThat(fixture.getPlacement().getShardsList()).allMatch(shard -> shard.getLoadedCount() == 5);
        assertThat(new ClusterView(fixture.getPlacement()).listMembers(Role.REPLICA))
                .extracting(Member::getServingGroup)
                .containsExactly(0, 2, 3, 1, 4);
    }

    @Test
    void spreadsScorersOverTheGroupsWithoutMovingAShardOrLimitingTheRows() {
        PlannerFixture fixture = createCluster(2, 6);
        Plan before = fixture.getPlan();
        List<Integer> activeRowLimits = List.of(300, 200, 0);
        for (int index = 0; index < activeRowLimits.size(); index++) {
            PlannerFixture.Node scorer = fixture.addNode("replica-9" + index);
            scorer.member.setScorer(true).setActiveRowLimit(activeRowLimits.get(index));
            scorer.maxTableBytes = 1;
        }
        fixture.converge();

        Placement placement = fixture.getPlacement();
        assertThat(fixture.getPlan().assignments()).isEqualTo(before.assignments());
        assertThat(fixture.getPlan().nodeMemories()).isEqualTo(before.nodeMemories());
        assertThat(placement.getActiveRowLimit()).isEqualTo(200);
        assertThat(placement.getShards(0).getReplicasList()).hasSize(4).endsWith("replica-90", "replica-91");
        assertThat(placement.getShards(SHARD_COUNT).getReplicasList()).contains("replica-92");
        assertThat(placement.getMembersList())
                .filteredOn(Member::getScorer)
                .extracting(Member::getServingGroup)
                .containsExactly(0, 1, 0);
    }

    @Test
    void stopsOfferingDrainingFullReplicaOnceAnotherIsLoaded() {
        PlannerFixture fixture = createCluster(0, 1);
        fixture.addNode("replica-0").member.setDraining(true);
        fixture.addNode("replica-1");
        assertThat(fixture.planOnce().getShards(0).getLoadedList()).containsExactly("replica-0");

        fixture.converge();
        assertThat(fixture.getPlacement().getShards(0).getLoadedList()).containsExactly("replica-1");
        assertThat(fixture.getPlacement().getShards(0).getReplicasList()).contains("replica-0");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void drainingReplicaKeepsOnlyTheLastCurrentCopy(int servingCopies) {
        PlannerFixture fixture = createCluster(servingCopies, 2);
        fixture.addNode("replica-0").laggingShards = List.of(1);
        fixture.addNode("replica-1").laggingShards = List.of(0, 1);
        fixture.addNode("replica-0").member.setDraining(true);
        fixture.converge();

        assertThat(fixture.getPlacement().getShards(0).getLoadedList()).contains("replica-0");
        assertThat(fixture.getPlacement().getShardsList().subList(1, SHARD_COUNT + 1))
                .noneMatch(shard -> shard.getLoadedList().contains("replica-0"));

        fixture.addNode("replica-1").laggingShards = List.of();
        assertThat(new ClusterView(fixture.planOnce()).hasWork("replica-0")).isFalse();
    }

    @Test
    void dividesShardsEvenlyWithinGroupsOfEqualSize() {
        PlannerFixture fixture = createCluster(3, 12);

        assertOneCopyPerGroup(fixture, 3);
        assertThat(fixture.getPlan().assignments())
                .allMatch(assignment -> assignment.getShardsCount() == SHARD_COUNT / 4);
        assertThat(fixture.getPlacement().getShards(SHARD_COUNT).getReplicasCount())
                .isEqualTo(12);
    }

    @Test
    void keepsSpareReplicasInGroupsWithTheDenseShard() {
        PlannerFixture fixture = createCluster(2, 60);

        assertOneCopyPerGroup(fixture, 2);
        assertThat(fixture.getPlan().assignments())
                .hasSize(60)
                .allMatch(assignment -> assignment.getShardsCount() <= 1);
    }

    @Test
    void movesOnlyTheNewReplicasAssignmentAndKeepsEveryCopyLoaded() {
        PlannerFixture fixture = createCluster(2, 6);
        fixture.addNode("replica-6");

        assertThat(fixture.converge(() -> assertLoadedCopies(fixture, 2))).isEqualTo(SHARD_COUNT / 4 + 1);
        assertOneCopyPerGroup(fixture, 2);
    }

    @Test
    void movesOnlyTheDrainingReplicasAssignmentAndKeepsEveryCopyLoaded() {
        PlannerFixture fixture = createCluster(2, 8);
        fixture.addNode("replica-2").member.setDraining(true);

        assertThat(fixture.converge(() -> assertLoadedCopies(fixture, 2))).isEqualTo(SHARD_COUNT / 4);
        assertThat(listAssignedShards(fixture.getPlacement(), "replica-2")).containsExactly(SHARD_COUNT);
    }

    @Test
    void refillsGroupWhoseLastMemberDrains() {
        PlannerFixture fixture = createCluster(2, 3);
        fixture.addNode("replica-1").member.setDraining(true);
        fixture.converge(() -> assertLoadedCopies(fixture, 2));

        assertOneCopyPerGroup(fixture, 2);
    }

    @Test
    void movesNothingWhenReplicaRestartsWithinTheGrace() {
        PlannerFixture fixture = createCluster(2, 6);
        Placement before = fixture.getPlacement();
        fixture.nodes.remove("replica-2");
        fixture.reserved.add("replica-2");
        assertThat(fixture.converge()).isZero();
        assertThat(listAssignedShards(fixture.getPlacement(), "replica-2")).isEmpty();

        fixture.addNode("replica-2");
        fixture.converge();
        assertThat(fixture.getPlacement()).isEqualTo(before);
    }

    @Test
    void reassignsAssignmentAfterTheGrace() {
        PlannerFixture fixture = createCluster(2, 6);
        fixture.nodes.remove("replica-2");

        assertThat(fixture.converge()).isEqualTo(SHARD_COUNT / 3);
        assertOneCopyPerGroup(fixture, 2);
    }

    @Test
    void keepsCopiesOnDifferentMachinesAfterRandomMembershipChanges() {
        for (int seed = 0; seed < 100; seed++) {
            var random = new Random(seed);
            int copies = 1 + random.nextInt(3);
            PlannerFixture fixture = createCluster(copies, copies);
            for (int round = 0; round < 60; round++) {
                int number = 10 + random.nextInt(12);
                String name = "replica-" + number;
                switch (random.nextInt(5)) {
                    case 0 -> fixture.nodes.remove(name);
                    case 1 -> fixture.loadShards();
                    default ->
                        fixture.addNode(name)
                                .member
                                .setMachine("machine-" + number / 2)
                                .setDraining(random.nextInt(4) == 0);
                }
                fixture.planOnce();
            }
            fixture.converge();

            assertOneCopyPerGroup(fixture, copies);
            fixture.getPlan().assignments().stream()
                    .collect(Collectors.groupingBy(
                            StoredAssignment::getServingGroup,
                            Collectors.summarizingInt(StoredAssignment::getShardsCount)))
                    .values()
                    .forEach(counts ->
                            assertThat(counts.getMax() - counts.getMin()).isLessThanOrEqualTo(1));
        }
    }

    private static PlannerFixture createCluster(int copies, int replicaCount) {
        var fixture = new PlannerFixture(SHARD_COUNT, 1, copies);
        fixture.addNodes("replica", replicaCount);
        fixture.converge();
        return fixture;
    }

    private static void assertLoadedCopies(PlannerFixture fixture, int copies) {
        assertThat(fixture.getPlacement().getShardsList()).allMatch(shard -> shard.getLoadedCount() >= copies);
    }

    private static void assertOneCopyPerGroup(PlannerFixture fixture, int copies) {
        var view = new ClusterView(fixture.getPlacement());
        for (ShardAssignment shard : listSparseShards(fixture.getPlacement())) {
            List<Member> holders =
                    shard.getReplicasList().stream().map(view::findMember).toList();
            assertThat(holders).hasSize(copies).noneMatch(Member::getDraining);
            assertThat(holders).extracting(Member::getServingGroup).doesNotHaveDuplicates();
            assertThat(holders).extracting(Member::getMachine).doesNotHaveDuplicates();
        }
    }
}
