package dev.tuvalu.controller.placement;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import dev.tuvalu.controller.membership.LiveNode;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * Evens out ownership by exchanging owners with their loaded standbys, which copies no data. Single exchanges can stop
 * at counts such as 3, 2 and 1, so it searches for the shortest chain of exchanges that ends at a trainer with fewer
 * shards.
 */
final class OwnerBalancer {
    private static final int TRAINERS_PER_CHAIN = 4;

    private final ListMultimap<String, ShardHolders> ownedShards = ArrayListMultimap.create();
    private final Set<String> stableNames;

    private OwnerBalancer(List<ShardHolders> shards, List<LiveNode> stable) {
        shards.stream()
                .filter(holders -> holders.weight > 0)
                .forEach(holders -> ownedShards.put(holders.getOwner().getName(), holders));
        stableNames = new LinkedHashSet<>(Lists.transform(stable, LiveNode::getName));
    }

    /** Applies a few chains of exchanges between {@code stable} trainers; each exchange briefly interrupts a shard. */
    static void balanceOwners(List<ShardHolders> shards, List<LiveNode> stable) {
        int remainingChains = 1 + stable.size() / TRAINERS_PER_CHAIN;
        while (remainingChains > 0 && new OwnerBalancer(shards, stable).applyFirstChain()) {
            remainingChains--;
        }
    }

    private boolean applyFirstChain() {
        List<String> sources = stableNames.stream()
                .sorted(Comparator.comparingInt(this::countOwned).reversed())
                .toList();
        for (String source : sources) {
            if (countOwned(source) - countOwned(sources.getLast()) > 1 && applyChain(source)) {
                return true;
            }
        }
        return false;
    }

    private boolean applyChain(String source) {
        Map<String, ShardHolders> reachedBy = new HashMap<>();
        Queue<String> frontier = new ArrayDeque<>(List.of(source));
        while (!frontier.isEmpty()) {
            for (ShardHolders holders : ownedShards.get(frontier.remove())) {
                String standby = holders.trainers.getLast().getName();
                if (!holders.isSettled()
                        || !stableNames.contains(standby)
                        || !holders.trainers.getLast().isCurrent()
                        || holders.trainers.getLast().getReport().getDiskFailing()
                        || standby.equals(source)
                        || reachedBy.putIfAbsent(standby, holders) != null) {
                    continue;
                }
                if (countOwned(source) - countOwned(standby) > 1) {
                    exchangeOwners(holders, reachedBy);
                    return true;
                }
                frontier.add(standby);
            }
        }
        return false;
    }

    private static void exchangeOwners(ShardHolders last, Map<String, ShardHolders> reachedBy) {
        ShardHolders holders = last;
        while (holders != null) {
            String previousOwner = holders.getOwner().getName();
            holders.setOwner(holders.trainers.getLast());
            holders = reachedBy.get(previousOwner);
        }
    }

    private int countOwned(String trainer) {
        return ownedShards.get(trainer).size();
    }
}
