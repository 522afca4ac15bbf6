package dev.tuvalu.model;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a shard's owner keeps on its heap about one user: her latest skips, and her embedding without temporary changes. */
final class SkipHistory {
    /** The <i>span</i> of a run is the number of the user's skips from its first to its last. */
    static final int MAX_SPAN = 12;

    /**
     * A longer run tolerates no positive event of its category but a <i>view</i>, which directly precedes a skip of it.
     * Otherwise the categories that a user likes would often have runs by chance.
     */
    static final int MAX_SHORT_SPAN = 7;

    static final int NO_RUN = 0;

    private static final int NO_HASH = -1;

    private static final int[] NO_ACTIVE_RUNS = {};

    private static final int SHORT_SPAN_BIT = 2 * SkipRecords.HASH_COUNT;
    private static final int POSITIVE_COUNT_UNIT = 2 * SHORT_SPAN_BIT;

    /**
     * The latest skips, in reverse order; 0 is no skip. Each is its category's hash plus 1, plus {@code POSITIVE_COUNT_UNIT}
     * for each later positive event of that category, plus {@code SHORT_SPAN_BIT} if one of those was not a view.
     */
    private final int[] skips = new int[MAX_SPAN - 1];

    private int lastSkipHash = NO_HASH;

    /** The category of the latest event if that is positive. The next event tells whether it was a view. */
    private int pendingPositiveHash = NO_HASH;

    /** Encoded, because each object would cost more heap than the array. */
    private int[] activeRuns = NO_ACTIVE_RUNS;

    /** The time from the user's latest event with a category to her row's latest step. */
    long idleMillis;

    /** The row's event count and optimizer state after the latest step, which tell whether the row has been replaced since. */
    long rowChecksum;

    /** The user's events in successive steps that are each large and rapid. */
    int burstEventCount;

    /** The leading values of the user's embedding, without temporary changes and without the rounding of updates. */
    final float[] permanentEmbedding = new float[SkipRecords.JACOBIAN_LENGTH];

    boolean hasPermanentEmbedding;
    boolean hasTemporaryChange;

    /** Whether the user has had active runs ever since this history read them from her row's penalties. */
    boolean hasInheritedPenalties;

    /** The row less {@code permanentEmbedding}. Set only while other users' events train a row with penalties. */
    float @Nullable [] temporaryChange;

    /** The temporary change expires with the last active run. */
    boolean hasActiveRuns() {
        return activeRuns.length > 0;
    }

    List<ActiveRun> getActiveRuns() {
        return Arrays.stream(activeRuns).mapToObj(ActiveRun::decodeRun).toList();
    }

    void setActiveRuns(List<ActiveRun> runs) {
        activeRuns = runs.stream().mapToInt(ActiveRun::encodeRun).toArray();
    }

    /** Subtracts the user's {@code eventCount} new events from the duration of each active run. */
    void expireRuns(int eventCount) {
        int retainedCount = 0;
        for (int code : activeRuns) {
            ActiveRun run = ActiveRun.decodeRun(code).subtractEvents(eventCount);
            if (run.remainingEventCount() > 0) {
                activeRuns[retainedCount++] = run.encodeRun();
            }
        }
        activeRuns = retainedCount == 0 ? NO_ACTIVE_RUNS : Arrays.copyOf(activeRuns, retainedCount);
    }

    /** Returns whether the latest skip, in any session, is known and has another category. */
    boolean followsOtherCategory(int categoryHash) {
        return lastSkipHash != NO_HASH && lastSkipHash != categoryHash;
    }

    /** Returns the span of the run that the skip completes, or {@code NO_RUN}. */
    int addSkip(int categoryHash) {
        if (pendingPositiveHash != categoryHash) {
            limitSpans(pendingPositiveHash);
        }
        pendingPositiveHash = NO_HASH;
        int span = NO_RUN;
        int earlierCount = 0;
        for (int index = 0; index < skips.length; index++) {
            if (hasCategory(skips[index], categoryHash) && ++earlierCount == 2) {
                int maxSpan = (skips[index] & SHORT_SPAN_BIT) == 0 ? MAX_SPAN : MAX_SHORT_SPAN;
                span = index + 2 <= maxSpan ? index + 2 : NO_RUN;
            }
        }
        System.arraycopy(skips, 0, skips, 1, skips.length - 1);
        skips[0] = categoryHash + 1;
        lastSkipHash = categoryHash;
        return span;
    }

    /** Discards the skips that more positive events of their category have followed than a run tolerates. */
    void addPositiveEvent(int categoryHash) {
        limitSpans(pendingPositiveHash);
        pendingPositiveHash = categoryHash;
        for (int index = 0; index < skips.length; index++) {
            if (hasCategory(skips[index], categoryHash)) {
                boolean isTolerated = skips[index] / POSITIVE_COUNT_UNIT < SkipCounter.MAX_POSITIVE_COUNT;
                skips[index] = isTolerated ? skips[index] + POSITIVE_COUNT_UNIT : 0;
            }
        }
    }

    void endSession() {
        Arrays.fill(skips, 0);
        activeRuns = NO_ACTIVE_RUNS;
    }

    /** Restricts the category's skips so far to runs of at most {@code MAX_SHORT_SPAN}. */
    private void limitSpans(int categoryHash) {
        for (int index = 0; categoryHash != NO_HASH && index < skips.length; index++) {
            if (hasCategory(skips[index], categoryHash)) {
                skips[index] |= SHORT_SPAN_BIT;
            }
        }
    }

    private static boolean hasCategory(int skip, int categoryHash) {
        return (skip & (SHORT_SPAN_BIT - 1)) == categoryHash + 1;
    }
}
