package dev.tuvalu.snapshot;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.ShardLifecycle;
import dev.tuvalu.core.data.DeletionSet;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowOperations;
import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;

/** Compares the rows that a restore writes with each shard's row limit. */
record RestoreCapacity(Snapshot snapshot, RestorePlan plan, DeletionSet deletions) {
    /**
     * Returns the number of rows that do not fit, and throws {@link IllegalArgumentException} if any is too many.
     *
     * <p>The parts of a shard that was evicting are read at different times, and can together exceed its limit. A shard with
     * the same keys and at least that limit accepts them, because the source had evicted as many by the snapshot's end.
     */
    long countExcessRows(ModelLifecycle cluster, boolean allowEviction) throws IOException {
        long[] limits = cluster.streamSparseShards()
                .mapToLong(ShardLifecycle::getRowLimit)
                .toArray();
        if (snapshot.getRowCount() <= Longs.min(limits) && !cluster.hasGrowthLimit()) {
            return 0;
        }
        long[] rowCounts = countRowsByShard(limits.length);
        List<ShardLifecycle> sourceShards = snapshot.getLifecycle().shards();
        boolean hasSameShards = sourceShards.size() == cluster.shards().size() && plan.hasSameFeatureIds();
        long excessCount = 0;
        for (int shard = 0; shard < limits.length; shard++) {
            // A shard at its capacity is exempt from the growth limit only until the restore deletes a row.
            cluster.checkGrowthLimit(
                    shard,
                    Math.max(rowCounts[shard], cluster.shards().get(shard).getRowCount()));
            checkArgument(
                    allowEviction
                            || rowCounts[shard] <= limits[shard]
                            || (hasSameShards && sourceShards.get(shard).getRowLimit() <= limits[shard]),
                    "The snapshot has %s rows for shard %s, but the cluster holds %s there. Raise the row capacity"
                            + " (table.max_rows, table.max_memory) to %s, or pass --allow-eviction",
                    rowCounts[shard],
                    shard,
                    limits[shard],
                    Longs.max(rowCounts) * limits.length);
            excessCount += Math.max(0, rowCounts[shard] - limits[shard]);
        }
        return excessCount;
    }

    private long[] countRowsByShard(int shardCount) throws IOException {
        var rowCounts = new long[shardCount];
        snapshot.readOperationsConcurrently("Counting", operation -> {
            for (UnaryOperator<RowOperation> pass : plan.listPasses()) {
                KeyBatch keys = RowOperations.decodeKeys(deletions
                        .removeDeletedRows(plan.getTargetSchema(), pass.apply(operation))
                        .getWrittenRows()
                        .getKeys());
                synchronized (rowCounts) {
                    for (int index = 0; index < keys.getSize(); index++) {
                        rowCounts[keys.getShard(index, shardCount)]++;
                    }
                }
            }
        });
        return rowCounts;
    }
}
