package dev.tuvalu.serving;

import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.NodeReport;
import dev.tuvalu.core.proto.ShardAssignment;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.runtime.Timing;
import dev.tuvalu.core.service.RowService;
import dev.tuvalu.shard.DiskFailureMonitor;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.ShardDiskSizes;
import dev.tuvalu.shard.ShardReadView;
import dev.tuvalu.shard.ShardStore;
import dev.tuvalu.shard.read.FreshnessProof;
import dev.tuvalu.shard.read.ShardReader;
import dev.tuvalu.shard.replication.ApplyScheduler;
import dev.tuvalu.shard.replication.FollowRoute;
import dev.tuvalu.shard.replication.OverloadDetector;
import dev.tuvalu.shard.replication.SegmentServer;
import dev.tuvalu.shard.replication.ShardFollower;
import dev.tuvalu.shard.replication.StepServer;
import dev.tuvalu.table.memory.TableMemory;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A replica: keeps the copies that the placement assigns to it, relays their steps and serves requests. Placement
 * changes run on the control loop; the public methods are thread-safe.
 */
public final class ReplicaNode {

    /** The proof of a copy that follows its owner is at most three heartbeats old. */
    private static final Duration MAX_FOLLOWER_LAG = Timing.MAX_HEARTBEAT_INTERVAL.multipliedBy(4);

    /** Peers keep reading a moved shard here until the new placement has reached them. */
    private static final Duration REMOVAL_DELAY = Duration.ofSeconds(1);

    private record HeldShard(ShardCopy copy, ShardFollower follower) {}

    private final NodeContext context;
    private final Cluster cluster;
    private final Supplier<ServingSettings> settings;
    private final ScorerSettings scorerSettings;
    private final TableMemory memory;
    private final DiskFailureMonitor diskFailures;
    private final ShardStore store;
    private final ShardReader reader;
    private final ReplicaService service;
    private final OverloadDetector overload;
    private final int shardCount;

    private final Map<Integer, HeldShard> heldShards = new HashMap<>();
    private final Map<EventLoop, ApplyScheduler> schedulers = new HashMap<>();
    private volatile List<List<String>> peersByShard;

    public ReplicaNode(NodeContext context, Cluster cluster, TableMemory memory) {
        this.context = context;
        this.cluster = cluster;
        this.settings = context.liveConfig().followConfig(ServingSettings::fromConfig);
        this.shardCount = context.schema().getDenseShard() + 1;

        this.peersByShard = Collections.nCopies(shardCount, List.of());
        this.scorerSettings = ScorerSettings.fromContext(context);
        this.memory = memory;
        this.diskFailures = new DiskFailureMonitor(context.getNanos());
        this.store = new ShardStore(context, memory, false, scorerSettings.activeRowLimit());
        this.reader = new ShardReader(context, cluster, store, shard -> peersByShard.get(shard), this::expectVersion);
        this.service =
                new ReplicaService(context, reader, () -> cluster.getView().getClusterVersion());
        this.overload = new OverloadDetector(context::getNanos, service.getQueueWait()::getMeanNanos);
    }

    public void start() {
        StepServer.registerAcceptor(context.transport(), store::findCopy);
        SegmentServer.registerHandler(context, store, overload::getDonorFraction);
        registerGauge("tuvalu.serving.lag", "every committed step", FreshnessProof::lagProvedNanos);
        registerGauge("tuvalu.serving.age", "every acknowledged event", FreshnessProof::ageProvedNanos);
        cluster.addListener(this::applyPlacement);
        reader.start();
    }

    public ReplicaService getService() {
        return service;
    }

    public RowService getRowService() {
        return reader;
    }

    public ShardStore getStore() {
        return store;
    }

    /** Returns whether every shard is served from a fresh local copy or, in a partitioned cluster, left to a peer. */
    public boolean isReady() {
        return IntStream.range(0, shardCount).allMatch(this::isShardReady);
    }

    public NodeReport createReport() {
        memory.getDisk().ifPresent(disk -> diskFailures.recordSample(disk, context.getNanos()));
        List<Integer> loadedShards = store.listCompleteShards().stream()
                .filter(reader::hasProvedCopy)
                .toList();
        return ShardDiskSizes.addSizes(NodeReport.newBuilder(), store)
                .setReady(isReady())
                .addAllLoadedShards(loadedShards)
                .addAllLaggingShards(
                        loadedShards.stream().filter(reader::hasLaggingCopy).toList())
                .addAllDelayedShards(
                        loadedShards.stream().filter(this::isDelayed).toList())
                .setDiskFailing(diskFailures.isFailing())
                .build();
    }

    public StatusResponse.Builder buildStatus() {
        return store.buildStatus((shard, status) -> {
            FreshnessProof proof = reader.getProof(shard);
            String state = reader.hasLaggingCopy(shard) ? "lagging" : "serving";
            status.setState(store.findReadView(shard) == null ? "loading" : state)
                    .setLagMs(FreshnessProof.convertToMillis(context.getNanos() - proof.lagProvedNanos()))
                    .setAgeMs(FreshnessProof.convertToMillis(context.getNanos() - proof.ageProvedNanos()));
        });
    }

    private boolean isDelayed(int shard) {
        return context.getNanos() - reader.getProof(shard).lagProvedNanos() > MAX_FOLLOWER_LAG.toNanos();
    }

    private boolean isShardReady(int shard) {
        if (!reader.hasFloor(shard)) {
            return false;
        }
        boolean hasPeer = !peersByShard.get(shard).isEmpty();
        if (reader.hasProvedCopy(shard)) {
            return !reader.hasLaggingCopy(shard) && (hasPeer || !hasDormantRows(shard));
        }
        return hasPeer
                && (scorerSettings.isScorer()
                        ? scorerSettings.activeRowLimit() == 0
                        : settings.get().isPartitioned() || isLeftToPeers(shard));
    }

    /** A replica without a disk has only the dense shard once rows are dormant. */
    private boolean isLeftToPeers(int shard) {
        ClusterView view = cluster.getView();
        return view.getShard(context.schema().getDenseShard()).getReplicasList().contains(context.name())
                && !view.getShard(shard).getReplicasList().contains(context.name());
    }

    private boolean hasDormantRows(int shard) {
        ShardReadView readView = store.findReadView(shard);
        return readView != null && readView.table() != null && readView.table().hasDormantRows();
    }

    /** A replica without a disk reads from the trainers while no replica with one has the shard, so that their loss stops no scoring. */
    private List<String> listReadSources(ClusterView view, Routes routes, int shard) {
        List<String> peers = routes.listPeers(shard);
        boolean hasDisk =
                memory.getDisk().filter(disk -> disk.getMaxBytes() > 0).isPresent();
        if (!peers.isEmpty()
                || hasDisk
                || scorerSettings.isScorer()
                || view.getPlacement().getShardMemoryCapacity() == 0) {
            return peers;
        }
        ShardAssignment assignment = view.getShard(shard);
        return Stream.concat(assignment.getStandbysList().stream(), Stream.of(assignment.getOwner()))
                .filter(assignment.getLoadedList()::contains)
                .toList();
    }

    private void applyPlacement() {
        ClusterView view = cluster.getView();

        var routes = new Routes(view, context.name(), settings.get().relayFanout());
        peersByShard = IntStream.range(0, shardCount)
                .mapToObj(shard -> listReadSources(view, routes, shard))
                .toList();
        for (int shard = 0; shard < shardCount; shard++) {
            if (isShardNeeded(shard)) {
                HeldShard held = heldShards.computeIfAbsent(shard, this::addShard);
                FollowRoute route = routes.findRoute(shard);
                held.copy().getLoop().execute(() -> held.follower().updateRoute(route));
            } else if (heldShards.containsKey(shard)) {
                scheduleRemoval(shard);
            }
        }
    }

    /** A replica that was dropped for a pause keeps its copies, because it is about to rejoin. */
    private boolean isShardNeeded(int shard) {
        // The placement may date from a process with another serving.active_rows.
        if (scorerSettings.activeRowLimit() == 0 && shard != context.schema().getDenseShard()) {
            return false;
        }
        ClusterView view = cluster.getView();
        return view.getShard(shard).getReplicasList().contains(context.name())
                || (view.findMember(context.name()) == null && heldShards.containsKey(shard));
    }

    private void scheduleRemoval(int shard) {
        context.controlLoop().schedule(REMOVAL_DELAY, () -> {
            if (!isShardNeeded(shard)) {
                removeShard(shard);
            }
        });
    }

    private HeldShard addShard(int shard) {
        ShardCopy copy = store.addCopy(shard);
        ApplyScheduler scheduler =
                schedulers.computeIfAbsent(copy.getLoop(), loop -> new ApplyScheduler(loop, overload, context));
        return new HeldShard(copy, new ShardFollower(context, cluster, copy, scheduler));
    }

    private void removeShard(int shard) {
        HeldShard held = heldShards.remove(shard);
        if (held != null) {
            store.removeCopy(shard);
            held.copy().getLoop().execute(() -> {
                held.follower().stop();
                held.copy().discardState();
            });
        }
    }

    private void expectVersion(int shard, long head) {
        HeldShard held = heldShards.get(shard);
        if (held != null) {
            held.copy().getLoop().execute(() -> held.follower().expectVersion(head));
        }
    }

    /** Registers the time since the oldest proof of any complete copy. */
    private void registerGauge(String name, String content, ToLongFunction<FreshnessProof> getProvedNanos) {
        Supplier<Number> getSeconds = () -> store.listCompleteShards().stream()
                        .mapToLong(shard -> context.getNanos() - getProvedNanos.applyAsLong(reader.getProof(shard)))
                        .max()
                        .orElse(0)
                / 1e9;
        Gauge.builder(name, getSeconds)
                .description("Longest time since a local shard copy was proved to have " + content)
                .baseUnit("seconds")
                .register(context.metrics());
    }
}
