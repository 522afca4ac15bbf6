package dev.tuvalu.shard.read;

import com.google.common.base.Suppliers;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The dormant and absent rows that a scorer has read from holders recently, so that a popular ID that is not being trained
 * does not cost a call per request. An entry is a row's value at one version, and therefore never needs invalidation.
 * Direct-mapped and thread-safe.
 */
final class DormantRowCache {
    private static final int SLOT_COUNT = 1 << 16;

    /** Bounds the allocation under traffic without locality, whose entries are never used. */
    private static final int MAX_INSERTIONS_PER_READ = 8;

    @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
    private record Entry(int feature, long id, long version, boolean isPresent, short[] weights) {}

    /** A hash byte per slot, so that most misses do not load an entry. Unsynchronized: a stale tag only causes a miss. */
    private final byte[] tags = new byte[SLOT_COUNT];

    /** Allocated on first use, because only scorers need it. */
    private final Supplier<AtomicReferenceArray<@Nullable Entry>> slots =
            Suppliers.memoize(() -> new AtomicReferenceArray<>(SLOT_COUNT));

    /** Fills the row of one key if its value at a version in {@code [minVersion, maxVersion]} is cached. */
    boolean tryReadRow(RowRead read, int index, long minVersion, long maxVersion) {
        KeyBatch keys = read.getKeys();
        if (tags[selectSlot(keys, index)] != computeTag(keys, index)) {
            return false;
        }
        Entry entry = slots.get().getAcquire(selectSlot(keys, index));
        if (entry == null || entry.id() != keys.getId(index) || entry.feature() != keys.getFeature(index)) {
            return false;
        }
        if (entry.version() < minVersion || entry.version() > maxVersion) {
            return false;
        }
        RowBatch rows = read.getRows();
        rows.getPresence()[index] = entry.isPresent();
        System.arraycopy(entry.weights(), 0, rows.getWeights(), index * rows.getRowLength(), rows.getRowLength());
        return true;
    }

    /** Adds the dormant keys of a complete read. */
    void addRows(RowRead read) {
        KeyBatch keys = read.getKeys();
        RowBatch rows = read.getRows();
        int index = read.getDormantKeys().nextSetBit(0);
        for (int count = 0; count < MAX_INSERTIONS_PER_READ && index >= 0; count++) {
            int offset = index * rows.getRowLength();
            var entry = new Entry(
                    keys.getFeature(index),
                    keys.getId(index),
                    read.getVersion(read.getKeyShard(index)),
                    rows.getPresence()[index],
                    Arrays.copyOfRange(rows.getWeights(), offset, offset + rows.getRowLength()));
            slots.get().setRelease(selectSlot(keys, index), entry);
            tags[selectSlot(keys, index)] = computeTag(keys, index);
            index = read.getDormantKeys().nextSetBit(index + 1);
        }
    }

    private static byte computeTag(KeyBatch keys, int index) {
        return (byte) (keys.getHash(index) >>> Integer.numberOfTrailingZeros(SLOT_COUNT));
    }

    private static int selectSlot(KeyBatch keys, int index) {
        return (int) keys.getHash(index) & (SLOT_COUNT - 1);
    }
}
