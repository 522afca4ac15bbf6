package dev.tuvalu.controller;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.controller.proto.HeartbeatRequest;
import dev.tuvalu.controller.proto.HeartbeatResponse;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.NodeReport;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.NodeContext;
import io.micrometer.core.instrument.Gauge;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a node's heartbeats to every controller and applies the placements that they return. The node keeps its last
 * view while no controller answers. The public methods may be called from any thread.
 */
public final class MembershipClient {
    private static final Logger LOGGER = LoggerFactory.getLogger(MembershipClient.class);

    /** The share of the failure timeout after which a node votes, so that a takeover precedes any expiry. */
    private static final double VOTE_THRESHOLD = 0.7;

    private final NodeContext context;
    private final EventLoop loop;
    private final Cluster cluster;
    private final Member self;
    private final List<String> controllerAddresses;
    private final Supplier<NodeReport> reportSupplier;
    private final ControllerSettings settings;
    private final ForeignCoordinators foreignCoordinators;
    private final HeartbeatRequest.Builder heartbeat = HeartbeatRequest.newBuilder();
    private Plan plan = Plan.EMPTY;
    private ByteString storedPlan = ByteString.EMPTY;
    private long refusedVersion;
    private volatile long controllerHeardAtNanos;
    private volatile boolean drainRequested;

    /** Creates a client that calls {@code reportSupplier} on the control loop before each heartbeat. */
    public MembershipClient(
            NodeContext context,
            Cluster cluster,
            Member self,
            List<String> controllerAddresses,
            Supplier<NodeReport> reportSupplier) {
        this.context = context;
        this.loop = context.controlLoop();
        this.cluster = cluster;
        this.self = self;
        this.controllerAddresses = List.copyOf(controllerAddresses);
        this.reportSupplier = reportSupplier;
        this.foreignCoordinators = new ForeignCoordinators(controllerAddresses.size());
        this.settings = ControllerSettings.fromConfig(context.config());
    }

    /** Heartbeats carry {@code clusterId} themselves, so the context's transport must reach the nodes of any cluster. */
    public void start(String clusterId) {
        heartbeat.setClusterId(clusterId);
        loop.execute(() -> {
            heartbeat.setIncarnation(loop.getRandom().nextLong());
            controllerHeardAtNanos = loop.getNanos();
            Gauge.builder("tuvalu.controller.silence", () -> (loop.getNanos() - controllerHeardAtNanos) / 1e9)
                    .description("Time since an acting controller last answered this node")
                    .baseUnit("seconds")
                    .register(context.metrics());
            sendHeartbeats();
        });
    }

    /** Asks the controller to move this node's work away. The request lasts until the process ends. */
    public void requestDrain() {
        drainRequested = true;
    }

    /** Returns whether no other node depends on this one. The last node of a role never reaches this state. */
    public boolean isDrained() {
        ClusterView view = cluster.getView();
        String name = self.getName();
        Member member = view.findMember(name);
        return drainRequested
                && member != null
                && member.getDraining()
                && view.getPlacement().getPartitionsList().stream()
                        .noneMatch(partition -> partition.getLeader().equals(name)
                                || partition.getWorker().equals(name))
                && view.getPlacement().getShardsList().stream()
                        .noneMatch(shard -> shard.getOwner().equals(name)
                                || shard.getStandbysList().contains(name)
                                || shard.getLoadedList().contains(name));
    }

    /** Returns the latest committed plan that this node knows. */
    Plan getPlan() {
        return plan;
    }

    String getClusterId() {
        return heartbeat.getClusterId();
    }

    ByteString getStoredPlan() {
        return storedPlan;
    }

    /** Applies a committed plan, unless this node knows a later one. */
    void applyStoredPlan(ByteString bytes) {
        Plan decoded = PlanCodec.decodePlan(bytes);
        if (decoded.getVersion() <= plan.getVersion()) {
            return;
        }
        plan = decoded;
        storedPlan = bytes;
        controllerHeardAtNanos = loop.getNanos();
        var view = new ClusterView(decoded.placement());
        // A replica that was paused is listed again within moments, and must not discard its shards meanwhile.
        boolean awaitsRejoin = self.getRole() == Role.REPLICA
                && view.findMember(self.getName()) == null
                && cluster.getView().findMember(self.getName()) != null;
        if (!awaitsRejoin) {
            cluster.updateView(view);
        }
    }

    private void sendHeartbeats() {
        long silenceNanos = loop.getNanos() - controllerHeardAtNanos;
        HeartbeatRequest request = heartbeat
                .setMember(self.toBuilder().setDraining(drainRequested).build())
                .setReport(reportSupplier.get())
                .setSequence(heartbeat.getSequence() + 1)
                .setPlacementVersion(getKnownVersion())
                .setControllerSilent(silenceNanos
                        > VOTE_THRESHOLD * settings.failureTimeout().toNanos())
                .build();
        for (String address : controllerAddresses) {
            loop.onComplete(
                    context.transport()
                            .call(address, HeartbeatResponder.HEARTBEAT, request, settings.getTimeout(self.getRole())),
                    response -> handleResponse(address, response),
                    error -> {
                        foreignCoordinators.removeCoordinator(address);
                        LOGGER.debug("A heartbeat to {} failed: {}", address, error.getMessage());
                    });
        }
        loop.schedule(settings.getHeartbeatInterval(self.getRole()), this::sendHeartbeats);
    }

    private void handleResponse(String address, HeartbeatResponse response) {
        if (!response.getClusterId().equals(heartbeat.getClusterId())) {
            foreignCoordinators.addCoordinator(address, response.getClusterId(), heartbeat.getClusterId());
            return;
        }
        foreignCoordinators.removeCoordinator(address);
        if (response.getActing() && response.getPlacementVersion() >= plan.getVersion()) {
            controllerHeardAtNanos = loop.getNanos();
        }
        if (response.getPlacementVersion() > getKnownVersion()) {
            try {
                applyStoredPlan(response.getStoredPlan());
            } catch (TuvaluException error) {
                refusedVersion = response.getPlacementVersion();
                LOGGER.error("Keeping placement version {}: {}", plan.getVersion(), error.getMessage());
            }
        }
    }

    private long getKnownVersion() {
        return Math.max(plan.getVersion(), refusedVersion);
    }
}
