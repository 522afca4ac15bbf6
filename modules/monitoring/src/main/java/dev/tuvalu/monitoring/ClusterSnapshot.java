package dev.tuvalu.monitoring;

import static java.util.Comparator.comparingLong;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.tuvalu.api.v1.CheckStopRequest;
import dev.tuvalu.api.v1.ClusterHealth;
import dev.tuvalu.api.v1.PartitionStatus;
import dev.tuvalu.api.v1.ShardStatus;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.core.data.NameLists;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Overview;
import dev.tuvalu.core.proto.Overview.ReplicaLag;
import dev.tuvalu.core.proto.Overview.RoleCount;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.runtime.Timing;
import dev.tuvalu.monitoring.proto.NodeSample;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.BinaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The members of a cluster and the samples of those that responded in one round. */
final class ClusterSnapshot {
    static final int MAX_MAP_REPLICAS = 120;
    static final int MAX_MAP_CELLS = 8_192;

    /** The age and the lag of a copy before its first proof. */
    private static final long UNPROVED_DELAY_MILLIS = Integer.MAX_VALUE;

    private final ClusterView view;
    private final Schema schema;
    private final Map<String, NodeSample> samples;
    private final List<String> coordinators;
    private final HealthEvaluator evaluator;

    /** {@code samples} is by node name, and {@code coordinators} and {@code controllerError} are as for {@link HealthEvaluator}. */
    ClusterSnapshot(
            ClusterView view,
            Schema schema,
            Map<String, NodeSample> samples,
            List<String> coordinators,
            String controllerError) {
        this.view = view;
        this.schema = schema;
        this.samples = samples;
        this.coordinators = coordinators;
        this.evaluator = new HealthEvaluator(
                view, coordinators, controllerError, member -> getState(member, samples.get(member.getName())));
        addSampledDelays();
    }

    ClusterHealth buildHealth() {
        ClusterHealth.Builder health = evaluator.buildHealth().addAllNodes(evaluator.describeNodes());
        countRows().ifPresent(health::setRowCount);
        return health.build();
    }

    List<String> listStopRisks(CheckStopRequest request, ServerFaults faults) {
        return StopCheck.listRisks(
                view,
                coordinators,
                buildHealth(),
                Maps.transformValues(samples, sample -> sample.getStatus().getStorage()),
                faults,
                request);
    }

    /** Returns the parts of an overview that need no previous round. Their size is independent of the node count. */
    Overview.Builder buildOverview() {
        var overview = Overview.newBuilder()
                .setHealth(buildHealth().toBuilder().clearNodes())
                .putMemoryBytes(
                        "resident",
                        samples.values().stream()
                                .mapToLong(NodeSample::getResidentBytes)
                                .max()
                                .orElse(0))
                .setShardCount(schema.shardCount())
                .addAllChanges(view.getPlacement().getRecord().getChangesList().reversed())
                .addAllReplicas(listReplicaLags());
        Stream.of(Role.COORDINATOR, Role.INGEST, Role.TRAINER, Role.REPLICA, Role.STORAGE)
                .forEach(role -> overview.addRoles(countNodes(role)));
        findMaxTableBytes(Role.REPLICA).ifPresent(bytes -> overview.putMemoryBytes("replica_tables", bytes));
        findMaxTableBytes(Role.TRAINER).ifPresent(bytes -> overview.putMemoryBytes("trainer_tables", bytes));
        sumBacklogBytes().ifPresent(overview::setBacklogBytes);
        findMinLimit(StatusResponse::getRowCapacity).ifPresent(overview::setRowCapacity);
        findMinLimit(StatusResponse::getMaxTableBytes)
                .ifPresent(bytes -> overview.putMemoryBytes("table_limit", bytes));
        LongSummaryStatistics ages = streamStatuses(Role.REPLICA)
                .filter(StatusResponse::getReady)
                .flatMapToLong(status -> CopyState.streamCopies(status)
                        .filter(CopyState.SERVING::matches)
                        .mapToLong(ShardStatus::getAgeMs)
                        .max()
                        .stream())
                .summaryStatistics();
        if (ages.getCount() > 0) {
            overview.setAgeMs(ages.getMax()).setTrainingDelayMs(hasWaitingEvents() ? ages.getMin() : 0);
        }
        return overview;
    }

    /** The placement has a delay only from a replica's second check on, whereas the overview shows it at once. */
    private void addSampledDelays() {
        List<String> readyNames = evaluator.listNodes(Role.REPLICA).stream()
                .filter(node -> node.state().isReady())
                .map(HealthEvaluator.Node::name)
                .toList();
        boolean isTrainingBehind =
                !readyNames.isEmpty() && readyNames.stream().allMatch(name -> hasDelay(name, ShardStatus::getAgeMs));
        List<String> laggingNames = readyNames.stream()
                .filter(name -> hasDelay(name, ShardStatus::getLagMs)
                        || (!isTrainingBehind && hasDelay(name, ShardStatus::getAgeMs)))
                .toList();
        if (isTrainingBehind) {
            evaluator.addReasonIfAbsent(HealthCause.TRAINING_BEHIND, ProblemDetector.AGE_DETAIL);
        }
        if (!laggingNames.isEmpty()) {
            evaluator.addReasonIfAbsent(
                    HealthCause.REPLICA_LAGGING,
                    "%s (on %s)".formatted(ProblemDetector.LAG_DETAIL, NameLists.joinNames(laggingNames)));
        }
    }

    private boolean hasDelay(String name, ToLongFunction<ShardStatus> getDelayMillis) {
        return CopyState.streamCopies(samples.getOrDefault(name, NodeSample.getDefaultInstance())
                        .getStatus())
                .filter(CopyState.SERVING::matches)
                .mapToLong(getDelayMillis)
                .anyMatch(millis -> millis > ProblemDetector.MAX_DELAY_MILLIS && millis < UNPROVED_DELAY_MILLIS);
    }

    /** A node's own response is more recent than the placement. */
    private static NodeState getState(Member member, @Nullable NodeSample sample) {
        return sample == null
                ? NodeState.UNREACHABLE
                : NodeState.fromMember(member.toBuilder()
                        .setReady(sample.getStatus().getReady() && !member.getLacksStorage())
                        .build());
    }

    private RoleCount countNodes(Role role) {
        List<NodeState> states = Lists.transform(evaluator.listNodes(role), HealthEvaluator.Node::state);
        return RoleCount.newBuilder()
                .setRole(EnumNames.formatName(role))
                .setReadyCount((int) states.stream().filter(NodeState::isReady).count())
                .setUnhealthyCount((int)
                        states.stream().filter(state -> state.cause != null).count())
                .setNodeCount(states.size())
                .build();
    }

    /** Counts each shard once, by its latest complete copy. A scorer's copy lacks the dormant rows. */
    private OptionalLong countRows() {
        Map<Integer, ShardStatus> latestCopies = samples.values().stream()
                .flatMap(sample -> sample.getStatus().getShardsList().stream())
                .filter(copy -> !CopyState.LOADING.matches(copy) && copy.getActiveRowLimit() == 0)
                .collect(Collectors.toMap(
                        ShardStatus::getShard,
                        copy -> copy,
                        BinaryOperator.maxBy(comparingLong(ShardStatus::getVersion))));
        return latestCopies.size() < schema.shardCount()
                ? OptionalLong.empty()
                : OptionalLong.of(latestCopies.values().stream()
                        .mapToLong(ShardStatus::getRowCount)
                        .sum());
    }

    /** The age cannot tell, because proofs are periodic: it reaches three heartbeats on an idle cluster. */
    private boolean hasWaitingEvents() {
        return streamStatuses(Role.INGEST)
                .flatMap(status -> status.getPartitionsList().stream())
                .anyMatch(partition -> partition.getBacklogAgeMs() > Timing.MAX_COMMIT_REPORT_DELAY.toMillis());
    }

    private OptionalLong sumBacklogBytes() {
        Map<Integer, Long> backlogs = streamStatuses(Role.INGEST)
                .flatMap(status -> status.getPartitionsList().stream())
                .filter(PartitionStatus::hasBacklogBytes)
                .collect(Collectors.toMap(PartitionStatus::getPartition, PartitionStatus::getBacklogBytes, Math::max));
        return backlogs.size() < schema.partitionCount()
                ? OptionalLong.empty()
                : OptionalLong.of(
                        backlogs.values().stream().mapToLong(Long::longValue).sum());
    }

    /** A limit of 0 is unlimited, or belongs to a node without tables. */
    private OptionalLong findMinLimit(ToLongFunction<StatusResponse> getLimit) {
        return samples.values().stream()
                .map(NodeSample::getStatus)
                .mapToLong(getLimit)
                .filter(limit -> limit > 0)
                .min();
    }

    private OptionalLong findMaxTableBytes(Role role) {
        return streamStatuses(role).mapToLong(StatusResponse::getTableBytes).max();
    }

    private List<ReplicaLag> listReplicaLags() {
        return evaluator.listNodes(Role.REPLICA).stream()
                .map(this::createReplicaLag)
                .sorted(comparingLong(ClusterSnapshot::findMaxLagMillis).reversed())
                .limit(Math.clamp(MAX_MAP_CELLS / (schema.shardCount() + 1), 1, MAX_MAP_REPLICAS))
                .toList();
    }

    private ReplicaLag createReplicaLag(HealthEvaluator.Node replica) {
        var lag = ReplicaLag.newBuilder().setName(replica.name()).setState(EnumNames.formatName(replica.state()));
        Member member = view.findMember(replica.name());
        lag.setScorer(member != null && member.getScorer());
        CopyState.streamCopies(samples.getOrDefault(replica.name(), NodeSample.getDefaultInstance())
                        .getStatus())
                .forEach(copy -> lag.addShards(copy.getShard())
                        .addStates(copy.getState())
                        .addLagsMs(copy.getLagMs()));
        return lag.build();
    }

    private static long findMaxLagMillis(ReplicaLag replica) {
        return replica.getLagsMsList().stream().max(Long::compare).orElse(Long.MAX_VALUE);
    }

    private Stream<StatusResponse> streamStatuses(Role role) {
        return view.listMembers(role).stream()
                .map(member -> samples.get(member.getName()))
                .filter(Objects::nonNull)
                .map(NodeSample::getStatus);
    }
}
