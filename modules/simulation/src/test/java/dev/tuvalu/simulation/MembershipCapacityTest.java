package dev.tuvalu.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.v1.ShardStatus;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.core.proto.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Joins, drains and returns of trainers and replicas, while the model stays below the capacity that the cluster began with. */
class MembershipCapacityTest {
    private static final int SHARD_COUNT = 8;
    private static final int ROWS_PER_ID = 4;
    private static final int BATCH_SIZE = 200;
    private static final int MAX_MEMORY_BYTES = 200_000;

    private Scenario scenario;
    private long capacity;
    private long nextId;

    static LongStream listSeeds() {
        return LongStream.range(0, 8);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void noChangeOfTheMembersEvictsARow(long seed) {
        var random = new SplittableRandom(seed);
        startCluster(seed, random.nextInt(4), random.nextBoolean() ? "600KiB" : "0");
        growModel(0.82);

        for (int change = 1; change <= 5; change++) {
            Role role = random.nextBoolean() ? Role.TRAINER : Role.REPLICA;
            double fraction = 0.82 + 0.02 * change;
            if (random.nextInt(3) > 0) {
                addNode(role, drawOverrides(random));
                growModel(fraction);
            } else {
                SimulatedNode node = scenario.cluster.listNodes(role).get(random.nextInt(2));
                scenario.cluster.runUntil(
                        "the drain finishes", () -> node.getAdmin().drainNode().getDrained(), Scenario.TIMEOUT);
                node.getProcess().crash();
                growModel(fraction);
                node.getProcess().restart();
                scenario.simulator.runFor(ofSeconds(10));
            }
            assertEveryRowIsPresent();
        }
    }

    @ParameterizedTest
    @CsvSource({"REPLICA, TRAINER", "TRAINER, REPLICA"})
    void firstNodesOfASecondZoneEvictNoRow(Role firstRole, Role secondRole) {
        startCluster(1, 1, "0");
        growModel(0.8);

        addNode(firstRole, "node.zone=second");
        addNode(secondRole, "node.zone=second");
        growModel(0.88);

        assertEveryRowIsPresent();
    }

    @ParameterizedTest
    @CsvSource({"TRAINER", "REPLICA"})
    void nodeWithASmallDiskLeavesTheOthersWithinTheirMemory(Role role) {
        startCluster(1, 0, "600KiB");
        growModel(0.8);
        List<SimulatedNode> originalNodes = new ArrayList<>(scenario.cluster.listNodes(Role.TRAINER));
        originalNodes.addAll(scenario.cluster.listNodes(Role.REPLICA));

        addNode(role, "table.max_disk=60KiB");
        for (long id = 0; id < nextId; id += BATCH_SIZE) {
            scenario.trainRange(id, Math.min(nextId, id + BATCH_SIZE));
        }

        assertEveryRowIsPresent();
        assertThat(originalNodes).allSatisfy(node -> {
            assertThat(node.isReady()).isTrue();
            assertThat(node.getAdmin().getStatus().getTableBytes()).isLessThan(MAX_MEMORY_BYTES);
        });
    }

    @ParameterizedTest
    @CsvSource({"0.5, 0.88", "0.85, 0.88"})
    void modelGrowsDuringADrainForMaintenance(double initialFraction, double finalFraction) {
        startCluster(1, 0, "0");
        growModel(initialFraction);
        SimulatedNode trainer = scenario.cluster.getNode("trainer-2");

        scenario.cluster.runUntil(
                "the drain finishes", () -> trainer.getAdmin().drainNode().getDrained(), Scenario.TIMEOUT);
        scenario.simulator.runFor(ofSeconds(5));
        growModel(finalFraction);

        assertEveryRowIsPresent();
    }

    private void startCluster(long seed, int zoneCount, String maxDisk) {
        scenario = Scenario.startIdle(
                seed,
                new ClusterSpec(2, 4, 2, zoneCount, ClusterSpec.DEFAULT.overrides())
                        .withOverrides(
                                "cluster.shards=" + SHARD_COUNT,
                                "table.segments=1",
                                "table.max_memory=" + MAX_MEMORY_BYTES,
                                "table.max_disk=" + maxDisk));
        // The disks are smaller than the invariants assume.
        scenario.cluster.getHistory().allowUnusedDisks();
        capacity = scenario.cluster.getView().getPlacement().getShardRowCapacity() * SHARD_COUNT;
    }

    private static String[] drawOverrides(SplittableRandom random) {
        return switch (random.nextInt(6)) {
            case 0 -> new String[] {"node.zone=second"};
            case 1 -> new String[] {"table.max_memory=" + MAX_MEMORY_BYTES / 2};
            case 2 -> new String[] {"table.max_disk=60KiB"};
            case 3 -> new String[] {"table.max_disk=0"};
            default -> new String[] {};
        };
    }

    private void addNode(Role role, String... overrides) {
        scenario.cluster.addNode(role, overrides);
        scenario.simulator.runFor(ofSeconds(10));
    }

    /** Trains new IDs until the model has {@code fraction} of the initial capacity. */
    private void growModel(double fraction) {
        long endId = (long) (fraction * capacity / ROWS_PER_ID);
        while (nextId < endId) {
            long startId = nextId;
            nextId = Math.min(endId, startId + BATCH_SIZE);
            scenario.trainRange(startId, nextId);
        }
        scenario.simulator.runFor(ofSeconds(1));
    }

    private void assertEveryRowIsPresent() {
        List<StatusResponse> statuses = scenario.cluster.listNodes(Role.TRAINER).stream()
                .map(node -> node.getAdmin().getStatus())
                .toList();
        assertThat(statuses.stream()
                        .flatMap(status -> status.getShardsList().stream())
                        .filter(shard -> shard.getState().equals("owner"))
                        .mapToLong(ShardStatus::getRowCount)
                        .sum())
                .as(
                        "rows, at a capacity that was %d and is %d",
                        capacity, statuses.getFirst().getRowCapacity())
                .isEqualTo(ROWS_PER_ID * nextId);
    }
}
