package dev.tuvalu.controller.capacity;

import dev.tuvalu.controller.capacity.CapacityCalculator.Capacity;
import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.controller.placement.Plan;
import dev.tuvalu.controller.proto.NodeMemory;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.table.TableLayout;
import dev.tuvalu.table.TableSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;

/**
 * Computes the row count of a shard at which its owner starts to demote, and that at which it starts to evict: the highest at which the {@link
 * CapacityMembers} hold their copies and can absorb the loss of one machine or zone. It keeps no state beside the plan.
 *
 * <ul>
 *   <li>A limit falls only to what all members hold, so an absent node evicts no row.
 *   <li>It rises only to what the staying members hold, so the replacement of an absent or draining node does not enlarge the model.
 *   <li>It falls below the stored model neither for a node that joins or restarts with lower limits, nor for the spare that a loss needs.
 *   <li>The cluster begins to budget for zones, and begins or ceases to use the disks of only some nodes, only if the stored model fits.
 * </ul>
 *
 * See journal/declared-capacity.md.
 */
public final class RowCapacityPlanner {
    /** The time in which a drained node may be restarted. */
    static final Duration RESTART_GRACE = Duration.ofMinutes(10);

    private record Selection(LimitCalculator calculator, CapacityLimits limits) {}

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

    /** Returns {@code next} with the members that follow those of {@code previous}, and their row capacity. */
    public Plan addRowCapacity(Plan previous, Plan next, List<LiveNode> liveNodes, long unixMillis) {
        Placement before = previous.placement();
        ModelSize model = ModelSize.readReports(liveNodes, shardCount, before);
        CapacityMembers candidates = releaseDrainedNodes(
                CapacityMembers.updateMembers(previous, liveNodes, unixMillis), model, before, unixMillis);
        List<String> undersizedNames = listUndersizedNodes(candidates, previous, model);
        CapacityMembers members = candidates.removeNodes(undersizedNames);
        Selection selection = selectCapacity(members.listAll(), model, before);
        LimitCalculator calculator = selection.calculator();
        CapacityLimits limits = selection.limits();
        Placement.Builder placement = next.placement().toBuilder().setCapacityCoversZones(calculator.coversZones());
        if (limits.rowCount() != Long.MAX_VALUE) {
            CapacityLimits staying = computeLimits(calculator, members.listStaying(), limits.usesDisks());
            placement
                    .setShardRowCapacity(limitRise(limits.rowCount(), staying.rowCount(), before.getShardRowCapacity()))
                    .setShardMemoryCapacity(limitRise(
                            limits.memoryRowCount(), staying.memoryRowCount(), before.getShardMemoryCapacity()))
                    .setRowCapacityReason(limits.reason()
                            + (undersizedNames.isEmpty()
                                    ? ""
                                    : "; the model is too large for " + String.join(", ", undersizedNames)));
            limitOwners(
                    placement,
                    before,
                    calculator.computeOwnerCapacity(candidates.listAll(), limits.usesDisks(), next.placement()));
            replacePauseForDrains(placement, members, model, before);
        }
        return new Plan(placement.build(), next.assignments(), members.stored());
    }

    /**
     * A drained node has {@link #RESTART_GRACE} to return, in which a growing model evicts no row. It leaves earlier if its return would
     * prevent no eviction.
     */
    private CapacityMembers releaseDrainedNodes(
            CapacityMembers members, ModelSize model, Placement previous, long unixMillis) {
        CapacityMembers remaining = members.releaseDrainedNodes(Long.MAX_VALUE);
        if (remaining.equals(members)) {
            return members;
        }
        long remainingCount =
                selectCapacity(remaining.listAll(), model, previous).limits().rowCount();
        // A model at exactly the others' capacity was full before a replacement joined. A growing model passes that
        // size later.
        boolean hasJustDrained = members.listAll().stream().anyMatch(node -> node.getDrainedUnixMillis() == unixMillis);
        boolean isFull = model.rowCount() >= previous.getShardRowCapacity()
                || (hasJustDrained && model.rowCount() == remainingCount);
        return model.isComplete() && isFull
                ? remaining
                : members.releaseDrainedNodes(unixMillis - RESTART_GRACE.toMillis());
    }

    /** Owners that lack only the memory of drained trainers evict at their limit, because a pause would await nodes that may never return. */
    private void replacePauseForDrains(
            Placement.Builder placement, CapacityMembers members, ModelSize model, Placement previous) {
        long growthLimit = placement.getShardGrowthLimit();
        List<NodeMemory> remaining = members.releaseDrainedNodes(Long.MAX_VALUE).listAll();
        if (growthLimit > 0
                && remaining.size() < members.listAll().size()
                && growthLimit
                        >= selectCapacity(remaining, model, previous).limits().rowCount()) {
            placement.setShardRowCapacity(growthLimit).clearShardGrowthLimit();
        }
    }

    /** Lists the nodes that have joined or lowered a limit, and whose membership would take the capacity below the stored model. */
    private List<String> listUndersizedNodes(CapacityMembers members, Plan previous, ModelSize model) {
        Placement before = previous.placement();
        List<NodeMemory> changedNodes = members.listNewOrSmallerNodes(previous);
        if (changedNodes.isEmpty()
                || admitsModel(
                        model,
                        selectCapacity(members.listAll(), model, before).limits(),
                        before.getShardRowCapacity())) {
            return List.of();
        }
        List<NodeMemory> admitted = new ArrayList<>(members.listAll());
        admitted.removeAll(changedNodes);
        List<String> undersizedNames = new ArrayList<>();
        for (NodeMemory node : changedNodes) {
            long currentCount = Math.min(
                    before.getShardRowCapacity(),
                    selectCapacity(admitted, model, before).limits().rowCount());
            boolean isFirstOfRole =
                    CapacityCalculator.filterByRole(admitted, node.getRole()).isEmpty();
            admitted.add(node);
            if (!isFirstOfRole
                    && !admitsModel(
                            model, selectCapacity(admitted, model, before).limits(), currentCount)) {
                undersizedNames.add(admitted.removeLast().getName());
            }
        }
        return undersizedNames;
    }

    private Selection selectCapacity(List<NodeMemory> nodes, ModelSize model, Placement previous) {
        LimitCalculator calculator = createCalculator(model, /* coversZones= */ false);
        CapacityLimits limits = selectLimits(calculator, nodes, previous);
        if (hasZones(nodes)) {
            LimitCalculator zoneCalculator = createCalculator(model, /* coversZones= */ true);
            CapacityLimits zoneLimits = selectLimits(zoneCalculator, nodes, previous);
            if (previous.getCapacityCoversZones() || fitsModel(model, zoneLimits, limits)) {
                calculator = zoneCalculator;
                limits = zoneLimits;
            } else if (model.isComplete()) {
                limits = limits.appendReason(
                        "the model is too large for the loss of a zone, which allows %d rows per shard (%s)"
                                .formatted(zoneLimits.rowCount(), zoneLimits.reason()));
            }
        }
        return new Selection(calculator, keepStoredRows(calculator, limits, nodes, previous));
    }

    /** Keeps the previous limits as far as all of {@code nodes} hold them, if the spare for a loss would otherwise evict rows. */
    private static CapacityLimits keepStoredRows(
            LimitCalculator calculator, CapacityLimits limits, List<NodeMemory> nodes, Placement previous) {
        if (admitsModel(calculator.model(), limits, previous.getShardRowCapacity())) {
            return limits;
        }
        List<NodeMemory> colocatedNodes = nodes.stream()
                .map(node -> node.toBuilder().clearMachine().clearZone().build())
                .toList();
        CapacityLimits unspared = computeLimits(calculator, colocatedNodes, limits.usesDisks());
        if (unspared.rowCount() <= limits.rowCount() || unspared.usesDisks() != limits.usesDisks()) {
            return limits;
        }
        return new CapacityLimits(
                        Math.min(unspared.rowCount(), previous.getShardRowCapacity()),
                        Math.max(
                                limits.memoryRowCount(),
                                Math.min(unspared.memoryRowCount(), previous.getShardMemoryCapacity())),
                        unspared.reason())
                .appendReason(
                        "the model is too large for the loss of a machine or zone, which allows %d rows per shard (%s)"
                                .formatted(limits.rowCount(), limits.reason()));
    }

    private static CapacityLimits computeLimits(LimitCalculator calculator, List<NodeMemory> nodes, boolean usesDisks) {
        return usesDisks ? calculator.computeDiskLimits(nodes) : calculator.computeMemoryLimits(nodes);
    }

    /** Returns whether {@code limits} keep the capacity {@code currentCount}, or leave the model room to grow. */
    private static boolean admitsModel(ModelSize model, CapacityLimits limits, long currentCount) {
        return limits.rowCount() >= currentCount || model.hasRoomWithin(limits);
    }

    /** The previous placement records whether the disks are in use. */
    private static CapacityLimits selectLimits(LimitCalculator calculator, List<NodeMemory> nodes, Placement previous) {
        CapacityLimits disks = calculator.computeDiskLimits(nodes);
        ModelSize model = calculator.model();
        if (LimitCalculator.filterDiskNodes(nodes).size() == nodes.size() || model.mayHaveDormantRows()) {
            return disks;
        }
        long previousCount = previous.getShardMemoryCapacity();
        if (!model.isComplete()) {
            return calculator.computeMemoryLimits(nodes);
        }
        // The first demotion takes every shard from the nodes without a disk. Only growth may cause it, and no rolling
        // change of the disks.
        boolean keepsRowsInMemory = model.rowCount() <= disks.memoryRowCount()
                || (previousCount > 0 && previousCount <= disks.memoryRowCount());
        return calculator.hasRedundantDisks(nodes) && keepsRowsInMemory ? disks : calculator.computeMemoryLimits(nodes);
    }

    private static boolean hasZones(List<NodeMemory> nodes) {
        return nodes.stream().noneMatch(node -> node.getZone().isEmpty())
                && nodes.stream().map(NodeMemory::getZone).distinct().count() > 1;
    }

    /** Returns whether a change from {@code current} to {@code next} lowers no limit, or leaves the model room to grow. */
    private static boolean fitsModel(ModelSize model, CapacityLimits next, CapacityLimits current) {
        return (next.rowCount() >= current.rowCount() && next.memoryRowCount() >= current.memoryRowCount())
                || model.hasRoomWithin(next);
    }

    /** A {@code previousCount} of 0 was no limit. */
    private static long limitRise(long memberCount, long stayingCount, long previousCount) {
        return previousCount == 0 ? memberCount : Math.min(memberCount, Math.max(previousCount, stayingCount));
    }

    /** An owner that has more shards than planned demotes more rows, or else pauses. It evicts none. */
    private static void limitOwners(Placement.Builder placement, Placement previous, Optional<Capacity> ownerCapacity) {
        long ownerCount = ownerCapacity.map(Capacity::shardRowCount).orElse(Long.MAX_VALUE);
        if (placement.getShardMemoryCapacity() > 0) {
            placement.setShardMemoryCapacity(Math.min(placement.getShardMemoryCapacity(), ownerCount));
        } else if (ownerCount < placement.getShardRowCapacity()) {
            // Trainers that join raise the capacity only as they take shards over, because a full table would otherwise
            // pause.
            if (ownerCount >= previous.getShardRowCapacity()) {
                placement
                        .setShardRowCapacity(ownerCount)
                        .setRowCapacityReason(ownerCapacity.orElseThrow().reason());
            } else {
                placement
                        .setShardRowCapacity(Math.min(placement.getShardRowCapacity(), previous.getShardRowCapacity()))
                        .setShardGrowthLimit(ownerCount);
            }
        }
    }

    private LimitCalculator createCalculator(ModelSize model, boolean coversZones) {
        return new LimitCalculator(
                shardCount, servingCopiesSupplier.getAsInt(), trainerLayout, replicaLayout, model, coversZones);
    }
}
