package dev.tuvalu.serving;

import com.google.common.hash.Hashing;
import dev.tuvalu.core.cluster.ClusterView;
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

/** Derives from a placement where one replica gets steps, segments and rows. Every replica derives the same trees. */
final class Routes {
    /** 2^32 divided by the golden ratio. */
    private static final int FIBONACCI_MULTIPLIER = 0x9E3779B9;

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
        // Holders have a tree of their own. It is shallow, so they have a step no later than the scorers, and bursts of
        // relayed
        // steps do not delay their responses.
        List<String> positions = rotateForShard(
                assignment.getReplicasList().stream()
                        .filter(replica -> view.isScorer(replica) == view.isScorer(self))
                        .toList(),
                shard);
        var tree = relayFanout == 0
                ? new RelayTree(positions.size() + 1, 1)
                : RelayTree.createTree(shard, countSparseShards(), positions.size(), relayFanout);
        replaceUnfitRelays(positions, tree, Set.copyOf(holders));
        // A replica that the placement has dropped takes the position after the last.
        int position = positions.contains(self) ? positions.indexOf(self) : positions.size();
        var sources = new ArrayList<>(tree.listSources(position, positions.size())
                .mapToObj(positions::get)
                .toList());
        sources.add(position < tree.relayCount() ? 0 : sources.size(), assignment.getOwner());
        return new FollowRoute(
                assignment.getOwner(),
                List.copyOf(sources),
                relayFanout > 0 && (position == positions.size() || !tree.mayFollowOwner(position)),
                List.of(peers, assignment.getStandbysList(), List.of(assignment.getOwner())));
    }

    /**
     * Lists the other replicas with all rows of the shard: ready ones first, then those that are not slow, then that of its own serving group.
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
                        .thenComparing(peer -> peer.getServingGroup() != ownGroup)
                        .thenComparingInt(peer -> Hashing.murmur3_32_fixed(self.hashCode())
                                .hashInt(peer.getServingGroup())
                                .asInt()))
                .map(Member::getName)
                .toList();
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
