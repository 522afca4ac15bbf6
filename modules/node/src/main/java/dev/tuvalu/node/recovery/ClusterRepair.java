package dev.tuvalu.node.recovery;

import com.google.common.collect.Lists;
import dev.tuvalu.api.v1.OperationState;
import dev.tuvalu.controller.Controller;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.log.LogEditor;
import dev.tuvalu.log.StoredNames;
import dev.tuvalu.shard.LogPosition;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.ShardStore;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.storage.disk.MetadataRollbacks;
import dev.tuvalu.table.dormant.DormantTier;
import dev.tuvalu.table.memory.TableMemory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One inspection of all logs and checkpoints, and the repair that follows from it. */
final class ClusterRepair {
    private final RecoveryContext context;
    private final boolean replacesEverything;
    private final CopyHolders trainers;
    private final CopyHolders ingestNodes;
    private final List<Long> eventStartOffsets = new ArrayList<>();
    private final List<ShardDiagnosis> shards = new ArrayList<>();
    private final List<PartitionRepair> partitions = new ArrayList<>();

    /**
     * Inspects the cluster, which may be running. After a rollback of the metadata no log's end can be trusted, which
     * {@code replacesEverything} expresses.
     */
    ClusterRepair(RecoveryContext context, boolean replacesEverything) throws Exception {
        this.context = context;
        this.replacesEverything = replacesEverything;
        int partitionCount = context.node().schema().partitionCount();
        for (int partition = 0; partition < partitionCount; partition++) {
            LogEditor log = context.openLog(StoredNames.getEventLogName(partition));
            eventStartOffsets.add(context.runOnLoop(log::readMetadata).getStartOffset());
        }
        ClusterView view = context.runOnLoop(() ->
                Controller.readStoredView(context.node(), context.storage().metadata()));
        trainers = new CopyHolders(view.getPlacement(), Role.TRAINER);
        ingestNodes = new CopyHolders(view.getPlacement(), Role.INGEST);
        for (int shard = 0; shard <= context.node().schema().getDenseShard(); shard++) {
            shards.add(new ShardDiagnosis(context, shard, trainers));
        }
        // A rollback removes the later ledgers of every log, and only a running node then knows of their entries.
        boolean mayLackLedgers = new MetadataRollbacks(context.storage().metadata()).hasUnrepairedRollback()
                && shards.stream().noneMatch(ShardDiagnosis::hasCurrentTrainerCopy);
        // A snapshot can restore the effect of any entry that every shard had trained.
        boolean hasUnknownWatermarks = mayLackLedgers
                || shards.stream().anyMatch(ShardDiagnosis::hasRowsWithUnknownWatermarks)
                || shards.stream().allMatch(ShardDiagnosis::mayLackLatestStep);
        for (int partition = 0; partition < partitionCount; partition++) {
            LogPosition highestWatermark = findHighestWatermark(partition);
            partitions.add(new PartitionRepair(
                    context,
                    partition,
                    partitionCount,
                    eventStartOffsets.get(partition),
                    highestWatermark,
                    hasUnknownWatermarks,
                    mayLackLedgers,
                    ingestNodes));
        }
    }

    /** Returns one line per damaged partition or shard. */
    List<Finding> describeDamage() throws Exception {
        List<Finding> lines = new ArrayList<>();
        for (int partition = 0; partition < partitions.size(); partition++) {
            List<Finding> findings = listPartitionFindings(partition);
            if (!findings.isEmpty()) {
                lines.add(Finding.joinFindings("Partition " + partition, findings));
            }
        }
        for (ShardDiagnosis shard : shards) {
            List<Finding> truncations = listTruncations(shard);
            if (!shard.getFindings().isEmpty() || !truncations.isEmpty()) {
                List<Finding> findings = new ArrayList<>();
                shard.getFindings().forEach(text -> findings.add(new Finding(text)));
                findings.add(shard.describeSource());
                findings.addAll(truncations);
                if (mayLackRestoredRows(shard)) {
                    findings.add(new Finding(
                            "LOST: any rows that a restore wrote after that version, because no event log has them.",
                            Loss.ROW_OPERATIONS));
                } else if (shard.getSource() != ShardDiagnosis.Source.REMAINS && truncations.isEmpty()) {
                    findings.add(new Finding("The event logs retain what follows."));
                }
                lines.add(Finding.joinFindings("Shard " + shard.getShard(), findings));
            }
        }
        return lines;
    }

    List<String> listUnresponsiveNodes() {
        return Stream.of(trainers, ingestNodes)
                .flatMap(holders -> holders.listUnresponsiveNames().stream())
                .toList();
    }

    /** Requires that every log was locked before the inspection. Event logs come first, because shards refer to them. */
    void repairDamage(Consumer<String> output) throws Exception {
        checkLossIsUnavoidable();
        List<ShardDiagnosis> replacedShards = shards.stream()
                .filter(shard -> replacesEverything
                        || !shard.getFindings().isEmpty()
                        || !listResumePositions(shard).equals(listBaseWatermarks(shard)))
                .toList();
        for (int partition = 0; partition < partitions.size(); partition++) {
            if (!replacedShards.isEmpty() || !listPartitionFindings(partition).isEmpty()) {
                partitions
                        .get(partition)
                        .replacePartition(
                                findLowestWatermark(replacedShards, partition), findLowestWatermark(shards, partition));
            }
        }
        // The shards' clocks advance together, so another's serves where a shard's own is lost.
        long latestClockMillis = shards.stream()
                .mapToLong(shard -> shard.getLatestStep().getClockMillis())
                .max()
                .orElse(0);
        try (var disk = new TemporaryDisk(context.node().controlLoop())) {
            // The pool is not closed, because a thread of the disk may still be opening a file.
            var memory = new TableMemory(disk.getDisk());
            var store = new ShardStore(context.node(), memory, /* hasOptimizerState= */ true);
            for (ShardDiagnosis shard : replacedShards) {
                long clockMillis = shard.getBaseStep().map(Step::getClockMillis).orElse(latestClockMillis);
                ShardCopy copy = store.addCopy(shard.getShard());
                boolean mayLackDeletions = shard.getSource() == ShardDiagnosis.Source.REMAINS
                        || !listTruncations(shard).isEmpty();
                String result = new ShardRepair(context, shard, copy)
                        .replaceShard(listResumePositions(shard), clockMillis, mayLackDeletions);
                Optional<DormantTier> tier = Optional.ofNullable(copy.getDormantTier());
                copy.discardState();
                tier.ifPresent(rows -> rows.getImages().deleteSpareFiles());
                output.accept("Shard %d: %s".formatted(shard.getShard(), result));
            }
        }
    }

    /** Returns whether a restore was incomplete at {@code baseStep}, or one of {@code latestSteps} shows that it began later. */
    static boolean precedesRestoredRows(Step baseStep, List<Step> latestSteps) {
        OperationState base = baseStep.getOperationState();
        return base.hasIncompleteRestore()
                || latestSteps.stream()
                        .anyMatch(latest -> latest.getOperationState().getRestoreId() != base.getRestoreId()
                                && IntStream.range(0, latest.getWatermarksCount())
                                        .anyMatch(partition -> latest.getWatermarks(partition)
                                                > LogPosition.readWatermark(baseStep, partition)
                                                        .offset()));
    }

    private boolean mayLackRestoredRows(ShardDiagnosis shard) {
        return shard.getShard() != context.node().schema().getDenseShard()
                && shard.getSource() != ShardDiagnosis.Source.REMAINS
                && shard.getBaseStep()
                        .filter(base ->
                                base.getVersion() < shard.getLatestStep().getVersion() || shard.mayLackLatestStep())
                        .filter(base ->
                                precedesRestoredRows(base, Lists.transform(shards, ShardDiagnosis::getLatestStep)))
                        .isPresent();
    }

    /** After a rollback, a loss may have left no evidence. */
    private void checkLossIsUnavoidable() throws Exception {
        if (replacesEverything
                || describeDamage().stream().anyMatch(line -> !line.losses().isEmpty())) {
            trainers.requireResponsesOfRunningNodes();
            ingestNodes.requireResponsesOfRunningNodes();
        }
    }

    private List<Finding> listPartitionFindings(int partition) throws Exception {
        return partitions.get(partition).listFindings(findLowestWatermark(shards, partition));
    }

    /** Describes the events that the shard's remaining state lacks and that cannot be trained again. */
    private List<Finding> listTruncations(ShardDiagnosis shard) {
        return IntStream.range(0, partitions.size())
                .filter(partition -> getBaseWatermark(shard, partition).offset() < eventStartOffsets.get(partition))
                .mapToObj(partition -> new Finding(
                        "LOST: the effect on this shard of partition %d's offsets %d to %d, deletions included."
                                .formatted(
                                        partition,
                                        getBaseWatermark(shard, partition).offset(),
                                        eventStartOffsets.get(partition) - 1),
                        Loss.SHARD_UPDATES,
                        Loss.ROW_OPERATIONS))
                .toList();
    }

    private long findLowestWatermark(List<ShardDiagnosis> candidates, int partition) {
        return candidates.stream()
                .mapToLong(shard -> getBaseWatermark(shard, partition).offset())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** A state with unknown watermarks may have any event, and none may be trained twice. */
    private LogPosition getBaseWatermark(ShardDiagnosis shard, int partition) {
        return shard.getBaseStep()
                .map(step -> LogPosition.readWatermark(step, partition))
                .orElse(LogPosition.fromOffset(partitions.get(partition).getKnownEndOffset()));
    }

    private LogPosition findHighestWatermark(int partition) {
        return shards.stream()
                .flatMap(shard -> Stream.concat(Stream.of(shard.getLatestStep()), shard.getBaseStep().stream()))
                .map(step -> LogPosition.readWatermark(step, partition))
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    private List<LogPosition> listBaseWatermarks(ShardDiagnosis shard) {
        return IntStream.range(0, partitions.size())
                .mapToObj(partition -> getBaseWatermark(shard, partition))
                .toList();
    }

    private List<LogPosition> listResumePositions(ShardDiagnosis shard) {
        return IntStream.range(0, partitions.size())
                .mapToObj(partition -> partitions.get(partition).findResumePosition(getBaseWatermark(shard, partition)))
                .toList();
    }
}
