package dev.tuvalu.serving;

import com.google.common.collect.Streams;
import java.util.stream.IntStream;

/**
 * One shard's relay tree over positions {@code 0..size-1}. The first {@code relayCount} positions follow the owner, and
 * the positions of each further level are dealt round-robin to those of the level above, at most {@code fanout} each.
 * The first {@code backupCount} positions of the second level are <em>backup relays</em>, which follow the owner when the first level fails.
 */
record RelayTree(int relayCount, int fanout, int backupCount) {
    private static final int MAX_BACKUP_RELAYS = 4;
    private static final int MAX_BACKUP_RELAYS_PER_ZONE = 2;

    /** A follower probes all its sources when a step is late, so it has only this many alternatives of each kind. */
    private static final int MAX_ALTERNATIVES = 3;

    /** The positions {@code [start, start + size)}. */
    private record Level(int start, int size) {
        /** Lists the positions cyclically, from the one to which {@code index} is dealt. */
        IntStream streamFrom(int index) {
            return IntStream.range(0, size).map(offset -> start + (index + offset) % size);
        }
    }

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
        int firstLevelSize = addsLevel ? fanout : relayCount;
        return new RelayTree(firstLevelSize, fanout, Math.min(firstLevelSize, MAX_BACKUP_RELAYS));
    }

    /** Creates the tree of one zone, into which a step crosses once. */
    static RelayTree createZoneTree(int fanout) {
        return new RelayTree(1, fanout, Math.min(fanout, MAX_BACKUP_RELAYS_PER_ZONE));
    }

    /** Returns the index of the replica at which a shard's tree starts; the starts are evenly spaced. */
    static int findFirstIndex(int shard, int shardCount, int replicaCount) {
        return shard * replicaCount / shardCount;
    }

    /** Returns the position of the parent of a position below the first level. */
    int findParent(int position) {
        Level level = findParentLevel(position);
        return level.start() + (position - level.start()) % level.size();
    }

    /** Returns whether the position is in the first level or is a backup relay. */
    boolean mayFollowOwner(int position) {
        return position < relayCount + backupCount;
    }

    /**
     * Lists the positions that may serve {@code position} in a tree of {@code size} positions, the preferred one first: its
     * parent, others of the parent's level, which differ among siblings, and backup relays. The first level serves itself.
     */
    IntStream listSources(int position, int size) {
        if (position < relayCount) {
            return new Level(0, Math.min(relayCount, size))
                    .streamFrom(position)
                    .filter(other -> other != position)
                    .limit(MAX_ALTERNATIVES);
        }
        Level level = findParentLevel(position);
        int parent = findParent(position);
        IntStream alternatives = level.streamFrom(position + position / level.size())
                .filter(other -> other != parent)
                .limit(MAX_ALTERNATIVES);
        IntStream backupRelays = level.start() > 0 || mayFollowOwner(position)
                ? IntStream.empty()
                : new Level(relayCount, backupCount).streamFrom(position).limit(MAX_ALTERNATIVES);
        return Streams.concat(IntStream.of(parent), alternatives, backupRelays);
    }

    /** Returns the number of leading positions that have children in a tree of {@code size} positions. */
    int countParents(int size) {
        return IntStream.range(relayCount, size).map(this::findParent).max().orElse(-1) + 1;
    }

    private Level findParentLevel(int position) {
        var level = new Level(0, relayCount);
        while (position >= level.start() + level.size() * (1 + fanout)) {
            level = new Level(level.start() + level.size(), level.size() * fanout);
        }
        return level;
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
