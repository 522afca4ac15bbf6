package dev.tuvalu.serving;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.hash.Hashing;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.cluster.Zones;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.ShardAssignment;
import dev.tuvalu.shard.replication.FollowRoute;
import dev.tuvalu.table.ShardTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Derives from a placement where one replica gets steps, segments and rows. Every replica derives the same trees.
 *
 * <p>With several zones, each has a tree of its own, whose first level is one replica: the zone's <em>gateway</em> for that
 * shard. The other zones' gateways follow a replica's sources in its own zone, and precede the owner. See journal/zone-placement.md.
 */
final class Routes {
    /** 2^32 divided by the golden ratio. */
    private static final int FIBONACCI_MULTIPLIER = 0x9E3779B9;

    /** Each source receives a probe when a step is late, so only this many other zones' gateways are sources. */
    private static final int MAX_OTHER_ZONES = 2;

    private final ClusterView view;
    private final String self;
    private final String ownZone;
    private final int relayFanout;

    Routes(ClusterView view, String self, int relayFanout) {
        this.view = view;
        this.self = self;
        this.ownZone = view.getZone(self);
        this.relayFanout = relayFanout;
    }

    FollowRoute findRoute(int shard) {
        ShardAssignment assignment = view.getShard(shard);
        // Holders have a tree of their own. It is shallow, so they have a step no later than the scorers, and bursts of
        // relayed steps do not delay their responses.
        List<String> replicas = assignment.getReplicasList().stream()
                .filter(replica -> view.isScorer(replica) == view.isScorer(self))
                .toList();
        boolean hasZoneTrees = relayFanout > 0 && view.listZones().size() > 1;
        ListMultimap<String, String> replicasByZone =
                Multimaps.index(replicas, replica -> hasZoneTrees ? view.getZone(replica) : "");
        String treeZone = hasZoneTrees ? ownZone : "";
        RelayTree tree =
                hasZoneTrees ? RelayTree.createZoneTree(relayFanout) : createClusterTree(shard, replicas.size());
        List<String> positions = assignPositions(replicasByZone.get(treeZone), tree, shard);
        // A replica that the placement has dropped takes the position after the last.
        int position = positions.contains(self) ? positions.indexOf(self) : positions.size();
        var sources = new ArrayList<>(tree.listSources(position, positions.size())
                .mapToObj(positions::get)
                .toList());
        replicasByZone.keySet().stream()
                .filter(zone -> !zone.equals(treeZone))
                .limit(MAX_OTHER_ZONES)
                .forEach(zone -> sources.add(
                        assignPositions(replicasByZone.get(zone), tree, shard).getFirst()));
        sources.add(position < tree.relayCount() ? 0 : sources.size(), assignment.getOwner());
        return new FollowRoute(
                assignment.getOwner(),
                List.copyOf(sources),
                relayFanout > 0 && (position == positions.size() || !tree.mayFollowOwner(position)),
                listDonors(shard),
                isFirstLoader(replicas, shard));
    }

    /** The first loader differs among shards, so a zone that returns loads one copy from outside in parallel. */
    private boolean isFirstLoader(List<String> replicas, int shard) {
        Set<String> holders = Set.copyOf(listHolders(shard));
        List<String> ownReplicas = replicas.stream()
                .filter(replica -> view.getZone(replica).equals(ownZone))
                .toList();
        return rotateForShard(ownReplicas, shard).stream()
                .filter(replica -> !holders.contains(replica))
                .findFirst()
                .map(self::equals)
                .orElse(true);
    }

    /**
     * Lists the other replicas with all rows of the shard: ready ones first, then those that are not slow, then those of its own zone, then that of its own serving group.
     * The order of the rest differs among replicas, so that they spread a failed peer's load.
     */
    List<String> listPeers(int shard) {
        Member member = view.findMember(self);
        int ownGroup = member == null ? 0 : member.getServingGroup();
        return listHolders(shard).stream()
                .filter(holder -> !holder.equals(self))
                .map(view::findMember)
                .filter(Objects::nonNull)
                .filter(peer -> !peer.getScorer())
                .sorted(Comparator.comparing((Member peer) -> !peer.getReady())
                        .thenComparing(Member::getSlow)
                        .thenComparing(peer -> !isInOwnZone(peer.getName()))
                        .thenComparing(peer -> peer.getServingGroup() != ownGroup)
                        .thenComparingInt(peer -> Hashing.murmur3_32_fixed(self.hashCode())
                                .hashInt(peer.getServingGroup())
                                .asInt()))
                .map(Member::getName)
                .toList();
    }

    private List<List<String>> listDonors(int shard) {
        ShardAssignment assignment = view.getShard(shard);
        List<String> peers = listHolders(shard).stream()
                .filter(holder -> !holder.equals(self) && getActiveRowLimit(holder) >= getActiveRowLimit(self))
                .toList();
        return List.of(
                peers.stream().filter(this::isInOwnZone).toList(),
                peers.stream().filter(peer -> !isInOwnZone(peer)).toList(),
                assignment.getStandbysList(),
                List.of(assignment.getOwner()));
    }

    private boolean isInOwnZone(String node) {
        return Zones.isSameZone(ownZone, view.getZone(node));
    }

    private RelayTree createClusterTree(int shard, int replicaCount) {
        return relayFanout == 0
                ? new RelayTree(replicaCount + 1, 1, 0)
                : RelayTree.createTree(shard, countSparseShards(), replicaCount, relayFanout);
    }

    private List<String> assignPositions(List<String> replicas, RelayTree tree, int shard) {
        List<String> positions = rotateForShard(replicas, shard);
        replaceUnfitRelays(positions, tree, Set.copyOf(listHolders(shard)));
        return positions;
    }

    /**
     * Exchanges each relay that is slow or loading with a leaf that is neither, which leaves all other streams as they are.
     * Loading copies relay steps too, so the tree keeps its fanout when every replica starts at once.
     */
    private void replaceUnfitRelays(List<String> positions, RelayTree tree, Set<String> holders) {
        IntPredicate isFit =
                position -> holders.contains(positions.get(position)) && !view.isSlow(positions.get(position));
        int parentCount = tree.countParents(positions.size());
        int leaf = positions.size() - 1;
        for (int parent = 0; parent < parentCount; parent++) {
            if (!isFit.test(parent)) {
                while (leaf >= parentCount && !isFit.test(leaf)) {
                    leaf--;
                }
                if (leaf >= parentCount) {
                    Collections.swap(positions, parent, leaf);
                }
            }
        }
    }

    /** Replicas with consecutive names often share a rack, so Fibonacci hashing first spreads them evenly over the list. */
    private List<String> rotateForShard(List<String> replicas, int shard) {
        List<String> rotated = IntStream.range(0, replicas.size())
                .boxed()
                .sorted(Comparator.comparingLong(index -> Integer.toUnsignedLong(index * FIBONACCI_MULTIPLIER)))
                .map(replicas::get)
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.rotate(rotated, -RelayTree.findFirstIndex(shard, countSparseShards(), rotated.size()));
        return rotated;
    }

    private int getActiveRowLimit(String replica) {
        Member member = view.findMember(replica);
        return member != null && member.getScorer() ? member.getActiveRowLimit() : ShardTable.ALL_ROWS;
    }

    /** The dense shard's steps are too small to count as relay work. */
    private int countSparseShards() {
        return view.getPlacement().getShardsCount() - 1;
    }

    private List<String> listHolders(int shard) {
        ShardAssignment assignment = view.getShard(shard);
        Set<String> loaded = new HashSet<>(assignment.getLoadedList());
        return assignment.getReplicasList().stream()
                .filter(replica -> loaded.contains(replica) && view.findMember(replica) != null)
                .toList();
    }
}
