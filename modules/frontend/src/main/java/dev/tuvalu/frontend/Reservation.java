package dev.tuvalu.frontend;

import dev.tuvalu.api.ByteBudget;

/** The part of a budget that one running request holds. Confined to one thread at a time, except for the flag. */
final class Reservation {
    /** The least charge of a request, so that the budget also bounds the number of requests. */
    static final int MIN_BYTES = 16 << 10;

    /** Covers a batch of 500 events, or several hundred candidates. */
    static final int MAX_SMALL_BYTES = 256 << 10;

    private final ByteBudget budget;
    private long reservedBytes;
    private volatile boolean isAbandoned;

    Reservation(ByteBudget budget) {
        this.budget = budget;
    }

    /** Returns the part of {@code limitBytes} that a request may fill. The last eighth is kept for small requests. */
    static long computeLimit(long limitBytes, long requestBytes) {
        return requestBytes <= MAX_SMALL_BYTES ? limitBytes : limitBytes - limitBytes / 8;
    }

    /** Throws {@code OVERLOADED} if the budget is exhausted. */
    void addBytes(long byteCount) {
        budget.acquireBytes(byteCount, reservedBytes, computeLimit(budget.getLimitBytes(), reservedBytes + byteCount));
        reservedBytes += byteCount;
    }

    long getReservedBytes() {
        return reservedBytes;
    }

    void releaseBytes() {
        budget.releaseBytes(reservedBytes);
        reservedBytes = 0;
    }

    /** Records that the caller can no longer receive the response. */
    void markAbandoned() {
        isAbandoned = true;
    }

    boolean isAbandoned() {
        return isAbandoned;
    }
}
