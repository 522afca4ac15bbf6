package dev.tuvalu.controller.membership;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.controller.ControllerSettings;
import dev.tuvalu.controller.detector.PeerProber;
import dev.tuvalu.controller.placement.Plan;
import dev.tuvalu.controller.placement.PlanCodec;
import dev.tuvalu.controller.proto.HeartbeatRequest;
import dev.tuvalu.controller.proto.HeartbeatResponse;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.NodeReport;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.VersionState;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.LiveConfig;
import dev.tuvalu.core.runtime.NodeContext;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a node's heartbeats to every controller and applies the placements that they return. The node keeps its last
 * view while no controller responds. The public methods may be called from any thread.
 */
public final class MembershipClient {
    private static final Logger LOGGER = LoggerFactory.getLogger(MembershipClient.class);

    /** The fraction of the failure timeout after which a node votes, so that a takeover precedes any expiry. */
    private static final double VOTE_THRESHOLD = 0.7;

    /** A refused finalization must not take effect later, when its last blocking node has been upgraded. */
    private static final Duration VERSION_REQUEST_DURATION = Duration.ofSeconds(1);

    private record VersionRequest(int version, long endNanos) {}

    private final NodeContext context;
    private final EventLoop loop;
    private final Cluster cluster;
    private final Member self;
    private final List<String> controllerAddresses;
    private final Supplier<NodeReport> reportSupplier;
    private final ControllerSettings settings;
    private final ForeignCoordinators foreignCoordinators;
    private final PeerProber prober;
    private final LoopWatchdog watchdog;
    private final ControllerSilence silence;
    private final HeartbeatRequest.Builder heartbeat = HeartbeatRequest.newBuilder();
    private final Map<String, String> ownSettings;
    private final Set<String> removedMembers = new ConcurrentSkipListSet<>();
    private volatile Plan plan = Plan.EMPTY;
    private ByteString storedPlan = ByteString.EMPTY;
    private long refusedVersion;
    private volatile long controllerResponseNanos;
    private volatile boolean drainRequested;
    private volatile boolean stopRequested;
    private volatile VersionState versions = VersionState.getDefaultInstance();
    private volatile VersionRequest versionRequest = new VersionRequest(0, 0);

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
        this.ownSettings = SharedSettings.selectValues(
                SharedSettings.listValues(context.liveConfig().getOwnConfig()), self.getRole());
        this.foreignCoordinators = new ForeignCoordinators(controllerAddresses.size());
        this.settings = ControllerSettings.fromConfig(context.config());
        this.silence = new ControllerSilence(getMaxSilence(settings));
        // A replica whose loop hangs falls behind, and reports that it is not ready.
        this.watchdog = new LoopWatchdog(
                self.getRole() == Role.INGEST || self.getRole() == Role.TRAINER ? context.dataLoops() : List.of());
        this.prober = new PeerProber(loop, cluster, settings, () -> sendHeartbeats(controllerAddresses));
    }

    /** Heartbeats carry {@code clusterId} themselves, so the context's transport must reach the nodes of any cluster. */
    public void start(String clusterId) {
        heartbeat.setClusterId(clusterId);
        loop.execute(() -> {
            heartbeat.setIncarnation(loop.getRandom().nextLong());
            controllerResponseNanos = loop.getNanos();
            Gauge.builder(
                            "tuvalu.controller.silence",
                            () -> getControllerResponseAge().toNanos() / 1e9)
                    .description("Time since an acting controller last responded to this node")
                    .baseUnit("seconds")
                    .register(context.metrics());
            prober.start(self.getName());
            sendHeartbeatsPeriodically();
        });
    }

    /** Requests that the controller move this node's work away. The request lasts until the process ends. */
    public void requestDrain() {
        drainRequested = true;
    }

    /** Asks the controller to finalize {@code version}. The caller repeats the request until the placement has it. */
    public void requestVersion(int version) {
        versionRequest = new VersionRequest(version, loop.getNanos() + VERSION_REQUEST_DURATION.toNanos());
        loop.execute(() -> sendHeartbeats(controllerAddresses));
    }

    /** Returns the highest cluster versions of the plans that this process has applied. */
    public VersionState getVersions() {
        return versions;
    }

    /** Returns whether no other node depends on this one. The last node of a role never reaches this state. */
    public boolean isDrained() {
        ClusterView view = cluster.getView();
        Member member = view.findMember(self.getName());
        return drainRequested && member != null && member.getDraining() && !view.hasWork(self.getName());
    }

    /**
     * Makes the controller forget a missing member, or a drained one that has stopped, and returns whether it has. The request lasts until then.
     *
     * @throws TuvaluException if the named node is alive, or this node has no placement
     */
    public boolean removeMember(String name) {
        ClusterView view = cluster.requireView();
        if (view.findMember(name) != null) {
            throw new TuvaluException(
                    ErrorCode.INVALID_ARGUMENT, "Node %s is alive; drain it instead of removing it".formatted(name));
        }
        boolean isRemovable = isRemovable(name, view);
        if (isRemovable) {
            removedMembers.add(name);
        }
        return !isRemovable;
    }

    /** A drained node is not missing, but the plan remembers it until another node joins. */
    private boolean isRemovable(String name, ClusterView view) {
        return view.isMissing(name)
                || (view.findMember(name) == null
                        && plan.nodeMemories().stream()
                                .anyMatch(node -> node.getName().equals(name)));
    }

    /**
     * Announces that the process is about to exit and is expected back. A writer's logs move to other nodes. A replica
     * keeps its assigned shards, as during any short absence.
     */
    public void requestStop() {
        stopRequested = true;
    }

    /** Returns whether the controller has moved what {@link #requestStop} moves. */
    public boolean isHandedOver() {
        ClusterView view = cluster.getView();
        Member member = view.findMember(self.getName());
        return member == null
                || ((member.getStopping() || member.getDraining()) && !view.isWriterOrWorker(self.getName()));
    }

    /** Returns whether a controller is acting, and another node of this role is staying. */
    public boolean hasSuccessor() {
        return getControllerError().isEmpty()
                && cluster.getView().listMembers(self.getRole()).stream()
                        .anyMatch(other -> !other.getName().equals(self.getName())
                                && !other.getDraining()
                                && !other.getStopping());
    }

    /** Returns why this node's view may be outdated, or the empty string while an acting controller responds. */
    public String getControllerError() {
        if (!cluster.getView().getPlacement().hasRecord()) {
            return "%s has not received a placement from the coordinators".formatted(self.getName());
        }
        Duration responseAge = getControllerResponseAge();
        return responseAge.compareTo(getMaxSilence(settings)) <= 0
                ? ""
                : "No acting controller has responded to %s for %d s, so no failed node is replaced"
                        .formatted(self.getName(), responseAge.toSeconds());
    }

    /** A takeover takes about one failure timeout, and a replica's heartbeats are the least frequent. */
    private static Duration getMaxSilence(ControllerSettings settings) {
        return settings.failureTimeout().plus(settings.replicaTimeout());
    }

    private void recordControllerResponse() {
        controllerResponseNanos = loop.getNanos();
        silence.recordResponse();
    }

    private Duration getControllerResponseAge() {
        return Duration.ofNanos(loop.getNanos() - controllerResponseNanos);
    }

    /** Returns the latest committed plan that this node knows. */
    public Plan getPlan() {
        return plan;
    }

    public String getClusterId() {
        return heartbeat.getClusterId();
    }

    ByteString getStoredPlan() {
        return storedPlan;
    }

    /** Applies a committed plan, unless this node knows a later one. */
    public void applyStoredPlan(ByteString bytes) {
        Plan decoded = PlanCodec.decodePlan(bytes);
        if (decoded.getVersion() <= plan.getVersion()) {
            return;
        }
        ClusterVersions.checkSupport(self.getRelease(), decoded.placement().getVersions());
        versions = ClusterVersions.mergeStates(versions, decoded.placement().getVersions());
        Map<String, String> previousSettings = plan.placement().getRecord().getSettingsMap();
        plan = decoded;
        storedPlan = bytes;
        recordControllerResponse();
        if (!decoded.placement().hasRecord()) {
            // No work starts before the shared settings are known. The controller's next version has them.
            return;
        }
        Map<String, String> clusterSettings = decoded.placement().getRecord().getSettingsMap();
        if (!clusterSettings.equals(previousSettings)) {
            LiveConfig config = context.liveConfig();
            config.updateConfig(SharedSettings.applyValues(config.getOwnConfig(), self.getRole(), clusterSettings));
        }
        var view = new ClusterView(decoded.placement());
        removedMembers.removeIf(name -> !isRemovable(name, view));
        // A replica that was paused is listed again within moments, and must not discard its shards meanwhile.
        boolean awaitsRejoin = self.getRole() == Role.REPLICA
                && view.findMember(self.getName()) == null
                && cluster.getView().findMember(self.getName()) != null;
        if (!awaitsRejoin) {
            cluster.updateView(view);
        }
    }

    private void sendHeartbeatsPeriodically() {
        heartbeat.setLoopStallHeartbeats(watchdog.checkLoops());
        if (plan.placement().hasRecord()) {
            silence.addInterval(settings.getHeartbeatInterval(self.getRole()), loop.getNanos());
        }
        sendHeartbeats(controllerAddresses);
        loop.schedule(settings.getHeartbeatInterval(self.getRole()), this::sendHeartbeatsPeriodically);
    }

    private void sendHeartbeats(List<String> addresses) {
        NodeReport report = reportSupplier.get();
        long responseAgeNanos = loop.getNanos() - controllerResponseNanos;
        silence.describeOutage(heartbeat, loop.getNanos());
        VersionRequest requested = versionRequest;
        HeartbeatRequest request = heartbeat
                .setMember(self.toBuilder()
                        .setDraining(drainRequested || (stopRequested && self.getRole() != Role.REPLICA))
                        .setStopping(stopRequested && !drainRequested))
                .setReport(report.toBuilder()
                        .setReady(report.getReady() && !stopRequested)
                        .putAllSettings(ownSettings)
                        .setVersions(versions)
                        .setRequestedVersion(requested.endNanos() - loop.getNanos() > 0 ? requested.version() : 0)
                        .addAllRemovedMembers(removedMembers))
                .clearProbeReports()
                .addAllProbeReports(prober.listReports())
                .clearLinkReports()
                .addAllLinkReports(prober.listLinkReports())
                .setSequence(heartbeat.getSequence() + 1)
                .setPlacementVersion(getKnownVersion())
                .setControllerTimedOut(responseAgeNanos
                        > VOTE_THRESHOLD * settings.failureTimeout().toNanos())
                .build();
        long sentNanos = loop.getNanos();
        for (String address : addresses) {
            loop.onComplete(
                    context.transport()
                            .call(address, HeartbeatResponder.HEARTBEAT, request, settings.getTimeout(self.getRole())),
                    response -> handleResponse(address, response, sentNanos),
                    error -> {
                        foreignCoordinators.removeCoordinator(address);
                        LOGGER.debug("A heartbeat to {} failed: {}", address, error.getMessage());
                    });
        }
    }

    private void handleResponse(String address, HeartbeatResponse response, long sentNanos) {
        if (!response.getClusterId().equals(heartbeat.getClusterId())) {
            foreignCoordinators.addCoordinator(address, response.getClusterId(), heartbeat.getClusterId());
            return;
        }
        foreignCoordinators.removeCoordinator(address);
        // This precedes the decoding of the plan, whose format may be too new.
        ClusterVersions.checkSupport(self.getRelease(), ClusterVersions.mergeStates(versions, response.getVersions()));
        long roundTripNanos = Math.max(0, loop.getNanos() - sentNanos - response.getHeldNanos());
        if (response.getClusterBusy()) {
            prober.recordBusyCluster();
        }
        if (response.getActing() && response.getPlacementVersion() >= plan.getVersion()) {
            cluster.getClock().recordSample(sentNanos, roundTripNanos, response.getReceivedNanos());
            recordControllerResponse();
        }
        if (response.getStoredPlan().isEmpty()) {
            return;
        }
        if (response.getPlacementVersion() > getKnownVersion()) {
            try {
                applyStoredPlan(response.getStoredPlan());
            } catch (TuvaluException error) {
                refusedVersion = response.getPlacementVersion();
                LOGGER.error("Keeping placement version {}: {}", plan.getVersion(), error.getMessage());
            }
        }
        // The controller needs a pending request with which to send the next placement.
        sendHeartbeats(List.of(address));
    }

    private long getKnownVersion() {
        return Math.max(plan.getVersion(), refusedVersion);
    }
}
