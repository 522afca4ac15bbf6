package dev.tuvalu.model;

/**
 * Counts a user's skips of the category that she has skipped last.
 *
 * <p>A counter has 12 bits, from the lowest: 2 for the category's positive events since its first counted skip, one that
 * marks a second skip, and a tag of the category. An empty counter is 0, and every other value is valid.
 *
 * <p>An application may send a positive event, such as a view, before each skip, and partitions are trained in any
 * order. A run therefore tolerates as many positive events of its category as it has skips, at any position.
 */
final class SkipCounter {
    static final int MAX_POSITIVE_COUNT = 3;
    private static final int SECOND_SKIP_BIT = 1 << 2;
    private static final int TAG_SHIFT = 3;
    private static final int TAG_COUNT = (1 << 9) - 1;

    /** The count of positive events after a counter has dropped its first skip. It leaves room for one view. */
    private static final int RETAINED_POSITIVE_COUNT = MAX_POSITIVE_COUNT - 1;

    private SkipCounter() {}

    static boolean completesRun(int counter, int categoryHash) {
        return hasCategory(counter, categoryHash) && (counter & SECOND_SKIP_BIT) != 0;
    }

    /** The last two skips of a run also begin the next one, so that earlier skips do not shift a run's end. */
    static int addSkip(int counter, int categoryHash) {
        if (!hasCategory(counter, categoryHash)) {
            return createCounter(categoryHash);
        }
        return (completesRun(counter, categoryHash) ? dropFirstSkip(categoryHash) : counter) | SECOND_SKIP_BIT;
    }

    static int addPositiveEvent(int counter, int categoryHash) {
        if (!hasCategory(counter, categoryHash)) {
            return counter;
        }
        if ((counter & MAX_POSITIVE_COUNT) < MAX_POSITIVE_COUNT) {
            return counter + 1;
        }
        return (counter & SECOND_SKIP_BIT) == 0 ? 0 : dropFirstSkip(categoryHash);
    }

    /** Keeps the skips only if their category has had neither a positive event nor a run since the first of them. */
    static int endSession(int counter) {
        return (counter & MAX_POSITIVE_COUNT) == 0 ? counter : 0;
    }

    private static int dropFirstSkip(int categoryHash) {
        return createCounter(categoryHash) | RETAINED_POSITIVE_COUNT;
    }

    private static boolean hasCategory(int counter, int categoryHash) {
        return counter >>> TAG_SHIFT == createCounter(categoryHash) >>> TAG_SHIFT;
    }

    private static int createCounter(int categoryHash) {
        return (1 + categoryHash % TAG_COUNT) << TAG_SHIFT;
    }
}
