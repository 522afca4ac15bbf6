package dev.tuvalu.model;

import java.util.Arrays;

/** What a shard's owner keeps on its heap about one user: her latest skips, and her embedding without temporary changes. */
final class SkipHistory {
    /** The <i>span</i> of a run is the number of the user's skips from its first to its last. */
    static final int MAX_SPAN = 7;

    static final int NO_RUN = 0;

    private static final int NO_HASH = -1;

    private static final int POSITIVE_COUNT_UNIT = 2 * SkipRecords.HASH_COUNT;

    /**
     * The latest skips, in reverse order. Each is its category's hash plus 1, plus {@code POSITIVE_COUNT_UNIT}
     * for each later positive event of that category; 0 is no skip.
     */
    private final int[] skips = new int[MAX_SPAN - 1];

    private int lastSkipHash = NO_HASH;

    /** The row's event count and optimizer state after the latest step, which tell whether the row has been replaced since. */
    long rowChecksum;

    /** The user's events in successive steps that are each large and rapid. */
    int burstEventCount;

    /** The leading values of the user's embedding, without temporary changes and without the rounding of updates. */
    final float[] permanentEmbedding = new float[SkipRecords.JACOBIAN_LENGTH];

    boolean hasPermanentEmbedding;
    boolean hasTemporaryChange;

    /** The number of the user's events until the temporary change expires. */
    int remainingEventCount;

    /** Returns whether the latest skip, in any session, is known and has another category. */
    boolean followsOtherCategory(int categoryHash) {
        return lastSkipHash != NO_HASH && lastSkipHash != categoryHash;
    }

    /** Returns the span of the run that the skip completes, or {@code NO_RUN}. */
    int addSkip(int categoryHash) {
        int span = NO_RUN;
        int earlierCount = 0;
        for (int index = 0; index < skips.length; index++) {
            if (hasCategory(skips[index], categoryHash) && ++earlierCount == 2) {
                span = index + 2;
            }
        }
        System.arraycopy(skips, 0, skips, 1, skips.length - 1);
        skips[0] = categoryHash + 1;
        lastSkipHash = categoryHash;
        return span;
    }

    /** Discards the skips that more positive events of their category have followed than a run tolerates. */
    void addPositiveEvent(int categoryHash) {
        for (int index = 0; index < skips.length; index++) {
            if (hasCategory(skips[index], categoryHash)) {
                boolean isTolerated = skips[index] / POSITIVE_COUNT_UNIT < SkipCounter.MAX_POSITIVE_COUNT;
                skips[index] = isTolerated ? skips[index] + POSITIVE_COUNT_UNIT : 0;
            }
        }
    }

    void endSession() {
        Arrays.fill(skips, 0);
        remainingEventCount = 0;
    }

    private static boolean hasCategory(int skip, int categoryHash) {
        return skip % POSITIVE_COUNT_UNIT == categoryHash + 1;
    }
}
