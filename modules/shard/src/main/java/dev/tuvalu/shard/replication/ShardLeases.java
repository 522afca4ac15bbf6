package dev.tuvalu.shard.replication;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Admits a bounded number of receivers per shard, each for as long as it keeps renewing its lease. Thread-safe. */
final class ShardLeases {
    private static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final int maxHolders;
    private final Map<Integer, Map<String, Long>> endNanosByShard = new HashMap<>();

    ShardLeases(int maxHolders) {
        this.maxHolders = maxHolders;
    }

    /** Starts or renews the node's lease; returns false when other nodes hold all. */
    synchronized boolean tryAcquireLease(int shard, String node, long nowNanos) {
        Map<String, Long> leases = endNanosByShard.computeIfAbsent(shard, key -> new HashMap<>());
        leases.values().removeIf(endNanos -> endNanos - nowNanos <= 0);
        if (leases.size() >= maxHolders && !leases.containsKey(node)) {
            return false;
        }
        leases.put(node, nowNanos + LEASE_NANOS);
        return true;
    }

    synchronized void releaseLease(int shard, String node) {
        endNanosByShard.getOrDefault(shard, new HashMap<>()).remove(node);
    }

    TuvaluException createRefusal(int shard) {
        return new TuvaluException(
                ErrorCode.OVERLOADED, "Shard %d already has %d receivers".formatted(shard, maxHolders));
    }
}
