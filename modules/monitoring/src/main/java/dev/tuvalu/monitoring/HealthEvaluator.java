package dev.tuvalu.monitoring;

import static dev.tuvalu.core.data.NameLists.joinNames;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.common.collect.MultimapBuilder;
import dev.tuvalu.api.v1.ClusterHealth;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.core.proto.ClusterRecord;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Problem;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.StorageFindings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The health of a cluster: the only place that decides it. It is a pure function of a placement, whose record has what
 * the controller and the nodes have observed, so every node reaches the same verdict, also one that started after a
 * failure.
 */
final class HealthEvaluator {
    private static final int MAX_LISTED_DIFFERENCES = 20;

    record Node(String name, Role role, NodeState state, String url, String zone) {}

    private final ClusterView view;
    private final List<String> coordinators;
    private final ClusterRecord record;
    private final List<Node> nodes = new ArrayList<>();
    private final Multimap<HealthCause, String> messages =
            MultimapBuilder.enumKeys(HealthCause.class).arrayListValues().build();

    /**
     * Evaluates {@code view}.
     *
     * @param coordinators the addresses in {@code cluster.coordinators}
     * @param controllerError why the view may be outdated; empty while an acting controller responds
     * @param getState returns the state of a live member
     */
    HealthEvaluator(
            ClusterView view, List<String> coordinators, String controllerError, Function<Member, NodeState> getState) {
        this.view = view;
        this.coordinators = coordinators;
        this.record = view.getPlacement().getRecord();
        view.getPlacement().getMembersList().forEach(member -> addMember(member, getState.apply(member)));
        record.getMissingMembersList().forEach(member -> addMember(member, NodeState.MISSING));
        for (StorageStatus.Node node : record.getStorage().getNodesList()) {
            nodes.add(new Node(node.getName(), Role.STORAGE, NodeState.fromStorageNode(node), "", node.getZone()));
        }
        if (!controllerError.isEmpty()) {
            messages.put(HealthCause.NO_CONTROLLER, controllerError);
        }
        if (view.getPlacement().hasRecord()) {
            checkNodeStates();
            checkCoordinators();
            checkStorage();
            checkRoles();
            checkDrains();
            record.getProblemsList().forEach(this::addProblem);
            checkZones();
            checkSettings();
        }
    }

    List<Node> listNodes(Role role) {
        return nodes.stream().filter(node -> node.role() == role).toList();
    }

    boolean hasCause(HealthCause cause) {
        return messages.containsKey(cause);
    }

    /** Adds a reason that is more recent than the placement, unless the placement has its cause. */
    void addReasonIfAbsent(HealthCause cause, String message) {
        if (!hasCause(cause)) {
            messages.put(cause, message);
        }
    }

    ClusterHealth.Builder buildHealth() {
        Severity severity = messages.keySet().stream()
                .map(HealthCause::getSeverity)
                .filter(reasonSeverity -> reasonSeverity != Severity.NOTICE)
                .max(Comparator.naturalOrder())
                .orElse(Severity.HEALTHY);
        var health = ClusterHealth.newBuilder().setVerdict(EnumNames.formatName(severity));
        messages.forEach((cause, message) -> health.addReasons(cause.createReason(message)));
        return health;
    }

    List<ClusterHealth.Node> describeNodes() {
        return nodes.stream()
                .map(node -> ClusterHealth.Node.newBuilder()
                        .setName(node.name())
                        .setRole(EnumNames.formatName(node.role()))
                        .setState(EnumNames.formatName(node.state()))
                        .setUrl(node.url())
                        .setZone(node.zone())
                        .build())
                .toList();
    }

    private void addMember(Member member, NodeState state) {
        nodes.add(new Node(member.getName(), member.getRole(), state, member.getUrl(), member.getZone()));
    }

    private void checkNodeStates() {
        for (NodeState state : NodeState.values()) {
            List<String> names = nodes.stream()
                    .filter(node -> node.state() == state)
                    .map(Node::name)
                    .toList();
            if (state.cause != null && !names.isEmpty()) {
                messages.put(state.cause, "%s: %s".formatted(state.description, joinNames(names)));
            }
        }
    }

    /** A coordinator that was removed, or has never joined, still counts toward the size of the quorum. */
    private void checkCoordinators() {
        if (listNodes(Role.COORDINATOR).size() < coordinators.size()) {
            List<String> addresses = new ArrayList<>(coordinators);
            Iterables.concat(view.getPlacement().getMembersList(), record.getMissingMembersList())
                    .forEach(member -> addresses.remove(member.getAddress()));
            messages.put(
                    HealthCause.NODE_MISSING,
                    "Listed in cluster.coordinators, but not running as a member: " + joinNames(addresses));
        }
    }

    private void checkStorage() {
        new StorageFindings(record.getStorage())
                .describeShortage()
                .ifPresent(shortage -> messages.put(HealthCause.STORAGE_INSUFFICIENT, shortage));
        long unavailableCount = record.getStorage().getUnavailableLedgerCount();
        if (unavailableCount > 0) {
            messages.put(
                    HealthCause.LEDGERS_UNAVAILABLE,
                    "Ledgers without a complete copy on a running storage node: %d. %s"
                            .formatted(unavailableCount, LedgerStore.RECOVERY_ADVICE));
        }
    }

    /** The absence of a role explains the outages of all its logs. */
    private void checkRoles() {
        if (view.listMembers(Role.INGEST).isEmpty()) {
            messages.put(HealthCause.ROLE_UNAVAILABLE, "No ingest node is running, so no event is accepted");
        } else {
            addOutages(
                    HealthCause.PARTITION_UNAVAILABLE,
                    "No leader has recovered partition",
                    record.getPartitionOutagesList());
        }
        if (view.listMembers(Role.TRAINER).isEmpty()) {
            messages.put(HealthCause.ROLE_UNAVAILABLE, "No trainer is running, so no event is trained");
        } else {
            addOutages(HealthCause.SHARD_UNAVAILABLE, "No owner has recovered shard", record.getShardOutagesList());
        }
        if (listReadyReplicas().isEmpty()) {
            messages.put(HealthCause.ROLE_UNAVAILABLE, "No replica is ready to score");
        }
    }

    private void checkZones() {
        Map<String, List<String>> namesByZone = nodes.stream()
                .collect(Collectors.groupingBy(
                        Node::zone, TreeMap::new, Collectors.mapping(Node::name, Collectors.toList())));
        List<String> namesWithoutZone = namesByZone.remove("");
        if (namesWithoutZone != null && !namesByZone.isEmpty()) {
            messages.put(
                    HealthCause.NODE_WITHOUT_ZONE,
                    "Without node.zone, so the cluster may not survive a zone's loss: " + joinNames(namesWithoutZone));
            return;
        }
        for (String zone : namesByZone.keySet()) {
            ZoneLoss.listRisks(view, coordinators, zone)
                    .asMap()
                    .forEach((cause, risks) -> messages.put(
                            cause,
                            "The cluster would not survive the loss of the zone %s: %s"
                                    .formatted(zone, String.join("; ", risks))));
        }
    }

    private void checkDrains() {
        List<String> names = record.getBlockedDrainsList();
        if (!names.isEmpty()) {
            messages.put(
                    HealthCause.DRAIN_BLOCKED, "Draining, but no other node can take their work: " + joinNames(names));
        }
    }

    private void addOutages(HealthCause cause, String prefix, List<ClusterRecord.Outage> outages) {
        if (!outages.isEmpty()) {
            String error = outages.stream()
                    .map(ClusterRecord.Outage::getError)
                    .filter(text -> !text.isEmpty())
                    .findFirst()
                    .orElse("the recovery is still running");
            messages.put(
                    cause,
                    "%s %s: %s"
                            .formatted(
                                    prefix,
                                    joinNames(Lists.transform(outages, ClusterRecord.Outage::getIndex)),
                                    error));
        }
    }

    private void addProblem(Problem problem) {
        String detail = problem.getDetail();
        String detailWithNodes = "%s (on %s)".formatted(detail, joinNames(problem.getNodesList()));
        switch (problem.getCause()) {
            case DISK_FULL -> messages.put(HealthCause.DISK_FULL, detail);
            case DISK_LOW -> messages.put(HealthCause.DISK_LOW, detail);
            case LEDGERS_UNDER_REPLICATED -> messages.put(HealthCause.LEDGERS_UNDER_REPLICATED, detail);
            case RESTORE_INCOMPLETE -> messages.put(HealthCause.RESTORE_INCOMPLETE, detail);
            case ROWS_EVICTED -> messages.put(HealthCause.ROWS_EVICTED, detail);
            case CHECKPOINTS_FAILING -> messages.put(HealthCause.CHECKPOINTS_FAILING, detailWithNodes);
            case EVENTS_REFUSED -> messages.put(HealthCause.EVENTS_REFUSED, detailWithNodes);
            case TABLE_MEMORY_EXHAUSTED -> messages.put(HealthCause.TABLE_MEMORY_EXHAUSTED, detailWithNodes);
            case REPLICA_LAGGING -> messages.put(HealthCause.REPLICA_LAGGING, detailWithNodes);
            case TOKEN_FILE_INVALID -> messages.put(HealthCause.TOKEN_FILE_INVALID, detailWithNodes);
            case ZONE_LOSS_UNSAFE -> messages.put(HealthCause.ZONE_LOSS_UNSAFE, detailWithNodes);
            case AGE_HIGH -> {
                // A high age on only some replicas comes from their lag, which they report too.
                List<String> readyReplicas = listReadyReplicas();
                if (!readyReplicas.isEmpty()
                        && Set.copyOf(problem.getNodesList()).containsAll(readyReplicas)) {
                    messages.put(HealthCause.TRAINING_BEHIND, detail);
                }
            }
            case CAUSE_UNSPECIFIED, UNRECOGNIZED -> {}
        }
    }

    private void checkSettings() {
        List<ClusterRecord.SettingDifference> differences = record.getSettingDifferencesList();
        for (ClusterRecord.SettingDifference difference : Iterables.limit(differences, MAX_LISTED_DIFFERENCES)) {
            messages.put(
                    HealthCause.SETTINGS_DIFFER,
                    "%s is %s on %s, but stays %s until every node that uses it agrees"
                            .formatted(
                                    difference.getKey(),
                                    describeValue(difference.getValue()),
                                    joinNames(difference.getNodesList()),
                                    describeValue(record.getSettingsOrDefault(difference.getKey(), ""))));
        }
        if (differences.size() > MAX_LISTED_DIFFERENCES) {
            messages.put(
                    HealthCause.SETTINGS_DIFFER,
                    "%d more settings differ".formatted(differences.size() - MAX_LISTED_DIFFERENCES));
        }
    }

    private List<String> listReadyReplicas() {
        return view.listMembers(Role.REPLICA).stream()
                .filter(Member::getReady)
                .map(Member::getName)
                .toList();
    }

    private static String describeValue(String value) {
        return value.isEmpty() ? "unset" : value;
    }
}
