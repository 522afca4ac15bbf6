package dev.tuvalu.trainer;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableList;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.cluster.Zones;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.ShardAssignment;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.shard.ShardReadView;
import dev.tuvalu.shard.read.FreshnessProof;
import dev.tuvalu.shard.read.PeerRowReader;
import dev.tuvalu.trainer.proto.Push;
import dev.tuvalu.trainer.proto.PushProgress;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the workers and shards of one trainer share. */
public record TrainerContext(
        NodeContext node,
        Cluster cluster,
        Storage storage,
        TrainerSettings settings,
        BacklogMonitor backlog,
        Supplier<ModelSettings> modelSettingsSupplier,
        IntFunction<FreshnessProof> proofsByShard,
        IntFunction<@Nullable ShardReadView> viewsByShard) {
    /** The stream from a worker to an owner. */
    public static final RpcMethod<Push, PushProgress> PUSH =
            new RpcMethod<>("Push", Push.parser(), PushProgress.parser(), RpcMethod.TrafficClass.STREAM);

    /** Lengthens the tick of a large cluster, so that no node handles over 2,500 pulls and as many pushes per second. */
    private static final Duration TICK_PER_PEER = Duration.ofNanos(400_000);

    public static final Duration PULL_TIMEOUT = Duration.ofSeconds(2);

    /** Returns the settings in effect now. */
    public ModelSettings modelSettings() {
        return modelSettingsSupplier.get();
    }

    public Schema getSchema() {
        return node.schema();
    }

    public MeterRegistry getMetrics() {
        return node.metrics();
    }

    /** Returns the length of the common tick, which is equal on all nodes with one placement. */
    public Duration getTickInterval() {
        int peerCount = Math.max(
                getSchema().partitionCount(),
                cluster.getView().listMembers(Role.TRAINER).size());
        return Comparators.max(settings.batchInterval(), TICK_PER_PEER.multipliedBy(peerCount));
    }

    /** Returns the limits under the current placement. It scans the placement, so callers keep the result. */
    public TrainerBudget computeBudget() {
        Placement placement = cluster.getView().getPlacement();
        return TrainerBudget.divideHeap(
                Runtime.getRuntime().maxMemory(),
                settings,
                modelSettings(),
                getSchema(),
                placement.getPartitionsList().stream()
                        .filter(partition -> partition.getWorker().equals(node.name()))
                        .count(),
                placement.getShardsList().stream()
                        .filter(shard -> shard.getOwner().equals(node.name()))
                        .count());
    }

    /** Lists the trainers of a shard, the owner first. */
    List<String> listHolders(int shard) {
        ShardAssignment assignment = cluster.getView().getShard(shard);
        return ImmutableList.<String>builder()
                .add(assignment.getOwner())
                .addAll(assignment.getStandbysList())
                .build();
    }

    /**
     * Lists the trainers from which a worker pulls. A loaded standby in this node's zone precedes an owner in another one.
     * That is safe, because a copy refuses a pull until it has the version that the owner last reported.
     */
    private List<String> listPullSources(int shard) {
        ClusterView view = cluster.getView();
        ShardAssignment assignment = view.getShard(shard);
        String zone = view.getZone(node.name());
        List<String> holders = listHolders(shard);
        if (!Zones.isOtherZone(zone, view.getZone(assignment.getOwner()))) {
            return holders;
        }
        Predicate<String> isPreferred = holder -> zone.equals(view.getZone(holder))
                && !view.isSlow(holder)
                && assignment.getLoadedList().contains(holder);
        return Stream.concat(
                        holders.stream().filter(isPreferred), holders.stream().filter(isPreferred.negate()))
                .toList();
    }

    /** Every batch needs rows of every shard, so a pull that takes longer than a tick is repeated at another copy. */
    public PeerRowReader createRowReader(EventLoop loop, Duration timeoutPerKey) {
        return new PeerRowReader(
                loop, cluster, this::listPullSources, getTickInterval(), PULL_TIMEOUT, timeoutPerKey, Duration.ZERO);
    }
}
