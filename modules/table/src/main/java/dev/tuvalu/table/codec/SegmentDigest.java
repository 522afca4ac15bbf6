package dev.tuvalu.table.codec;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.table.memory.NativeMemory;
import dev.tuvalu.table.memory.RowFormat;
import dev.tuvalu.table.memory.RowStore;
import dev.tuvalu.table.memory.Segment;
import dev.tuvalu.table.skip.SkipStore;

/**
 * A summary of one segment's memory, with its skip records. At equal versions {@code rowDigest} and {@code rowCount} are equal on all copies,
 * and {@code optimizerDigest} is equal on all trainers; it is 0 without optimizer state. Digests are sums over rows, so
 * adding those of all segments gives a digest of the shard.
 */
public record SegmentDigest(long rowDigest, long optimizerDigest, int rowCount) {
    private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;

    public static SegmentDigest computeDigest(RowStore store, SkipStore skips, int number, int activeRowLimit) {
        RowFormat format = store.getFormat();
        Segment segment = store.getSegment(number);
        long rowDigest = skips.digestDemotions(number);
        long optimizerDigest = skips.digestHistories(number);
        int rowCount = 0;
        for (int rowIndex = 0; rowIndex < Math.min(segment.getRowIndexLimit(), activeRowLimit); rowIndex++) {
            long row = segment.getRowAddress(rowIndex);
            if (format.getFeature(row) != RowFormat.NO_FEATURE) {
                // Steps refer to rows by position, so copies that differ only in positions have diverged too.
                long seed = KeyBatch.hashKey(number, rowIndex);
                rowDigest += hashBytes(seed, row, row + format.replicaRowBytes());
                if (format.hasOptimizerState()) {
                    optimizerDigest += hashBytes(seed, row + format.replicaRowBytes(), row + format.rowBytes());
                }
                rowCount++;
            }
        }
        return new SegmentDigest(rowDigest, optimizerDigest, rowCount);
    }

    private static long hashBytes(long seed, long startAddress, long endAddress) {
        long hash = seed;
        for (long address = startAddress; address < endAddress; address += Integer.BYTES) {
            hash = Long.rotateLeft((hash ^ NativeMemory.getInt(address)) * ODD_MULTIPLIER, 29);
        }
        return KeyBatch.hashKey(0, hash);
    }
}
