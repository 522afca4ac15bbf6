package dev.tuvalu.snapshot;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.OperationState;
import dev.tuvalu.api.v1.RowKeys;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowOperations;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;

/** One import of a feature's rows. Not thread-safe. */
public final class RowImporter {
    /** Bounds the memory of the capacity check. Beyond this many new IDs, each repetition of a further one counts as a row. */
    private static final int MAX_DEDUPLICATED_IDS = 1 << 20;

    /** A file of rows, which can be read repeatedly. */
    public interface RowSource {
        /** Returns the number of rows. */
        long readOperations(Consumer<RowOperation> consumer) throws IOException;
    }

    public record Result(long importedCount, long evictedCount) {}

    private final ClusterModel cluster;
    private final String featureName;
    private final RowSource source;

    /** {@code cluster} must apply the operations in the order of their sending. */
    public RowImporter(ClusterModel cluster, String featureName, RowSource source) {
        this.cluster = cluster;
        this.featureName = featureName;
        this.source = source;
    }

    public Result importRows(boolean allowEviction) throws IOException {
        // The first pass only validates, so that an invalid file changes nothing.
        long rowCount = source.readOperations(_ -> {});
        cluster.waitUntilVisible();
        ModelLifecycle before = cluster.readLifecycle();
        before.checkNoIncompleteRestore();
        long[] freeCounts = before.streamSparseShards()
                .mapToLong(shard -> Math.max(0, shard.getRowLimit() - shard.getRowCount()))
                .toArray();
        if (before.hasGrowthLimit() || (!allowEviction && rowCount > Longs.min(freeCounts))) {
            checkCapacity(before, freeCounts, allowEviction);
        }
        try {
            source.readOperations(operation -> cluster.sendOperation(
                    operation.toBuilder().setAllowEviction(allowEviction).build()));
            cluster.waitUntilVisible();
            ModelLifecycle after = cluster.readLifecycle();
            after.checkNoRestoreSince(before);
            long omittedCount = after.countSince(before, OperationState::getOmittedRowCount);
            if (omittedCount > 0) {
                throw new IOException("%d of %d rows were not imported, because their shards reached the row capacity"
                        .formatted(omittedCount, rowCount));
            }
            return new Result(rowCount, after.countSince(before, OperationState::getEvictedRowCount));
        } catch (TuvaluException error) {
            throw new IOException(
                    error.getMessage() + ". The file may be partly imported; run the command again", error);
        }
    }

    private void checkCapacity(ModelLifecycle lifecycle, long[] freeCounts, boolean allowEviction) throws IOException {
        var request = RowsRequest.newBuilder()
                .setFeature(featureName)
                .setMinToken(cluster.createBarrier())
                .build();
        var newCounts = new long[freeCounts.length];
        var newIds = new HashSet<Long>();
        source.readOperations(operation -> {
            RowKeys encodedKeys = operation.getWrittenRows().getKeys();
            List<Boolean> presence =
                    Lists.partition(
                                    encodedKeys.getIdsList(),
                                    cluster.getTopology().getMaxRowIds())
                            .stream()
                            .flatMap(ids ->
                                    cluster
                                            .getRows(request.toBuilder()
                                                    .addAllIds(ids)
                                                    .build())
                                            .getPresentList()
                                            .stream())
                            .toList();
            KeyBatch keys = RowOperations.decodeKeys(encodedKeys);
            for (int index = 0; index < keys.getSize(); index++) {
                if (!presence.get(index) && !newIds.contains(keys.getId(index))) {
                    int shard = keys.getShard(index, freeCounts.length);
                    newCounts[shard]++;
                    // A shard at its capacity does not grow, and so does not pause.
                    if (freeCounts[shard] > 0) {
                        lifecycle.checkGrowthLimit(
                                shard, lifecycle.shards().get(shard).getRowCount() + newCounts[shard]);
                    }
                    checkArgument(
                            allowEviction || newCounts[shard] <= freeCounts[shard],
                            "The file has more new rows for shard %s than the %s that fit, so nothing was imported. Raise the row"
                                    + " capacity (table.max_rows, table.max_memory), or pass --allow-eviction",
                            shard,
                            freeCounts[shard]);
                    if (newIds.size() < MAX_DEDUPLICATED_IDS) {
                        newIds.add(keys.getId(index));
                    }
                }
            }
        });
    }
}
