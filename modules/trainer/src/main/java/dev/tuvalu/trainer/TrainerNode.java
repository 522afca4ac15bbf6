package dev.tuvalu.trainer;

import dev.tuvalu.api.v1.PartitionStatus;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.NodeReport;
import dev.tuvalu.core.proto.ShardAssignment;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.LoopBalancer;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.service.RowService;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.shard.DiskFailureMonitor;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.ShardDiskSizes;
import dev.tuvalu.shard.ShardStore;
import dev.tuvalu.shard.read.FreshnessProof;
import dev.tuvalu.shard.read.ShardReader;
import dev.tuvalu.shard.replication.SegmentServer;
import dev.tuvalu.shard.replication.StepServer;
import dev.tuvalu.table.memory.TableMemory;
import dev.tuvalu.trainer.owner.DeltaLogServer;
import dev.tuvalu.trainer.owner.Ownership;
import dev.tuvalu.trainer.owner.TrainerShard;
import dev.tuvalu.trainer.worker.QualityMetrics;
import dev.tuvalu.trainer.worker.Worker;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A trainer: runs the workers, owners and standbys that the placement assigns to it. Placement changes and reports run
 * on the control loop; the other methods are thread-safe.
 */
public final class TrainerNode {
    private final TrainerContext context;
    private final NodeContext node;
    private final ShardStore store;
    private final DeltaLogServer logServer;
    private final TableMemory memory;
    private final DiskSampler diskSampler;
    private final DiskFailureMonitor diskFailures;
    private final StandbyLagMonitor lagMonitor;
    private final ShardReader reader;
    private final QualityMetrics quality;
    private final Map<Integer, TrainerShard> shards = new ConcurrentSkipListMap<>();
    private final Map<Integer, Worker> workers = new ConcurrentSkipListMap<>();
    private ClusterView appliedView = ClusterView.EMPTY;

    public TrainerNode(NodeContext node, Cluster cluster, Storage storage, TableMemory memory) {
        this.node = node;
        this.quality = new QualityMetrics(node.schema());
        this.store = new ShardStore(node, memory, true);
        this.context = new TrainerContext(
                node,
                cluster,
                storage,
                TrainerSettings.fromConfig(node.config()),
                new BacklogMonitor(node.getNanos()),
                node.liveConfig().followConfig(ModelSettings::fromConfig),
                this::getProof,
                store::findReadView);
        this.logServer = new DeltaLogServer(node.transport());
        this.memory = memory;
        this.diskSampler = new DiskSampler(node.getNanos());
        this.diskFailures = new DiskFailureMonitor(node.getNanos());
        this.lagMonitor = new StandbyLagMonitor(node.controlLoop(), store);
        this.reader = new ShardReader(node, cluster, store, this::listPeers, lagMonitor::expectVersion);
    }

    public void start() {
        reader.start();
        StepServer.registerAcceptor(node.transport(), store::findCopy);
        SegmentServer.registerHandler(node, store, () -> context.backlog().getDonorFraction(node.getNanos()));
        quality.registerGauges(node.metrics());
        context.cluster().addListener(this::applyPlacement);
    }

    public RowService getRowService() {
        return reader;
    }

    public DeltaLogServer getLogServer() {
        return logServer;
    }

    public ShardStore getStore() {
        return store;
    }

    /** Returns whether every shard has a loaded owner, and this node's copies are complete and, if owned, written. */
    public boolean isReady() {
        ClusterView view = context.cluster().getView();
        Member member = view.findMember(node.name());
        return member != null
                && !member.getAwaitsStandby()
                && view.getPlacement().getShardsList().stream()
                        .allMatch(shard -> shard.getLoadedList().contains(shard.getOwner()))
                && IntStream.rangeClosed(0, node.schema().getDenseShard()).allMatch(reader::hasFloor)
                && shards.keySet().stream().allMatch(reader::hasProvedCopy)
                && shards.values().stream().noneMatch(shard -> getState(shard).equals("loading"));
    }

    public NodeReport createReport() {
        removeUnneededCopies();
        boolean isOwnerWaiting = shards.values().stream()
                .map(TrainerShard::getOwnership)
                .anyMatch(ownership -> ownership != null && ownership.isWaitingForDisk());
        memory.getDisk()
                .ifPresent(disk -> diskSampler.recordSample(
                        isOwnerWaiting, disk.isBusy(), disk.getReadCount(), disk.getWrittenBytes(), node.getNanos()));
        memory.getDisk().ifPresent(disk -> diskFailures.recordSample(disk, node.getNanos()));
        List<Integer> blockedShards = shards.values().stream()
                .filter(this::isBlockedByDisk)
                .map(shard -> shard.getCopy().getShard())
                .toList();
        return diskSampler
                .addEstimates(ShardDiskSizes.addSizes(NodeReport.newBuilder(), store))
                .setReady(isReady())
                .addAllWriters(shards.values().stream()
                        .map(TrainerShard::getOwnership)
                        .filter(Objects::nonNull)
                        .map(Ownership::describeWriter)
                        .toList())
                .addAllLoadedShards(store.listCompleteShards())
                .setDiskFailing(diskFailures.isFailing())
                .setDiskStalled(diskFailures.isStalled())
                .addAllDiskBlockedShards(blockedShards)
                .addAllLaggingShards(shards.keySet().stream()
                        .filter(shard -> lagMonitor.isLagging(shard) || blockedShards.contains(shard))
                        .toList())
                .setStorageStallMillis(shards.values().stream()
                        .map(TrainerShard::getOwnership)
                        .mapToLong(ownership -> ownership == null ? 0 : ownership.getFailingMillis())
                        .max()
                        .orElse(0))
                .build();
    }

    public StatusResponse.Builder buildStatus() {
        StatusResponse.Builder status = store.buildStatus((shard, shardStatus) -> {
            TrainerShard trainerShard = shards.get(shard);
            shardStatus.setState(trainerShard == null ? "loading" : getState(trainerShard));
        });
        workers.forEach((partition, worker) -> status.addPartitions(PartitionStatus.newBuilder()
                .setPartition(partition)
                .setState("training")
                .setOffset(worker.getTrainedOffset())));
        return status;
    }

    /** An active owner is excluded: it reports its waits as a slow disk, and is the donor of its successor. */
    private boolean isBlockedByDisk(TrainerShard shard) {
        ShardCopy copy = shard.getCopy();
        Ownership ownership = shard.getOwnership();
        return diskFailures.isFailing()
                && copy.getShard() != node.schema().getDenseShard()
                && (ownership == null || !ownership.isActive())
                && (!copy.isComplete() || copy.isDiskBacklogged());
    }

    private FreshnessProof getProof(int shard) {
        return reader.getProof(shard);
    }

    private List<String> listPeers(int shard) {
        return context.listHolders(shard).stream()
                .filter(holder -> !holder.equals(node.name()))
                .toList();
    }

    private static String getState(TrainerShard shard) {
        Ownership ownership = shard.getOwnership();
        if (!shard.getCopy().isComplete() || (ownership != null && !ownership.isActive())) {
            return "loading";
        }
        return ownership == null ? "standby" : "owner";
    }

    private void applyPlacement() {
        ClusterView view = context.cluster().getView();
        boolean isRolledBack = view.getGeneration() != appliedView.getGeneration();
        appliedView = view;
        if (!isRolledBack) {
            removeUnneededCopies();
        }
        for (int shard = 0; shard <= node.schema().getDenseShard(); shard++) {
            applyAssignment(shard, view.getShard(shard));
        }
        if (isRolledBack) {
            // The old placement may omit every trainer that has a shard, whose copy "tuvalu recover" then needs.
            // A copy advances or is discarded only once its owner has a newer one.
            shards.values().forEach(TrainerShard::retainCopy);
        }
        for (int partition = 0; partition < node.schema().partitionCount(); partition++) {
            Worker worker = workers.get(partition);
            if (!view.getPartition(partition).getWorker().equals(node.name())) {
                stopWorker(partition);
            } else if (worker == null) {
                startWorker(partition);
            } else {
                worker.applyPlacement();
            }
        }
    }

    private void applyAssignment(int shard, ShardAssignment assignment) {
        if (isAssigned(shard) || shards.containsKey(shard)) {
            TrainerShard held = shards.computeIfAbsent(shard, this::createShard);
            held.getCopy().getLoop().execute(() -> held.updateAssignment(assignment));
        }
    }

    private boolean isAssigned(int shard) {
        ShardAssignment assignment = appliedView.getShard(shard);
        return assignment.getOwner().equals(node.name())
                || assignment.getStandbysList().contains(node.name());
    }

    /**
     * A trainer that was dropped for a pause keeps its copies, because it is likely to be assigned them again. A complete copy
     * also stays while no owner has recovered its shard, because the stored shard may be lost.
     */
    private void removeUnneededCopies() {
        shards.forEach((shard, held) -> {
            if (!isAssigned(shard)
                    && appliedView.findMember(node.name()) != null
                    && !held.isRetained()
                    && !(held.getCopy().isComplete() && hasOutage(shard))) {
                shards.remove(shard);
                store.removeCopy(shard);
                held.getCopy().getLoop().execute(held::stop);
            }
        });
    }

    private boolean hasOutage(int shard) {
        return appliedView.getPlacement().getRecord().getShardOutagesList().stream()
                .anyMatch(outage -> outage.getIndex() == shard);
    }

    private TrainerShard createShard(int shard) {
        return new TrainerShard(context, store.addCopy(shard), logServer);
    }

    private void startWorker(int partition) {
        EventLoop loop = LoopBalancer.selectLoop(
                node.getModelLoops(),
                workers.values().stream().map(Worker::getLoop).toList());
        Consumer<Worker> replaceWorker = stopped -> node.controlLoop().execute(() -> {
            if (workers.remove(partition, stopped)) {
                startWorker(partition);
            }
        });
        var worker = new Worker(context, partition, loop, quality, replaceWorker);
        workers.put(partition, worker);
        worker.applyPlacement();
    }

    private void stopWorker(int partition) {
        Worker worker = workers.remove(partition);
        if (worker != null) {
            worker.getLoop().execute(() -> {
                worker.stop();
                if (workers.isEmpty()) {
                    quality.clear();
                }
            });
        }
    }
}
