package dev.tuvalu.frontend.admission;

import dev.tuvalu.api.ByteBudget;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The part of a budget that one running request holds. Confined to one thread at a time, except for its abandonment. */
public final class Reservation {
    /** The least charge of a request, so that the budget also bounds the number of requests. */
    public static final int MIN_BYTES = 16 << 10;

    /** Covers a batch of 500 events, or several hundred candidates. */
    public static final int MAX_SMALL_BYTES = 256 << 10;

    private final ByteBudget budget;
    private long reservedBytes;
    private volatile boolean isAbandoned;
    private volatile @Nullable CompletableFuture<?> abortableResult;

    public Reservation(ByteBudget budget) {
        this.budget = budget;
    }

    /** Returns the part of {@code limitBytes} that a request may fill. The last eighth is kept for small requests. */
    static long computeLimit(long limitBytes, long requestBytes) {
        return requestBytes <= MAX_SMALL_BYTES ? limitBytes : limitBytes - limitBytes / 8;
    }

    /**
     * Throws {@code OVERLOADED} if the budget is exhausted. A large request is charged at most three quarters of it, so
     * that one which exceeds the budget neither excludes the small requests nor waits for their absence.
     */
    public void addBytes(long byteCount) {
        long requestBytes = reservedBytes + byteCount;
        long chargedBytes = Math.min(requestBytes, Math.max(MAX_SMALL_BYTES, budget.getLimitBytes() / 4 * 3));
        budget.acquireBytes(
                chargedBytes - reservedBytes, reservedBytes, computeLimit(budget.getLimitBytes(), requestBytes));
        reservedBytes = chargedBytes;
    }

    /** Returns whether this request may wait for a token, which leaves a quarter of the budget to those that do not. */
    public boolean canWait() {
        return budget.getUsedBytes() - reservedBytes < budget.getLimitBytes() / 4 * 3;
    }

    public long getReservedBytes() {
        return reservedBytes;
    }

    public void releaseBytes() {
        budget.releaseBytes(reservedBytes);
        reservedBytes = 0;
    }

    /** Records that the caller can no longer receive the response. */
    public void markAbandoned() {
        isAbandoned = true;
        CompletableFuture<?> result = abortableResult;
        if (result != null && !result.isDone()) {
            result.completeExceptionally(new TuvaluException(ErrorCode.UNAVAILABLE, "The caller has disconnected"));
        }
    }

    /** Returns {@code result}, and fails it when the caller goes. Its service must then drop the request. */
    public <R> CompletableFuture<R> failOnAbandonment(CompletableFuture<R> result) {
        abortableResult = result;
        if (isAbandoned) {
            markAbandoned();
        }
        return result;
    }

    public boolean isAbandoned() {
        return isAbandoned;
    }
}
