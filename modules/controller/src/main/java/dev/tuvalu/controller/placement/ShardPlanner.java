package dev.tuvalu.controller.placement;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.controller.membership.LiveNode.Health;
import dev.tuvalu.core.proto.ShardAssignment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Gives each shard an owner and one standby on another machine and in another zone, and evens out the copies per trainer.
 *
 * <p>A move needs no state of its own. It starts by appending a second standby; while a shard has three trainers, one
 * of the first two is leaving, and it is removed once the other two have loaded the shard, unless neither of their
 * copies can replace its own.
 *
 * <p>A trainer that is slow, stopping or briefly absent stays the standby of its shards, so no copy is rebuilt. Only a
 * shard whose trainers are both slow gets a new one.
 *
 * <p>Standbys yield to owners: a trainer gets no standby beyond its memory or disk, and loses standbys when the shards
 * that it must own need their space.
 */
public final class ShardPlanner {
    public static final int COPY_COUNT = 2;
    private static final int MAX_LOADS_PER_TRAINER = 2;

    /**
     * @param shards the holders of each shard, which include no live trainer when the pool is empty
     * @param standbyError why the memory does not hold a standby of every shard, or the empty string
     * @param awaitedNames the trainers that will get a missing standby once they are stable
     */
    record Result(List<ShardHolders> shards, String standbyError, Set<String> awaitedNames) {}

    private final NodePool pool;
    private final TrainerMemory memory;
    private final List<ShardHolders> shards = new ArrayList<>();
    private final Multiset<String> ownedCounts = HashMultiset.create();
    private final Multiset<String> copyCounts = HashMultiset.create();
    private final Multiset<String> loadingCounts = HashMultiset.create();
    private final Multiset<List<String>> pairCounts = HashMultiset.create();

    private ShardPlanner(NodePool pool) {
        this.pool = pool;
        this.memory =
                TrainerMemory.estimateFromReports(List.copyOf(pool.usable().values()));
    }

    /** A {@code growthLimit} of 0 is none. */
    static Result assignShards(List<ShardAssignment> previous, NodePool pool, Set<String> reserved, long growthLimit) {
        var planner = new ShardPlanner(pool);
        for (ShardAssignment assignment : previous) {
            planner.keepTrainers(assignment, planner.shards.size() == previous.size() - 1 ? 0 : 1, reserved);
        }
        if (pool.targets().isEmpty()) {
            return new Result(planner.shards, "", Set.of());
        }
        planner.shards.forEach(planner::ensureOwner);
        planner.shards.forEach(planner::replaceFullOwner);
        planner.shards.forEach(planner::replaceOutgrownOwner);
        planner.shards.forEach(planner::replaceBlockedOwner);
        planner.shards.forEach(planner::startMoveFromSlowTrainers);
        planner.shards.forEach(planner::continueMove);
        planner.shards.forEach(planner::ensureStandby);
        // Standbys that are still loading are removed first.
        planner.shards.forEach(holders -> planner.removeExcessStandby(holders, false));
        planner.shards.forEach(holders -> planner.removeExcessStandby(holders, true));
        planner.shards.forEach(planner::finishMove);
        planner.shards.forEach(planner::replaceSlowOwner);
        planner.shards.forEach(planner::replaceOwnerWithStalledDisk);
        if (growthLimit > 0
                && pool.usable().values().stream()
                        .anyMatch(trainer -> trainer.getReport().getShardRowCount() >= growthLimit)) {
            planner.shards.forEach(planner::replaceOverloadedOwner);
        }
        pool.stable().stream().sorted(planner.compareByCopies()).forEach(planner::startMove);
        // Each exchange interrupts a shard, and the remaining moves would undo some of them.
        if (planner.shards.stream().allMatch(holders -> holders.leaving.isEmpty())) {
            OwnerBalancer.balanceOwners(planner.shards, pool.stable());
        }
        planner.shards.forEach(ShardPlanner::removeReplacedNames);
        return new Result(planner.shards, planner.findStandbyError(), planner.listAwaitedNames());
    }

    private Set<String> listAwaitedNames() {
        return pool.eligible().values().stream()
                .filter(trainer -> !trainer.isSlow() && !pool.targets().contains(trainer))
                .filter(trainer -> shards.stream()
                        .anyMatch(holders -> lacksStandby(holders) && hasStandbyCandidate(holders, List.of(trainer))))
                .map(LiveNode::getName)
                .collect(toSet());
    }

    private static boolean lacksStandby(ShardHolders holders) {
        return holders.listStaying().size() + Math.min(1, holders.absentNames.size()) < COPY_COUNT;
    }

    private void keepTrainers(ShardAssignment assignment, int weight, Set<String> reserved) {
        var holders = new ShardHolders(shards.size(), weight);
        shards.add(holders);
        List<String> names = Stream.concat(Stream.of(assignment.getOwner()), assignment.getStandbysList().stream())
                .toList();
        List<LiveNode> successors = names.stream()
                .map(pool.eligible()::get)
                .filter(trainer -> trainer != null && trainer.hasLoaded(holders.shard))
                .toList();
        for (String name : names) {
            LiveNode trainer = pool.findUsable(name);
            if (trainer == null) {
                if (reserved.contains(name)) {
                    holders.absentNames.add(name);
                }
            } else if (!pool.isEligible(name)
                    && trainer.getMember().getStopping()
                    && !trainer.hasRequiredCopy(holders.shard, successors)) {
                keepStoppingTrainer(holders, trainer, name.equals(assignment.getOwner()), successors);
            } else if (pool.isEligible(name) || trainer.hasLoaded(holders.shard)) {
                addTrainer(holders, trainer);
            }
        }
        if (!holders.trainers.isEmpty() && !holders.getOwner().getName().equals(assignment.getOwner())) {
            promoteStandby(holders, Collections.max(holders.trainers, compareByCopyState(holders)));
        }
    }

    /** An owner keeps its shard while every successor lags, because the takeover would start with a replay. */
    private void keepStoppingTrainer(
            ShardHolders holders, LiveNode trainer, boolean isOwner, List<LiveNode> successors) {
        if (isOwner
                && trainer.hasCurrentCopy(holders.shard)
                && successors.stream().noneMatch(successor -> successor.hasCurrentCopy(holders.shard))) {
            addStayingTrainer(holders, trainer);
        } else {
            holders.absentNames.add(trainer.getName());
        }
    }

    private static void removeReplacedNames(ShardHolders holders) {
        while (!holders.absentNames.isEmpty() && holders.trainers.size() + holders.absentNames.size() > COPY_COUNT) {
            holders.absentNames.removeLast();
        }
    }

    /** A loaded standby replaces an owner that must restore. An owner that is loading is otherwise left alone. */
    private void ensureOwner(ShardHolders holders) {
        if (holders.trainers.isEmpty()) {
            addTrainer(holders, Collections.min(pool.targets(), compareByOwned().thenComparing(compareByCopies())));
        } else if (!holders.getOwner().hasLoaded(holders.shard)) {
            holders.trainers.stream()
                    .filter(trainer -> trainer.hasLoaded(holders.shard) && !isBlockedByDisk(trainer, holders))
                    .findFirst()
                    .ifPresent(standby -> promoteStandby(holders, standby));
        }
    }

    /** Reassigns a shard that its owner has no memory or disk space to load, even without any standby. */
    private void replaceFullOwner(ShardHolders holders) {
        LiveNode owner = holders.getOwner();
        if (holders.weight == 0
                || owner.hasLoaded(holders.shard)
                || memory.canHold(owner, ownedCounts.count(owner.getName()))) {
            return;
        }
        pool.targets().stream()
                .filter(this::canOwnAnother)
                .min(compareByOwned())
                .ifPresent(target -> {
                    assignOwner(holders, target);
                    removeStandby(holders, owner);
                });
    }

    /** A trainer that is too small to count toward the row capacity hands a shard to its standby before the growth exhausts its memory. */
    private void replaceOutgrownOwner(ShardHolders holders) {
        LiveNode owner = holders.getOwner();
        if (holders.weight > 0 && !memory.canHold(owner, ownedCounts.count(owner.getName()))) {
            holders.listStaying().stream()
                    .filter(trainer -> trainer.hasCurrentCopy(holders.shard) && canOwnAnother(trainer))
                    .findFirst()
                    .ifPresent(standby -> promoteStandby(holders, standby));
        }
    }

    /**
     * Reassigns a shard that its owner cannot restore or replay on its disk, even to a trainer that must load the checkpoint.
     * The former owner stays as a standby, unless the shard then has two others.
     */
    private void replaceBlockedOwner(ShardHolders holders) {
        LiveNode owner = holders.getOwner();
        if (!isBlockedByDisk(owner, holders)) {
            return;
        }
        pool.targets().stream()
                .filter(trainer -> trainer.hasCurrentCopy(holders.shard) || hasWorkingDisk(trainer))
                .filter(this::canOwnAnother)
                .min(Comparator.comparing((LiveNode trainer) -> !trainer.hasLoaded(holders.shard))
                        .thenComparing(trainer -> !holders.trainers.contains(trainer))
                        .thenComparing(compareByOwned()))
                .ifPresent(target -> {
                    assignOwner(holders, target);
                    if (holders.trainers.size() > COPY_COUNT) {
                        removeStandby(holders, owner);
                    }
                });
    }

    private static boolean isBlockedByDisk(LiveNode trainer, ShardHolders holders) {
        return trainer.getReport().getDiskBlockedShardsList().contains(holders.shard);
    }

    private static boolean hasWorkingDisk(LiveNode trainer) {
        return trainer.getReport().getMaxDiskBytes() > 0 && trainer.getReport().getDiskBlockedShardsCount() == 0;
    }

    /** The slow trainer becomes a standby, so nothing is loaded now or when it has recovered. */
    private void replaceSlowOwner(ShardHolders holders) {
        if (holders.getOwner().isSlow()) {
            boolean isBlocked = holders.getOwner().getHealth() == Health.BLOCKED;
            holders.listStaying().stream()
                    .filter(trainer -> trainer.hasCurrentCopy(holders.shard))
                    .filter(trainer ->
                            pool.stable().contains(trainer) || (isBlocked && trainer.getHealth() == Health.SLOW))
                    .findFirst()
                    .or(() -> findRequiredLeaving(holders)
                            .filter(trainer -> !trainer.isSlow() && trainer.hasCurrentCopy(holders.shard)))
                    .or(() -> findLaggingSuccessor(holders))
                    .ifPresent(standby -> promoteStandby(holders, standby));
        }
    }

    /** The owner's broken links can be the cause of its standby's lag, which then ends only with a takeover from the log. */
    private Optional<LiveNode> findLaggingSuccessor(ShardHolders holders) {
        return holders.listStaying().stream()
                .filter(trainer -> holders.getOwner().hasBrokenLinks()
                        && pool.stable().contains(trainer)
                        && trainer.getCopyState(holders.shard) != LiveNode.CopyState.UNUSABLE
                        && !trainer.isDegraded())
                .findFirst();
    }

    /** Under light traffic, an owner with a full disk has no backlog and so is not slow. A single failed write moves no shard. */
    private void replaceOwnerWithStalledDisk(ShardHolders holders) {
        if (holders.weight > 0 && holders.getOwner().getReport().getDiskStalled()) {
            holders.listStaying().stream()
                    .filter(trainer -> trainer.hasCurrentCopy(holders.shard)
                            && pool.stable().contains(trainer))
                    .filter(trainer -> hasWorkingDisk(trainer) && !trainer.isDegraded())
                    .findFirst()
                    .ifPresent(standby -> promoteStandby(holders, standby));
        }
    }

    /** Training is paused until the owners are balanced, so this waits neither for other moves nor for the standby's other copies. */
    private void replaceOverloadedOwner(ShardHolders holders) {
        if (holders.weight > 0) {
            int ownedCount = ownedCounts.count(holders.getOwner().getName());
            holders.listStaying().stream()
                    .filter(trainer -> trainer.hasCurrentCopy(holders.shard)
                            && pool.stable().contains(trainer))
                    .filter(trainer -> !trainer.getReport().getDiskFailing() && canOwnAnother(trainer))
                    .filter(trainer -> ownedCounts.count(trainer.getName()) + 1 < ownedCount)
                    .findFirst()
                    .ifPresent(standby -> promoteStandby(holders, standby));
        }
    }

    /** Finds a leaving trainer whose copy no staying trainer can replace. */
    private static Optional<LiveNode> findRequiredLeaving(ShardHolders holders) {
        return holders.leaving.stream()
                .filter(trainer -> trainer.hasRequiredCopy(holders.shard, holders.listStaying()))
                .findFirst();
    }

    /** A slow owner without a successor would delay every batch for as long as its standby is slow too. */
    private void startMoveFromSlowTrainers(ShardHolders holders) {
        if (holders.isSettled()
                && holders.getOwner().hasSlowWork()
                && holders.trainers.stream().allMatch(LiveNode::isSlow)) {
            pool.stable().stream()
                    .filter(trainer -> canLoad(trainer) && canAddStandby(holders, trainer))
                    .min(compareByOwned().thenComparing(compareByCopies()))
                    .ifPresent(trainer -> addTrainer(holders, trainer));
        }
    }

    private void continueMove(ShardHolders holders) {
        List<LiveNode> staying = holders.listStaying();
        if (staying.size() > COPY_COUNT) {
            markLeaving(holders, chooseLeaving(staying, staying.getLast()));
        }
    }

    private void ensureStandby(ShardHolders holders) {
        if (!lacksStandby(holders)) {
            return;
        }
        List<LiveNode> staying = holders.listStaying();
        // Replacing a draining trainer is not urgent, unlike restoring a lost copy.
        boolean isUrgent = holders.trainers.size() < COPY_COUNT;
        LiveNode partner = staying.isEmpty() ? holders.getOwner() : staying.getFirst();
        List<LiveNode> candidates = new ArrayList<>(pool.targets());
        Collections.rotate(candidates, -candidates.indexOf(partner));
        candidates.stream()
                .filter(trainer -> !holders.trainers.contains(trainer))
                // When every holder is leaving, the new standby is the next owner.
                .filter(trainer -> canAddStandby(holders, trainer) || (staying.isEmpty() && canOwnAnother(trainer)))
                .min(Comparator.comparingInt(partner::countSharedDomains)
                        .thenComparing(compareByCopies())
                        // Distinct standbys spread a failed owner's shards over several trainers.
                        .thenComparingInt(trainer -> pairCounts.count(List.of(partner.getName(), trainer.getName()))))
                .filter(trainer -> isUrgent || canLoad(trainer))
                .ifPresent(trainer -> addTrainer(holders, trainer));
    }

    private void removeExcessStandby(ShardHolders holders, boolean evenIfLoaded) {
        LiveNode standby = holders.trainers.getLast();
        if (holders.weight > 0
                && holders.trainers.size() > 1
                && holders.leaving.isEmpty()
                && (evenIfLoaded || !standby.hasLoaded(holders.shard))
                && !memory.canHold(standby, copyCounts.count(standby.getName()))) {
            removeStandby(holders, standby);
        }
    }

    private void finishMove(ShardHolders holders) {
        List<LiveNode> staying = holders.listStaying();
        boolean awaitsStandby = staying.size() < COPY_COUNT && hasStandbyCandidate(holders, pool.expectedTargets());
        if (staying.isEmpty() || awaitsStandby || !holders.isLoadedBy(staying)) {
            return;
        }
        if (findRequiredLeaving(holders).isPresent()) {
            return;
        }
        if (holders.leaving.contains(holders.getOwner())) {
            promoteStandby(
                    holders,
                    Collections.min(
                            staying, compareByCopyState(holders).reversed().thenComparing(compareByOwned())));
        }
        holders.trainers.removeAll(holders.leaving);
        holders.leaving.clear();
    }

    /** Starts the move to {@code target} that most improves first the spread over machines and zones, then the balance. */
    private void startMove(LiveNode target) {
        if (!canLoad(target) || !memory.canAddStandby(target, copyCounts.count(target.getName()))) {
            return;
        }
        var counts = new WorkCounts();
        pool.usable().values().forEach(trainer -> counts.addWork(trainer, copyCounts.count(trainer.getName())));
        ShardHolders best = null;
        int bestGain = 0;
        for (ShardHolders holders : shards) {
            int gain = holders.isSettled() && !holders.trainers.contains(target)
                    ? computeGain(holders, target, counts)
                    : 0;
            if (gain > bestGain) {
                best = holders;
                bestGain = gain;
            }
        }
        if (best != null) {
            markLeaving(best, chooseLeaving(best.trainers, target));
            addTrainer(best, target);
        }
    }

    private int computeGain(ShardHolders holders, LiveNode target, WorkCounts counts) {
        LiveNode source = chooseLeaving(holders.trainers, target);
        LiveNode partner = source.equals(holders.getOwner()) ? holders.trainers.getLast() : holders.getOwner();
        int spreadGain = partner.countSharedDomains(source) - partner.countSharedDomains(target);
        if (spreadGain != 0) {
            return spreadGain > 0 ? Integer.MAX_VALUE : 0;
        }
        return counts.improvesBalance(source, target)
                ? holders.weight * (counts.getNodeCount(source) - counts.getNodeCount(target))
                : 0;
    }

    /** Chooses among the first two trainers; on a tie the standby leaves, which avoids a takeover. */
    private LiveNode chooseLeaving(List<LiveNode> trainers, LiveNode incoming) {
        return Collections.max(
                trainers.subList(0, COPY_COUNT).reversed(),
                Comparator.comparingInt(incoming::countSharedDomains).thenComparing(compareByCopies()));
    }

    private void addTrainer(ShardHolders holders, LiveNode trainer) {
        addStayingTrainer(holders, trainer);
        if (!pool.isEligible(trainer.getName()) || (holders.weight > 0 && memory.lacksRequiredDisk(trainer))) {
            markLeaving(holders, trainer);
        }
    }

    private void addStayingTrainer(ShardHolders holders, LiveNode trainer) {
        String name = trainer.getName();
        if (holders.trainers.isEmpty()) {
            ownedCounts.add(name, holders.weight);
        } else {
            pairCounts.add(List.of(holders.getOwner().getName(), name));
        }
        holders.trainers.add(trainer);
        copyCounts.add(name, holders.weight);
        if (!trainer.hasLoaded(holders.shard)) {
            loadingCounts.add(name);
        }
    }

    private void removeStandby(ShardHolders holders, LiveNode standby) {
        holders.trainers.remove(standby);
        if (!holders.leaving.remove(standby)) {
            copyCounts.remove(standby.getName(), holders.weight);
        }
    }

    private void markLeaving(ShardHolders holders, LiveNode trainer) {
        holders.leaving.add(trainer);
        copyCounts.remove(trainer.getName(), holders.weight);
    }

    private void assignOwner(ShardHolders holders, LiveNode trainer) {
        if (!holders.trainers.contains(trainer)) {
            addTrainer(holders, trainer);
        }
        promoteStandby(holders, trainer);
    }

    private void promoteStandby(ShardHolders holders, LiveNode standby) {
        ownedCounts.remove(holders.getOwner().getName(), holders.weight);
        ownedCounts.add(standby.getName(), holders.weight);
        holders.setOwner(standby);
    }

    private String findStandbyError() {
        long shardCount = shards.stream()
                .filter(holders -> holders.trainers.size() == 1
                        && !hasStandbyCandidate(holders, pool.eligible().values()))
                .count();
        return shardCount > 0 && pool.eligible().size() > 1
                ? memory.describeShortage(List.copyOf(pool.eligible().values()), shardCount)
                : "";
    }

    private boolean hasStandbyCandidate(ShardHolders holders, Collection<LiveNode> trainers) {
        return trainers.stream()
                .anyMatch(trainer -> !holders.trainers.contains(trainer) && canAddStandby(holders, trainer));
    }

    private boolean canAddStandby(ShardHolders holders, LiveNode trainer) {
        return holders.weight == 0 || memory.canAddStandby(trainer, copyCounts.count(trainer.getName()));
    }

    private boolean canOwnAnother(LiveNode trainer) {
        return memory.canHold(trainer, ownedCounts.count(trainer.getName()) + 1);
    }

    private boolean canLoad(LiveNode trainer) {
        return loadingCounts.count(trainer.getName()) < MAX_LOADS_PER_TRAINER;
    }

    private static Comparator<LiveNode> compareByCopyState(ShardHolders holders) {
        return Comparator.comparing(trainer -> trainer.getCopyState(holders.shard));
    }

    private Comparator<LiveNode> compareByOwned() {
        return Comparator.comparingInt(trainer -> ownedCounts.count(trainer.getName()));
    }

    private Comparator<LiveNode> compareByCopies() {
        return Comparator.comparingInt(trainer -> copyCounts.count(trainer.getName()));
    }
}
