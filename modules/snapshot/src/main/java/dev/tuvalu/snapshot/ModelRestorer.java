package dev.tuvalu.snapshot;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.DeletionRecord;
import dev.tuvalu.api.v1.KeyRange;
import dev.tuvalu.api.v1.OperationState;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowOperation.RestorePhase;
import dev.tuvalu.api.v1.SnapshotOrigin;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.api.v1.UndoneRange;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.core.data.DeletionSet;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.data.UndoneRanges;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One restore. Before its first change it checks everything that it can, and selects the rows that fit. It then:
 *
 * <ol>
 *   <li>begins, which supersedes any incomplete restore, and waits until the verdict says so;
 *   <li>adds the fingerprints of the snapshot's batches. The rows overwrite any retry that was accepted before that;
 *   <li>sets the dense network, whose embedding seeds must be in effect when concurrent events train restored rows;
 *   <li>replaces every key range, by calls to the shards' owners and without evicting, because an eviction would prefer the restored rows, which are idle, to
 *       those that later ranges delete;
 *   <li>writes the rows again if a full shard has omitted or evicted any. Only the rows of concurrent events now share
 *       the capacity with them;
 *   <li>sets the dense network again, which concurrent events have trained on mixed rows, and only then sets the offsets
 *       of the sources, which a consumer follows at once;
 *   <li>finishes. Like the beginning, that tells the shards which tokens they no longer reflect.
 * </ol>
 */
public final class ModelRestorer {

    /** {@code otherClusters} supply further records of deletions. */
    public record Options(
            boolean allowEviction,
            boolean allowUnrecordedDeletions,
            boolean rewindSources,
            List<ModelLifecycle> otherClusters) {}

    /**
     * The three counts add up to the snapshot's rows.
     *
     * @param deletedCount the rows that were deleted after the snapshot
     * @param excessCount the rows beyond the row capacity
     * @param hasEvictions idle rows were evicted, for the excess rows or for those of concurrent events
     */
    public record Result(long restoredCount, long deletedCount, long excessCount, boolean hasEvictions) {}

    /** The outcome of writing all rows once. */
    private record Sweep(ModelLifecycle lifecycle, long deletedCount, long omittedCount, long evictedCount) {
        boolean hasReachedCapacity() {
            return omittedCount + evictedCount > 0;
        }
    }

    private final ClusterModel cluster;
    private final Snapshot snapshot;
    private final boolean allowEviction;
    private final boolean rewindSources;
    private final long restoreId;
    private final RestorePlan plan;
    private final RestoreDeletions deletions;
    private RowSelection selection = RowSelection.ALL_ROWS;
    private String beginToken = "";
    private final List<ShardWriter> writers;
    private final LongAdder sentRowCount = new LongAdder();
    private final LongAdder unselectedRowCount = new LongAdder();

    public ModelRestorer(ClusterModel cluster, Snapshot snapshot, Options options, RandomGenerator random) {
        checkArgument(
                !options.rewindSources() || snapshot.getSources().isPresent(),
                "The snapshot has format version 1, which holds no offsets for --rewind-sources");
        this.cluster = cluster;
        this.rewindSources = options.rewindSources();
        this.snapshot = snapshot;
        this.allowEviction = options.allowEviction();
        this.restoreId = random.nextLong(1, Long.MAX_VALUE);
        this.plan = new RestorePlan(snapshot.getModelConfig(), cluster.readModelConfig());
        this.writers = IntStream.rangeClosed(0, plan.getTargetSchema().getDenseShard())
                .mapToObj(shard -> new ShardWriter(cluster, shard, restoreId))
                .toList();
        this.deletions = new RestoreDeletions(snapshot, options.otherClusters(), options.allowUnrecordedDeletions());
    }

    /** The message of a failure says whether the model has changed. */
    public Result restoreModel() throws IOException {
        RowOperation denseOperation = plan.convertDenseModel(snapshot.getDenseModel());
        SourceList initialSources;
        List<UndoneRange> initialRanges;
        try {
            cluster.waitUntilVisible();
            ModelLifecycle lifecycle = cluster.readLifecycle();
            selection = createCapacity(lifecycle).selectRows(lifecycle, allowEviction);
            initialRanges = listUndoneRanges(lifecycle.listUndoneRanges());
            initialSources = cluster.listSources();
            planSourceUpdates(initialSources, initialSources)
                    .checkLimits(cluster.getTopology().getPartitionLeadersCount());
        } catch (TuvaluException error) {
            throw new IOException(error.getMessage() + ". The model is unchanged", error);
        }
        try {
            beginRestore(initialRanges);
            snapshot.getFingerprints().restoreFingerprints(cluster, "restore-" + restoreId);
            setDenseModel(denseOperation);
            Result result = restoreRows();
            setDenseModel(denseOperation);
            restoreSources(initialSources);
            finishRestore();
            return result;
        } catch (TuvaluException | IllegalArgumentException | IOException error) {
            throw new IOException(
                    error.getMessage()
                            + ". The restore is incomplete, and the model may be partly restored; run the command again",
                    error);
        }
    }

    private void beginRestore(List<UndoneRange> undoneRanges) {
        sendOperation(RowOperation.newBuilder()
                .setRestorePhase(RestorePhase.RESTORE_PHASE_BEGIN)
                .addAllUndoneRanges(undoneRanges));
        cluster.waitUntilVisible();
        beginToken = cluster.createBarrier();
        cluster.waitForVerdict(
                "the verdict reports the restore", () -> cluster.reportsIncompleteRestore() || isSuperseded());
        for (DeletionRecord record : deletions.listCarriedRecords(readOwnLifecycle())) {
            sendOperation(RowOperation.newBuilder().setCarriedDeletions(record));
        }
        cluster.waitUntilVisible();
    }

    private void setDenseModel(RowOperation denseOperation) {
        sendOperation(denseOperation.toBuilder());
        cluster.waitUntilVisible();
    }

    private Result restoreRows() throws IOException {
        Sweep sweep = writeRows(readOwnLifecycle(), RowOperation::toBuilder);
        if (sweep.hasReachedCapacity()) {
            sweep = writeRows(
                    sweep.lifecycle(),
                    operation -> operation.toBuilder().clearReplacedRange().setAllowEviction(true));
        }
        // The capacity may have fallen since the first check.
        long excessCount = Math.max(
                unselectedRowCount.sum(),
                sweep.hasReachedCapacity()
                        ? createCapacity(sweep.lifecycle()).countExcessRows(sweep.lifecycle(), allowEviction)
                        : 0);
        checkArgument(
                sweep.omittedCount() <= excessCount - unselectedRowCount.sum(),
                "%s rows did not fit, because the row capacity fell",
                sweep.omittedCount());
        deletions.checkCompleteness(sweep.lifecycle());
        return new Result(
                snapshot.getRowCount() - sweep.deletedCount() - excessCount,
                sweep.deletedCount(),
                excessCount,
                excessCount > 0 || sweep.hasReachedCapacity());
    }

    private Sweep writeRows(ModelLifecycle before, Function<RowOperation, RowOperation.Builder> prepareOperation)
            throws IOException {
        DeletionSet deleted = deletions.selectLaterDeletions(before);
        sentRowCount.reset();
        unselectedRowCount.reset();
        for (UnaryOperator<RowOperation> pass : plan.listPasses()) {
            snapshot.readOperations(
                    "Restoring",
                    cluster.getMaxThreadCount(),
                    operation -> {
                        RowOperation retained =
                                deleted.removeDeletedRows(plan.getTargetSchema(), pass.apply(operation));
                        RowOperation selected = selection.removeUnselectedRows(plan.getTargetSchema(), retained);
                        sentRowCount.add(RowOperations.countWrittenRows(selected));
                        unselectedRowCount.add(
                                RowOperations.countWrittenRows(retained) - RowOperations.countWrittenRows(selected));
                        sendToOwners(prepareOperation.apply(selected).build());
                    },
                    _ -> writers.forEach(ShardWriter::waitUntilCommitted));
        }
        ModelLifecycle after = readOwnLifecycle();
        long receivedRowCount = after.countSince(before, OperationState::getReceivedRowCount);
        if (receivedRowCount != sentRowCount.sum()) {
            throw new IOException("The shards received %d of %d rows, so a log has lost entries"
                    .formatted(receivedRowCount, sentRowCount.sum()));
        }
        return new Sweep(
                after,
                snapshot.getRowCount()
                        - sentRowCount.sum()
                        - unselectedRowCount.sum()
                        + after.countSince(before, OperationState::getSkippedRowCount),
                after.countSince(before, OperationState::getOmittedRowCount),
                after.countSince(before, OperationState::getEvictedRowCount));
    }

    private void sendToOwners(RowOperation operation) {
        int shardCount = plan.getTargetSchema().shardCount();
        KeyRange range = operation.getReplacedRange();
        int firstShard = KeyBatch.selectShard(range.getMinHash(), shardCount);
        // The rows of an operation with a range are inside it.
        if (operation.hasReplacedRange() && firstShard == KeyBatch.selectShard(range.getMaxHash(), shardCount)) {
            writers.get(firstShard).sendOperation(operation);
            return;
        }
        List<RowOperation> parts = RowOperations.splitOperation(plan.getTargetSchema(), operation);
        for (int shard = 0; shard < shardCount; shard++) {
            if (parts.get(shard).getSerializedSize() > 0) {
                writers.get(shard).sendOperation(parts.get(shard));
            }
        }
    }

    private SourceUpdatePlan planSourceUpdates(SourceList initialSources, SourceList currentSources) {
        List<Source> changes = snapshot.getSources()
                .map(sources -> sources.listChangesOfIdleSources(initialSources, currentSources, rewindSources))
                .orElseGet(() -> List.of(SourceNames.createUnknownOffsetsMarker(snapshot.getCreationTime())));
        return new SourceUpdatePlan(changes, currentSources);
    }

    private void restoreSources(SourceList initialSources) {
        String barrier = createOwnBarrier();
        SourceList currentSources = cluster.listSources();
        for (List<Source> sources :
                planSourceUpdates(initialSources, currentSources).listUpdates()) {
            var request = UpdateSourcesRequest.newBuilder()
                    .setBatchId("restore-" + restoreId)
                    .addAllSources(sources)
                    .addAllExpectedSources(SnapshotSources.listExpectedSources(sources, currentSources));
            barrier = updateSources(request, barrier);
        }
        // The snapshot's marker is set by now, so no consumer starts a removed source again by itself.
        List<String> unknownNames = snapshot.getSources()
                .filter(sources -> rewindSources && sources.hasUnknownOffsets())
                .map(sources -> sources.listUnknownSources(currentSources))
                .orElse(List.of());
        for (List<String> names : Lists.partition(unknownNames, Limits.MAX_UPDATED_SOURCES)) {
            barrier = updateSources(
                    UpdateSourcesRequest.newBuilder()
                            .setBatchId("restore-" + restoreId)
                            .addAllRemovedNames(names),
                    barrier);
        }
    }

    /** Returns the barrier with which the update was accepted. */
    private String updateSources(UpdateSourcesRequest.Builder request, String firstBarrier) {
        String barrier = firstBarrier;
        while (cluster.updateSources(request.setObservedToken(barrier).build()).getFenced()) {
            barrier = createOwnBarrier();
        }
        return barrier;
    }

    /** Returns a barrier that covers the beginning of no later restore, or throws. */
    private String createOwnBarrier() {
        String barrier = cluster.createBarrier();
        if (isSuperseded(barrier)) {
            throw ShardWriter.createSupersessionError();
        }
        return barrier;
    }

    private void finishRestore() throws IOException {
        var finish = RowOperation.newBuilder()
                .setRestorePhase(RestorePhase.RESTORE_PHASE_FINISH)
                .addAllUndoneRanges(listUndoneRanges(List.of()));
        snapshot.getOrigin().ifPresent(finish::setSnapshotOrigin);
        writers.subList(0, plan.getTargetSchema().shardCount())
                .forEach(writer -> finish.addFinalSequences(writer.getLastSequence()));
        sendOperation(finish);
        cluster.waitUntilVisible();
        readOwnLifecycle().checkNoIncompleteRestore();
        cluster.waitForVerdict(
                "the verdict reports the restore's finish",
                () -> !cluster.reportsIncompleteRestore() || isSuperseded());
    }

    /** Returns {@code retainedRanges}, and the entries until now that the snapshot does not reflect. */
    private List<UndoneRange> listUndoneRanges(List<UndoneRange> retainedRanges) {
        Topology topology = cluster.getTopology();
        if (topology.getClusterVersion() < UndoneRanges.MIN_CLUSTER_VERSION) {
            return List.of();
        }
        Token barrier = Token.parse(cluster.createBarrier(), "token");
        List<Long> endOffsets = IntStream.range(0, topology.getPartitionLeadersCount())
                .mapToObj(barrier::getOffset)
                .toList();
        // A cut beyond the end of a log is of a copy of this cluster, or precedes a loss of entries.
        Optional<List<Long>> cutOffsets = snapshot.getOrigin()
                .filter(origin -> origin.getClusterId().equals(topology.getClusterId()))
                .map(SnapshotOrigin::getEventOffsetsList)
                .filter(offsets -> offsets.size() == endOffsets.size()
                        && Token.ofOffsets(Longs.toArray(offsets)).isCoveredBy(Longs.toArray(endOffsets)));
        var earlierRanges = new ArrayList<>(retainedRanges);
        if (cutOffsets.isPresent()) {
            earlierRanges.addAll(snapshot.getLifecycle().listUndoneRanges());
        }
        return UndoneRanges.appendRange(
                earlierRanges,
                UndoneRange.newBuilder()
                        .addAllStartOffsets(cutOffsets.orElse(Collections.nCopies(endOffsets.size(), 0L)))
                        .addAllEndOffsets(endOffsets)
                        .build());
    }

    private RestoreCapacity createCapacity(ModelLifecycle lifecycle) {
        return new RestoreCapacity(snapshot, plan, deletions.selectLaterDeletions(lifecycle));
    }

    private void sendOperation(RowOperation.Builder operation) {
        cluster.sendOperation(operation.setRestoreId(restoreId).build());
    }

    /** Throws unless this is the latest restore of every shard. */
    private ModelLifecycle readOwnLifecycle() {
        ModelLifecycle lifecycle = cluster.readLifecycle(
                cluster.createBarrier(), shard -> writers.get(shard).waitUntilCommitted());
        if (lifecycle.streamStates().anyMatch(state -> state.getRestoreId() != restoreId)) {
            throw ShardWriter.createSupersessionError();
        }
        return lifecycle;
    }

    private boolean isSuperseded() {
        return isSuperseded(beginToken);
    }

    private boolean isSuperseded(String minToken) {
        return cluster.readLifecycle(plan.getTargetSchema().getDenseShard(), minToken, 0)
                        .getOperationState()
                        .getRestoreId()
                != restoreId;
    }
}
