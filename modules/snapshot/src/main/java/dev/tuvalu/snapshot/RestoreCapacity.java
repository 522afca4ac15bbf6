package dev.tuvalu.snapshot;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowValues;
import dev.tuvalu.api.v1.ShardLifecycle;
import dev.tuvalu.core.data.DeletionSet;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowOperations;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;

/** Compares the rows that a restore writes with each shard's row limit. */
record RestoreCapacity(Snapshot snapshot, RestorePlan plan, DeletionSet deletions) {
    /**
     * Returns the number of rows that do not fit, and throws {@link IllegalArgumentException} if any is too many.
     *
     * <p>Before format version 3, the parts of a shard that was evicting were read at different times, and can together exceed its limit. A shard with
     * the same keys and at least that limit accepts them, because the source had evicted as many by the snapshot's end.
     */
    long countExcessRows(ModelLifecycle cluster, boolean allowEviction) throws IOException {
        long[] limits = listLimits(cluster);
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

    /** Returns the rows to restore, after the checks of {@link #countExcessRows}. */
    RowSelection selectRows(ModelLifecycle cluster, boolean allowEviction) throws IOException {
        if (countExcessRows(cluster, allowEviction) == 0) {
            return RowSelection.ALL_ROWS;
        }
        List<RankCutoffSearch> searches = Arrays.stream(listLimits(cluster))
                .mapToObj(RankCutoffSearch::new)
                .toList();
        boolean isFinished;
        do {
            readRows("Selecting", (rows, keys) -> {
                for (int index = 0; index < keys.getSize(); index++) {
                    searches.get(keys.getShard(index, searches.size()))
                            .addRank(RowSelection.computeRank(rows, keys, index));
                }
            });
            isFinished = true;
            for (RankCutoffSearch search : searches) {
                isFinished &= search.finishPass();
            }
        } while (!isFinished);
        return new RowSelection(
                searches.stream().map(RankCutoffSearch::getCutoff).toList());
    }

    private static long[] listLimits(ModelLifecycle cluster) {
        return cluster.streamSparseShards()
                .mapToLong(ShardLifecycle::getRowLimit)
                .toArray();
    }

    /** Passes on the rows that are not deleted, with the cluster's feature IDs. The calls of {@code consumer} do not overlap. */
    private void readRows(String taskName, BiConsumer<RowValues, KeyBatch> consumer) throws IOException {
        var lock = new Object();
        snapshot.readOperations(
                taskName,
                ShardTasks.MAX_THREAD_COUNT,
                operation -> {
                    for (UnaryOperator<RowOperation> pass : plan.listPasses()) {
                        RowValues rows = deletions
                                .removeDeletedRows(plan.getTargetSchema(), pass.apply(operation))
                                .getWrittenRows();
                        KeyBatch keys = RowOperations.decodeKeys(rows.getKeys());
                        synchronized (lock) {
                            consumer.accept(rows, keys);
                        }
                    }
                },
                _ -> {});
    }

    private long[] countRowsByShard(int shardCount) throws IOException {
        var rowCounts = new long[shardCount];
        readRows("Counting", (_, keys) -> {
            for (int index = 0; index < keys.getSize(); index++) {
                rowCounts[keys.getShard(index, shardCount)]++;
            }
        });
        return rowCounts;
    }
}
