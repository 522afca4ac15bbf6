package dev.tuvalu.serving;

import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.ShardAssignment;
import dev.tuvalu.shard.replication.FollowRoute;
import dev.tuvalu.table.ShardTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** Derives from a placement where one replica gets steps, segments and rows. Every replica derives the same trees. */
final class Routes {
    private final ClusterView view;
    private final String self;
    private final int relayFanout;

    Routes(ClusterView view, String self, int relayFanout) {
        this.view = view;
        this.self = self;
        this.relayFanout = relayFanout;
    }

    FollowRoute findRoute(int shard) {
        ShardAssignment assignment = view.getShard(shard);
        List<String> holders = listHolders(shard);
        List<String> peers = holders.stream()
                .filter(holder -> !holder.equals(self) && getActiveRowLimit(holder) >= getActiveRowLimit(self))
                .toList();
        return new FollowRoute(
                assignment.getOwner(),
                listSources(shard, assignment, holders),
                List.of(peers, assignment.getStandbysList(), List.of(assignment.getOwner())));
    }

    /**
     * Lists the other replicas with all rows of the shard: ready ones first, then those that are not slow, then those of the nearest serving group first.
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
                        .thenComparingLong(peer -> Integer.toUnsignedLong(peer.getServingGroup() - ownGroup)))
                .map(Member::getName)
                .toList();
    }

    /**
     * Lists the parent in the shard's relay tree, and then the fallbacks. The owner is the last resort of all but its
     * own children, because it could not serve every replica.
     */
    private List<String> listSources(int shard, ShardAssignment assignment, List<String> holders) {
        List<String> positions = orderReplicas(assignment.getReplicasList(), shard);
        String owner = assignment.getOwner();
        int fanout = relayFanout == 0 ? Math.max(1, positions.size()) : relayFanout;
        var tree = RelayTree.createTree(shard, countSparseShards(), positions.size(), fanout);
        replaceUnfitRelays(positions, tree, Set.copyOf(holders));
        int position = positions.indexOf(self);
        var firstLevel = new ArrayList<>(positions.subList(0, Math.min(tree.relayCount(), positions.size())));
        Collections.rotate(firstLevel, -(position < 0 ? Math.floorMod(self.hashCode(), fanout) : position));
        var sources = new LinkedHashSet<String>();
        if (position >= tree.relayCount()) {
            sources.add(positions.get(tree.findParent(position)));
        } else if (position >= 0 || relayFanout == 0) {
            sources.add(owner);
        }
        sources.addAll(firstLevel);
        sources.add(owner);
        sources.remove(self);
        return List.copyOf(sources);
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

    /** Holders precede scorers, so that a holder normally has a step before a scorer requests rows at its version. */
    private List<String> orderReplicas(List<String> replicas, int shard) {
        Map<Boolean, List<String>> byIsScorer = replicas.stream().collect(Collectors.partitioningBy(view::isScorer));
        List<String> positions = rotateForShard(byIsScorer.getOrDefault(false, List.of()), shard);
        positions.addAll(rotateForShard(byIsScorer.getOrDefault(true, List.of()), shard));
        return positions;
    }

    private List<String> rotateForShard(List<String> replicas, int shard) {
        var rotated = new ArrayList<>(replicas);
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
