package dev.tuvalu.model;

import static dev.tuvalu.model.SkipRecords.HASH_COUNT;

/**
 * A run whose temporary change has not expired.
 *
 * @param span see {@link SkipHistory#MAX_SPAN}
 * @param remainingEventCount the number of the user's events until the run expires
 * @param isRecent whether all of its skips are known to lie in the user's session, and no later step has had her events
 */
record ActiveRun(int categoryHash, int span, int remainingEventCount, boolean isRecent) {
    /** The {@linkplain SkipHistory#MAX_SPAN span} of three successive skips. */
    static final int SUCCESSIVE_SPAN = 3;

    /**
     * The temporary change for successive skips expires at this later event of the user, because earlier ones may precede
     * her next request or be trained out of order. Each other skip within the run subtracts one, down to 1.
     */
    private static final int MAX_DURATION_EVENTS = 4;

    /**
     * The total margin for a recent run of successive skips. It also covers the differences between the other
     * features of two candidates, such as the biases of their clips.
     */
    private static final float RECENT_TOTAL_MARGIN = 4;

    /** With fewer categories, most skips end a run, and a penalty for each would lower the mean score by up to 5%. */
    private static final int MIN_FULL_MARGIN_CATEGORIES = 6;

    /** A change of the embedding that misses its margin by less needs no penalty. */
    private static final float SOLVER_TOLERANCE = 0.05f;

    private static final float RECENT_SUCCESSIVE_MARGIN = 1.25f;

    /** The distortion of the user's other scores grows with the margin and the duration. */
    private static final float SUCCESSIVE_MARGIN = 0.5f;

    /** Smaller, because runs among other skips are over ten times as frequent. */
    private static final float INTERLEAVED_MARGIN = 0.2f;

    /** Below {@code SUCCESSIVE_MARGIN} for the same reason. Rounding a penalty up to its level adds to it. */
    private static final float INTERLEAVED_TOTAL_MARGIN = 0.4f;

    private static final int SPAN_COUNT = SkipHistory.MAX_SPAN + 1;

    ActiveRun(int categoryHash, int span, boolean isRecent) {
        this(categoryHash, span, Math.max(1, MAX_DURATION_EVENTS + SUCCESSIVE_SPAN - span), isRecent);
    }

    static ActiveRun decodeRun(int code) {
        int fields = code / HASH_COUNT;
        return new ActiveRun(code % HASH_COUNT, fields / 2 % SPAN_COUNT, fields / 2 / SPAN_COUNT, fields % 2 == 1);
    }

    int encodeRun() {
        return (2 * (remainingEventCount * SPAN_COUNT + span) + (isRecent ? 1 : 0)) * HASH_COUNT + categoryHash;
    }

    /** Combines two runs of one category, so that a further skip never reduces the margin or the duration. */
    ActiveRun mergeRun(ActiveRun other) {
        return new ActiveRun(
                categoryHash,
                Math.min(span, other.span),
                Math.max(remainingEventCount, other.remainingEventCount),
                isRecent || other.isRecent);
    }

    ActiveRun subtractEvents(int eventCount) {
        return new ActiveRun(
                categoryHash, span, Math.max(0, remainingEventCount - eventCount), isRecent && eventCount == 0);
    }

    /** Returns the margin that the change of the embedding and the {@linkplain SkipPenalties penalty} are to reach together. */
    float getTotalMargin(int categoryCount) {
        if (span == SUCCESSIVE_SPAN && isRecent) {
            return RECENT_TOTAL_MARGIN;
        }
        if (categoryCount < MIN_FULL_MARGIN_CATEGORIES) {
            return getMargin() - SOLVER_TOLERANCE;
        }
        return span == SUCCESSIVE_SPAN ? SUCCESSIVE_MARGIN : INTERLEAVED_TOTAL_MARGIN;
    }

    /** Returns the logit by which a change of the embedding is to put the category below the others. It covers the error of the owner's logits. */
    float getMargin() {
        if (span != SUCCESSIVE_SPAN) {
            return INTERLEAVED_MARGIN;
        }
        return isRecent ? RECENT_SUCCESSIVE_MARGIN : SUCCESSIVE_MARGIN;
    }
}
