package dev.tuvalu.controller.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.controller.placement.PlannerFixture;
import dev.tuvalu.core.proto.Placement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZoneCapacityTest {
    private static final int SHARD_COUNT = 24;
    private static final long NODE_BYTES = 16L << 30;

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 0", "2, 0", "3, 0", "0, 500", "2, 500"})
    void lossOfOneOfThreeZonesChangesNoLimit(int servingCopies, long diskGibibytes) {
        PlannerFixture fixture = createCluster(servingCopies, 6, 12);
        fixture.nodes.values().forEach(node -> node.maxDiskBytes = diskGibibytes << 30);
        assignZones(fixture, "abc");
        Placement before = fixture.getPlacement();

        fixture.nodes.values().removeIf(node -> node.member.getZone().equals("a"));

        fixture.converge(() -> assertThat(fixture.getPlacement())
                .returns(before.getShardRowCapacity(), Placement::getShardRowCapacity)
                .returns(before.getShardMemoryCapacity(), Placement::getShardMemoryCapacity)
                .returns(0L, Placement::getShardGrowthLimit));
    }

    /** One copy must fit on the eight replicas of two zones, and each of several copies on the four of one zone. */
    @ParameterizedTest
    @CsvSource({"1, 3", "2, 6", "3, 6"})
    void replicasOfTheOtherZonesHoldTheModel(int servingCopies, int shardsPerReplica) {
        PlannerFixture fixture = createCluster(servingCopies, 48, 12);

        assignZones(fixture, "abc");

        assertThat(NODE_BYTES * 0.8 / shardsPerReplica / fixture.getPlacement().getShardRowCapacity())
                .isBetween(50.0, 53.0);
    }

    @Test
    void trainersOutsideTheLargestZoneOwnEveryShard() {
        PlannerFixture fixture = createCluster(0, 8, 0);

        assignZones(fixture, "aaab");

        assertThat(fixture.getPlacement().getRowCapacityReason()).endsWith("for 13 shards");
    }

    @Test
    void zonesLowerTheCapacityOnlyOnceTheModelFitsInIt() {
        PlannerFixture fixture = createCluster(2, 48, 12);
        fixture.converge();
        long capacity = fixture.getPlacement().getShardRowCapacity();
        fixture.shardRowCount = capacity * 9 / 10;

        assignZones(fixture, "abc");

        assertThat(fixture.getPlacement().getShardRowCapacity()).isEqualTo(capacity);
        assertThat(fixture.getPlacement().getRowCapacityReason()).contains("too large for the loss of a zone");

        fixture.shardRowCount = capacity / 2;
        fixture.converge();
        long zoneCapacity = fixture.getPlacement().getShardRowCapacity();
        assertThat(zoneCapacity).isBetween(capacity * 6 / 10, capacity * 7 / 10);

        fixture.shardRowCount = zoneCapacity;
        fixture.converge();
        assertThat(fixture.getPlacement().getShardRowCapacity()).isEqualTo(zoneCapacity);
    }

    @Test
    void zonesDoNotLowerTheCapacityBeforeTheModelIsLoaded() {
        PlannerFixture fixture = createCluster(2, 48, 12);
        fixture.converge();
        long capacity = fixture.getPlacement().getShardRowCapacity();

        fixture.nodes.forEach((name, node) -> {
            node.loadedShards = List.of();
            node.member.setZone(selectZone(name, "abc"));
        });

        assertThat(fixture.planOnce().getShardRowCapacity()).isEqualTo(capacity);
    }

    private static PlannerFixture createCluster(int servingCopies, int trainerCount, int replicaCount) {
        var fixture = new PlannerFixture(SHARD_COUNT, 4, servingCopies);
        fixture.addNodes("trainer", trainerCount);
        fixture.addNodes("replica", replicaCount);
        fixture.nodes.values().forEach(node -> node.maxTableBytes = NODE_BYTES);
        return fixture;
    }

    private static void assignZones(PlannerFixture fixture, String zones) {
        fixture.nodes.forEach((name, node) -> node.member.setZone(selectZone(name, zones)));
        fixture.converge();
    }

    /** Each character of {@code zones} names a zone, which the nodes of a role take in turn. */
    private static String selectZone(String name, String zones) {
        int index = Integer.parseInt(name.substring(name.indexOf('-') + 1));
        return String.valueOf(zones.charAt(index % zones.length()));
    }
}
