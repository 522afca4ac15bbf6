package dev.tuvalu.serving;

import java.util.stream.IntStream;

/**
 * One shard's relay tree over positions {@code 0..size-1}. The first {@code relayCount} positions follow the owner, and
 * the positions of each further level are dealt round-robin to those of the level above, at most {@code fanout} each.
 */
record RelayTree(int relayCount, int fanout) {
    /**
     * Creates the tree whose position 0 is the replica at {@link #findFirstIndex}. The busiest relay sets the freshness
     * of the cluster, so the first level ends where that of a later shard begins, which makes every replica a relay of
     * the same number of shards. It has {@code fanout} positions when fewer would add a level.
     */
    static RelayTree createTree(int shard, int shardCount, int replicaCount, int fanout) {
        int shardsPerRelay = fanout * shardCount / Math.max(1, replicaCount);
        int relayCount = findFirstIndex(shard + shardsPerRelay, shardCount, replicaCount)
                - findFirstIndex(shard, shardCount, replicaCount);
        boolean addsLevel = relayCount == 0
                || countLevels(replicaCount, relayCount, fanout) > countLevels(replicaCount, fanout, fanout);
        return new RelayTree(addsLevel ? fanout : relayCount, fanout);
    }

    /** Returns the index of the replica at which a shard's tree starts; the starts are evenly spaced. */
    static int findFirstIndex(int shard, int shardCount, int replicaCount) {
        return shard * replicaCount / shardCount;
    }

    /** Returns the position of the parent of a position below the first level. */
    int findParent(int position) {
        int parentLevelStart = 0;
        int parentLevelSize = relayCount;
        while (position >= parentLevelStart + parentLevelSize * (1 + fanout)) {
            parentLevelStart += parentLevelSize;
            parentLevelSize *= fanout;
        }
        return parentLevelStart + (position - parentLevelStart) % parentLevelSize;
    }

    /** Returns the number of leading positions that have children in a tree of {@code size} positions. */
    int countParents(int size) {
        return IntStream.range(relayCount, size).map(this::findParent).max().orElse(-1) + 1;
    }

    private static int countLevels(int replicaCount, int relayCount, int fanout) {
        int levelCount = 0;
        for (int remaining = replicaCount, levelSize = relayCount; remaining > 0; levelSize *= fanout) {
            remaining -= levelSize;
            levelCount++;
        }
        return levelCount;
    }
}
