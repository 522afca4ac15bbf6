package dev.tuvalu.log;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tuvalu.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The most recent committed entries of a log, {@code [startOffset, endOffset)}, in memory. The oldest entries are
 * evicted at a byte or count limit; the newest entry is kept whatever its size.
 */
public final class EntryWindow<T> {
    private static final class Poll<T> {
        final long fromOffset;
        final int maxBytes;
        final CompletableFuture<List<T>> result = new CompletableFuture<>();
        EventLoop.Timer timeout = () -> {};

        Poll(long fromOffset, int maxBytes) {
            this.fromOffset = fromOffset;
            this.maxBytes = maxBytes;
        }
    }

    private final EventLoop loop;
    private final long capacityBytes;
    private final ToIntFunction<T> getEntryBytes;
    private final List<@Nullable T> ring;
    private List<Poll<T>> polls = new ArrayList<>();
    private long startOffset;
    private long endOffset;
    private long byteCount;

    /** Creates an empty window at offset 0. */
    public EntryWindow(EventLoop loop, long capacityBytes, int capacityEntries, ToIntFunction<T> getEntryBytes) {
        checkArgument(capacityEntries > 0, "capacityEntries is %s; expected at least 1", capacityEntries);
        this.loop = loop;
        this.capacityBytes = capacityBytes;
        this.getEntryBytes = getEntryBytes;
        this.ring = new ArrayList<>(Collections.nCopies(capacityEntries, null));
    }

    public long getStartOffset() {
        return startOffset;
    }

    public long getEndOffset() {
        return endOffset;
    }

    /** Adds the entry at {@link #getEndOffset} and completes the polls that wait for it. */
    public void add(T entry) {
        byteCount += getEntryBytes.applyAsInt(entry);
        while (startOffset < endOffset && (byteCount > capacityBytes || endOffset - startOffset == ring.size())) {
            evictOldest();
        }
        ring.set(getIndex(endOffset++), entry);
        completePolls(endOffset);
    }

    /** Discards every entry, continues at {@code nextOffset}, and completes every poll with an empty list. */
    public void reset(long nextOffset) {
        while (startOffset < endOffset) {
            evictOldest();
        }
        startOffset = nextOffset;
        endOffset = nextOffset;
        completePolls(Long.MAX_VALUE);
    }

    /**
     * Returns the entries from {@code fromOffset} that fit in {@code maxBytes}, but at least one. The list is empty
     * when {@code fromOffset} is outside the window, on either side.
     */
    public List<T> readEntries(long fromOffset, int maxBytes) {
        if (fromOffset < startOffset) {
            return List.of();
        }
        List<T> entries = new ArrayList<>();
        long remainingBytes = maxBytes;
        for (long offset = fromOffset; offset < endOffset; offset++) {
            T entry = getEntry(offset);
            remainingBytes -= getEntryBytes.applyAsInt(entry);
            if (remainingBytes < 0 && !entries.isEmpty()) {
                break;
            }
            entries.add(entry);
        }
        return entries;
    }

    /**
     * Like {@link #readEntries}, but waits up to {@code maxWait} for an entry that has not been added, and then returns
     * an empty list. Fails with {@link LogTruncatedException} when {@code fromOffset} precedes the window.
     */
    public CompletableFuture<List<T>> awaitEntries(long fromOffset, int maxBytes, Duration maxWait) {
        if (fromOffset < startOffset) {
            return CompletableFuture.failedFuture(new LogTruncatedException("The window", fromOffset, startOffset));
        }
        if (fromOffset < endOffset) {
            return CompletableFuture.completedFuture(readEntries(fromOffset, maxBytes));
        }
        var poll = new Poll<T>(fromOffset, maxBytes);
        poll.timeout = loop.schedule(maxWait, () -> {
            polls.remove(poll);
            poll.result.complete(List.of());
        });
        polls.add(poll);
        return poll.result;
    }

    private void completePolls(long belowOffset) {
        if (polls.isEmpty()) {
            return;
        }
        // A dependent stage of a completed poll may register another poll.
        List<Poll<T>> previousPolls = polls;
        polls = new ArrayList<>();
        for (Poll<T> poll : previousPolls) {
            if (poll.fromOffset < belowOffset) {
                poll.timeout.cancel();
                poll.result.complete(readEntries(poll.fromOffset, poll.maxBytes));
            } else {
                polls.add(poll);
            }
        }
    }

    private void evictOldest() {
        byteCount -= getEntryBytes.applyAsInt(getEntry(startOffset));
        ring.set(getIndex(startOffset++), null);
    }

    private T getEntry(long offset) {
        return Objects.requireNonNull(ring.get(getIndex(offset)));
    }

    private int getIndex(long offset) {
        return (int) (offset % ring.size());
    }
}
