package dev.tuvalu.shard.read;

import dev.tuvalu.shard.ShardReadView;
import dev.tuvalu.table.RowReader;
import dev.tuvalu.table.ShardTable;
import java.util.BitSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Supplies a worker's pull from the memory of its own node, without a message or an encoding. It never waits and checks
 * neither a token nor the lag, and leaves any shard that has rows on disk to a {@link PeerRowReader}. Not thread-safe.
 */
public final class MemoryRowReader {
    private final IntFunction<@Nullable ShardReadView> viewsByShard;
    private final RowReader reader = new RowReader();
    private final @Nullable ShardTable[] tables;
    private final long[] versions;

    public MemoryRowReader(int shardCount, IntFunction<@Nullable ShardReadView> viewsByShard) {
        this.viewsByShard = viewsByShard;
        this.tables = new ShardTable[shardCount];
        this.versions = new long[shardCount];
    }

    /** Reads each pending shard whose local copy has the read's minimum version. */
    public void readShards(RowRead read) {
        BitSet pending = read.getPendingShards();
        for (int shard = pending.nextSetBit(0); shard >= 0; shard = pending.nextSetBit(shard + 1)) {
            ShardReadView view = viewsByShard.apply(shard);
            if (view == null || view.version() < read.getMinVersion(shard)) {
                continue;
            }
            if (view.table() == null) {
                read.setNetwork(view.network(), view.encodedNetwork());
                read.resolveShard(shard, view.version(), 0, true);
            } else if (!view.table().hasUsedDisk()) {
                tables[shard] = view.table();
            }
        }
        reader.readRows(
                tables,
                read.getKeys(),
                read.getRows(),
                versions,
                read.getOptions().withEventCounts());
        for (int shard = 0; shard < tables.length; shard++) {
            ShardTable table = tables[shard];
            tables[shard] = null;
            // A table records its first use of the disk before it publishes that step.
            if (table != null && versions[shard] != ShardTable.NO_VERSION && !table.hasUsedDisk()) {
                read.resolveShard(shard, versions[shard], 0, true);
            }
        }
    }
}
