package dev.tuvalu.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import dev.tuvalu.controller.PlacementPlanner.Observation;
import dev.tuvalu.controller.proto.HeartbeatRequest;
import dev.tuvalu.controller.proto.HeartbeatResponse;
import dev.tuvalu.controller.proto.StoredAssignment;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.NodeReport;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.ShardAssignment;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.core.storage.MetadataStore.VersionedValue;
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
 * them; a broken link between two controllers therefore changes nothing.
 *
 * <p>A placement is published only after its compare-and-set, and its version is the stored version plus one, so each
 * version has one content even when two controllers act at once.
 */
public final class Controller {
    static final String PLACEMENT_PATH = "/placement";

    private static final Logger LOGGER = LoggerFactory.getLogger(Controller.class);
    private static final int TICKS_PER_TIMEOUT = 20;

    /** Delays such as the stable delay end without a heartbeat changing, so planning is also periodic. */
    private static final Duration REPLAN_INTERVAL = Duration.ofMillis(200);

    /** Every node downloads each version, so the interval between versions grows with the cluster. */
    private static final Duration WRITE_INTERVAL_PER_MEMBER = Duration.ofMillis(2);

    private static final Duration MIN_WRITE_INTERVAL = Duration.ofMillis(100);

    /** A version that replaces a failed node may follow the previous version this many times sooner. */
    private static final int URGENT_SPEEDUP = 8;

    private final NodeContext context;
    private final EventLoop loop;
    private final MetadataStore store;
    private final String name;
    private final int controllerCount;
    private final ControllerSettings settings;
    private final Supplier<PlacementPlanner> planner;
    private final RowCapacityPlanner capacityPlanner;
    private final ClusterRecorder recorder;
    private final MembershipClient membership;
    private final HeartbeatResponder responder;
    private final WriterQuarantine quarantine;
    private final SlowNodeDetector slowNodes;

    /** Null until the store has responded, because the startup grace must not elapse while the store starts. */
    private @Nullable LivenessTracker tracker;

    private boolean storeBusy;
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
        this.controllerCount = controllerAddresses.size();
        this.settings = ControllerSettings.fromConfig(context.config());
        this.quarantine = new WriterQuarantine(settings.failureTimeout());
        this.slowNodes = new SlowNodeDetector(settings.failureTimeout());
        this.planner = context.liveConfig()
                .followConfig(config -> new PlacementPlanner(
                        ControllerSettings.fromConfig(config),
                        context.schema().shardCount(),
                        context.schema().partitionCount()));
        this.capacityPlanner = new RowCapacityPlanner(
                context.schema(),
                TableSettings.fromConfig(context.config()),
                () -> planner.get().settings().servingCopies());
        this.recorder = new ClusterRecorder(context.config(), settings.failureTimeout(), loop.getNanos());
        this.membership = new MembershipClient(context, cluster, self, controllerAddresses, reportSupplier);
        this.responder = new HeartbeatResponder(loop::getNanos, membership, () -> acting && isNamed());
        cluster.addListener(responder::sendHeldResponses);
    }

    /** Returns the latest stored placement, for a command that runs beside the cluster. */
    public static CompletableFuture<ClusterView> readStoredView(MetadataStore store) {
        return store.readLinearizable(PLACEMENT_PATH)
                .thenApply(stored -> stored.value().isEmpty()
                        ? ClusterView.EMPTY
                        : new ClusterView(PlanCodec.decodePlan(stored.value()).placement()));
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
        slowNodes.recordHeartbeat(request, receivedNanos);
        if (tracker != null) {
            tracker.recordHeartbeat(request, loop.getNanos());
        }
        responder.respondToHeartbeat(request, receivedNanos, response);
    }

    private void readPlan() {
        loop.onComplete(store.readLinearizable(PLACEMENT_PATH), this::applyStoredValue, error -> {
            LOGGER.debug("Cannot read the placement: {}", error.getMessage());
            loop.schedule(MIN_WRITE_INTERVAL, this::readPlan);
        });
    }

    private void applyStoredValue(VersionedValue stored) {
        if (stored.version() != MetadataStore.ABSENT_VERSION) {
            membership.applyStoredPlan(stored.value());
        }
        storeBusy = false;
        if (tracker == null) {
            tracker = new LivenessTracker(settings, controllerCount, loop.getNanos());
            plannedAtNanos = loop.getNanos();
            writtenAtNanos = loop.getNanos();
            runTick(tracker);
        }
    }

    private void runTick(LivenessTracker liveness) {
        loop.schedule(settings.failureTimeout().dividedBy(TICKS_PER_TIMEOUT), () -> runTick(liveness));
        long nowNanos = loop.getNanos();
        Plan plan = membership.getPlan();
        liveness.expireNodes(plan.placement(), nowNanos);
        if (!storeBusy) {
            storeIdleAtNanos = nowNanos;
        }
        acting = isNamed()
                && liveness.isReliable()
                && nowNanos - storeIdleAtNanos <= settings.failureTimeout().toNanos();
        if (!isNamed() && nowNanos - plannedAtNanos >= REPLAN_INTERVAL.toNanos()) {
            // Every controller follows the slow nodes, so that a takeover does not return their work.
            plannedAtNanos = nowNanos;
            slowNodes.findSlowNodes(liveness.listLiveNodes(), nowNanos);
        }
        if (storeBusy || !liveness.isReliable()) {
            return;
        }
        boolean isDue = isNamed()
                ? liveness.consumeChange() || nowNanos - plannedAtNanos >= REPLAN_INTERVAL.toNanos()
                : plan.getVersion() == 0 || liveness.hasControllerTimedOut(plan.getVersion());
        if (isDue) {
            updatePlan(plan, liveness, nowNanos);
        }
    }

    private void updatePlan(Plan plan, LivenessTracker liveness, long nowNanos) {
        List<LiveNode> nodes = liveness.listLiveNodes();
        Set<String> slowNames = slowNodes.findSlowNodes(nodes, nowNanos);
        Set<String> quarantined = quarantine.updateQuarantines(plan.placement(), nodes, nowNanos);
        nodes.forEach(node -> node.setSlow(slowNames.contains(node.getName())));
        nodes.forEach(node -> node.cutOff = !node.isSlow() && quarantined.contains(node.getName()));
        Set<String> reserved = Streams.concat(
                        plan.assignments().stream().map(StoredAssignment::getReplica),
                        plan.placement().getShardsList().stream()
                                .map(ShardAssignment::getOwner)
                                .filter(owner -> !owner.equals(plan.placement().getController())),
                        plan.placement().getShardsList().stream().flatMap(shard -> shard.getStandbysList().stream()))
                .filter(liveness::isExpectedBack)
                .collect(Collectors.toSet());
        Plan next =
                planner.get().computePlan(plan, new Observation(selectController(nodes, slowNames), nodes, reserved));
        next = capacityPlanner.addRowCapacity(plan, next, nodes, nowNanos);
        next = recorder.addRecord(plan.placement(), next, nodes, nowNanos);
        next = ChangeHistory.addChanges(plan.placement(), next, loop.getUnixMillis());
        plannedAtNanos = nowNanos;
        long intervalNanos = Math.max(MIN_WRITE_INTERVAL.toNanos(), WRITE_INTERVAL_PER_MEMBER.toNanos() * nodes.size());
        if (isUrgent(plan.placement(), next.placement())) {
            intervalNanos /= URGENT_SPEEDUP;
        }
        if (nowNanos - writtenAtNanos >= intervalNanos && !next.equals(plan)) {
            writtenAtNanos = nowNanos;
            writePlan(plan, next.withVersion(plan.getVersion() + 1));
        }
    }

    /** A slow controller names another one, which acts as soon as it learns of that placement. Probation alone is no reason, because two controllers that each had themselves on probation would alternate. */
    private String selectController(List<LiveNode> nodes, Set<String> slowNames) {
        boolean isSlow = slowNames.contains(name) && slowNodes.isOutlier(name);
        return nodes.stream()
                .filter(node -> isSlow && node.getMember().getRole() == Role.COORDINATOR && !node.isSlow())
                .map(LiveNode::getName)
                .findFirst()
                .orElse(name);
    }

    private static boolean isUrgent(Placement previous, Placement next) {
        return !previous.getController().equals(next.getController())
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
                store.compareAndSet(PLACEMENT_PATH, previous.getVersion() - 1, bytes),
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
