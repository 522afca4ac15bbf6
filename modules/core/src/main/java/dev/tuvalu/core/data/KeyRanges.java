package dev.tuvalu.core.data;

import dev.tuvalu.api.v1.KeyRange;

/** Computations on a {@link KeyRange}, whose hashes are unsigned values of {@link KeyBatch#hashKey}. */
public final class KeyRanges {
    private KeyRanges() {}

    /** Returns the lowest hash that {@link KeyBatch#selectShard} maps to {@code shard}. */
    public static long computeMinHash(int shard, int shardCount) {
        return Math.ceilDiv((long) shard << Integer.SIZE, shardCount) << Integer.SIZE;
    }

    public static long computeMaxHash(int shard, int shardCount) {
        return computeMinHash(shard + 1, shardCount) - 1;
    }

    public static boolean containsHash(KeyRange range, long hash) {
        int segment = (int) hash & (range.getSegmentCount() - 1);
        return segment >= range.getFirstSegment()
                && segment < range.getEndSegment()
                && Long.compareUnsigned(hash, range.getMinHash()) >= 0
                && Long.compareUnsigned(hash, range.getMaxHash()) <= 0;
    }

    public static boolean overlapsShard(KeyRange range, int shard, int shardCount) {
        return shard >= KeyBatch.selectShard(range.getMinHash(), shardCount)
                && shard <= KeyBatch.selectShard(range.getMaxHash(), shardCount);
    }

    /** Returns whether a segment of a table with {@code segmentCount} segments can hold keys of the range. */
    public static boolean overlapsSegment(KeyRange range, int segment, int segmentCount) {
        return Math.floorMod(segment - range.getFirstSegment(), Math.min(segmentCount, range.getSegmentCount()))
                < range.getEndSegment() - range.getFirstSegment();
    }
}
