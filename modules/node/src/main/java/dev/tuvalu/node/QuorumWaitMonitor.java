package dev.tuvalu.node;

import com.google.common.collect.Maps;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.runtime.Transport;
import dev.tuvalu.monitoring.HealthMonitor.MissingQuorum;
import dev.tuvalu.storage.common.PeriodicTask;
import dev.tuvalu.storage.proto.QuorumWait;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** While a node has no controller, it asks the coordinators what they wait for, and adds that and the remedy to its verdict. */
final class QuorumWaitMonitor {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private QuorumWaitMonitor() {}

    static PeriodicTask start(RoleAssembler assembler, Transport transport, List<String> coordinators) {
        return PeriodicTask.start(
                "quorum-waits",
                POLL_INTERVAL,
                () -> assembler
                        .getHealthMonitor()
                        .ifPresent(health -> health.setMissingQuorum(
                                health.hasController()
                                        ? MissingQuorum.NONE
                                        : explainWaits(
                                                coordinators,
                                                QuorumWaits.fetchWaits(transport, coordinators),
                                                assembler.getCluster().getView()))));
    }

    /** {@code responses} is by address, and {@code view} may be outdated or empty. */
    static MissingQuorum explainWaits(List<String> coordinators, Map<String, QuorumWait> responses, ClusterView view) {
        Map<String, QuorumWait> waits =
                Maps.filterValues(responses, wait -> !wait.getDisk().isEmpty());
        if (waits.isEmpty() || waits.size() < responses.size()) {
            return MissingQuorum.NONE;
        }
        List<String> missingNames = coordinators.stream()
                .filter(address -> !responses.containsKey(address)
                        || waits.values().stream()
                                .anyMatch(wait ->
                                        wait.getMissingCoordinatorsList().contains(address)))
                .map(address -> describeCoordinator(address, view))
                .toList();
        List<String> sentences = new ArrayList<>();
        sentences.add("The coordinators have no quorum"
                + (missingNames.isEmpty() ? "" : ", and wait for " + String.join(", ", missingNames)));
        waits.values().forEach(wait -> sentences.add(describeWait(wait)));
        sentences.add(
                missingNames.isEmpty()
                        ? "If that lasts, start every coordinator with its newest disk; if those disks are gone, run \"tuvalu recover\""
                        : "Start each absent coordinator with its newest disk. If one disk is gone, start that coordinator on an empty"
                                + " directory at the same address; otherwise run \"tuvalu recover\"");
        return new MissingQuorum(Set.copyOf(waits.keySet()), String.join(". ", sentences));
    }

    private static String describeWait(QuorumWait wait) {
        String description = "%s runs and %s".formatted(wait.getName(), wait.getDisk());
        return wait.hasClaim()
                ? "%s, but too few nodes have confirmed its clean stop, whose witnesses are %s"
                        .formatted(description, wait.getClaim().getStop().getWitnessesList())
                : description;
    }

    private static String describeCoordinator(String address, ClusterView view) {
        List<Member> members = new ArrayList<>(view.listMembers(Role.COORDINATOR));
        members.addAll(view.getPlacement().getRecord().getMissingMembersList());
        return members.stream()
                .filter(member -> member.getAddress().equals(address))
                .findFirst()
                .map(member -> "%s at %s".formatted(member.getName(), address))
                .orElse("the coordinator at " + address);
    }
}
