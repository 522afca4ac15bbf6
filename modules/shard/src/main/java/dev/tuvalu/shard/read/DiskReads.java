package dev.tuvalu.shard.read;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.table.dormant.DormantDisk;
import dev.tuvalu.table.dormant.DormantRead;
import dev.tuvalu.table.dormant.StoredRows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** The keys of a {@link RowRead} that wait for this node's disk, and the shards that are complete apart from them. Not thread-safe. */
final class DiskReads {
    private final RowRead read;
    private final DormantDisk disk;
    private final List<DormantRead> reads = new ArrayList<>();
    private final List<Integer> keyIndexes = new ArrayList<>();
    private final BitSet waitingShards = new BitSet();
    private final AtomicBoolean isDecided = new AtomicBoolean();

    DiskReads(RowRead read, DormantDisk disk) {
        this.read = read;
        this.disk = disk;
    }

    /** Copies the result of a complete lookup to a row that is absent so far. Returns false if the lookup has failed. */
    static boolean copyRow(DormantRead lookup, RowBatch rows, int keyIndex) {
        StoredRows row = lookup.getResult();
        if (row != null && row.getCount() > 0) {

            rows.getPresence()[keyIndex] = true;
            row.readWeights(0, rows.getWeights(), keyIndex * rows.getRowLength());
            rows.getEventCounts()[keyIndex] = row.getEventCount(0);
        }
        return row != null;
    }

    void addKey(int keyIndex, DormantRead lookup) {
        reads.add(lookup);
        keyIndexes.add(keyIndex);
        waitingShards.set(read.getKeyShard(keyIndex));
    }

    boolean isWaiting(int shard) {
        return waitingShards.get(shard);
    }

    int getKeyCount() {
        return reads.size();
    }

    /**
     * Starts the reads, which do not touch the {@link RowRead}, so the caller may abandon them. Runs {@code onFinished} on a
     * thread of the disk. Returns false, and does nothing, if the disk is overloaded.
     */
    boolean tryStartReads(Runnable onFinished) {
        // Only pulls are quantized.
        if (read.getOptions().quantized() ? disk.isExhausted() : disk.isOverloaded()) {
            return false;
        }
        disk.readRows(reads, onFinished);
        return true;
    }

    /** Resolves the shards and runs {@code continuation}, unless {@link #abandonOnce} has been called on any thread. */
    void finishOnce(Runnable continuation) {
        if (isDecided.compareAndSet(false, true)) {
            resolveShards();
            continuation.run();
        }
    }

    /** Abandons the reads and runs {@code continuation}, unless {@link #finishOnce} has been called on any thread. */
    void abandonOnce(Runnable continuation) {
        if (isDecided.compareAndSet(false, true)) {
            abandonReads();
            continuation.run();
        }
    }

    /** Resolves each shard whose reads have all succeeded, and leaves the keys of the others to the peers. */
    void resolveShards() {
        for (int index = 0; index < reads.size(); index++) {
            if (!copyRow(reads.get(index), read.getRows(), keyIndexes.get(index))) {
                waitingShards.clear(read.getKeyShard(keyIndexes.get(index)));
            }
        }
        waitingShards.stream().filter(read::isPinned).forEach(read::resolvePinnedShard);
        abandonReads();
    }

    /** Leaves the keys of the pending shards to the peers, which must supply them at the version of the local memory. */
    private void abandonReads() {
        for (int keyIndex : keyIndexes) {
            int shard = read.getKeyShard(keyIndex);
            if (read.isPinned(shard) && read.getPendingShards().get(shard)) {
                read.addDormantKey(keyIndex, read.getPinnedVersion(shard));
            }
        }
        if (read.getOptions().withEventCounts()) {
            // Only a read of whole shards carries event counts.
            read.unpinShards();
        }
    }

    static TuvaluException createRefusal(String nodeName) {
        return new TuvaluException(
                ErrorCode.OVERLOADED, "Node %s has too many requests waiting for its disk".formatted(nodeName));
    }
}
