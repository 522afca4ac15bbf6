package dev.tuvalu.serving;

import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.NodeReport;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.shard.FollowRoute;
import dev.tuvalu.shard.FreshnessProof;
import dev.tuvalu.shard.LocalRowReader;
import dev.tuvalu.shard.RowServer;
import dev.tuvalu.shard.SegmentDonor;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.ShardFollower;
import dev.tuvalu.shard.ShardSnapshot;
import dev.tuvalu.shard.ShardStore;
import dev.tuvalu.shard.StepServer;
import dev.tuvalu.table.TableMemory;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * A replica: keeps the copies that the placement assigns to it, relays their steps and answers requests. Placement
 * changes run on the control loop; the public methods are thread-safe.
 */
public final class ReplicaNode {
    /** A starting replica waits this long for its first barrier, so that its first responses are not flagged stale. */
    private static final long BARRIER_GRACE_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Peers keep reading a moved shard here until the new placement has reached them. */
    private static final Duration REMOVAL_DELAY = Duration.ofSeconds(1);

    private record HeldShard(ShardCopy copy, ShardFollower follower) {}

    private final NodeContext context;
    private final Cluster cluster;
    private final Supplier<ServingSettings> settings;
    private final ShardStore store;
    private final VersionFloors floors;
    private final FreshnessMonitor monitor;
    private final LocalRowReader localReader;
    private final ReplicaService service;
    private final int shardCount;
    private final long startNanos;
    private final Map<Integer, HeldShard> heldShards = new HashMap<>();
    private volatile List<List<String>> peersByShard;

    public ReplicaNode(NodeContext context, Cluster cluster, TableMemory memory) {
        this.context = context;
        this.cluster = cluster;
        this.settings = context.liveConfig().followConfig(ServingSettings::fromConfig);
        this.shardCount = context.schema().getDenseShard() + 1;
        this.startNanos = context.getNanos();
        this.peersByShard = Collections.nCopies(shardCount, List.of());
        this.store = new ShardStore(context, memory, false);
        this.floors = new VersionFloors(shardCount);
        Supplier<Duration> maxLag = () -> settings.get().maxLag();
        this.monitor = new FreshnessMonitor(context, cluster, store, floors, maxLag, this::reportSlowSource);
        this.localReader = new LocalRowReader(context, store, monitor::getProof, maxLag);
        this.service = new ReplicaService(
                context,
                new ReplicaReader(context, cluster, settings, localReader, floors, shard -> peersByShard.get(shard)));
    }

    public void start() {
        RowServer.registerHandler(context, localReader, context.getModelLoops().getLast());
        StepServer.registerHandler(context, store);
        SegmentDonor.registerHandler(context, store);
        registerGauge("tuvalu.serving.lag", "every committed step", FreshnessProof::lagProvedNanos);
        registerGauge("tuvalu.serving.age", "every acknowledged event", FreshnessProof::ageProvedNanos);
        cluster.addListener(this::applyPlacement);
        monitor.start();
    }

    public ReplicaService getService() {
        return service;
    }

    public ShardStore getStore() {
        return store;
    }

    /** Returns whether every shard is served from a fresh local copy or, in a partitioned cluster, left to a peer. */
    public boolean isReady() {
        return IntStream.range(0, shardCount).allMatch(this::isShardReady);
    }

    public NodeReport createReport() {
        return NodeReport.newBuilder()
                .setReady(isReady())
                .addAllLoadedShards(store.listCompleteShards())
                .build();
    }

    public StatusResponse.Builder buildStatus() {
        return store.buildStatus((shard, status) -> {
            FreshnessProof proof = monitor.getProof(shard);
            String state = localReader.hasLaggingCopy(shard) ? "lagging" : "serving";
            status.setState(store.findSnapshot(shard) == null ? "loading" : state)
                    .setLagMs(ShardProofs.convertToMillis(context.getNanos() - proof.lagProvedNanos()))
                    .setAgeMs(ShardProofs.convertToMillis(context.getNanos() - proof.ageProvedNanos()));
        });
    }

    private boolean isShardReady(int shard) {
        ShardSnapshot snapshot = store.findSnapshot(shard);
        FreshnessProof proof = monitor.getProof(shard);
        long nowNanos = context.getNanos();
        if (floors.getFloor(shard) == VersionFloors.UNKNOWN) {
            return false;
        }
        if (snapshot == null || proof.version() == 0) {
            return settings.get().isPartitioned() && !peersByShard.get(shard).isEmpty();
        }
        boolean awaitsBarrier = proof.ageProvedNanos() - startNanos < 0 && nowNanos - startNanos < BARRIER_GRACE_NANOS;
        return !localReader.hasLaggingCopy(shard) && !awaitsBarrier;
    }

    private void applyPlacement() {
        ClusterView view = cluster.getView();

        var routes = new Routes(view, context.name(), settings.get().relayFanout());
        peersByShard =
                IntStream.range(0, shardCount).mapToObj(routes::listPeers).toList();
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
        return new HeldShard(copy, new ShardFollower(context, cluster, copy));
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

    private void reportSlowSource(int shard) {
        HeldShard held = heldShards.get(shard);
        if (held != null) {
            held.copy().getLoop().execute(held.follower()::reportSlowSource);
        }
    }

    /** Registers the time since the oldest proof of any complete copy. */
    private void registerGauge(String name, String content, ToLongFunction<FreshnessProof> getProvedNanos) {
        Supplier<Number> getSeconds = () -> store.listCompleteShards().stream()
                        .mapToLong(shard -> context.getNanos() - getProvedNanos.applyAsLong(monitor.getProof(shard)))
                        .max()
                        .orElse(0)
                / 1e9;
        Gauge.builder(name, getSeconds)
                .description("Longest time since a local shard copy was proved to have " + content)
                .baseUnit("seconds")
                .register(context.metrics());
    }
}
