package dev.tuvalu.table.skip;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.SwipeKind;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * One category of one swipe, in a word that is never 0. From its lowest bit:
 *
 * <pre>
 * 40 bits  the category's tag; 0 for a swipe without a category
 *  2 bits  1 for a skip, 2 for an approval, 3 for another swipe. From cluster version 2, 3 with a tag is a weak
 *          approval, and 0 is a <i>cancellation</i>: a skip in a history that a later approval has cancelled, or a late
 *          approval in a {@link SwipeList}
 *  1 bit   set in each further category of a swipe
 * 21 bits  the <i>gap</i>. In a history with exact times, it has the high bits of the entry's time. In one of cluster version 1, it is
 *          the time until the next later entry, which saturates at 9 minutes.
 * </pre>
 */
public final class SwipeEntry {
    /** The most categories of one swipe. */
    public static final int MAX_CATEGORIES = 8;

    static final int TAG_BITS = 40;
    static final long NO_TAG = 0;
    static final long MAX_GAP = (1 << 21) - 1;

    private static final long TAG_MASK = (1L << TAG_BITS) - 1;
    private static final long KIND_MASK = 3L << TAG_BITS;
    private static final long CANCELLATION = 0;
    private static final long SKIP = 1L << TAG_BITS;
    private static final long APPROVAL = 2L << TAG_BITS;
    private static final long OTHER_SWIPE = 3L << TAG_BITS;
    private static final long CONTINUATION = 4L << TAG_BITS;
    private static final int GAP_SHIFT = TAG_BITS + 3;

    private SwipeEntry() {}

    /**
     * Identifies a category within one user's records. IDs with equal upper 24 bits have distinct tags, and two others have
     * equal ones for one in 2^40 values of {@code salt}. Stored data depends on this function.
     */
    public static long computeTag(long salt, long categoryId) {
        long tag = (categoryId + KeyBatch.hashKey((int) (categoryId >>> TAG_BITS), salt)) & TAG_MASK;
        return tag == NO_TAG ? 1 : tag;
    }

    static long createEntry(SwipeKind kind, long tag, boolean isContinuation) {
        long kindBits = switch (kind) {
            case LATE_APPROVAL -> CANCELLATION;
            case SKIP -> SKIP;
            case APPROVAL -> APPROVAL;
            case WEAK_APPROVAL, OTHER_SWIPE, NO_SWIPE -> OTHER_SWIPE;
        };
        return tag | kindBits | (isContinuation ? CONTINUATION : 0);
    }

    static long getTag(long entry) {
        return entry & TAG_MASK;
    }

    static boolean isSkip(long entry) {
        return (entry & KIND_MASK) == SKIP;
    }

    static boolean isCancellation(long entry) {
        return (entry & KIND_MASK) == CANCELLATION;
    }

    /** Returns whether {@code entry} is an approval or a cancellation that has a category. */
    static boolean cancelsSkips(long entry) {
        return (entry & SKIP) == 0 && getTag(entry) != NO_TAG;
    }

    /** Returns a cancellation for a skip of {@code tag}, which is not {@link #NO_TAG}, and otherwise {@code entry}. */
    static long cancelSkipOf(long entry, long tag) {
        return entry ^ (long) countSkipOf(entry, tag) << TAG_BITS;
    }

    /** Returns 1 for a skip of {@code tag} and otherwise 0, for loops whose branches would be unpredictable. */
    static int countSkipOf(long entry, long tag) {
        return (int) ((((entry & (KIND_MASK | TAG_MASK)) ^ (SKIP | tag)) - 1) >>> 63);
    }

    static VectorMask<Long> matchSkipsOf(LongVector entries, long tag) {
        return entries.and(KIND_MASK | TAG_MASK).eq(SKIP | tag);
    }

    /** Matches continuations, and the approvals and other swipes in the lanes where {@code recentBits} is 0. */
    static VectorMask<Long> matchUnusualEntries(LongVector entries, LongVector recentBits) {
        return entries.and(recentBits.not().and(APPROVAL).or(CONTINUATION)).compare(VectorOperators.NE, 0);
    }

    static boolean isSkipOf(long entry, long tag) {
        return (entry & (KIND_MASK | TAG_MASK)) == (SKIP | tag);
    }

    /** Returns 1 for an approval or another swipe, and 0 for a skip, a cancelled one or the word 0. */
    static int countNonSkip(long entry) {
        return (int) (entry >>> (TAG_BITS + 1)) & 1;
    }

    /** Also matches a weak approval. {@code tag} is not {@link #NO_TAG}. */
    static boolean isApprovalOf(long entry, long tag) {
        return (entry & (APPROVAL | TAG_MASK)) == (APPROVAL | tag);
    }

    static boolean isContinuation(long entry) {
        return (entry & CONTINUATION) != 0;
    }

    static long getGap(long entry) {
        return entry >>> GAP_SHIFT;
    }

    static long setGap(long entry, long gap) {
        return (entry & ((1L << GAP_SHIFT) - 1)) | Math.min(gap, MAX_GAP) << GAP_SHIFT;
    }
}
