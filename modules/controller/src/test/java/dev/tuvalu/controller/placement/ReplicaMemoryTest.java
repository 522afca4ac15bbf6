package dev.tuvalu.controller.placement;

import static dev.tuvalu.controller.placement.PlacementQueries.listAssignedShards;
import static dev.tuvalu.controller.placement.PlacementQueries.listSparseShards;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.tuvalu.core.proto.ShardAssignment;
import java.util.HashSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class ReplicaMemoryTest {
    private static final int SHARD_COUNT = 16;
    private static final long SHARD_BYTES = 1000;

    /** Three shards fit within both 80% and 90% of this. */
    private static final long MAX_TABLE_BYTES = 4000;

    private final PlannerFixture fixture = new PlannerFixture(SHARD_COUNT, 1, 2);

    @Test
    void addsGroupsOnlyAsTheirMemoryJoins() {
        addReplicas(fixture, 16);
        fixture.setServingCopies(5);
        convergeWithinMemory(fixture);

        assertCopies(fixture, 2);
        assertThat(fixture.getPlacement().getCapacityError())
                .contains("Only 2 of serving.copies = 5", "16 shards of about 1000 bytes", "64000 bytes", "48 shards");

        for (int replicaCount = 17; replicaCount <= 30; replicaCount++) {
            addReplicas(fixture, replicaCount);
            assertCopies(fixture, replicaCount / 6);
        }
        assertThat(fixture.getPlacement().getCapacityError()).isEmpty();
    }

    @Test
    void loadsWhatFitsAndReportsTheSizesWhenOneCopyDoesNotFit() {
        addReplicas(fixture, 5);

        assertThat(listSparseShards(fixture.getPlacement()))
                .filteredOn(shard -> shard.getReplicasCount() > 0)
                .hasSize(15);
        assertThat(fixture.getPlacement().getCapacityError()).contains("does not fit", "capacity for 15 shards");
    }

    @Test
    void keepsTheLastCopyOnADrainingReplicaWhenNoOtherHasFreeCapacity() {
        addReplicas(fixture, 6);
        fixture.addNode("replica-0").member.setDraining(true);
        convergeWithinMemory(fixture);

        assertCopies(fixture, 1);
        assertThat(listAssignedShards(fixture.getPlacement(), "replica-0")).hasSize(2);
    }

    @Test
    void givesUpAGroupWhenTheModelGrows() {
        addReplicas(fixture, 12);
        fixture.shardBytes = 1300;
        fixture.converge(() -> assertEveryShardLoaded(fixture));

        assertCopies(fixture, 1);
        assertThat(fixture.getPlan().assignments()).allMatch(assignment -> assignment.getShardsCount() <= 2);
    }

    @Test
    void keepsTheGroupsWhileNoNodeReportsASize() {
        fixture.setServingCopies(5);
        addReplicas(fixture, 12);
        Plan before = fixture.getPlan();
        fixture.shardBytes = 0;
        fixture.converge();

        assertThat(fixture.getPlan()).isEqualTo(before);
    }

    @Test
    void staysWithinUnequalLimitsAndKeepsEveryShardLoadedDuringRandomChanges() {
        for (int seed = 0; seed < 100; seed++) {
            var random = new Random(seed);
            var cluster = new PlannerFixture(SHARD_COUNT, 1, 1);
            addReplicas(cluster, 6);
            for (int round = 0; round < 60; round++) {
                switch (random.nextInt(5)) {
                    case 0 -> cluster.setServingCopies(1 + random.nextInt(5));
                    case 1 -> cluster.loadShards();
                    case 2 ->
                        cluster.nodes
                                .getOrDefault("replica-" + random.nextInt(6, 60), new PlannerFixture.Node("replica-0"))
                                .member
                                .setDraining(true);
                    default ->
                        cluster.addNode("replica-" + cluster.nodes.size()).maxTableBytes = random.nextInt(500, 8000);
                }
                cluster.planOnce();
                assertWithinMemory(cluster);
                assertEveryShardLoaded(cluster);
            }
            cluster.converge(() -> {
                assertWithinMemory(cluster);
                assertEveryShardLoaded(cluster);
            });

            assertThat(cluster.getPlan().assignments())
                    .as("seed " + seed)
                    .allSatisfy(assignment -> assertThat(
                                    listAssignedShards(cluster.getPlacement(), assignment.getReplica()))
                            .containsAll(assignment.getShardsList()));
        }
    }

    /** Adds replicas until there are {@code totalCount}, and converges. */
    private static void addReplicas(PlannerFixture fixture, int totalCount) {
        fixture.shardBytes = SHARD_BYTES;
        for (int index = 0; index < totalCount; index++) {
            fixture.addNode("replica-" + index).maxTableBytes = MAX_TABLE_BYTES;
        }
        convergeWithinMemory(fixture);
    }

    private static void convergeWithinMemory(PlannerFixture fixture) {
        fixture.converge(() -> assertWithinMemory(fixture));
    }

    /** A replica frees a copy only some time after the placement has dropped it, so those copies count too. */
    private static void assertWithinMemory(PlannerFixture fixture) {
        Maps.filterKeys(fixture.nodes, name -> name.startsWith("replica")).forEach((name, node) -> {
            var shards = new HashSet<>(node.loadedShards);
            shards.addAll(listAssignedShards(fixture.getPlacement(), name));
            shards.remove(SHARD_COUNT);
            assertThat(shards.size() * SHARD_BYTES).as(name).isLessThanOrEqualTo(node.maxTableBytes * 9 / 10);
        });
    }

    private static void assertEveryShardLoaded(PlannerFixture fixture) {
        assertThat(fixture.getPlacement().getShardsList()).allMatch(shard -> shard.getLoadedCount() > 0);
    }

    private static void assertCopies(PlannerFixture fixture, int copies) {
        assertThat(listSparseShards(fixture.getPlacement()))
                .extracting(ShardAssignment::getLoadedCount)
                .containsOnly(copies);
    }
}
