package dev.tuvalu.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.BoolValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import dev.tuvalu.api.v1.Release;
import dev.tuvalu.controller.capacity.RowCapacityPlanner;
import dev.tuvalu.controller.detector.FailureDetector;
import dev.tuvalu.controller.detector.PeerProber;
import dev.tuvalu.controller.membership.HeartbeatResponder;
import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.controller.membership.LivenessTracker;
import dev.tuvalu.controller.membership.MembershipClient;
import dev.tuvalu.controller.placement.PlacementPlanner;
import dev.tuvalu.controller.placement.PlacementPlanner.Observation;
import dev.tuvalu.controller.placement.Plan;
import dev.tuvalu.controller.placement.PlanCodec;
import dev.tuvalu.controller.proto.HeartbeatRequest;
import dev.tuvalu.controller.proto.HeartbeatResponse;
import dev.tuvalu.controller.proto.StoredAssignment;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.NodeReport;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.ShardAssignment;
import dev.tuvalu.core.proto.VersionState;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.core.runtime.Transport;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.core.storage.MetadataStore.VersionedValue;
import dev.tuvalu.core.storage.StoredPlacement;
import dev.tuvalu.table.TableSettings;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The controller in one coordinator. It also sends the coordinator's own heartbeats and updates its {@link Cluster}.
 *
 * <p>Every controller tracks liveness. The one that the stored placement names is <em>acting</em> while its view is
 * reliable and the metadata store responds. Another takes over when most nodes report that no acting controller responds to
 * them, when it omits nodes that the other reaches, or when it is an outlier; a broken link between two controllers therefore changes nothing.
 *
 * <p>A placement is published only after its compare-and-set, and its version is the stored version plus one, so each
 * version has one content even when two controllers act at once. A node that knows a higher version than the
 * store therefore proves that the store was rolled back. The stored plan then {@linkplain Plan#supersedeVersion skips}
 * the lost versions, because nodes ignore a placement whose version is not above their own. Restarted nodes know no
 * version, so a repair also {@linkplain #reportRollback reports} the rollback.
 */
public final class Controller {
    static final String PLACEMENT_PATH = StoredPlacement.PATH;

    private static final Logger LOGGER = LoggerFactory.getLogger(Controller.class);
    private static final int TICKS_PER_TIMEOUT = 20;

    private static final RpcMethod<Int64Value, BoolValue> REPORT_ROLLBACK =
            new RpcMethod<>("ReportRollback", Int64Value.parser(), BoolValue.parser(), RpcMethod.TrafficClass.CONTROL);
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(3);

    /** Delays such as the stable delay end without a heartbeat changing, so planning is also periodic. */
    private static final Duration REPLAN_INTERVAL = Duration.ofMillis(200);

    /** Every node downloads each version, so the interval between versions grows with the cluster. A failover does not wait. */
    private static final Duration WRITE_INTERVAL_PER_MEMBER = Duration.ofMillis(2);

    private static final Duration MIN_WRITE_INTERVAL = Duration.ofMillis(100);

    /** Suspicions that arrive within this time are evaluated together, which bounds the CPU time that they take. */
    private static final Duration EVALUATION_DELAY_PER_MEMBER = Duration.ofNanos(20_000);

    private final NodeContext context;
    private final EventLoop loop;
    private final MetadataStore store;
    private final String name;
    private final Release release;
    private final int controllerCount;
    private final ControllerSettings settings;
    private final Supplier<PlacementPlanner> planner;
    private final RowCapacityPlanner capacityPlanner;
    private final ClusterRecorder recorder;
    private final MembershipClient membership;
    private final HeartbeatResponder responder;
    private final Cluster cluster;
    private final FailureDetector detector;

    /** Null until the store has responded, because the startup grace must not elapse while the store starts. */
    private @Nullable LivenessTracker tracker;

    /** The stored version that this process read first. Its writer may have belonged to the original of a copied cluster. */
    private long initialVersion;

    private long highestReportedVersion;
    private VersionState reportedVersions = VersionState.getDefaultInstance();
    private boolean storeBusy;
    private boolean hasNewSuspicion;
    private long busyUntilNanos;
    private long storeIdleAtNanos;
    private long plannedAtNanos;
    private long writtenAtNanos;
    private volatile boolean acting;

    public Controller(
            NodeContext context,
            Cluster cluster,
            MetadataStore store,
            Member self,
            List<String> controllerAddresses,
            Supplier<NodeReport> reportSupplier) {
        this.context = context;
        this.loop = context.controlLoop();
        this.store = store;
        this.name = self.getName();
        this.release = self.getRelease();
        this.controllerCount = controllerAddresses.size();
        this.settings = ControllerSettings.fromConfig(context.config());
        this.cluster = cluster;
        this.detector = new FailureDetector(settings);
        this.busyUntilNanos = loop.getNanos();
        this.planner = context.liveConfig()
                .followConfig(config -> new PlacementPlanner(
                        ControllerSettings.fromConfig(config),
                        context.schema().shardCount(),
                        context.schema().partitionCount()));
        this.capacityPlanner = new RowCapacityPlanner(
                context.schema(),
                TableSettings.fromConfig(context.config()),
                () -> planner.get().settings().servingCopies());
        this.recorder = new ClusterRecorder(context.config(), settings, loop.getNanos());
        this.membership = new MembershipClient(context, cluster, self, controllerAddresses, reportSupplier);
        this.responder = new HeartbeatResponder(
                loop,
                cluster.getClock(),
                membership,
                () -> acting && isNamed(),
                () -> busyUntilNanos - loop.getNanos() > 0);
        cluster.addListener(() -> {
            if (isNamed()) {
                responder.sendHeldResponses();
            }
        });
    }

    /**
     * Returns the latest stored placement, for a command that runs beside the cluster. After a rollback it has the members
     * and settings of the backup, so this waits for a controller's first plan, as long as a startup grace can delay that.
     */
    public static CompletableFuture<ClusterView> readStoredView(NodeContext context, MetadataStore store) {
        var settings = ControllerSettings.fromConfig(context.config());
        Duration timeout =
                settings.startupGrace().plus(settings.replicaTimeout()).multipliedBy(2);
        var result = new CompletableFuture<ClusterView>();
        pollStoredView(context.controlLoop(), store, context.getNanos() + timeout.toNanos(), result);
        return result;
    }

    private static void pollStoredView(
            EventLoop loop, MetadataStore store, long deadlineNanos, CompletableFuture<ClusterView> result) {
        loop.onComplete(
                store.readLinearizable(PLACEMENT_PATH).thenApply(Controller::decodeStoredPlan),
                plan -> {
                    if (plan.isSuperseding() && deadlineNanos - loop.getNanos() > 0) {
                        loop.schedule(REPLAN_INTERVAL, () -> pollStoredView(loop, store, deadlineNanos, result));
                    } else {
                        result.complete(new ClusterView(plan.placement()));
                    }
                },
                result::completeExceptionally);
    }

    public static CompletableFuture<Long> readStoredVersion(MetadataStore store) {
        return store.readLinearizable(PLACEMENT_PATH)
                .thenApply(stored -> decodeStoredPlan(stored).getVersion());
    }

    /**
     * Tells the controller at {@code address} that versions after {@code storedVersion} may be lost. Returns whether it has
     * responded, and has a plan that supersedes them. Idempotent.
     */
    public static CompletableFuture<Boolean> reportRollback(Transport transport, String address, long storedVersion) {
        long highestLostVersion = storedVersion | (ClusterView.VERSIONS_PER_GENERATION - 1);
        return transport
                .call(address, REPORT_ROLLBACK, Int64Value.of(highestLostVersion), REPORT_TIMEOUT)
                .thenApply(BoolValue::getValue)
                .exceptionally(_ -> false);
    }

    /** {@code transport} must be reachable from this cluster only. */
    public void registerRollbackHandler(Transport transport) {
        transport.register(
                REPORT_ROLLBACK,
                lostVersion -> CompletableFuture.supplyAsync(
                        () -> {
                            highestReportedVersion = Math.max(highestReportedVersion, lostVersion.getValue());
                            return BoolValue.of(membership.getPlan().getVersion() > lostVersion.getValue());
                        },
                        loop));
    }

    private static Plan decodeStoredPlan(VersionedValue stored) {
        return stored.value().isEmpty() ? Plan.EMPTY : PlanCodec.decodePlan(stored.value());
    }

    public void start(String clusterId) {
        membership.start(clusterId);
        context.transport().register(HeartbeatResponder.HEARTBEAT, request -> {
            if (!request.getClusterId().equals(clusterId)) {
                return completedFuture(
                        HeartbeatResponse.newBuilder().setClusterId(clusterId).build());
            }
            var response = new CompletableFuture<HeartbeatResponse>();
            long receivedNanos = loop.getNanos();
            loop.execute(() -> handleHeartbeat(request, receivedNanos, response));
            return response;
        });
        loop.execute(this::readPlan);
    }

    /** Returns whether this controller is acting, by its own state. Two can overlap briefly. Thread-safe. */
    public boolean isActing() {
        return acting;
    }

    private void handleHeartbeat(
            HeartbeatRequest request, long receivedNanos, CompletableFuture<HeartbeatResponse> response) {
        reportedVersions = ClusterVersions.mergeStates(
                reportedVersions, request.getReport().getVersions());
        VersionState versions = getKnownVersions();
        if (!ClusterVersions.isSupported(request.getMember().getRelease(), versions)) {
            response.complete(HeartbeatResponse.newBuilder()
                    .setClusterId(membership.getClusterId())
                    .setVersions(versions)
                    .build());
            return;
        }
        if (request.getReport().getReceivedEvents()) {
            busyUntilNanos = receivedNanos + settings.replicaTimeout().toNanos();
        }
        highestReportedVersion = Math.max(highestReportedVersion, request.getPlacementVersion());
        LivenessTracker liveness = tracker;
        if (liveness != null) {
            liveness.recordHeartbeat(request, loop.getNanos());
            if (!hasNewSuspicion
                    && request.getProbeReportsList().stream()
                            .anyMatch(report -> PeerProber.isSuspicious(report)
                                    && !cluster.getView().isSlow(report.getSubject()))) {
                hasNewSuspicion = true;
                loop.schedule(
                        EVALUATION_DELAY_PER_MEMBER.multipliedBy(
                                membership.getPlan().placement().getMembersCount()),
                        () -> evaluateNodes(liveness));
            }
        }
        responder.respondToHeartbeat(request, receivedNanos, response);
    }

    private VersionState getKnownVersions() {
        return ClusterVersions.mergeStates(reportedVersions, membership.getVersions());
    }

    private void readPlan() {
        long knownVersion =
                Math.max(highestReportedVersion, membership.getPlan().getVersion());
        loop.onComplete(
                store.readLinearizable(PLACEMENT_PATH), stored -> verifyStoredValue(stored, knownVersion), error -> {
                    LOGGER.debug("Cannot read the placement: {}", error.getMessage());
                    loop.schedule(MIN_WRITE_INTERVAL, this::readPlan);
                });
    }

    /** {@code knownVersion} was committed before the read of {@code stored} began. */
    private void verifyStoredValue(VersionedValue stored, long knownVersion) {
        VersionState storedVersions = StoredPlacement.decodeVersions(stored.value());
        boolean lacksVersions = !stored.value().isEmpty() && storedVersions.getActive() == 0;
        VersionState versions = ClusterVersions.mergeStates(
                lacksVersions ? ClusterVersions.createState(ClusterVersions.FIRST_VERSION) : storedVersions,
                getKnownVersions());
        ClusterVersions.checkSupport(release, versions);
        Plan plan = decodeStoredPlan(stored);
        if (plan.getVersion() >= knownVersion) {
            if (lacksVersions) {
                // Storage nodes wait for this, so it cannot wait for a reliable view.
                writePlan(plan, plan.withClusterVersions(versions).withVersion(plan.getVersion() + 1));
            } else {
                applyStoredValue(stored);
            }
            return;
        }
        LOGGER.warn(
                "The metadata was rolled back: its placement has version {}, but a node knows version {}",
                plan.getVersion(),
                knownVersion);
        writePlan(plan, plan.supersedeVersion(knownVersion).withClusterVersions(versions));
    }

    private void applyStoredValue(VersionedValue stored) {
        if (stored.version() != MetadataStore.ABSENT_VERSION) {
            membership.applyStoredPlan(stored.value());
        }
        storeBusy = false;
        if (tracker == null) {
            initialVersion = membership.getPlan().getVersion();
            tracker = new LivenessTracker(settings, controllerCount, loop.getNanos());
            plannedAtNanos = loop.getNanos();
            writtenAtNanos = loop.getNanos();
            runTick(tracker);
        } else if (hasNewSuspicion) {
            evaluateNodes(tracker);
        }
    }

    private void runTick(LivenessTracker liveness) {
        loop.schedule(settings.failureTimeout().dividedBy(TICKS_PER_TIMEOUT), () -> runTick(liveness));
        evaluateNodes(liveness);
    }

    private void evaluateNodes(LivenessTracker liveness) {
        long nowNanos = loop.getNanos();
        Plan plan = membership.getPlan();
        liveness.expireNodes(plan.placement(), nowNanos);
        if (!storeBusy) {
            storeIdleAtNanos = nowNanos;
        }
        acting = isNamed()
                && liveness.isReliable()
                && nowNanos - storeIdleAtNanos <= settings.failureTimeout().toNanos();
        if (!storeBusy && highestReportedVersion > plan.getVersion()) {
            storeBusy = true;
            readPlan();
        }
        if (storeBusy || !liveness.isReliable()) {
            return;
        }
        boolean isDue =
                nowNanos - plannedAtNanos >= REPLAN_INTERVAL.toNanos() || (isNamed() && liveness.consumeChange());
        boolean isVacant = !isNamed()
                && (plan.getVersion() == 0
                        || liveness.hasControllerTimedOut(plan.getVersion())
                        || liveness.reachesMoreNodes(plan.placement()));
        if (!isDue && !isVacant && !hasNewSuspicion) {
            return;
        }
        plannedAtNanos = isDue ? nowNanos : plannedAtNanos;
        // Every controller follows the slow nodes, so that a takeover does not return their work.
        List<LiveNode> nodes = liveness.listLiveNodes();
        boolean hasNewSlowNode = detector.updateHealth(cluster.getView(), nodes, nowNanos);
        // Without the reports of the new slow node, the other observers of its subjects may be a majority.
        hasNewSuspicion = hasNewSlowNode;
        if (isNamed()
                ? isDue || hasNewSlowNode
                : isVacant || detector.shouldReplace(plan.placement().getController(), name)) {
            updatePlan(plan, liveness, nodes, nowNanos);
        }
    }

    private void updatePlan(Plan plan, LivenessTracker liveness, List<LiveNode> nodes, long nowNanos) {
        Set<String> reserved = Streams.concat(
                        plan.assignments().stream().map(StoredAssignment::getReplica),
                        plan.placement().getShardsList().stream()
                                .map(ShardAssignment::getOwner)
                                .filter(owner -> !owner.equals(plan.placement().getController())),
                        plan.placement().getShardsList().stream().flatMap(shard -> shard.getStandbysList().stream()))
                .filter(liveness::isExpectedBack)
                .collect(Collectors.toSet());
        Plan next = planner.get().computePlan(plan, new Observation(name, nodes, reserved));
        next = capacityPlanner.addRowCapacity(plan, next, nodes, loop.getUnixMillis());
        next = recorder.addRecord(plan.placement(), next, nodes, nowNanos, loop.getUnixMillis());
        VersionState known = getKnownVersions();
        next = next.withClusterVersions(VersionPlanner.computeVersions(
                known.getActive() == 0 ? ClusterVersions.createState(release.getMaxClusterVersion()) : known,
                next.placement(),
                nodes));
        next = ChangeHistory.addChanges(plan.placement(), next, nodes, loop.getUnixMillis());
        next = next.withStartTime(
                plan.getVersion() == initialVersion
                        ? loop.getUnixMillis()
                        : plan.placement().getStartUnixMillis());
        long intervalNanos = Math.max(MIN_WRITE_INTERVAL.toNanos(), WRITE_INTERVAL_PER_MEMBER.toNanos() * nodes.size());
        if (!next.equals(plan)
                && (nowNanos - writtenAtNanos >= intervalNanos || isFailover(plan.placement(), next.placement()))) {
            writtenAtNanos = nowNanos;
            writePlan(plan, next.withVersion(plan.getVersion() + 1));
        }
    }

    private static boolean isFailover(Placement previous, Placement next) {
        var previousView = new ClusterView(previous);
        return !previous.getController().equals(next.getController())
                || next.getMembersList().stream()
                        .anyMatch(member -> member.getSlow() && !previousView.isSlow(member.getName()))
                || listRemoved(previous, next).stream().anyMatch(member -> member.getRole() != Role.REPLICA);
    }

    private static List<Member> listRemoved(Placement previous, Placement next) {
        var nextView = new ClusterView(next);
        return previous.getMembersList().stream()
                .filter(member -> nextView.findMember(member.getName()) == null)
                .toList();
    }

    private void writePlan(Plan previous, Plan next) {
        ByteString bytes = PlanCodec.encodePlan(next);
        storeBusy = true;
        loop.onComplete(
                store.compareAndSet(PLACEMENT_PATH, previous.getStoreVersion(), bytes),
                version -> {
                    logChanges(previous.placement(), next.placement());
                    recorder.recordWrite(
                            previous.placement().getRecord(), next.placement().getRecord(), loop.getNanos());
                    applyStoredValue(new VersionedValue(bytes, version));
                },
                _ -> readPlan());
    }

    private void logChanges(Placement previous, Placement next) {
        if (!previous.getController().equals(next.getController())) {
            LOGGER.info(
                    "{} is the acting controller from placement version {}", next.getController(), next.getVersion());
        }
        if (!previous.getVersions().equals(next.getVersions())) {
            LOGGER.info(
                    "Cluster version {} is active, and {} is finalized",
                    next.getVersions().getActive(),
                    next.getVersions().getFinalized());
        }
        if (previous.getCapacityError().isEmpty() && !next.getCapacityError().isEmpty()) {
            LOGGER.error("{}", next.getCapacityError());
        }
        List<String> removedNames = Lists.transform(listRemoved(previous, next), Member::getName);
        if (!removedNames.isEmpty()) {
            LOGGER.warn("Placement version {} omits the timed-out nodes {}", next.getVersion(), removedNames);
        }
    }

    private boolean isNamed() {
        return membership.getPlan().placement().getController().equals(name);
    }
}
