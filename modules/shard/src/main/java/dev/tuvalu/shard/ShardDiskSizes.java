package dev.tuvalu.shard;

import dev.tuvalu.core.proto.NodeReport;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.dormant.FileLayout;
import java.util.Objects;

/** Reports the sizes by which the controller keeps each node within its {@code table.max_disk}. */
public final class ShardDiskSizes {
    /** Each change of a reported size causes a new plan, so it is rounded up to this many significant bits. */
    private static final int SIGNIFICANT_BITS = 7;

    private ShardDiskSizes() {}

    public static NodeReport.Builder addSizes(NodeReport.Builder report, ShardStore store) {
        return report.setReplicaShardDiskBytes(findMaxFileBytes(store, /* withOptimizerState= */ false))
                .setTrainerShardDiskBytes(
                        store.hasOptimizerState() ? findMaxFileBytes(store, /* withOptimizerState= */ true) : 0);
    }

    private static long findMaxFileBytes(ShardStore store, boolean withOptimizerState) {
        long sizeBytes = store.listCompleteShards().stream()
                .map(store::findReadView)
                .filter(Objects::nonNull)
                .map(ShardReadView::table)
                .filter(Objects::nonNull)
                .mapToLong(table -> estimateFileBytes(table, withOptimizerState))
                .max()
                .orElse(0);
        long unitBytes = Math.max(1, Long.highestOneBit(sizeBytes) >> (SIGNIFICANT_BITS - 1));
        return Math.ceilDiv(sizeBytes, unitBytes) * unitBytes;
    }

    private static long estimateFileBytes(ShardTable table, boolean withOptimizerState) {
        return FileLayout.estimateShardBytes(
                table.getLayout().getRowShape().withOptimizerState(withOptimizerState),
                table.getLayout().segmentCount(),
                table.getDormantRowCount());
    }
}
