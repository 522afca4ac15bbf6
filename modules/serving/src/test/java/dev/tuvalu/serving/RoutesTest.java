package dev.tuvalu.serving;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.ShardAssignment;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoutesTest {
    private static final String OWNER = "trainer";
    private static final int SHARD_COUNT = 16;

    @ParameterizedTest
    @CsvSource({"1, 1, 2", "3, 3, 2", "60, 60, 4", "60, 7, 4", "60, 0, 4", "200, 200, 3"})
    void preferredSourcesFormATreeWithinTheFanout(int replicaCount, int loadedCount, int fanout) {
        ClusterView view = createView(replicaCount, loadedCount);

        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            Map<String, String> parents = findParents(view, shard, fanout);
            Multiset<String> childCounts = HashMultiset.create(parents.values());
            assertThat(childCounts.entrySet()).allMatch(entry -> entry.getCount() <= fanout);
            for (String replica : parents.keySet()) {
                int maxDepth = (int) Math.ceil(Math.log(replicaCount + 1) / Math.log(fanout));
                assertThat(Stream.iterate(replica, parents::get).limit(maxDepth + 1L))
                        .contains(OWNER);
            }
        }
    }

    @Test
    void completeCopyNeverFollowsALoadingOne() {
        ClusterView view = createView(30, 9);
        List<String> loaded = view.getShard(5).getLoadedList();

        Map<String, String> parents = findParents(view, 5, 2);

        assertThat(loaded)
                .allMatch(replica -> parents.get(replica).equals(OWNER) || loaded.contains(parents.get(replica)));
    }

    @Test
    void relayWorkIsSpreadOverTheReplicas() {
        ClusterView view = createView(64, 64);
        Multiset<String> childCounts = HashMultiset.create();

        IntStream.range(0, SHARD_COUNT)
                .forEach(shard -> childCounts.addAll(findParents(view, shard, 4).values()));

        childCounts.setCount(OWNER, 0);
        assertThat(childCounts.entrySet()).allMatch(entry -> entry.getCount() <= SHARD_COUNT);
    }

    @Test
    void everyReplicaIsARelayOfTheSameNumberOfShards() {
        ClusterView view = createView(60, 60);
        Multiset<String> relayedShardCounts = HashMultiset.create();

        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            relayedShardCounts.addAll(Maps.filterValues(findParents(view, shard, 8), OWNER::equals)
                    .keySet());
        }

        assertThat(relayedShardCounts.entrySet()).hasSize(60).allMatch(entry -> entry.getCount() == 2);
    }

    @Test
    void tenConsecutiveReplicasIncludeAtMostThreeRelaysOfAShard() {
        ClusterView view = createView(60, 60);
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            List<String> parents = List.copyOf(findParents(view, shard, 8).values());
            for (int first = 0; first <= 50; first++) {
                assertThat(Collections.frequency(parents.subList(first, first + 10), OWNER))
                        .isLessThanOrEqualTo(3);
            }
        }
    }

    @Test
    void ownerIsTheLastResortOfAReplicaBelowTheFirstLevel() {
        List<String> sources =
                new Routes(createView(20, 20), "replica-19", 2).findRoute(0).sources();

        assertThat(sources).hasSizeGreaterThan(2).endsWith(OWNER).doesNotContain("replica-19");
    }

    @Test
    void everyReplicaFollowsTheOwnerWithoutRelays() {
        assertThat(findParents(createView(20, 10), 0, 0).values()).containsOnly(OWNER);
    }

    @Test
    void peersAreTheOtherCompleteCopies() {
        assertThat(new Routes(createView(6, 4), "replica-2", 2).listPeers(0))
                .containsExactlyInAnyOrder("replica-0", "replica-1", "replica-3");
    }

    @Test
    void replicasWithoutAPeerInTheirGroupSpreadTheirReads() {
        ClusterView view = createView(100, 4);

        Multiset<String> firstPeers = IntStream.range(4, 100)
                .mapToObj(index ->
                        new Routes(view, "replica-" + index, 2).listPeers(0).getFirst())
                .collect(Collectors.toCollection(HashMultiset::create));

        assertThat(firstPeers.entrySet()).hasSize(4).allMatch(entry -> entry.getCount() < 36);
    }

    @Test
    void holdersAndScorersRelayOnlyToTheirOwnKind() {
        Placement.Builder placement = createView(40, 40).getPlacement().toBuilder();
        placement.getMembersBuilderList().stream().skip(6).forEach(member -> member.setScorer(true));
        var view = new ClusterView(placement.build());

        assertThat(findParents(view, 3, 4).entrySet())
                .filteredOn(entry -> !entry.getValue().equals(OWNER))
                .hasSizeGreaterThanOrEqualTo(32)
                .allMatch(entry -> view.isScorer(entry.getKey()) == view.isScorer(entry.getValue()));
    }

    private static Map<String, String> findParents(ClusterView view, int shard, int fanout) {
        return Maps.toMap(
                view.getShard(shard).getReplicasList(),
                replica -> new Routes(view, replica, fanout)
                        .findRoute(shard)
                        .sources()
                        .getFirst());
    }

    private static ClusterView createView(int replicaCount, int loadedCount) {
        var placement = Placement.newBuilder();
        var shard = ShardAssignment.newBuilder().setOwner(OWNER);
        for (int index = 0; index < replicaCount; index++) {
            placement.addMembers(Member.newBuilder()
                    .setName("replica-" + index)
                    .setServingGroup(index)
                    .setReady(true));
            shard.addReplicas("replica-" + index);
        }
        shard.addAllLoaded(shard.getReplicasList().subList(0, loadedCount));
        return new ClusterView(placement
                .addAllShards(Collections.nCopies(SHARD_COUNT + 1, shard.build()))
                .build());
    }
}
