package dev.tuvalu.frontend;

import dev.tuvalu.api.ByteBudget;

/** The part of a budget that one request holds. Confined to one thread at a time. */
final class Reservation {
    /** Charged to every request, so that the budget also bounds the number of requests. */
    private static final int OVERHEAD_BYTES = 16 << 10;

    private final ByteBudget budget;
    private long reservedBytes;

    Reservation(ByteBudget budget) {
        this.budget = budget;
        addBytes(OVERHEAD_BYTES);
    }

    /** Throws {@code OVERLOADED} if the budget is exhausted. */
    void addBytes(long byteCount) {
        budget.acquireBytes(byteCount);
        reservedBytes += byteCount;
    }

    void releaseBytes() {
        budget.releaseBytes(reservedBytes);
        reservedBytes = 0;
    }
}
