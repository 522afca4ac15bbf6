package dev.tuvalu.controller.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.controller.placement.PlannerFixture;
import dev.tuvalu.controller.placement.PlannerFixture.Node;
import dev.tuvalu.core.proto.ShardAssignment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowCapacityTest {
    private static final int SHARD_COUNT = 16;
    private static final long NODE_BYTES = 16L << 30;

    private final PlannerFixture fixture = new PlannerFixture(SHARD_COUNT, 4, 0);

    @Test
    void clusterWithoutDisksHoldsTwentyBillionRows() {
        var large = new PlannerFixture(1024, 64, 2);
        large.addNodes("trainer", 410);
        large.addNodes("replica", 230);
        large.nodes.forEach(
                (name, node) -> node.maxTableBytes = name.startsWith("trainer") ? 11_100_000_000L : 12_800_000_000L);

        assertThat(1024 * large.planOnce().getShardRowCapacity()).isGreaterThan(22_000_000_000L);
    }

    @Test
    void clusterOfTheSizingPageHoldsTwentyBillionRows() {
        var large = new PlannerFixture(32, 32, 6, Map.of("table.segments", 8192));
        large.addNodes("trainer", 32);
        large.addNodes("replica", 48);
        large.nodes.forEach((name, node) -> {
            boolean isTrainer = name.startsWith("trainer");
            node.maxTableBytes = isTrainer ? 11_100_000_000L : 12_800_000_000L;
            node.maxDiskBytes = isTrainer ? 150_000_000_000L : 200_000_000_000L;
        });

        assertThat(32 * large.planOnce().getShardRowCapacity()).isGreaterThan(22_000_000_000L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"trainer-1", "replica-0"})
    void doesNotChangeWhileANodeIsDownOrAfterItsReplacement(String name) {
        addNodes("trainer", 4, NODE_BYTES);
        addNodes("replica", 2, 4 * NODE_BYTES);
        fixture.addNode("replica-0").maxTableBytes = name.equals("replica-0") ? NODE_BYTES : 4 * NODE_BYTES;
        long capacity = computeCapacity();
        assertThat(fixture.getPlacement().getRowCapacityReason()).contains(name.substring(0, name.indexOf('-')));

        fixture.nodes.remove(name);
        assertThat(computeCapacity()).isEqualTo(capacity);
        fixture.unixMillis += Duration.ofDays(30).toMillis();
        assertThat(computeCapacity()).isEqualTo(capacity);
        fixture.addNode(name + "0").maxTableBytes = NODE_BYTES;

        assertThat(computeCapacity()).isEqualTo(capacity);
        fixture.addNode("trainer-0").removedMembers = List.of(name);
        assertThat(computeCapacity()).isEqualTo(capacity);
        assertThat(fixture.getPlan().nodeMemories())
                .hasSize(6)
                .noneMatch(node -> node.getName().equals(name));
    }

    @Test
    void risesWithANewTrainerAndFallsOnceItsDrainHasOutlastedTheGrace() {
        addNodes("trainer", 3, NODE_BYTES);
        long smallCapacity = computeCapacity();
        addNodes("trainer", 4, NODE_BYTES);
        long largeCapacity = computeCapacity();
        assertThat(largeCapacity).isGreaterThan(smallCapacity * 5 / 4);

        fixture.addNode("trainer-3").member.setDraining(true);
        assertThat(fixture.planOnce().getShardRowCapacity()).isEqualTo(largeCapacity);
        assertThat(computeCapacity()).isEqualTo(largeCapacity);

        fixture.unixMillis += RowCapacityPlanner.RESTART_GRACE.toMillis();
        assertThat(computeCapacity()).isEqualTo(smallCapacity);
        fixture.nodes.remove("trainer-3");
        assertThat(computeCapacity()).isEqualTo(smallCapacity);
        addNodes("trainer", 4, NODE_BYTES);
        assertThat(computeCapacity()).isEqualTo(largeCapacity);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rollingRestartAfterAScaleOutNeverLowersTheCapacity(boolean isRebalanced) {
        addNodes("trainer", 2, NODE_BYTES);
        long smallCapacity = computeCapacity();
        addNodes("trainer", 4, NODE_BYTES);
        var capacity = new AtomicLong(
                isRebalanced ? computeCapacity() : fixture.planOnce().getShardRowCapacity());
        Runnable verifyCapacity =
                () -> assertThat(capacity.getAndSet(fixture.getPlacement().getShardRowCapacity()))
                        .isLessThanOrEqualTo(capacity.get());

        for (int index = 0; index < 4; index++) {
            fixture.addNode("trainer-" + index).member.setDraining(true).setStopping(true);
            fixture.converge(verifyCapacity);
            fixture.nodes.remove("trainer-" + index);
            fixture.converge(verifyCapacity);
            addNodes("trainer", 4, NODE_BYTES);
            fixture.converge(verifyCapacity);
        }

        assertThat(capacity.get()).isGreaterThan(smallCapacity * 3 / 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void drainOfATrainerThatTheModelNeedsLowersTheCapacityAfterTheGraceOrOnceItIsFull(boolean fillsCapacity) {
        addNodes("trainer", 3, NODE_BYTES);
        long smallCapacity = computeCapacity();
        addNodes("trainer", 4, NODE_BYTES);
        long largeCapacity = computeCapacity();
        fixture.shardRowCount = smallCapacity + 1;

        fixture.addNode("trainer-3").member.setDraining(true);
        fixture.converge();
        fixture.nodes.remove("trainer-3");
        fixture.unixMillis += RowCapacityPlanner.RESTART_GRACE.toMillis() - 1;
        assertThat(computeCapacity()).isEqualTo(largeCapacity);
        if (fillsCapacity) {
            fixture.shardRowCount = largeCapacity;
        } else {
            fixture.unixMillis++;
        }

        assertThat(computeCapacity()).isEqualTo(smallCapacity);
        fixture.shardRowCount--;
        assertThat(computeCapacity()).isEqualTo(smallCapacity);
    }

    @Test
    void modelThatGrowsRowByRowDuringTheGraceKeepsTheCapacity() {
        addNodes("trainer", 3, NODE_BYTES);
        long smallCapacity = computeCapacity();
        addNodes("trainer", 4, NODE_BYTES);
        long largeCapacity = computeCapacity();
        fixture.shardRowCount = smallCapacity - 2;
        fixture.addNode("trainer-3").member.setDraining(true);
        fixture.converge();

        while (fixture.shardRowCount <= smallCapacity) {
            fixture.shardRowCount++;
            fixture.unixMillis++;
            assertThat(computeCapacity()).isEqualTo(largeCapacity);
        }
    }

    @Test
    void replacementThatJoinsDuringADrainNeverRaisesTheCapacity() {
        addNodes("trainer", 2, NODE_BYTES);
        long capacity = computeCapacity();

        fixture.addNode("trainer-0").member.setDraining(true);
        addNodes("trainer", 3, NODE_BYTES);

        fixture.converge(
                () -> assertThat(fixture.getPlacement().getShardRowCapacity()).isEqualTo(capacity));
    }

    @Test
    void replacementOfATrainerKeepsTheCapacity() {
        addNodes("trainer", 2, NODE_BYTES);
        long capacity = computeCapacity();
        addNodes("trainer", 3, NODE_BYTES);
        fixture.converge();

        fixture.addNode("trainer-0").member.setDraining(true);
        fixture.converge();
        fixture.nodes.remove("trainer-0");
        fixture.unixMillis += RowCapacityPlanner.RESTART_GRACE.toMillis();

        assertThat(computeCapacity()).isEqualTo(capacity);
    }

    @Test
    void risesWhenAnOperatorRemovesTheSmallestReplica() {
        addNodes("trainer", 2, 4 * NODE_BYTES);
        addNodes("replica", 2, NODE_BYTES);
        long largeCapacity = computeCapacity();
        fixture.addNode("replica-2").maxTableBytes = NODE_BYTES / 2;
        assertThat(computeCapacity()).isLessThan(largeCapacity);

        fixture.nodes.remove("replica-2");
        fixture.addNode("replica-0").removedMembers = List.of("replica-2");

        assertThat(computeCapacity()).isEqualTo(largeCapacity);
    }

    @ParameterizedTest
    @ValueSource(strings = {"trainer-4", "replica-2", "replica-1"})
    void undersizedNodeCountsOnlyOnceTheModelFitsOnIt(String name) {
        addNodes("trainer", 4, NODE_BYTES);
        addNodes("replica", 2, NODE_BYTES);
        long capacity = computeCapacity();
        fixture.shardRowCount = capacity * 8 / 10;

        fixture.addNode(name).maxTableBytes = NODE_BYTES / 4;

        fixture.converge(
                () -> assertThat(fixture.getPlacement().getShardRowCapacity()).isEqualTo(capacity));
        assertThat(fixture.getPlacement().getRowCapacityReason()).endsWith("the model is too large for " + name);
        fixture.shardRowCount = 0;
        assertThat(computeCapacity()).isLessThan(capacity / 2);
    }

    @Test
    void undersizedTrainerHandsOverTheShardsThatOutgrowIt() {
        addNodes("trainer", 4, NODE_BYTES);
        fixture.shardRowCount = computeCapacity() * 8 / 10;
        fixture.shardBytes = NODE_BYTES / 16;
        fixture.addNode("trainer-3").maxTableBytes = NODE_BYTES / 4;

        fixture.converge();

        assertThat(fixture.getPlacement().getShardsList().subList(0, SHARD_COUNT))
                .filteredOn(shard -> shard.getOwner().equals("trainer-3"))
                .hasSizeLessThan(4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"trainer", "replica"})
    void firstNodeOfASecondMachineKeepsTheCapacityOfAModelThatNeedsIt(String role) {
        fixture.setServingCopies(2);
        addNodes(role, 6, NODE_BYTES);
        fixture.nodes.values().forEach(node -> node.member.setMachine("first"));
        long capacity = computeCapacity();
        fixture.shardRowCount = capacity * 9 / 10;

        fixture.addNode(role + "-6").maxTableBytes = NODE_BYTES;

        fixture.converge(
                () -> assertThat(fixture.getPlacement().getShardRowCapacity()).isEqualTo(capacity));
        assertThat(fixture.getPlacement().getRowCapacityReason()).contains("too large for the loss of a machine");
    }

    @Test
    void letsTheSurvivorsOfTheLargestMachineOwnEveryShard() {
        addNodes("trainer", 4, NODE_BYTES);
        List.of("trainer-0", "trainer-1", "trainer-2")
                .forEach(name -> fixture.addNode(name).member.setMachine("large"));

        computeCapacity();

        assertThat(fixture.getPlacement().getRowCapacityReason()).endsWith("for 16 shards");
    }

    @Test
    void growthLimitFollowsTheOwnersMemoryAfterTheLossOfSeveralTrainers() {
        addNodes("trainer", 8, NODE_BYTES);
        long capacity = computeCapacity();

        fixture.nodes.keySet().removeIf(name -> name.matches("trainer-[2-7]"));

        assertThat(computeCapacity()).isEqualTo(capacity);
        // Each trainer was planned for 5 shards, and owns 8.
        assertThat((double) fixture.getPlacement().getShardGrowthLimit() / capacity)
                .isBetween(0.6, 5.0 / 8);
    }

    @Test
    void pauseEndsWhileTheReturnedTrainerStillLagsInOneShard() {
        addNodes("trainer", 3, NODE_BYTES);
        fixture.shardRowCount = computeCapacity() - 1;
        fixture.nodes.keySet().removeIf(name -> name.matches("trainer-[12]"));
        fixture.converge();
        assertThat(fixture.getPlacement().getShardGrowthLimit()).isBetween(1L, fixture.shardRowCount);

        addNodes("trainer", 2, NODE_BYTES);
        fixture.addNode("trainer-1").laggingShards = List.of(0);
        fixture.converge();

        assertThat(fixture.getPlacement().getShardGrowthLimit()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5})
    void keepsUpToTwoServingGroupsAndOneAfterTheLossOfAMachine(int servingCopies) {
        fixture.setServingCopies(servingCopies);
        addNodes("replica", 5, NODE_BYTES);

        // Four replicas hold four shards each, or two groups of at least two replicas hold eight each.
        long shardBytes = NODE_BYTES * 8 / 10 / (servingCopies == 1 ? 4 : 8);
        assertThat((double) shardBytes / computeCapacity()).isBetween(50.0, 53.0);
    }

    @Test
    void addedTrainersRaiseTheCapacityWithoutAGrowthLimit() {
        addNodes("trainer", 1, NODE_BYTES);
        long capacity = computeCapacity();

        for (int index = 1; index < 4; index++) {
            fixture.addNode("trainer-" + index).maxTableBytes = NODE_BYTES;
        }
        fixture.converge(
                () -> assertThat(fixture.getPlacement().getShardGrowthLimit()).isZero());

        assertThat(computeCapacity()).isGreaterThan(capacity);
    }

    @Test
    void assignsOnlyTheStandbysThatFitAndStillFinishesADrain() {
        fixture.shardBytes = NODE_BYTES * 9 / 10 / 12;
        addNodes("trainer", 3, NODE_BYTES);
        fixture.converge();
        Node drained = fixture.addNode("trainer-2");

        drained.member.setDraining(true);
        fixture.converge(() -> assertThat(fixture.getPlacement().getShardsList())
                .allMatch(shard -> shard.getLoadedList().contains(shard.getOwner())));

        assertThat(drained.loadedShards).isEmpty();
        assertThat(countSparseStandbys()).isEqualTo(8);
        assertThat(fixture.getPlacement().getStandbyError()).startsWith("8 shards have no standby");

        drained.member.setDraining(false);
        fixture.converge();
        assertThat(countSparseStandbys()).isEqualTo(SHARD_COUNT);
        assertThat(fixture.getPlacement().getStandbyError()).isEmpty();
    }

    private void addNodes(String role, int count, long maxTableBytes) {
        for (int index = 0; index < count; index++) {
            fixture.addNode(role + "-" + index).maxTableBytes = maxTableBytes;
        }
    }

    private long computeCapacity() {
        fixture.converge();
        return fixture.getPlacement().getShardRowCapacity();
    }

    private int countSparseStandbys() {
        return fixture.getPlacement().getShardsList().stream()
                .limit(SHARD_COUNT)
                .mapToInt(ShardAssignment::getStandbysCount)
                .sum();
    }
}
