package dev.tuvalu.snapshot;

import java.util.Arrays;

/**
 * Finds the cutoff below which at most a given number of ranks lie, in constant memory. Each pass over the ranks builds a histogram of the
 * range that contains the cutoff, and narrows that range to one bucket. Not thread-safe.
 */
final class RankCutoffSearch {
    private static final int BUCKET_BITS = 10;

    /** The search ends once it leaves at most this fraction of the limit unused, which saves a large snapshot a pass. */
    private static final double MAX_UNUSED_FRACTION = 1e-6;

    private final long limit;
    private final long[] counts = new long[1 << BUCKET_BITS];
    private final long[] minRanks = new long[counts.length];
    private final long[] maxRanks = new long[counts.length];
    private long minRank;
    private long maxRank = Long.MAX_VALUE - 1;

    /** The number of ranks below {@link #minRank}. */
    private long selectedCount;

    private boolean isFinished;

    RankCutoffSearch(long limit) {
        this.limit = limit;
    }

    /** Adds a rank of the current pass, which is from 0 and below {@code Long.MAX_VALUE}. */
    void addRank(long rank) {
        if (!isFinished && rank >= minRank && rank <= maxRank) {
            int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(maxRank - minRank) - BUCKET_BITS);
            int bucket = (int) ((rank - minRank) >>> shift);
            minRanks[bucket] = counts[bucket] == 0 ? rank : Math.min(minRanks[bucket], rank);
            maxRanks[bucket] = counts[bucket] == 0 ? rank : Math.max(maxRanks[bucket], rank);
            counts[bucket]++;
        }
    }

    /** Ends a pass, and returns whether the cutoff is final. */
    boolean finishPass() {
        if (isFinished) {
            return true;
        }
        int bucket = 0;
        while (bucket < counts.length && selectedCount + counts[bucket] <= limit) {
            selectedCount += counts[bucket++];
        }
        if (bucket == counts.length) {
            minRank = maxRank + 1;
            isFinished = true;
        } else {
            minRank = minRanks[bucket];
            maxRank = maxRanks[bucket];
            isFinished = minRank == maxRank || limit - selectedCount <= limit * MAX_UNUSED_FRACTION;
        }
        Arrays.fill(counts, 0);
        return isFinished;
    }

    /** Returns the lowest rank that is not selected. */
    long getCutoff() {
        return minRank;
    }
}
