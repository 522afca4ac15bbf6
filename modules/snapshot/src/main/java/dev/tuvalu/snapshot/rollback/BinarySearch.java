package dev.tuvalu.snapshot.rollback;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import java.util.function.LongPredicate;

/** Searches a log whose start may be truncated. */
final class BinarySearch {
    private BinarySearch() {}

    /** Returns the first index of {@code [start, end)} from which {@code isLater} holds, or {@code end}. {@code DATA_LOSS} counts as false. */
    static long findFirst(long start, long end, LongPredicate isLater) {
        long low = start;
        long high = end;
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (testRetained(isLater, middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private static boolean testRetained(LongPredicate predicate, long index) {
        try {
            return predicate.test(index);
        } catch (TuvaluException error) {
            if (error.getCode() != ErrorCode.DATA_LOSS) {
                throw error;
            }
            return false;
        }
    }
}
