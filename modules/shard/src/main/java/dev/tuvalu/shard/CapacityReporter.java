package dev.tuvalu.shard;

import dev.tuvalu.api.v1.OperationState;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.table.TableSettings;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import java.util.function.Supplier;

/** Reports the model's row capacity and its use, in a trainer's or replica's metrics and status. Thread-safe. */
public final class CapacityReporter {
    /** The counter of row changes, whose tag {@code change} is {@code evicted} for evictions. */
    public static final String STEP_ROWS_METER = "tuvalu.step.rows";

    private final NodeContext context;
    private final Cluster cluster;
    private final Role role;
    private final Supplier<TableSettings> settings;
    private final int shardCount;

    public CapacityReporter(NodeContext context, Cluster cluster, ShardStore store, Role role) {
        this.context = context;
        this.cluster = cluster;
        this.role = role;
        this.settings = context.liveConfig().followConfig(TableSettings::fromConfig);
        this.shardCount = context.schema().shardCount();
        Gauge.builder("tuvalu.model.row.capacity", this::getModelCapacity)
                .description("The model's row count at which new rows displace the longest-idle ones; 0 is unlimited")
                .register(context.metrics());
        Gauge.builder(
                        "tuvalu.model.row.capacity.used.ratio",
                        () -> (double) store.findMaxRowCount() / getShardCapacity())
                .description("The row count of this node's largest shard, divided by a shard's row capacity")
                .register(context.metrics());
    }

    /** Returns the row count of a shard at which the nodes' memory is full, or {@code Long.MAX_VALUE} if it is unlimited. */
    public static long getMemoryCapacity(Placement placement) {
        return placement.getShardRowCapacity() == 0 ? Long.MAX_VALUE : placement.getShardRowCapacity();
    }

    /** The same for a shard in {@code state}. A restore may refill the memory that it has freed. */
    public static long getMemoryCapacity(Placement placement, OperationState state) {
        return Math.max(
                getMemoryCapacity(placement), state.getIncompleteRestore().getStartRowCount());
    }

    /**
     * Returns whether the owner of a sparse shard with {@code rowCount} rows must pause it. A shard at its row capacity or at
     * {@code maxShardRows} does not grow, and so continues.
     */
    public static boolean isAtGrowthLimit(Placement placement, long rowCount, long maxShardRows) {
        return placement.getShardGrowthLimit() > 0
                && rowCount >= placement.getShardGrowthLimit()
                && rowCount < Math.min(maxShardRows, getMemoryCapacity(placement));
    }

    /** Sets the capacity fields of {@code status}, and returns it. */
    public StatusResponse.Builder addCapacity(StatusResponse.Builder status) {
        Placement placement = cluster.getView().getPlacement();
        Counter evictedRows =
                context.metrics().find(STEP_ROWS_METER).tag("change", "evicted").counter();
        return status.setRowCapacity(getModelCapacity())
                .setRowCapacityReason(
                        settings.get().getMaxShardRows(shardCount) < getMemoryCapacity(placement)
                                ? "table.max_rows = " + settings.get().maxRows()
                                : placement.getRowCapacityReason())
                .setEvictedRowCount(evictedRows == null ? 0 : (long) evictedRows.count())
                .setCapacityError(
                        role == Role.TRAINER ? describeTrainerError(placement, status) : placement.getCapacityError());
    }

    private String describeTrainerError(Placement placement, StatusResponse.Builder status) {
        long maxShardRows = settings.get().getMaxShardRows(shardCount);
        if (status.getShardsList().stream()
                .noneMatch(shard -> isAtGrowthLimit(placement, shard.getRowCount(), maxShardRows))) {
            return placement.getStandbyError();
        }
        return "Training is paused, because the remaining trainers' table.max_memory holds only "
                + placement.getShardGrowthLimit()
                + " rows per shard. Start or add trainers, or run \"tuvalu remove\" for the missing and the drained ones, after which new rows evict idle ones";
    }

    private long getShardCapacity() {
        return Math.min(
                settings.get().getMaxShardRows(shardCount),
                getMemoryCapacity(cluster.getView().getPlacement()));
    }

    private long getModelCapacity() {
        long shardCapacity = getShardCapacity();
        return shardCapacity == Long.MAX_VALUE ? 0 : shardCapacity * shardCount;
    }
}
