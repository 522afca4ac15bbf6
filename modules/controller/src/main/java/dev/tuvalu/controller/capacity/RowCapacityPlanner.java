package dev.tuvalu.controller.capacity;

import dev.tuvalu.controller.capacity.CapacityCalculator.Capacity;
import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.controller.placement.Plan;
import dev.tuvalu.controller.placement.ShardPlanner;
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
public final class RowCapacityPlanner {
    /** The summaries of files take at most this fraction of a node's memory, which can leave a part of its disk unused. */
    private static final int MEMORY_PER_SUMMARIES = 3;

    /** Tables may exceed the capacity by this fraction without reaching the level at which a node discards a copy. */
    private static final double SPARE_MEMORY_FRACTION = 0.05;

    private final MemoryRegistry registry = new MemoryRegistry();
    private final int shardCount;
    private final IntSupplier servingCopiesSupplier;
    private final TableLayout trainerLayout;
    private final TableLayout replicaLayout;

    public RowCapacityPlanner(Schema schema, TableSettings tableSettings, IntSupplier servingCopiesSupplier) {
        this.shardCount = schema.shardCount();
        this.servingCopiesSupplier = servingCopiesSupplier;
        this.trainerLayout = tableSettings.createLayout(schema, true);
        this.replicaLayout = tableSettings.createLayout(schema, false);
    }

    /** Returns {@code next} with the registered nodes that follow those of {@code previous}, and their row capacity. */
    public Plan addRowCapacity(Plan previous, Plan next, List<LiveNode> liveNodes, long nowNanos) {
        List<NodeMemory> nodes = registry.updateNodes(markRemovedNodes(previous), liveNodes, nowNanos);
        Placement.Builder placement = next.placement().toBuilder();
        CapacityCalculator memory =
                createCalculator("table.max_memory", ShardPlanner.COPY_COUNT, TableLayout::computeRowCapacity);
        memory.computeCapacity(nodes)
                .ifPresent(capacity -> placement
                        .setShardRowCapacity(capacity.shardRowCount())
                        .setRowCapacityReason(capacity.reason()));
        // Once rows are dormant, only these nodes hold sparse shards.
        List<NodeMemory> diskNodes =
                nodes.stream().filter(node -> node.getMaxDiskBytes() > 0).toList();
        List<NodeMemory> rowMemories =
                replaceLimits(diskNodes, node -> node.getMaxTableBytes() - computeSummaryBytes(node));
        Optional<Capacity> resident = memory.computeCapacity(rowMemories);
        if (resident.isPresent() && shouldUseDisks(previous.placement(), nodes, liveNodes, resident.get())) {
            // After the loss of several machines, the owners demote more rows instead of evicting any.
            long memoryRowCount = memory.computeCurrentCapacity(rowMemories, next.placement())
                    .orElseThrow()
                    .shardRowCount();
            computeDormantCapacity(diskNodes, liveNodes)
                    .ifPresent(dormant -> addDisks(placement, resident.get(), dormant, memoryRowCount));
        }
        if (placement.getShardMemoryCapacity() == 0) {
            memory.computeCurrentCapacity(nodes, next.placement())
                    .filter(current -> current.shardRowCount() < placement.getShardRowCapacity())
                    .ifPresent(current -> limitGrowth(placement, previous.placement(), current));
        }
        return new Plan(placement.build(), next.assignments(), nodes);
    }

    /** Trainers that join raise the capacity only as they take shards over, because a full table would otherwise pause. */
    private static void limitGrowth(Placement.Builder placement, Placement previous, Capacity current) {
        if (current.shardRowCount() >= previous.getShardRowCapacity()) {
            placement.setShardRowCapacity(current.shardRowCount()).setRowCapacityReason(current.reason());
        } else {
            placement
                    .setShardRowCapacity(Math.min(placement.getShardRowCapacity(), previous.getShardRowCapacity()))
                    .setShardGrowthLimit(current.shardRowCount());
        }
    }

    /**
     * Returns the dormant rows for which the disks have space, and whose summaries fit beside the memory that
     * rows have taken. Those can exceed their part of it, as after the removal of a trainer; standbys are then given up rather than rows.
     */
    private Optional<Capacity> computeDormantCapacity(List<NodeMemory> diskNodes, List<LiveNode> liveNodes) {
        CapacityCalculator files = createCalculator(
                "usable table.max_disk",
                ShardPlanner.COPY_COUNT,
                (layout, bytes) -> FileLayout.computeRowCapacity(layout.getRowShape(), layout.segmentCount(), bytes));
        CapacityCalculator summaries = createCalculator(
                "file summaries beside the allocated rows, in table.max_memory",
                /* trainerCopies= */ 1,
                (layout, bytes) -> countSummarizedRows(layout, bytes, liveNodes));
        return CapacityCalculator.selectLower(
                files.computeCapacity(replaceLimits(
                        diskNodes,
                        node -> computeUsableDiskBytes(node, files.computeRewritableDiskBytes(node, diskNodes)))),
                summaries.computeCapacity(diskNodes));
    }

    private long countSummarizedRows(TableLayout layout, long copyBytes, List<LiveNode> liveNodes) {
        // Both overestimate: rows are counted in whole runs, and a trainer's copy is larger than a replica's.
        double allocatedFraction = Math.min(
                (double) countAllocatedRows(liveNodes) / layout.computeRowCapacity(copyBytes),
                (double) findAllocatedBytes(liveNodes) / Math.max(1, copyBytes));
        double freeFraction = Math.max(0, 1 - allocatedFraction);
        return (long) ((freeFraction + SPARE_MEMORY_FRACTION)
                * copyBytes
                / FileLayout.getSummaryBytesPerRow(layout.getRowShape()));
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
        boolean hasEnoughDisks = hasDisk(nodes, Role.TRAINER) && hasDisk(nodes, Role.REPLICA);
        boolean isModelLoaded = liveNodes.stream()
                        .filter(node -> node.getMember().getRole() == Role.TRAINER)
                        .flatMap(node -> node.getReport().getLoadedShardsList().stream())
                        .distinct()
                        .count()
                > shardCount;
        // While the nodes of a full model get or lose their disks one after another, its rows must stay in memory.
        boolean startsDemotion = countAllocatedRows(liveNodes) > resident.shardRowCount()
                && (previous.getShardMemoryCapacity() == 0
                        || resident.shardRowCount() < previous.getShardMemoryCapacity());
        // A shard that no trainer has loaded may have dormant rows.
        return isModelLoaded ? hasEnoughDisks && !startsDemotion : previous.getShardMemoryCapacity() > 0;
    }

    /** Returns true for a role without nodes too. */
    private static boolean hasDisk(List<NodeMemory> nodes, Role role) {
        List<NodeMemory> members = CapacityCalculator.filterByRole(nodes, role);
        return members.isEmpty() || members.stream().anyMatch(node -> node.getMaxDiskBytes() > 0);
    }

    /** Returns the rows for which the largest shard has allocated memory. A table reuses that memory, but never frees it. */
    private long countAllocatedRows(List<LiveNode> liveNodes) {
        return trainerLayout.computeRowCapacity(findAllocatedBytes(liveNodes));
    }

    private static long findAllocatedBytes(List<LiveNode> liveNodes) {
        return liveNodes.stream()
                .mapToLong(node -> node.getReport().getTrainerRowBytes())
                .max()
                .orElse(0);
    }

    private static void addDisks(
            Placement.Builder placement, Capacity resident, Capacity dormant, long memoryRowCount) {
        // A shard that demotes rows leaves up to a quarter of its memory free.
        long rowCount = resident.shardRowCount() / 4 * 3 + dormant.shardRowCount();
        if (rowCount > placement.getShardRowCapacity()) {
            placement
                    .setShardMemoryCapacity(memoryRowCount)
                    .setShardRowCapacity(rowCount)
                    .setRowCapacityReason(resident.reason() + "; " + dormant.reason());
        }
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

    private CapacityCalculator createCalculator(
            String settingKey, int trainerCopies, ToLongBiFunction<TableLayout, Long> countRows) {
        return new CapacityCalculator(
                shardCount,
                trainerCopies,
                servingCopiesSupplier.getAsInt(),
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
