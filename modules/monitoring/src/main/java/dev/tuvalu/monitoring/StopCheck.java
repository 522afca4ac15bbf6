package dev.tuvalu.monitoring;

import static dev.tuvalu.core.data.NameLists.joinNames;

import com.google.common.collect.Lists;
import dev.tuvalu.api.v1.CheckStopRequest;
import dev.tuvalu.api.v1.ClusterHealth;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.ShardAssignment;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.StorageFindings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Decides whether some nodes can stop together without an outage or a risk to data. A pure function. */
final class StopCheck {
    private final ClusterView view;
    private final List<String> coordinators;
    private final ClusterHealth health;
    private final ServerFaults faults;

    /** The named nodes that are running. */
    private final Set<String> stoppingNames = new TreeSet<>();

    /** The nodes that cannot take over: those that are named, stopped, unreachable or leaving. */
    private final Set<String> absentNames = new TreeSet<>();

    /** The storage nodes that are not absent, but that a remaining node suspects or that have failed the probe. They count as absent. */
    private final Set<String> suspectedNames = new TreeSet<>();

    private final Set<Role> stoppingRoles = EnumSet.noneOf(Role.class);

    /** Includes the roles of named nodes that are already stopped, because the caller may be about to erase their disks. */
    private final Set<Role> namedRoles = EnumSet.noneOf(Role.class);

    private final Survivors survivors;
    private final List<String> risks = new ArrayList<>();

    private StopCheck(
            ClusterView view,
            List<String> coordinators,
            ClusterHealth health,
            Map<String, StorageStatus> storageByObserver,
            ServerFaults faults,
            CheckStopRequest request) {
        this.coordinators = coordinators;
        this.faults = faults;
        this.view = view;
        this.health = health;
        Set<String> unreadyNames = new HashSet<>();
        for (ClusterHealth.Node node : health.getNodesList()) {
            NodeState state = EnumNames.parseName(NodeState.class, node.getState());
            boolean isStopped =
                    state == NodeState.MISSING || request.getStoppedNamesList().contains(node.getName());
            boolean isNamed = request.getNamesList().contains(node.getName());
            if (isNamed) {
                namedRoles.add(EnumNames.parseName(Role.class, node.getRole()));
            }
            if (isNamed && !isStopped) {
                stoppingNames.add(node.getName());
                stoppingRoles.add(EnumNames.parseName(Role.class, node.getRole()));
            }
            if (isNamed || isStopped || state == NodeState.UNREACHABLE) {
                absentNames.add(node.getName());
            } else if (state == NodeState.NOT_READY) {
                unreadyNames.add(node.getName());
            }
        }
        // The requests of a node that stops do not matter. An unreachable one may still write a log.
        Predicate<String> isRemaining = observer -> !request.getNamesList().contains(observer)
                && !request.getStoppedNamesList().contains(observer);
        view.getPlacement().getRecord().getStorageSuspicionsList().stream()
                .filter(suspicion -> isRemaining.test(suspicion.getObserver()))
                .forEach(suspicion -> suspectedNames.addAll(suspicion.getStorageNodesList()));
        storageByObserver.entrySet().stream()
                .filter(observation -> isRemaining.test(observation.getKey()))
                .flatMap(observation -> observation.getValue().getNodesList().stream())
                .filter(node -> node.getSlow() || node.getState().equals("missing"))
                .forEach(node -> suspectedNames.add(node.getName()));
        suspectedNames.addAll(faults.stalledStorageNodes());
        suspectedNames.removeAll(absentNames);
        view.listMembers(Role.COORDINATOR).stream()
                .filter(coordinator -> faults.nonVotingCoordinators().contains(coordinator.getAddress()))
                .forEach(coordinator -> unreadyNames.add(coordinator.getName()));
        survivors = new Survivors(
                view,
                coordinators,
                member -> absentNames.contains(member.getName()) || unreadyNames.contains(member.getName()));
    }

    /**
     * Returns one sentence per risk, or none.
     *
     * @param coordinators the addresses in {@code cluster.coordinators}
     * @param health must list the nodes
     * @param storageByObserver each member's current view of the storage nodes, which is more recent than {@code view}
     */
    static List<String> listRisks(
            ClusterView view,
            List<String> coordinators,
            ClusterHealth health,
            Map<String, StorageStatus> storageByObserver,
            ServerFaults faults,
            CheckStopRequest request) {
        List<String> controllerErrors = listMessages(health, HealthCause.NO_CONTROLLER);
        if (!controllerErrors.isEmpty()) {
            return controllerErrors;
        }
        if (!faults.probeError().isEmpty()) {
            return List.of(faults.probeError());
        }
        var check = new StopCheck(view, coordinators, health, storageByObserver, faults, request);
        check.checkNames(request);
        check.checkFailover();
        check.checkLedgers();
        check.checkTraining();
        check.checkScoring();
        return check.risks;
    }

    private void checkNames(CheckStopRequest request) {
        List<String> unknownNames = new ArrayList<>(request.getNamesList());
        unknownNames.removeAll(Lists.transform(health.getNodesList(), ClusterHealth.Node::getName));
        unknownNames.removeAll(request.getStoppedNamesList());
        if (!unknownNames.isEmpty()) {
            risks.add("The cluster has no node named " + joinNames(unknownNames));
        }
    }

    /** Moving a log needs the coordinators' quorum and a new ledger. */
    private void checkFailover() {
        if (!namedRoles.contains(Role.COORDINATOR) && stoppingRoles.stream().allMatch(role -> role == Role.REPLICA)) {
            return;
        }
        Optional<String> minority = survivors.describeMinority(
                survivors.streamMembers(Role.COORDINATOR).count());
        minority.ifPresent(risks::add);
        if (minority.isEmpty()
                && new Survivors(view, coordinators, member -> absentNames.contains(member.getName()))
                        .losesHalfOfVoters(view.getPlacement().getMembersList())) {
            risks.add("At least half of the coordinators, ingest nodes and trainers would be down, so no other would be"
                    + " replaced for controller.startup_grace");
        }
        if (!Collections.disjoint(stoppingRoles, Set.of(Role.STORAGE, Role.INGEST, Role.TRAINER))) {
            new StorageFindings(view.getPlacement().getRecord().getStorage())
                    .describeShortageWithout(this::isUnavailable)
                    .ifPresent(shortage -> addStorageRisk("No ledger could be created: " + shortage));
        }
    }

    /** Every entry must keep two running copies, so the absent storage nodes must be ones that share no ledger. */
    private void checkLedgers() {
        if (!namedRoles.contains(Role.STORAGE)) {
            return;
        }
        List<String> replicationErrors = listMessages(health, HealthCause.LEDGERS_UNDER_REPLICATED);
        risks.addAll(replicationErrors);
        if (replicationErrors.isEmpty() && !faults.repairingStorageNodes().isEmpty()) {
            risks.add("Storage nodes that have yet to check their copies, or have found some missing: "
                    + joinNames(List.copyOf(faults.repairingStorageNodes())));
        }
        List<StorageStatus.Node> nodes =
                view.getPlacement().getRecord().getStorage().getNodesList();
        List<StorageStatus.Node> absentNodes =
                nodes.stream().filter(this::isUnavailable).toList();
        boolean spansZones = nodes.stream().noneMatch(node -> node.getZone().isEmpty())
                && nodes.stream()
                                .filter(node -> node.getState().equals("writable"))
                                .map(StorageStatus.Node::getZone)
                                .distinct()
                                .count()
                        >= LedgerStore.COPY_COUNT;
        if (absentNodes.stream()
                        .map(node -> spansZones ? node.getZone() : node.getMachine())
                        .distinct()
                        .count()
                > 1) {
            addStorageRisk(
                    "Some entries would have only one running copy, or none, without %s. Stop the storage nodes of one %s at a time"
                            .formatted(
                                    joinNames(Lists.transform(absentNodes, StorageStatus.Node::getName)),
                                    spansZones ? "zone" : "machine"));
        }
    }

    private boolean isUnavailable(StorageStatus.Node node) {
        return absentNames.contains(node.getName()) || suspectedNames.contains(node.getName());
    }

    private void addStorageRisk(String risk) {
        risks.add(
                suspectedNames.isEmpty()
                        ? risk
                        : "%s. Requests to %s fail or are late"
                                .formatted(risk, joinNames(List.copyOf(suspectedNames))));
    }

    private void checkTraining() {
        if (stoppingRoles.contains(Role.INGEST)
                && survivors.streamMembers(Role.INGEST).findAny().isEmpty()) {
            risks.add("No other ingest node is ready");
        }
        if (stoppingRoles.contains(Role.TRAINER)) {
            checkCopies(survivors.streamMembers(Role.TRAINER), "No other ready trainer has loaded shard ");
        }
    }

    private void checkScoring() {
        if (!stoppingRoles.contains(Role.REPLICA)) {
            return;
        }
        checkCopies(
                survivors.streamMembers(Role.REPLICA).filter(replica -> !replica.getScorer()),
                "No other ready replica has all rows of shard ");
        if (stoppingNames.stream().anyMatch(view::isScorer)
                && survivors.streamMembers(Role.REPLICA).noneMatch(Member::getScorer)) {
            risks.add("No other scorer is ready");
        }
    }

    private void checkCopies(Stream<Member> members, String prefix) {
        List<Integer> shards = survivors.listShardsWithout(members, ShardAssignment::getLoadedList);
        if (!shards.isEmpty()) {
            risks.add(prefix + joinNames(shards));
        }
    }

    private static List<String> listMessages(ClusterHealth health, HealthCause cause) {
        return health.getReasonsList().stream()
                .filter(cause::matches)
                .map(ClusterHealth.Reason::getMessage)
                .toList();
    }
}
