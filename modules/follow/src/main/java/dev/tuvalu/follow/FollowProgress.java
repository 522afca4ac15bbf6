package dev.tuvalu.follow;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** How far the target has saved each event log of the source. Thread-safe. */
public final class FollowProgress {
    private record Waiter(List<Long> offsets, CompletableFuture<Void> result) {}

    private final long[] savedOffsets;
    private final long[] savedUnixMillis;
    private final @Nullable String[] errors;
    private final List<Waiter> waiters = new ArrayList<>();
    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private long eventCount;
    private long deletionCount;

    FollowProgress(int partitionCount) {
        savedOffsets = new long[partitionCount];
        savedUnixMillis = new long[partitionCount];
        errors = new String[partitionCount];
    }

    /** Returns a future that never succeeds, and fails with the first error that no retry can resolve. */
    public CompletableFuture<Void> getFailure() {
        return failure;
    }

    /** Returns the events that this process has saved. */
    public synchronized long getEventCount() {
        return eventCount;
    }

    public synchronized long getDeletionCount() {
        return deletionCount;
    }

    /** Returns the time of the source's clock up to which every log is saved, or 0 while that is unknown. */
    public synchronized long getSavedUnixMillis() {
        return Arrays.stream(savedUnixMillis).min().orElseThrow();
    }

    /** Returns the last error of a partition that has not advanced since. */
    public synchronized Optional<String> findError() {
        return Arrays.stream(errors).filter(Objects::nonNull).findFirst();
    }

    /** {@code offsets} has one element per partition, or none. */
    synchronized boolean hasSaved(List<Long> offsets) {
        return IntStream.range(0, offsets.size())
                .allMatch(partition -> savedOffsets[partition] >= offsets.get(partition));
    }

    synchronized CompletableFuture<Void> awaitOffsets(List<Long> offsets) {
        if (hasSaved(offsets)) {
            return CompletableFuture.completedFuture(null);
        }
        waiters.add(new Waiter(offsets, new CompletableFuture<>()));
        return waiters.getLast().result();
    }

    /** {@code unixMillis} is that of the entry before {@code offset}, or 0 if it has none. */
    void recordOffset(int partition, long offset, long unixMillis) {
        List<Waiter> satisfied;
        synchronized (this) {
            if (offset != savedOffsets[partition]) {
                errors[partition] = null;
            }
            savedOffsets[partition] = offset;
            savedUnixMillis[partition] = Math.max(savedUnixMillis[partition], unixMillis);
            satisfied = waiters.stream()
                    .filter(waiter -> hasSaved(waiter.offsets()))
                    .toList();
            waiters.removeAll(satisfied);
        }
        satisfied.forEach(waiter -> waiter.result().complete(null));
    }

    synchronized void recordCounts(int newEventCount, int newDeletionCount) {
        eventCount += newEventCount;
        deletionCount += newDeletionCount;
    }

    synchronized void recordError(int partition, String message) {
        errors[partition] = message;
    }
}
