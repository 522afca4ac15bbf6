package dev.tuvalu.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.PartitionAssignment;
import dev.tuvalu.core.proto.Role;
import java.util.Collection;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZonePlacementTest {
    private static final ImmutableList<String> ZONES = ImmutableList.of("a", "b", "c");
    private static final int SHARD_COUNT = 12;

    /** Consecutive names share a zone, so ties that are broken by name would favor the first. */
    @ParameterizedTest
    @CsvSource({"3, 12, 3", "6, 12, 3", "9, 3, 3", "12, 16, 6", "30, 64, 16"})
    void standbysAreInOtherZonesAndWorkIsBalancedOverZones(int nodeCount, int shardCount, int partitionCount) {
        var fixture = new PlannerFixture(shardCount, partitionCount, 0);
        fixture.addNodes("trainer", nodeCount);
        fixture.addNodes("ingest", nodeCount);
        fixture.converge();

        assignZones(fixture, "trainer", nodeCount);
        assignZones(fixture, "ingest", nodeCount);
        fixture.converge(() -> assertThat(fixture.getPlacement().getShardsList())
                .allMatch(shard ->
                        shard.getLoadedCount() >= 2 && shard.getLoadedList().contains(shard.getOwner())));

        var view = new ClusterView(fixture.getPlacement());
        assertThat(view.getPlacement().getShardsList())
                .allSatisfy(shard -> assertThat(shard.getStandbysList())
                        .singleElement()
                        .matches(standby -> !view.getZone(standby).equals(view.getZone(shard.getOwner()))));
        List<PartitionAssignment> partitions = view.getPlacement().getPartitionsList();
        assertBalanced(view, PlacementQueries.listOwners(view.getPlacement()));
        assertBalanced(view, Lists.transform(partitions, PartitionAssignment::getLeader));
        assertBalanced(view, Lists.transform(partitions, PartitionAssignment::getWorker));
    }

    @ParameterizedTest
    @CsvSource({"3, 0", "6, 0", "4, 0", "3, 500"})
    void groupsMoveIntoZonesWhileEveryShardKeepsACopy(int copies, long maxTableBytes) {
        PlannerFixture fixture = createReplicas(copies, maxTableBytes);

        assignZones(fixture, "replica", 12);
        fixture.converge(
                () -> assertThat(fixture.getPlacement().getShardsList()).allMatch(shard -> shard.getLoadedCount() > 0));

        assertThat(listZonesByGroup(fixture)).hasSize(copies).allMatch(zones -> zones.size() == 1);
        assertThat(listZonesByShard(fixture)).allMatch(zones -> zones.size() == ZONES.size());
    }

    @Test
    void twoCopiesInThreeZonesShareNoZone() {
        PlannerFixture fixture = createReplicas(2, 0);

        assignZones(fixture, "replica", 12);
        fixture.converge();

        assertThat(listZonesByGroup(fixture)).containsExactly(Set.of("a", "c"), Set.of("b"));
    }

    @Test
    void groupsSpanZonesThatHoldNoCopy() {
        PlannerFixture fixture = createReplicas(2, 333);

        assignZones(fixture, "replica", 12);

        assertThat(fixture.converge()).isZero();
        assertThat(listZonesByGroup(fixture)).hasSize(2);
        assertThat(fixture.getPlacement().getCapacityError()).isEmpty();
    }

    @Test
    void lossAndReturnOfAZoneMoveNoCopyInTheOthers() {
        PlannerFixture fixture = createReplicas(3, 500);
        assignZones(fixture, "replica", 12);
        fixture.converge();

        fixture.nodes.values().removeIf(node -> node.member.getZone().equals("a"));
        assertThat(fixture.converge()).isZero();
        addReplicas(fixture, 500);
        assignZones(fixture, "replica", 12);

        assertThat(fixture.converge())
                .as("one copy, and four of the dense shard")
                .isEqualTo(SHARD_COUNT + 4);
    }

    @Test
    void scorersPreferAGroupOfTheirZone() {
        PlannerFixture fixture = createReplicas(3, 0);
        assignZones(fixture, "replica", 12);
        for (String zone : List.of("c", "a", "b")) {
            fixture.addNode("replica-scorer-" + fixture.nodes.size())
                    .member
                    .setScorer(true)
                    .setZone(zone);
        }

        fixture.converge();

        assertThat(listZonesByGroup(fixture)).hasSize(3).allMatch(zones -> zones.size() == 1);
    }

    private static PlannerFixture createReplicas(int copies, long maxTableBytes) {
        var fixture = new PlannerFixture(SHARD_COUNT, 1, copies);
        fixture.shardBytes = 100;
        addReplicas(fixture, maxTableBytes);
        fixture.converge();
        return fixture;
    }

    private static void addReplicas(PlannerFixture fixture, long maxTableBytes) {
        IntStream.range(0, 12).forEach(index -> fixture.addNode("replica-" + index).maxTableBytes = maxTableBytes);
    }

    private static void assignZones(PlannerFixture fixture, String role, int nodeCount) {
        for (int index = 0; index < nodeCount; index++) {
            fixture.addNode(role + "-" + index).member.setZone(ZONES.get(index * ZONES.size() / nodeCount));
        }
    }

    private static Collection<Set<String>> listZonesByGroup(PlannerFixture fixture) {
        return new ClusterView(fixture.getPlacement())
                .listMembers(Role.REPLICA).stream()
                        .collect(Collectors.groupingBy(
                                Member::getServingGroup,
                                TreeMap::new,
                                Collectors.mapping(Member::getZone, Collectors.toSet())))
                        .values();
    }

    private static List<Set<String>> listZonesByShard(PlannerFixture fixture) {
        var view = new ClusterView(fixture.getPlacement());
        return view.getPlacement().getShardsList().stream()
                .map(shard -> Set.copyOf(Lists.transform(shard.getLoadedList(), view::getZone)))
                .toList();
    }

    private static void assertBalanced(ClusterView view, List<String> names) {
        IntSummaryStatistics counts = ZONES.stream()
                .mapToInt(zone -> Collections.frequency(Lists.transform(names, view::getZone), zone))
                .summaryStatistics();
        assertThat(counts.getMax() - counts.getMin()).as("%s", names).isLessThanOrEqualTo(1);
    }
}
