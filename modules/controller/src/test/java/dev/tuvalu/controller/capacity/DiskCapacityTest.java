package dev.tuvalu.controller.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.controller.placement.PlacementQueries;
import dev.tuvalu.controller.placement.PlannerFixture;
import dev.tuvalu.core.proto.Placement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskCapacityTest {
    private static final int SHARD_COUNT = 4;
    private static final long MEMORY_BYTES = 16L << 30;
    private static final long DISK_BYTES = 1L << 40;
    private static final long FULL_SHARD_BYTES = MEMORY_BYTES / SHARD_COUNT * 88 / 100;

    private final PlannerFixture fixture = new PlannerFixture(SHARD_COUNT, 1, 0);

    @BeforeEach
    void addNodesWithDisks() {
        for (String name : List.of("trainer-0", "trainer-1", "replica-0", "replica-1")) {
            fixture.addNode(name).maxTableBytes = MEMORY_BYTES;
            fixture.addNode(name).maxDiskBytes = DISK_BYTES;
        }
    }

    @Test
    void newClusterUsesItsDisksAlthoughOneNodeHasNone() {
        fixture.addNode("replica-1").maxDiskBytes = 0;
        Placement mixed = planPlacement();
        fixture.addNode("replica-1").maxDiskBytes = DISK_BYTES;

        assertThat(mixed.getShardMemoryCapacity()).isPositive();
        assertThat(mixed.getShardRowCapacity()).isEqualTo(planPlacement().getShardRowCapacity());
    }

    @Test
    void rowsStayInMemoryIfNoReplicaHasADiskAndTheLoadedModelHasNoDormantRow() {
        long capacity = planPlacement().getShardRowCapacity();
        fixture.addNode("replica-0").maxDiskBytes = 0;
        fixture.addNode("replica-1").maxDiskBytes = 0;
        fixture.nodes.values().forEach(node -> node.loadedShards = List.of());

        assertThat(fixture.planOnce().getShardRowCapacity()).isEqualTo(capacity);
        assertThat(planPlacement().getShardMemoryCapacity()).isZero();
    }

    @Test
    void newClusterUsesItsDisksAlthoughMostReplicasHaveNone() {
        fixture.addNode("replica-1").maxDiskBytes = 0;
        fixture.addNode("replica-2").maxTableBytes = MEMORY_BYTES;

        assertThat(planPlacement().getShardMemoryCapacity()).isPositive();
    }

    @Test
    void trainerWithoutADiskDoesNotLowerTheCapacityOfTwoWithOne() {
        long capacity = planPlacement().getShardRowCapacity();

        fixture.addNode("trainer-2").maxTableBytes = MEMORY_BYTES;

        assertThat(planPlacement().getShardRowCapacity()).isEqualTo(capacity);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void disksOfOneTrainerMachineStayInUseOnlyIfRowsAreDormant(boolean hasDormantRows) {
        long capacity = planPlacement().getShardRowCapacity();
        fixture.hasDormantRows = hasDormantRows;

        fixture.addNode("trainer-1").maxDiskBytes = 0;

        Placement placement = planPlacement();
        assertThat(placement.getShardMemoryCapacity() > 0).isEqualTo(hasDormantRows);
        assertThat(placement.getShardRowCapacity() == capacity).isEqualTo(hasDormantRows);
    }

    @Test
    void dormantRowsKeepAMemoryCapacityOnDisksThatHoldLessThanTheMemory() {
        planPlacement();
        fixture.hasDormantRows = true;

        fixture.nodes.values().forEach(node -> node.maxDiskBytes = MEMORY_BYTES / 16);

        assertThat(planPlacement().getShardMemoryCapacity()).isPositive();
    }

    @Test
    void fullModelStaysInMemoryUntilTheLastNodeHasADisk() {
        fixture.shardBytes = FULL_SHARD_BYTES;
        fixture.shardRowCount = FULL_SHARD_BYTES / 72;
        fixture.addNode("replica-1").maxDiskBytes = 0;
        assertThat(planPlacement().getShardMemoryCapacity()).isZero();

        fixture.addNode("replica-1").maxDiskBytes = DISK_BYTES;

        assertThat(planPlacement().getShardMemoryCapacity()).isPositive();
    }

    @Test
    void summariesFitBesideTheMemoryThatRowsTookBeforeTheDisks() {
        long capacity = planPlacement().getShardRowCapacity();
        fixture.shardBytes = MEMORY_BYTES / SHARD_COUNT * 60 / 100;
        assertThat(planPlacement().getShardRowCapacity()).isEqualTo(capacity);

        fixture.shardBytes = FULL_SHARD_BYTES;
        Placement placement = planPlacement();

        double summaryBytes = 1.4 * (placement.getShardRowCapacity() - placement.getShardMemoryCapacity() * 0.75);
        assertThat(SHARD_COUNT * (FULL_SHARD_BYTES + summaryBytes) / MEMORY_BYTES)
                .isBetween(0.92, 0.98);
    }

    @Test
    void removalOfATrainerKeepsTheCapacityOfTheRemainingDisks() {
        var large = new PlannerFixture(16, 1, 0);
        large.addNodes("trainer", 3);
        large.addNodes("replica", 2);
        Runnable planCapacity = () -> {
            large.nodes.forEach((name, node) -> {
                node.maxTableBytes = name.startsWith("trainer") ? MEMORY_BYTES : 2 * MEMORY_BYTES;
                node.maxDiskBytes = DISK_BYTES;
            });
            large.converge();
        };
        planCapacity.run();
        long threeTrainerCapacity = large.getPlacement().getShardRowCapacity();
        large.addNode("trainer-3");
        planCapacity.run();
        // Each of four trainers has memory for nine shards, whose rows take 60% of it.
        large.shardBytes = MEMORY_BYTES * 6 / 10 / 9;

        large.nodes.remove("trainer-3");
        large.addNode("trainer-0").removedMembers = List.of("trainer-3");
        planCapacity.run();

        assertThat(large.getPlacement().getShardRowCapacity()).isEqualTo(threeTrainerCapacity);
    }

    @Test
    void trainerThatOwnsEveryShardAfterAnOutageDemotesRowsButEvictsNone() {
        PlannerFixture large = createFourTrainers(DISK_BYTES);
        Placement before = large.getPlacement();

        large.nodes.keySet().removeIf(name -> name.matches("trainer-[1-3]"));
        large.converge();

        assertThat(large.getPlacement().getShardRowCapacity()).isEqualTo(before.getShardRowCapacity());
        assertThat(large.getPlacement().getShardMemoryCapacity()).isLessThan(before.getShardMemoryCapacity());
    }

    @Test
    void outageOfSeveralTrainersWithoutDisksKeepsTheRowCapacity() {
        PlannerFixture large = createFourTrainers(0);
        long capacity = large.getPlacement().getShardRowCapacity();

        large.nodes.keySet().removeIf(name -> name.matches("trainer-[1-3]"));
        large.converge();

        assertThat(large.getPlacement().getShardRowCapacity()).isEqualTo(capacity);
    }

    @Test
    void standbysYieldTheDiskToOwnersAfterTheLossOfATrainer() {
        fixture.addNode("trainer-2").maxDiskBytes = DISK_BYTES;
        fixture.trainerShardDiskBytes = DISK_BYTES * 3 / 10;
        assertThat(planPlacement().getStandbyError()).isEmpty();

        fixture.nodes.remove("trainer-2");
        Placement placement = planPlacement();

        for (String name : List.of("trainer-0", "trainer-1")) {
            assertThat(PlacementQueries.listAssignedShards(placement, name))
                    .filteredOn(shard -> shard < SHARD_COUNT)
                    .hasSize(3);
        }
        assertThat(placement.getStandbyError()).contains("2 shards have no standby", "table.max_disk");
    }

    private static PlannerFixture createFourTrainers(long maxDiskBytes) {
        var large = new PlannerFixture(16, 1, 0);
        large.addNodes("trainer", 4);
        large.nodes.values().forEach(node -> {
            node.maxTableBytes = MEMORY_BYTES;
            node.maxDiskBytes = maxDiskBytes;
        });
        large.converge();
        return large;
    }

    private Placement planPlacement() {
        fixture.converge();
        return fixture.getPlacement();
    }
}
