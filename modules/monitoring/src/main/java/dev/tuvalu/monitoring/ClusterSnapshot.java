package dev.tuvalu.monitoring;

import static java.util.Comparator.comparingLong;

import dev.tuvalu.api.v1.PartitionStatus;
import dev.tuvalu.api.v1.ShardStatus;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Overview;
import dev.tuvalu.core.proto.Overview.Problem;
import dev.tuvalu.core.proto.Overview.ReplicaLag;
import dev.tuvalu.core.proto.Overview.RoleCount;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.monitoring.proto.NodeSample;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The members of a cluster and the samples of those that answered one round.
 *
 * @param samples by node name
 * @param missingNames recent members that the placement no longer lists
 */
record ClusterSnapshot(
        ClusterView view, int shardCount, Map<String, NodeSample> samples, Collection<String> missingNames) {
    static final int MAX_PROBLEMS = 40;
    static final int MAX_MAP_REPLICAS = 120;
    static final int MAX_MAP_CELLS = 8_192;
    private static final String READY = "ready";

    /** Returns the parts of an overview that need no previous round. Their size is independent of the node count. */
    Overview.Builder buildOverview() {
        List<Problem> problems = listProblems();
        var overview = Overview.newBuilder()
                .addAllRoles(ClusterGauges.MEMBER_ROLES.stream()
                        .map(this::countMembers)
                        .toList())
                .addRoles(countStorageNodes())
                .addAllProblems(problems.subList(0, Math.min(problems.size(), MAX_PROBLEMS)))
                .setProblemCount(problems.size())
                .setRowCount(countRows())
                .setBacklogBytes(streamStatuses(Role.INGEST)
                        .flatMap(status -> status.getPartitionsList().stream())
                        .mapToLong(PartitionStatus::getBacklogBytes)
                        .sum())
                .putMemoryBytes("replica_tables", findMaxTableBytes(Role.REPLICA))
                .putMemoryBytes("trainer_tables", findMaxTableBytes(Role.TRAINER))
                .putMemoryBytes(
                        "resident",
                        samples.values().stream()
                                .mapToLong(NodeSample::getResidentBytes)
                                .max()
                                .orElse(0))
                .setShardCount(shardCount)
                .addAllReplicas(listReplicaLags());
        streamStatuses(Role.REPLICA)
                .filter(StatusResponse::getReady)
                .flatMap(CopyState::streamCopies)
                .filter(CopyState.SERVING::matches)
                .mapToLong(ShardStatus::getAgeMs)
                .max()
                .ifPresent(overview::setAgeMs);
        return overview;
    }

    private String getState(Member member) {
        NodeSample sample = samples.get(member.getName());
        if (sample == null) {
            return "unreachable";
        }
        if (member.getDraining()) {
            return "draining";
        }
        return sample.getStatus().getReady() ? READY : "not ready";
    }

    private List<Problem> listProblems() {
        return Stream.concat(
                        missingNames.stream()
                                .map(name -> Problem.newBuilder().setName(name).setState("missing")),
                        view.getPlacement().getMembersList().stream()
                                .map(member -> Problem.newBuilder()
                                        .setName(member.getName())
                                        .setState(getState(member))))
                .filter(problem -> !problem.getState().equals(READY))
                .map(Problem.Builder::build)
                .toList();
    }

    private RoleCount countMembers(Role role) {
        List<Member> members = view.listMembers(role);
        return RoleCount.newBuilder()
                .setRole(EnumNames.formatName(role))
                .setReadyCount((int) members.stream()
                        .map(this::getState)
                        .filter(READY::equals)
                        .count())
                .setNodeCount(members.size())
                .build();
    }

    /** Storage nodes are not members, so this takes the view of a node that writes to them. */
    private RoleCount countStorageNodes() {
        StatusResponse writer = samples.values().stream()
                .map(NodeSample::getStatus)
                .max(Comparator.comparingInt(ClusterSnapshot::countRegisteredStorageNodes))
                .orElse(StatusResponse.getDefaultInstance());
        return RoleCount.newBuilder()
                .setRole(EnumNames.formatName(Role.STORAGE))
                .setReadyCount(writer.getWritableStorageCount())
                .setNodeCount(countRegisteredStorageNodes(writer))
                .build();
    }

    private static int countRegisteredStorageNodes(StatusResponse status) {
        return status.getWritableStorageCount() + status.getReadOnlyStorageCount();
    }

    /** Counts each shard once, by its largest copy. */
    private long countRows() {
        long[] rowCounts = new long[shardCount];
        for (NodeSample sample : samples.values()) {
            for (ShardStatus copy : sample.getStatus().getShardsList()) {
                rowCounts[copy.getShard()] = Math.max(rowCounts[copy.getShard()], copy.getRowCount());
            }
        }
        return Arrays.stream(rowCounts).sum();
    }

    private long findMaxTableBytes(Role role) {
        return streamStatuses(role)
                .mapToLong(StatusResponse::getTableBytes)
                .max()
                .orElse(0);
    }

    private List<ReplicaLag> listReplicaLags() {
        return view.listMembers(Role.REPLICA).stream()
                .map(this::createReplicaLag)
                .sorted(comparingLong(ClusterSnapshot::findMaxLagMillis).reversed())
                .limit(Math.clamp(MAX_MAP_CELLS / (shardCount + 1), 1, MAX_MAP_REPLICAS))
                .toList();
    }

    private ReplicaLag createReplicaLag(Member replica) {
        var lag = ReplicaLag.newBuilder().setName(replica.getName());
        CopyState.streamCopies(samples.getOrDefault(replica.getName(), NodeSample.getDefaultInstance())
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
