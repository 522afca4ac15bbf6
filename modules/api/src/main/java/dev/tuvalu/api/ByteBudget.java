package dev.tuvalu.api;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the total size of the requests in flight, in a client or a server. Never blocks. */
public final class ByteBudget {
    private final String name;
    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    /** Creates a budget whose errors call its limit {@code name}. */
    public ByteBudget(String name, long limitBytes) {
        this.name = name;
        this.limitBytes = limitBytes;
    }

    /** Throws {@code OVERLOADED} unless the bytes fit. An unused budget admits any size, so a retry can succeed. */
    public void acquireBytes(long byteCount) {
        acquireBytes(byteCount, 0, limitBytes);
    }

    /** Like {@link #acquireBytes(long)}, but returns false if the bytes do not fit. */
    public boolean tryAcquireBytes(long byteCount) {
        return tryAcquireBytes(byteCount, 0, limitBytes);
    }

    /**
     * Adds to the {@code heldBytes} of one request, or throws {@code OVERLOADED} if the total would exceed {@code
     * maxUsedBytes}. The budget's only holder may have any size.
     */
    public void acquireBytes(long byteCount, long heldBytes, long maxUsedBytes) {
        if (!tryAcquireBytes(byteCount, heldBytes, maxUsedBytes)) {
            throw new TuvaluException(
                    ErrorCode.OVERLOADED,
                    "%d bytes are in flight, and %d more would exceed %s (%d); retry after a delay"
                            .formatted(usedBytes.get(), byteCount, name, limitBytes));
        }
    }

    private boolean tryAcquireBytes(long byteCount, long heldBytes, long maxUsedBytes) {
        long previousBytes;
        do {
            previousBytes = usedBytes.get();
            if (previousBytes > heldBytes && previousBytes + byteCount > maxUsedBytes) {
                return false;
            }
        } while (!usedBytes.compareAndSet(previousBytes, previousBytes + byteCount));
        return true;
    }

    public void releaseBytes(long byteCount) {
        usedBytes.addAndGet(-byteCount);
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }
}
