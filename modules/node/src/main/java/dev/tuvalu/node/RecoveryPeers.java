package dev.tuvalu.node;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import com.google.protobuf.StringValue;
import com.typesafe.config.Config;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.core.runtime.LiveConfig;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.core.runtime.Transport;
import dev.tuvalu.core.security.SecuritySettings;
import dev.tuvalu.node.proto.FixedSettings;
import dev.tuvalu.storage.CoordinatorServer;
import dev.tuvalu.transport.NettyTransport;
import dev.tuvalu.transport.ThreadEventLoop;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The connections of {@code tuvalu recover} to the nodes' internal ports. Methods block. */
public final class RecoveryPeers implements AutoCloseable {
    /** Not bound to the cluster's ID, which a coordinator without a quorum does not know. */
    private static final RpcMethod<BoolValue, StringValue> INSPECT_DISK = new RpcMethod<>(
            "InspectCoordinatorDisk", BoolValue.parser(), StringValue.parser(), RpcMethod.TrafficClass.CONTROL);

    private static final RpcMethod<Int64Value, Int64Value> RAISE_EPOCH = new RpcMethod<>(
            "RaiseCoordinatorEpoch", Int64Value.parser(), Int64Value.parser(), RpcMethod.TrafficClass.CONTROL);

    private static final RpcMethod<StringValue, Empty> MARK_ABSENT = new RpcMethod<>(
            "MarkCoordinatorAbsent", StringValue.parser(), Empty.parser(), RpcMethod.TrafficClass.CONTROL);

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(30);

    private final Resources resources = new Resources();
    private final List<String> coordinators;
    private final NodeContext unboundContext;

    public RecoveryPeers(Config config) {
        coordinators = config.getStringList("cluster.coordinators");
        // The listener is required, but nothing calls it.
        NettyTransport transport =
                resources.addResource(NettyTransport.start("127.0.0.1", 0, SecuritySettings.fromConfig(config), 1));
        ThreadEventLoop loop = resources.addResource(new ThreadEventLoop("control"));
        unboundContext = new NodeContext(
                "recover", new LiveConfig(config), loop, List.of(loop), transport, new SimpleMeterRegistry());
    }

    static void registerHandler(Transport transport, CoordinatorServer server) {
        transport.register(
                INSPECT_DISK,
                acceptsLoss ->
                        CompletableFuture.completedFuture(StringValue.of(server.inspectDisk(acceptsLoss.getValue()))));
        transport.register(MARK_ABSENT, address -> {
            server.markAbsent(address.getValue());
            return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
        // Ending a leadership blocks.
        transport.register(
                RAISE_EPOCH,
                minEpoch -> CompletableFuture.supplyAsync(
                        () -> Int64Value.of(server.raiseEpoch(minEpoch.getValue())), Thread::startVirtualThread));
    }

    /** Calls {@link CoordinatorServer#raiseEpoch} on every coordinator, and returns the highest result, or 0. */
    public long raiseEpoch(long minEpoch) {
        List<CompletableFuture<Long>> epochs = coordinators.stream()
                .map(address -> unboundContext
                        .transport()
                        .call(address, RAISE_EPOCH, Int64Value.of(minEpoch), CALL_TIMEOUT)
                        .thenApply(Int64Value::getValue)
                        .exceptionally(_ -> 0L))
                .toList();
        return epochs.stream().mapToLong(CompletableFuture::join).max().orElse(0);
    }

    /** Calls {@link CoordinatorServer#markAbsent} on every other coordinator that responds. */
    public void markAbsent(String absentAddress) {
        for (String address : coordinators) {
            if (!address.equals(absentAddress)) {
                var _ = unboundContext
                        .transport()
                        .call(address, MARK_ABSENT, StringValue.of(absentAddress), CALL_TIMEOUT)
                        .exceptionally(_ -> Empty.getDefaultInstance())
                        .join();
            }
        }
    }

    /** Returns {@link CoordinatorServer#inspectDisk} by address, or empty for a coordinator that does not respond. */
    public Map<String, Optional<String>> inspectCoordinators(boolean acceptsLoss) {
        var disks = new LinkedHashMap<String, Optional<String>>();
        for (String address : coordinators) {
            disks.put(
                    address,
                    unboundContext
                            .transport()
                            .call(address, INSPECT_DISK, BoolValue.of(acceptsLoss), CALL_TIMEOUT)
                            .handle((disk, _) -> Optional.ofNullable(disk).map(StringValue::getValue))
                            .join());
        }
        return disks;
    }

    /** Returns a context whose transport reaches the cluster's nodes. Fails if the configuration is another cluster's. */
    public NodeContext joinCluster() throws Exception {
        FixedSettings settings = FixedSettingsGuard.checkMember(
                        unboundContext, ClusterVersions.OWN_RELEASE, coordinators, _ -> {})
                .get(JOIN_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        var transport = new ClusterTransport(unboundContext.transport());
        transport.bindCluster(settings.getClusterId());
        return unboundContext.withTransport(transport);
    }

    @Override
    public void close() {
        resources.close();
    }
}
