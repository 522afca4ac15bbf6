package dev.tuvalu.shard.read;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The lowest version of each shard that this node may still report. A floor starts at the delta log's head, which is
 * at least any version reported before a restart, and rises with every response. Thread-safe.
 */
final class VersionFloors {
    static final long UNKNOWN = -1;

    private final AtomicLongArray floors;

    VersionFloors(int shardCount) {
        var initial = new long[shardCount];
        Arrays.fill(initial, UNKNOWN);
        floors = new AtomicLongArray(initial);
    }

    long getFloor(int shard) {
        return floors.get(shard);
    }

    /** Sets the floor from a head that was requested after this process started, unless it is known already. */
    void initializeFloor(int shard, long head) {
        floors.compareAndSet(shard, UNKNOWN, head);
    }

    void raiseFloor(int shard, long version) {
        // Most responses repeat the floor; the read keeps its cache line shared between scoring threads.
        if (floors.get(shard) < version) {
            floors.accumulateAndGet(shard, version, Math::max);
        }
    }
}
