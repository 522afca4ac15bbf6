package dev.tuvalu.controller.capacity;

import dev.tuvalu.controller.capacity.CapacityCalculator.Capacity;
import dev.tuvalu.controller.placement.ShardPlanner;
import dev.tuvalu.controller.proto.NodeMemory;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.table.TableLayout;
import dev.tuvalu.table.dormant.FileLayout;
import dev.tuvalu.table.dormant.RowShape;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;

/**
 * Combines the nodes' memory and disks into {@link CapacityLimits}.
 *
 * @param coversZones whether the limits also hold after the loss of a zone
 */
record LimitCalculator(
        int shardCount,
        int servingCopies,
        TableLayout trainerLayout,
        TableLayout replicaLayout,
        ModelSize model,
        boolean coversZones) {
    /** The summaries of files take at most this fraction of a node's memory, which can leave a part of its disk unused. */
    private static final int MEMORY_PER_SUMMARIES = 3;

    /** Tables may exceed the capacity by this fraction without reaching the level at which a node discards a copy. */
    private static final double SPARE_MEMORY_FRACTION = 0.05;

    /** Returns the limits with every row in memory. */
    CapacityLimits computeMemoryLimits(List<NodeMemory> nodes) {
        return createMemoryCalculator()
                .computeCapacity(nodes)
                .map(capacity -> new CapacityLimits(capacity.shardRowCount(), 0, capacity.reason()))
                .orElse(CapacityLimits.UNLIMITED);
    }

    /** Returns the limits of the nodes with a disk, which alone hold shards with dormant rows, or those of the memory if that holds more and has every row. */
    CapacityLimits computeDiskLimits(List<NodeMemory> nodes) {
        CapacityLimits memory = computeMemoryLimits(nodes);
        Optional<Capacity> resident = createMemoryCalculator().computeCapacity(listRowMemories(nodes));
        Optional<Capacity> dormant = computeDormantCapacity(filterDiskNodes(nodes));
        if (resident.isEmpty() || dormant.isEmpty()) {
            return memory;
        }
        // A shard that demotes rows leaves up to a quarter of its memory free.
        long rowCount = resident.get().shardRowCount() / 4 * 3 + dormant.get().shardRowCount();
        // Without a memory capacity, which 0 also means, a promoted row would never leave the memory again.
        return rowCount > memory.rowCount() || model.mayHaveDormantRows()
                ? new CapacityLimits(
                        rowCount,
                        Math.max(1, resident.get().shardRowCount()),
                        resident.get().reason() + "; " + dormant.get().reason())
                : memory;
    }

    /** Returns what the memory of the owners in {@code placement} holds, if one of them has more shards than planned. */
    Optional<Capacity> computeOwnerCapacity(List<NodeMemory> nodes, boolean usesDisks, Placement placement) {
        return createMemoryCalculator().computeOwnerCapacity(usesDisks ? listRowMemories(nodes) : nodes, placement);
    }

    /** Returns whether a trainer and a replica have a disk, and no single loss leaves only trainers without one. */
    boolean hasRedundantDisks(List<NodeMemory> nodes) {
        List<NodeMemory> trainers = CapacityCalculator.filterByRole(nodes, Role.TRAINER);
        return hasDiskOrIsEmpty(trainers)
                && hasDiskOrIsEmpty(CapacityCalculator.filterByRole(nodes, Role.REPLICA))
                && createMemoryCalculator().listFailureDomains(trainers).stream()
                        .allMatch(lost -> hasDiskOrIsEmpty(trainers.stream()
                                .filter(node -> !lost.contains(node))
                                .toList()));
    }

    static List<NodeMemory> filterDiskNodes(List<NodeMemory> nodes) {
        return nodes.stream().filter(node -> node.getMaxDiskBytes() > 0).toList();
    }

    private static boolean hasDiskOrIsEmpty(List<NodeMemory> nodes) {
        return nodes.isEmpty() || nodes.stream().anyMatch(node -> node.getMaxDiskBytes() > 0);
    }

    /** Lists the nodes with a disk, with the memory that their summaries leave. */
    private List<NodeMemory> listRowMemories(List<NodeMemory> nodes) {
        return replaceLimits(filterDiskNodes(nodes), node -> node.getMaxTableBytes() - computeSummaryBytes(node));
    }

    /**
     * Returns the dormant rows for which the disks have space, and whose summaries fit beside the memory that
     * rows have taken. Those can exceed their part of it, as after the removal of a trainer; standbys are then given up rather than rows.
     */
    private Optional<Capacity> computeDormantCapacity(List<NodeMemory> diskNodes) {
        CapacityCalculator files = createCalculator(
                "usable table.max_disk",
                ShardPlanner.COPY_COUNT,
                (layout, bytes) -> FileLayout.computeRowCapacity(layout.getRowShape(), layout.segmentCount(), bytes));
        CapacityCalculator summaries = createCalculator(
                "file summaries beside the allocated rows, in table.max_memory",
                /* trainerCopies= */ 1,
                this::countSummarizedRows);
        return CapacityCalculator.selectLower(
                files.computeCapacity(replaceLimits(
                        diskNodes,
                        node -> computeUsableDiskBytes(node, files.computeRewritableDiskBytes(node, diskNodes)))),
                summaries.computeCapacity(diskNodes));
    }

    private long countSummarizedRows(TableLayout layout, long copyBytes) {
        // Both overestimate: rows are counted in whole pages, and a trainer's copy is larger than a replica's.
        double allocatedFraction = Math.min(
                (double) trainerLayout.computeRowCapacity(model.allocatedBytes())
                        / layout.computeRowCapacity(copyBytes),
                (double) model.allocatedBytes() / Math.max(1, copyBytes));
        double freeFraction = Math.max(0, 1 - allocatedFraction);
        return (long) ((freeFraction + SPARE_MEMORY_FRACTION)
                * copyBytes
                / FileLayout.getSummaryBytesPerRow(layout.getRowShape()));
    }

    private long computeUsableDiskBytes(NodeMemory node, double diskBytes) {
        if (node.getMaxTableBytes() == 0) {
            return (long) diskBytes;
        }
        return (long) Math.min(diskBytes, (computeSummaryBytes(node) + 1) * getFileBytesPerSummaryByte(node));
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

    private CapacityCalculator createMemoryCalculator() {
        return createCalculator("table.max_memory", ShardPlanner.COPY_COUNT, TableLayout::computeRowCapacity);
    }

    private CapacityCalculator createCalculator(
            String settingKey, int trainerCopies, ToLongBiFunction<TableLayout, Long> countRows) {
        return new CapacityCalculator(
                shardCount,
                trainerCopies,
                servingCopies,
                coversZones,
                trainerLayout,
                replicaLayout,
                settingKey,
                countRows);
    }

    private static List<NodeMemory> replaceLimits(List<NodeMemory> nodes, ToLongFunction<NodeMemory> getLimitBytes) {
        return nodes.stream()
                .map(node -> node.toBuilder()
                        .setMaxTableBytes(getLimitBytes.applyAsLong(node))
                        .build())
                .toList();
    }
}
