package dev.tuvalu.controller.placement;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.tuvalu.controller.membership.LiveNode;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * Evens out ownership by exchanging owners with their loaded standbys, which copies no data. Single exchanges can stop
 * at counts such as 3, 2 and 1, so it searches for the shortest chain of exchanges that ends at a trainer with fewer
 * shards, or in a zone with fewer.
 */
final class OwnerBalancer {
    private static final int TRAINERS_PER_CHAIN = 4;

    private final ListMultimap<String, ShardHolders> ownedShards = ArrayListMultimap.create();
    private final WorkCounts counts = new WorkCounts();
    private final List<LiveNode> stable;

    private OwnerBalancer(List<ShardHolders> shards, List<LiveNode> stable) {
        shards.stream().filter(holders -> holders.weight > 0).forEach(holders -> {
            ownedShards.put(holders.getOwner().getName(), holders);
            counts.addWork(holders.getOwner());
        });
        this.stable = stable;
    }

    /** Applies a few chains of exchanges between {@code stable} trainers; each exchange briefly interrupts a shard. */
    static void balanceOwners(List<ShardHolders> shards, List<LiveNode> stable) {
        int remainingChains = 1 + stable.size() / TRAINERS_PER_CHAIN;
        while (remainingChains > 0 && new OwnerBalancer(shards, stable).applyFirstChain()) {
            remainingChains--;
        }
    }

    private boolean applyFirstChain() {
        List<LiveNode> sources =
                stable.stream().sorted(counts.compareByWork().reversed()).toList();
        for (LiveNode source : sources) {
            if (counts.improvesBalance(source, sources.getLast()) && applyChain(source)) {
                return true;
            }
        }
        return false;
    }

    private boolean applyChain(LiveNode source) {
        Map<String, ShardHolders> reachedBy = new HashMap<>();
        Queue<String> frontier = new ArrayDeque<>(List.of(source.getName()));
        while (!frontier.isEmpty()) {
            for (ShardHolders holders : ownedShards.get(frontier.remove())) {
                LiveNode standby = holders.trainers.getLast();
                if (!holders.isSettled()
                        || !stable.contains(standby)
                        || !standby.isCurrent()
                        || standby.getReport().getDiskFailing()
                        || standby.equals(source)
                        || reachedBy.putIfAbsent(standby.getName(), holders) != null) {
                    continue;
                }
                if (counts.improvesBalance(source, standby)) {
                    exchangeOwners(holders, reachedBy);
                    return true;
                }
                frontier.add(standby.getName());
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
}
