package dev.tuvalu.log;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The most recent committed entries of a log, {@code [startOffset, endOffset)}, in memory. The oldest entries are
 * evicted at a byte or count limit; the newest entry is kept whatever its size.
 */
public final class EntryWindow<T> {

    private final long capacityBytes;
    private final ToIntFunction<T> getEntryBytes;
    private final List<@Nullable T> ring;

    private long startOffset;
    private long endOffset;
    private long byteCount;

    /** Creates an empty window at offset 0. */
    public EntryWindow(long capacityBytes, int capacityEntries, ToIntFunction<T> getEntryBytes) {
        checkArgument(capacityEntries > 0, "capacityEntries is %s; expected at least 1", capacityEntries);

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

    /** Adds the entry at {@link #getEndOffset} . */
    public void add(T entry) {
        byteCount += getEntryBytes.applyAsInt(entry);
        while (startOffset < endOffset && (byteCount > capacityBytes || endOffset - startOffset == ring.size())) {
            evictOldest();
        }
        ring.set(getIndex(endOffset++), entry);
    }

    /** Discards every entry, and continues at {@code nextOffset}. */
    public void reset(long nextOffset) {
        while (startOffset < endOffset) {
            evictOldest();
        }
        startOffset = nextOffset;
        endOffset = nextOffset;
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
