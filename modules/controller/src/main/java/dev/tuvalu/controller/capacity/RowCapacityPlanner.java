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
 *   <li>The cluster begins to budget for zones, and begins or ceases to use the disks of only some nodes, only if the stored model fits.
 * </ul>
 *
 * See journal/declared-capacity.md.
 */
public final class RowCapacityPlanner {
    /** The time in which a drained node may be restarted. */
    static final Duration RESTART_GRACE = Duration.ofMinutes(10);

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
        ModelSize model = ModelSize.readReports(liveNodes, shardCount);
        CapacityMembers members = releaseDrainedNodes(
                CapacityMembers.updateMembers(previous, liveNodes, unixMillis), model, before, unixMillis);
        List<NodeMemory> nodes = members.listAll();
        LimitCalculator calculator = createCalculator(model, /* coversZones= */ false);
        CapacityLimits limits = selectLimits(calculator, nodes, before);
        String zoneWarning = "";
        if (hasZones(nodes)) {
            LimitCalculator zoneCalculator = createCalculator(model, /* coversZones= */ true);
            CapacityLimits zoneLimits = selectLimits(zoneCalculator, nodes, before);
            if (before.getCapacityCoversZones() || fitsModel(model, zoneLimits, limits)) {
                calculator = zoneCalculator;
                limits = zoneLimits;
            } else if (model.isComplete()) {
                zoneWarning = "; the model is too large for the loss of a zone, which allows %d rows per shard (%s)"
                        .formatted(zoneLimits.rowCount(), zoneLimits.reason());
            }
        }
        Placement.Builder placement = next.placement().toBuilder().setCapacityCoversZones(calculator.coversZones());
        if (limits.rowCount() != Long.MAX_VALUE) {
            CapacityLimits staying = limits.usesDisks()
                    ? calculator.computeDiskLimits(members.listStaying())
                    : calculator.computeMemoryLimits(members.listStaying());
            placement
                    .setShardRowCapacity(limitRise(limits.rowCount(), staying.rowCount(), before.getShardRowCapacity()))
                    .setShardMemoryCapacity(limitRise(
                            limits.memoryRowCount(), staying.memoryRowCount(), before.getShardMemoryCapacity()))
                    .setRowCapacityReason(limits.reason() + zoneWarning);
            limitOwners(
                    placement, before, calculator.computeOwnerCapacity(nodes, limits.usesDisks(), next.placement()));
        }
        return new Plan(placement.build(), next.assignments(), members.stored());
    }

    /**
     * A drained node leaves at once, so that a model that fits on the others never outgrows them. If a growing model has already
     * outgrown them, that would only start evictions, so the node first has {@link #RESTART_GRACE} to return.
     */
    private CapacityMembers releaseDrainedNodes(
            CapacityMembers members, ModelSize model, Placement previous, long unixMillis) {
        CapacityMembers remaining = members.releaseDrainedNodes(Long.MAX_VALUE);
        if (remaining.equals(members)) {
            return members;
        }
        CapacityLimits limits =
                selectLimits(createCalculator(model, previous.getCapacityCoversZones()), remaining.listAll(), previous);
        boolean mayStartEvictions = !model.isComplete()
                || (model.rowCount() > limits.rowCount() && model.rowCount() < previous.getShardRowCapacity());
        return mayStartEvictions ? members.releaseDrainedNodes(unixMillis - RESTART_GRACE.toMillis()) : remaining;
    }

    /** The previous placement records whether the disks are in use. */
    private static CapacityLimits selectLimits(LimitCalculator calculator, List<NodeMemory> nodes, Placement previous) {
        CapacityLimits disks = calculator.computeDiskLimits(nodes);
        ModelSize model = calculator.model();
        if (LimitCalculator.filterDiskNodes(nodes).size() == nodes.size() || model.hasDormantRows()) {
            return disks;
        }
        long previousCount = previous.getShardMemoryCapacity();
        if (!model.isComplete()) {
            // A shard that no trainer has loaded may have dormant rows.
            return previousCount > 0 ? disks : calculator.computeMemoryLimits(nodes);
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
                || (model.isComplete() && model.rowCount() < next.rowCount());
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
