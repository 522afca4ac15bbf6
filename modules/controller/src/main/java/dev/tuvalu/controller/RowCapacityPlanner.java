package dev.tuvalu.controller;

import dev.tuvalu.controller.CapacityCalculator.Capacity;
import dev.tuvalu.controller.proto.NodeMemory;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.table.TableLayout;
import dev.tuvalu.table.TableSettings;
import dev.tuvalu.table.dormant.FileLayout;
import dev.tuvalu.table.dormant.RowShape;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;

/**
 * Computes the row count of a shard at which its owner starts to demote, and that at which it starts to evict: the highest at which the nodes of the {@link
 * MemoryRegistry} hold their copies and can absorb the loss of one machine. See journal/memory-limit.md.
 */
final class RowCapacityPlanner {
    /** The summaries of files take at most this fraction of a node's memory, which can leave a part of its disk unused. */
    private static final int MEMORY_PER_SUMMARIES = 3;

    /** Tables may exceed the capacity by this fraction without reaching the level at which a node discards a copy. */
    private static final double SPARE_MEMORY_FRACTION = 0.05;

    private final MemoryRegistry registry = new MemoryRegistry();
    private final int shardCount;
    private final IntSupplier servingCopiesSupplier;
    private final TableLayout trainerLayout;
    private final TableLayout replicaLayout;

    RowCapacityPlanner(Schema schema, TableSettings tableSettings, IntSupplier servingCopiesSupplier) {
        this.shardCount = schema.shardCount();
        this.servingCopiesSupplier = servingCopiesSupplier;
        this.trainerLayout = tableSettings.createLayout(schema, true);
        this.replicaLayout = tableSettings.createLayout(schema, false);
    }

    /** Returns {@code next} with the registered nodes that follow those of {@code previous}, and their row capacity. */
    Plan addRowCapacity(Plan previous, Plan next, List<LiveNode> liveNodes, long nowNanos) {
        List<NodeMemory> nodes = registry.updateNodes(markRemovedNodes(previous), liveNodes, nowNanos);
        Placement.Builder placement = next.placement().toBuilder();
        CapacityCalculator memory = createCalculator("table.max_memory", TableLayout::computeRowCapacity);
        memory.computeCapacity(nodes, next.placement())
                .ifPresent(capacity -> placement
                        .setShardRowCapacity(capacity.shardRowCount())
                        .setRowCapacityReason(capacity.reason()));
        Optional<Capacity> resident = memory.computeCapacity(
                replaceLimits(nodes, node -> node.getMaxTableBytes() - computeSummaryBytes(node)), next.placement());
        if (resident.isPresent() && shouldUseDisks(previous.placement(), nodes, liveNodes, resident.get())) {
            double excessFraction = computeExcessFraction(liveNodes, resident.get(), placement.getShardRowCapacity());
            Optional<Capacity> dormant = createCalculator(
                            "usable table.max_disk",
                            (layout, bytes) ->
                                    FileLayout.computeRowCapacity(layout.getRowShape(), layout.segmentCount(), bytes))
                    .computeCapacity(
                            replaceLimits(
                                    nodes.stream()
                                            .filter(node -> node.getMaxDiskBytes() > 0)
                                            .toList(),
                                    node -> computeUsableDiskBytes(node, excessFraction)),
                            next.placement());
            dormant.ifPresent(capacity -> addDisks(placement, resident.get(), capacity));
        }
        return new Plan(placement.build(), next.assignments(), nodes);
    }

    /**
     * A node without a disk cannot hold a shard that has dormant rows. It must not cause their eviction, so the disks stay in use while
     * the other nodes can do its work.
     */
    private boolean shouldUseDisks(
            Placement previous, List<NodeMemory> nodes, List<LiveNode> liveNodes, Capacity resident) {
        if (nodes.stream().allMatch(node -> node.getMaxDiskBytes() > 0)
                || liveNodes.stream().anyMatch(node -> node.getReport().getHasDormantRows())) {
            return true;
        }
        boolean hasEnoughDisks = hasDisksOnHalf(nodes, Role.TRAINER) && hasDisksOnHalf(nodes, Role.REPLICA);
        boolean isModelLoaded = liveNodes.stream()
                        .filter(node -> node.getMember().getRole() == Role.TRAINER)
                        .flatMap(node -> node.getReport().getLoadedShardsList().stream())
                        .distinct()
                        .count()
                > shardCount;
        if (previous.getShardMemoryCapacity() > 0) {
            // A shard that no trainer has loaded may have dormant rows.
            return hasEnoughDisks || !isModelLoaded;
        }
        // While the nodes of a full model get disks one after another, its rows must stay in memory for the remaining
        // ones.
        return hasEnoughDisks && isModelLoaded && countAllocatedRows(liveNodes) <= resident.shardRowCount();
    }

    private static boolean hasDisksOnHalf(List<NodeMemory> nodes, Role role) {
        return nodes.stream()
                        .filter(node -> node.getRole() == role)
                        .mapToInt(node -> node.getMaxDiskBytes() > 0 ? 1 : -1)
                        .sum()
                >= 0;
    }

    /** Returns the rows for which the largest shard has allocated memory. A table reuses that memory, but never frees it. */
    private long countAllocatedRows(List<LiveNode> liveNodes) {
        return trainerLayout.computeRowCapacity(liveNodes.stream()
                .mapToLong(node -> node.getReport().getTrainerRowBytes())
                .max()
                .orElse(0));
    }

    /** Returns the fraction of a node's memory that is meant for summaries, but that rows took before the shards had disks. */
    private double computeExcessFraction(List<LiveNode> liveNodes, Capacity resident, long memoryRowCount) {
        long excessCount = countAllocatedRows(liveNodes) - resident.shardRowCount();
        return Math.max(0, (double) excessCount / Math.max(1, memoryRowCount) - SPARE_MEMORY_FRACTION);
    }

    private static void addDisks(Placement.Builder placement, Capacity resident, Capacity dormant) {
        // A shard that demotes rows leaves up to a quarter of its memory free.
        long rowCount = resident.shardRowCount() / 4 * 3 + dormant.shardRowCount();
        if (rowCount > placement.getShardRowCapacity()) {
            placement
                    .setShardMemoryCapacity(resident.shardRowCount())
                    .setShardRowCapacity(rowCount)
                    .setRowCapacityReason(resident.reason() + "; " + dormant.reason());
        }
    }

    private long computeUsableDiskBytes(NodeMemory node, double excessFraction) {
        if (node.getMaxTableBytes() == 0) {
            return node.getMaxDiskBytes();
        }
        double summaryBytes = Math.max(
                computeSummaryBytes(node) - excessFraction * node.getMaxTableBytes(),
                SPARE_MEMORY_FRACTION * node.getMaxTableBytes());
        return (long) Math.min((double) node.getMaxDiskBytes(), (summaryBytes + 1) * getFileBytesPerSummaryByte(node));
    }

    /** Returns the part of a node's memory that is kept for the summaries of its files. */
    private long computeSummaryBytes(NodeMemory node) {
        return (long) Math.min(
                (double) node.getMaxTableBytes() / MEMORY_PER_SUMMARIES,
                node.getMaxDiskBytes() / getFileBytesPerSummaryByte(node));
    }

    private double getFileBytesPerSummaryByte(NodeMemory node) {
        RowShape shape = (node.getRole() == Role.TRAINER ? trainerLayout : replicaLayout).getRowShape();
        return FileLayout.getFileBytesPerRow(shape) / FileLayout.getSummaryBytesPerRow(shape);
    }

    private CapacityCalculator createCalculator(String settingKey, ToLongBiFunction<TableLayout, Long> countRows) {
        return new CapacityCalculator(
                shardCount, servingCopiesSupplier.getAsInt(), trainerLayout, replicaLayout, settingKey, countRows);
    }

    private static List<NodeMemory> replaceLimits(List<NodeMemory> nodes, ToLongFunction<NodeMemory> getLimitBytes) {
        return nodes.stream()
                .map(node -> node.toBuilder()
                        .setMaxTableBytes(getLimitBytes.applyAsLong(node))
                        .build())
                .toList();
    }

    /** A node that the cluster no longer expects counts as drained. */
    private static List<NodeMemory> markRemovedNodes(Plan plan) {
        var view = new ClusterView(plan.placement());
        return plan.nodeMemories().stream()
                .map(node -> plan.placement().hasRecord()
                                && view.findMember(node.getName()) == null
                                && !view.isMissing(node.getName())
                        ? node.toBuilder().setDraining(true).build()
                        : node)
                .toList();
    }
}
