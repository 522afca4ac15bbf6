package dev.tuvalu.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.IntMath;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.table.ReadViewPublisher.ReadView;
import dev.tuvalu.table.memory.IntList;
import dev.tuvalu.table.memory.KeyLookup;
import dev.tuvalu.table.memory.RowFormat;
import dev.tuvalu.table.memory.RowStore;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads batches of rows from the tables of several shards, each at exactly one version. Reusable; one per thread.
 *
 * <p>A read notes each table's read view, copies the rows without synchronization, and then checks the undo logs. If a
 * writer has changed a table meanwhile, the reader overwrites the changed rows with their logged values, after looking
 * that shard's keys up again at the latest read view unless only the updates of one step have intervened. It repeats that only when the log no
 * longer reaches back to its read view, which requires the writer to have made progress. Neither side ever waits for the other.
 */
public final class RowReader {
    private static final int NO_KEY = -1;

    /** Keeps the chains sparse, so that the branch for an undo entry of another key is predictable. */
    private static final int MIN_CHAIN_COUNT = 2048;

    private final KeyLookup lookup = new KeyLookup();
    private final IntList shardKeys = new IntList();
    private final IntList keyShards = new IntList();
    private final IntList keyPositions = new IntList();
    private final IntList shardPositions = new IntList();
    private final IntList entryOffsets = new IntList();
    private final IntList chainLinks = new IntList();
    private @Nullable RowStore[] stores = new RowStore[0];
    private @Nullable ReadView[] views = new ReadView[0];
    private boolean[] shardsRead = new boolean[0];

    private int[] chainHeads = new int[0];

    /**
     * Reads the row of each key whose shard has a table, and leaves the other rows untouched. An absent row is zeros.
     *
     * @param tablesByShard one element per sparse shard, so that its length is the shard count; the tables have one layout
     * @param rows has capacity for all keys
     * @param versions receives the version of each shard that has a table and a key, which is at least that of every
     *     step applied before this call; or {@link ShardTable#NO_VERSION}, with undefined rows, if the table is loading
     *     or closed. Other elements are untouched.
     * @param withEventCounts whether to fill the event counts, which are 0 without optimizer state
     */
    public void readRows(
            @Nullable ShardTable[] tablesByShard,
            KeyBatch keys,
            RowBatch rows,
            long[] versions,
            boolean withEventCounts) {

        reserveBuffers(tablesByShard.length);
        RowFormat format = loadReadViews(tablesByShard, rows);
        if (format == null) {
            return;
        }
        int[] shards = keyShards.resetValues(keys.getSize());
        int[] positions = keyPositions.resetValues(keys.getSize());
        for (int start = 0; start < keys.getSize(); start += KeyLookup.BLOCK_SIZE) {
            int count = Math.min(KeyLookup.BLOCK_SIZE, keys.getSize() - start);
            lookup.findRows(stores, format, keys, start, count);
            lookup.copyLocations(shards, positions, start, count);
            copyBlock(format, rows, start, count, withEventCounts);
        }
        VarHandle.loadLoadFence();
        for (int shard = 0; shard < tablesByShard.length; shard++) {
            ShardTable table = tablesByShard[shard];
            if (table != null && shardsRead[shard]) {
                long version = validateShard(table, shard, keys, rows, withEventCounts);
                versions[shard] = table.isMemoryClosed() ? ShardTable.NO_VERSION : version;
            }
        }
        // Until here these references keep the tables' memory mapped.
        Arrays.fill(stores, null);
        Arrays.fill(views, null);
    }

    /**
     * Reads one key from memory at the table's latest version up to {@code maxVersion}, without the setup of a batch. Returns that
     * version, or {@link ShardTable#NO_VERSION} if it cannot be read.
     */
    public static long readRow(ShardTable table, long maxVersion, KeyBatch keys, RowBatch rows, int index) {
        ReadView latest = table.getReadView();
        if (latest == null) {
            return ShardTable.NO_VERSION;
        }
        long version = Math.min(maxVersion, latest.version());
        RowStore store = table.getStore();
        int feature = keys.getFeature(index);
        long id = keys.getId(index);
        long row = store.getAddress(store.findPositionConcurrently(keys.getHash(index), feature, id));
        copyRow(store.getFormat(), row, rows, index, /* withEventCounts= */ false);
        VarHandle.loadLoadFence();
        if (row == RowFormat.ABSENT_ROW && table.findUnchangedSince(keys.getHash(index), Long.MAX_VALUE) <= version) {
            // No row has left the segment since that version, unless the table was closed.
            return table.getReadView() == null ? ShardTable.NO_VERSION : version;
        }
        ReadView view = version == latest.version() ? latest : table.getReadView(version);
        if (view == null) {
            return ShardTable.NO_VERSION;
        }
        UndoLog log = view.undoLog();
        long end = log.getEndSequence();
        if (!log.retainsEntries(view.startSequence())) {
            return ShardTable.NO_VERSION;
        }
        for (long sequence = view.startSequence(); sequence < end; sequence++) {
            if (log.getId(sequence) == id && log.getFeature(sequence) == feature) {
                log.restoreRow(sequence, rows, index, /* withEventCounts= */ false);
                break;
            }
        }
        VarHandle.loadLoadFence();
        return log.retainsEntries(view.startSequence()) && !table.isMemoryClosed() ? version : ShardTable.NO_VERSION;
    }

    private void reserveBuffers(int shardCount) {
        if (stores.length != shardCount) {
            stores = new RowStore[shardCount];
            views = new ReadView[shardCount];
            shardsRead = new boolean[shardCount];
        }
    }

    /** Returns the row format of the tables, or null without a table. */
    private @Nullable RowFormat loadReadViews(@Nullable ShardTable[] tablesByShard, RowBatch rows) {
        RowStore firstStore = null;
        for (int shard = 0; shard < tablesByShard.length; shard++) {
            ShardTable table = tablesByShard[shard];
            shardsRead[shard] = false;
            stores[shard] = table == null ? null : table.getStore();
            if (table != null) {
                views[shard] = table.getReadView();
                firstStore = firstStore == null ? table.getStore() : firstStore;
                checkArgument(
                        table.getLayout().equals(firstStore.getLayout()),
                        "tablesByShard has the layouts %s and %s; expected one",
                        firstStore.getLayout(),
                        table.getLayout());
            }
        }
        if (firstStore == null) {
            return null;
        }
        RowFormat format = firstStore.getFormat();
        checkArgument(
                rows.getRowLength() == format.weightCount(),
                "rows has %s weights per row; expected %s",
                rows.getRowLength(),
                format.weightCount());
        return format;
    }

    private void copyBlock(RowFormat format, RowBatch rows, int start, int count, boolean withEventCounts) {
        @Nullable RowStore[] storesByShard = stores;
        for (int offset = 0; offset < count; offset++) {
            int shard = lookup.getShard(offset);
            if (storesByShard[shard] != null) {
                shardsRead[shard] = true;
                copyRow(format, lookup.getAddress(offset), rows, start + offset, withEventCounts);
            }
        }
    }

    /** Makes the shard's rows consistent, if the writer interfered, and returns their version. */
    private long validateShard(ShardTable table, int shard, KeyBatch keys, RowBatch rows, boolean withEventCounts) {
        ReadView view = views[shard];
        if (view != null && view.undoLog().getEndSequence() == view.startSequence()) {
            return view.version();
        }
        listShardKeys(shard);
        // While only weights change, the first pass has found the right positions.
        if (view != null && hasOnlyUpdates(view) && undoChanges(view, keys, rows, withEventCounts)) {
            return view.version();
        }
        for (int attempt = 0; ; attempt++) {
            view = table.getReadView();
            if (view == null) {
                return ShardTable.NO_VERSION;
            }
            rereadRows(table.getStore(), keys, rows, withEventCounts);
            if (undoChanges(view, keys, rows, withEventCounts)) {
                return view.version();
            }
            // One failure is usually a descheduled reader; more mean that the log is too short for this batch.
            if (attempt > 0) {
                view.undoLog().requestGrowth();
            }
        }
    }

    private static boolean hasOnlyUpdates(ReadView view) {
        long end = view.undoLog().getEndSequence();
        return view.undoLog().findSortedEnd(view.startSequence(), end) == end;
    }

    private void listShardKeys(int shard) {
        shardKeys.clear();
        for (int index = 0; index < keyShards.getSize(); index++) {
            if (keyShards.getValue(index) == shard) {
                shardKeys.addValue(index);
            }
        }
        int[] positions = shardPositions.resetValues(shardKeys.getSize());
        for (int entry = 0; entry < shardKeys.getSize(); entry++) {
            positions[entry] = keyPositions.getValue(shardKeys.getValue(entry));
        }
    }

    /** Chains the shard's keys by ID. A batch may repeat a key. */
    private void chainShardKeys(KeyBatch keys) {
        int chainCount = IntMath.ceilingPowerOfTwo(Math.max(MIN_CHAIN_COUNT, 4 * shardKeys.getSize()));
        if (chainHeads.length < chainCount || chainHeads.length > 16 * chainCount) {
            chainHeads = new int[chainCount];
        }
        Arrays.fill(chainHeads, NO_KEY);
        chainLinks.clear();
        for (int entry = 0; entry < shardKeys.getSize(); entry++) {
            int chain = selectChain(keys.getId(shardKeys.getValue(entry)));
            chainLinks.addValue(chainHeads[chain]);
            chainHeads[chain] = entry;
        }
    }

    private void rereadRows(RowStore store, KeyBatch keys, RowBatch rows, boolean withEventCounts) {
        int[] positions = shardPositions.resetValues(shardKeys.getSize());
        for (int entry = 0; entry < shardKeys.getSize(); entry++) {
            int index = shardKeys.getValue(entry);
            positions[entry] =
                    store.findPositionConcurrently(keys.getHash(index), keys.getFeature(index), keys.getId(index));
            copyRow(store.getFormat(), store.getAddress(positions[entry]), rows, index, withEventCounts);
        }
    }

    /** Restores the rows that changed after the read view; returns false if the log no longer has their values. */
    private boolean undoChanges(ReadView view, KeyBatch keys, RowBatch rows, boolean withEventCounts) {
        UndoLog log = view.undoLog();
        long start = view.startSequence();
        VarHandle.loadLoadFence();
        long end = log.getEndSequence();
        if (!log.retainsEntries(start)) {
            return false;
        }
        long sortedEnd = log.findSortedEnd(start, end);
        // Newest first, so that a key's oldest entry is the one that remains.
        if (sortedEnd < end && undoByKey(log, sortedEnd, end, keys, rows, withEventCounts)) {
            // That key may have left the position of its update.
            undoByKey(log, start, sortedEnd, keys, rows, withEventCounts);
        } else if (start < sortedEnd) {
            undoByPosition(log, start, sortedEnd, rows, withEventCounts);
        }
        VarHandle.loadLoadFence();
        return log.retainsEntries(start);
    }

    /** Scans the entries from {@code start} to {@code end}, and returns whether any has one of the shard's keys. */
    private boolean undoByKey(
            UndoLog log, long start, long end, KeyBatch keys, RowBatch rows, boolean withEventCounts) {
        chainShardKeys(keys);
        boolean hasMatch = false;
        for (int offset = (int) (end - start) - 1; offset >= 0; offset--) {
            long id = log.getId(start + offset);
            for (int entry = chainHeads[selectChain(id)]; entry != NO_KEY; entry = chainLinks.getValue(entry)) {
                int index = shardKeys.getValue(entry);
                if (keys.getId(index) == id && keys.getFeature(index) == log.getFeature(start + offset)) {
                    log.restoreRow(start + offset, rows, index, withEventCounts);
                    hasMatch = true;
                }
            }
        }
        return hasMatch;
    }

    /** Searches the sorted updates from {@code start} to {@code end}. */
    private void undoByPosition(UndoLog log, long start, long end, RowBatch rows, boolean withEventCounts) {
        int[] offsets = entryOffsets.resetValues(shardKeys.getSize());
        log.findUpdates(start, (int) (end - start), shardPositions, offsets);
        for (int entry = 0; entry < shardKeys.getSize(); entry++) {
            if (offsets[entry] != UndoLog.NO_ENTRY) {
                log.restoreRow(start + offsets[entry], rows, shardKeys.getValue(entry), withEventCounts);
            }
        }
    }

    private int selectChain(long id) {
        return (int) (((KeyBatch.hashForIndex(id) >>> 32) * chainHeads.length) >>> 32);
    }

    private static void copyRow(RowFormat format, long row, RowBatch rows, int index, boolean withEventCounts) {
        format.readWeights(row, rows.getWeights(), index * format.weightCount());
        rows.getPresence()[index] = row != RowFormat.ABSENT_ROW;
        if (withEventCounts) {
            rows.getEventCounts()[index] = format.getEventCount(row);
        }
    }
}
