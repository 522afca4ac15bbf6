package dev.tuvalu.table.dormant;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.google.common.collect.ImmutableList;
import dev.tuvalu.core.data.KeyBatch;
import java.lang.foreign.MemorySegment;
import java.util.Collections;
import java.util.Comparator;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The dormant rows that one node has read or demoted recently. An entry is independent of the files, so it outlasts their rewrites: it is
 * valid from its version until a step removes its key. Set-associative, with CLOCK replacement within a set. Thread-safe.
 *
 * <p>Each stripe doubles when its entries fill it, and is halved when the memory's limit falls. It keeps the entries that fit.
 *
 * <p>Invariant: the writer removes an entry after it has published the key's removal in its {@link DormantSegment}, and before it
 * publishes that version. A row from the disk is added only if, under the same lock, the current segment still has it.
 */
public final class RowCache {
    private static final int MIN_STRIPE_COUNT = 16;
    private static final int MAX_STRIPE_COUNT = 1024;

    /** A stripe is locked while its entries are copied, so a large cache has more stripes. */
    private static final long MAX_BYTES_PER_STRIPE = 8 << 20;

    /** At this load, the sets have replaced about a twentieth of their entries. */
    private static final int GROWTH_LOAD_PERCENT = 75;

    /** Growth leaves this fraction of the limit unused, so that a limit which fluctuates causes no resizing. */
    private static final int UNUSED_LIMIT_DIVISOR = 8;

    private static final int WAY_COUNT = 8;

    // A set has a byte for each way, which is 0 or some bits of its key's hash, then a bit for each way that was read
    // since
    // the hand last passed it, the hand, and the entries.
    private static final int REFERENCES_OFFSET = WAY_COUNT;
    private static final int HAND_OFFSET = REFERENCES_OFFSET + 1;
    private static final int ENTRIES_OFFSET = REFERENCES_OFFSET + Integer.BYTES;

    // An entry has its version, followed by a bit that tells whether the row was in the recent level, its table, and
    // the row.
    private static final int TABLE_OFFSET = Long.BYTES;
    private static final int ROW_OFFSET = TABLE_OFFSET + Integer.BYTES;

    private final RowShape rowShape;
    private final int rowBytes;
    private final int entryBytes;
    private final int setBytes;
    private final CacheMemory memory;
    private final Executor resizer;
    private final ImmutableList<Stripe> stripes;
    private final long minStripeBytes;
    private final AtomicInteger nextTableId = new AtomicInteger();
    private final AtomicBoolean isResizing = new AtomicBoolean();
    private final LongAdder hitCount = new LongAdder();
    private volatile long sizeBytes;
    private volatile boolean hasFullStripe;

    /** Takes no memory before the first {@link #adjustSize}, whose work runs on {@code resizer}. */
    public RowCache(RowShape rowShape, int rowBytes, CacheMemory memory, Executor resizer) {
        this.rowShape = rowShape;
        this.rowBytes = rowBytes;
        this.entryBytes = ROW_OFFSET + rowBytes;
        this.setBytes = ENTRIES_OFFSET + WAY_COUNT * entryBytes;
        this.memory = memory;
        this.resizer = resizer;
        int stripeCount = Math.clamp(
                Long.highestOneBit(memory.getMaxBytes() / MAX_BYTES_PER_STRIPE), MIN_STRIPE_COUNT, MAX_STRIPE_COUNT);
        this.stripes = Stream.generate(Stripe::new).limit(stripeCount).collect(ImmutableList.toImmutableList());
        this.minStripeBytes = memory.getMinBytes() / stripeCount;
    }

    public int getRowBytes() {
        return rowBytes;
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    public long getHitCount() {
        return hitCount.sum();
    }

    /** Starts to resize the cache if its entries or its limit ask for that. */
    public void adjustSize() {
        if (needsResize() && isResizing.compareAndSet(false, true)) {
            resizer.execute(() -> {
                try {
                    shrinkStripes();
                    growStripes();
                } finally {
                    isResizing.set(false);
                }
            });
        }
    }

    /** Returns an ID without entries. */
    int createTableId() {
        return nextTableId.incrementAndGet();
    }

    /** Returns the key's row at {@code version}, or null. The table must have published that version. */
    @Nullable
    StoredRows findRow(int tableId, RowShape shape, long hash, int feature, long version) {
        StoredRows row = selectStripe(hash).findRow(tableId, shape, hash, feature, version);
        if (row != null) {
            hitCount.increment();
        }
        return row;
    }

    /** Adds a row that was dormant at {@code version}, if {@code isCurrent} confirms under the lock that no step has removed it since. */
    void addRow(int tableId, StoredRows rows, int index, long version, BooleanSupplier isCurrent) {
        long hash = rows.getHash(index);
        selectStripe(hash).addRow(tableId, hash, rows, index, version, isCurrent);
    }

    /** Adds the rows that the step of {@code version} demotes, if memory allows. Requests may still name a row that no event does. */
    void addDemotedRows(int tableId, StoredRows rows, long version) {
        adjustSize();
        if (!memory.isScarce()) {
            for (int index = 0; index < rows.getCount(); index++) {
                addRow(tableId, rows, index, version, () -> true);
            }
        }
    }

    void removeRow(int tableId, RowShape shape, long hash, int feature) {
        selectStripe(hash).removeRow(tableId, shape, hash, feature);
    }

    private boolean needsResize() {
        return sizeBytes < minStripeBytes * stripes.size()
                || sizeBytes > memory.getLimitBytes()
                || (hasFullStripe && permitsGrowth(minStripeBytes));
    }

    private boolean permitsGrowth(long addedBytes) {
        long limitBytes = memory.getLimitBytes();
        return sizeBytes + addedBytes <= limitBytes - limitBytes / UNUSED_LIMIT_DIVISOR;
    }

    /** Ends at the latest when every stripe has its minimum, which no limit is below. */
    private void shrinkStripes() {
        while (sizeBytes > memory.getLimitBytes()) {
            Stripe largest = Collections.max(stripes, Comparator.comparingLong(stripe -> stripe.reservedBytes));
            resizeStripe(largest, largest.reservedBytes / 2);
        }
    }

    private void growStripes() {
        hasFullStripe = false;
        for (Stripe stripe :
                ImmutableList.sortedCopyOf(Comparator.comparingLong(each -> each.reservedBytes), stripes)) {
            if (stripe.reservedBytes < minStripeBytes) {
                resizeStripe(stripe, minStripeBytes);
            } else if (stripe.isFull() && permitsGrowth(stripe.reservedBytes)) {
                resizeStripe(stripe, 2 * stripe.reservedBytes);
            }
        }
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // One task resizes at a time.
    private void resizeStripe(Stripe stripe, long stripeBytes) {
        long setCount = Math.clamp(stripeBytes / setBytes, 1, Integer.MAX_VALUE);
        MemorySegment previous = stripe.replaceSets(memory.allocateCache(setCount * setBytes), setCount);
        if (previous.byteSize() > 0) {
            memory.releaseCache(previous);
        }
        sizeBytes += stripeBytes - stripe.reservedBytes;
        stripe.reservedBytes = stripeBytes;
    }

    private Stripe selectStripe(long hash) {
        return stripes.get((int) mixHash(hash) & (stripes.size() - 1));
    }

    /** The keys of one shard or segment share some bits of their hashes. */
    private static long mixHash(long hash) {
        return KeyBatch.hashKey(0, hash);
    }

    private static byte computeTag(long hash) {
        return (byte) Math.max(1, (mixHash(hash) >>> Short.SIZE) & 0xFF);
    }

    /** The sets that share a lock. */
    private final class Stripe {
        private MemorySegment sets = MemorySegment.NULL;
        private long setCount;
        private long entryCount;

        /** This stripe's part of the cache's size. Confined to the task that resizes. */
        private long reservedBytes;

        synchronized boolean isFull() {
            return entryCount * 100 > setCount * WAY_COUNT * GROWTH_LOAD_PERCENT;
        }

        /** Copies the entries to {@code newSets}, and returns the previous sets. Entries without a recent read are dropped first. */
        synchronized MemorySegment replaceSets(MemorySegment newSets, long newSetCount) {
            MemorySegment previous = sets;
            sets = newSets;
            setCount = newSetCount;
            entryCount = 0;
            for (long set = 0; set < previous.byteSize(); set += setBytes) {
                for (int way = 0; way < WAY_COUNT; way++) {
                    if (previous.get(JAVA_BYTE, set + way) != 0) {
                        int references = previous.get(JAVA_BYTE, set + REFERENCES_OFFSET);
                        copyEntry(previous, getEntry(set, way), (references >>> way) & 1);
                    }
                }
            }
            return previous;
        }

        private void copyEntry(MemorySegment source, long sourceEntry, int referenceBit) {
            long hash = copyRow(source, sourceEntry, rowShape).getHash(0);
            long set = selectSet(hash);
            long entry = getEntry(set, takeWay(set, hash, referenceBit));
            MemorySegment.copy(source, sourceEntry, sets, entry, entryBytes);
        }

        /** Returns the way of {@code set} for a new entry, which the caller writes. */
        private int takeWay(long set, long hash, int referenceBit) {
            int way = selectReplacedWay(set);
            entryCount += sets.get(JAVA_BYTE, set + way) == 0 ? 1 : 0;
            sets.set(JAVA_BYTE, set + way, computeTag(hash));
            setReferences(set, (getReferences(set) & ~(1 << way)) | referenceBit << way);
            return way;
        }

        synchronized @Nullable StoredRows findRow(int tableId, RowShape shape, long hash, int feature, long version) {
            long set = selectSet(hash);
            int way = findWay(set, tableId, shape, hash, feature);
            if (way < 0) {
                return null;
            }
            long entry = getEntry(set, way);
            long state = sets.get(JAVA_LONG_UNALIGNED, entry);
            if (state >>> 1 > version) {
                return null;
            }
            setReferences(set, getReferences(set) | 1 << way);
            StoredRows row = copyRow(sets, entry, shape);
            return (state & 1) == 0 ? row : row.withRecentVersion(state >>> 1);
        }

        synchronized void addRow(
                int tableId, long hash, StoredRows rows, int index, long version, BooleanSupplier isCurrent) {
            long set = selectSet(hash);
            if (setCount == 0
                    || findWay(set, tableId, rows.getShape(), hash, rows.getFeature(index)) >= 0
                    || !isCurrent.getAsBoolean()) {
                return;
            }
            long entry = getEntry(set, takeWay(set, hash, /* referenceBit= */ 0));
            if (!hasFullStripe && isFull()) {
                hasFullStripe = true;
            }
            boolean isRecent = rows.getRecentVersion() != StoredRows.NOT_RECENT;
            sets.set(JAVA_LONG_UNALIGNED, entry, version << 1 | (isRecent ? 1 : 0));
            sets.set(JAVA_INT_UNALIGNED, entry + TABLE_OFFSET, tableId);
            rows.writeRow(index, sets, entry + ROW_OFFSET);
        }

        synchronized void removeRow(int tableId, RowShape shape, long hash, int feature) {
            long set = selectSet(hash);
            int way = findWay(set, tableId, shape, hash, feature);
            if (way >= 0) {
                sets.set(JAVA_BYTE, set + way, (byte) 0);
                entryCount--;
            }
        }

        private int findWay(long set, int tableId, RowShape shape, long hash, int feature) {
            byte tag = computeTag(hash);
            for (int way = 0; way < WAY_COUNT && setCount > 0; way++) {
                long entry = getEntry(set, way);
                if (sets.get(JAVA_BYTE, set + way) == tag
                        && sets.get(JAVA_INT_UNALIGNED, entry + TABLE_OFFSET) == tableId
                        && StoredRows.matchesKey(shape, sets, entry + ROW_OFFSET, hash, feature)) {
                    return way;
                }
            }
            return -1;
        }

        private int selectReplacedWay(long set) {
            for (int way = 0; way < WAY_COUNT; way++) {
                if (sets.get(JAVA_BYTE, set + way) == 0) {
                    return way;
                }
            }
            int references = getReferences(set);
            int way = sets.get(JAVA_BYTE, set + HAND_OFFSET);
            for (; (references & 1 << way) != 0; way = (way + 1) % WAY_COUNT) {
                references &= ~(1 << way);
            }
            setReferences(set, references);
            sets.set(JAVA_BYTE, set + HAND_OFFSET, (byte) ((way + 1) % WAY_COUNT));
            return way;
        }

        private StoredRows copyRow(MemorySegment source, long entry, RowShape shape) {
            return new StoredRows(
                    shape, source.asSlice(entry + ROW_OFFSET, rowBytes).toArray(JAVA_BYTE));
        }

        private long selectSet(long hash) {
            return (((mixHash(hash) >>> Integer.SIZE) * setCount) >>> Integer.SIZE) * setBytes;
        }

        private long getEntry(long set, int way) {
            return set + ENTRIES_OFFSET + (long) way * entryBytes;
        }

        private int getReferences(long set) {
            return Byte.toUnsignedInt(sets.get(JAVA_BYTE, set + REFERENCES_OFFSET));
        }

        private void setReferences(long set, int references) {
            sets.set(JAVA_BYTE, set + REFERENCES_OFFSET, (byte) references);
        }
    }
}
