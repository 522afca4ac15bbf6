package dev.tuvalu.cli.local;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableSet;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tuvalu.api.v1.ClusterHealth;
import dev.tuvalu.client.ClientSettings;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.monitoring.HealthCause;
import dev.tuvalu.monitoring.NodeState;
import dev.tuvalu.monitoring.Severity;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * One wait for a local cluster to work: every node has been ready, and then the cluster's verdict has no critical reason
 * and no objection to any of the nodes, and they pass their readiness probes. Not thread-safe.
 */
final class StartupWait {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

    /** A working node's probe also waits for the second copies of the shards, which a degraded cluster may never get. */
    private static final Duration MAX_PROBE_WAIT = Duration.ofSeconds(15);

    private static final ImmutableSet<NodeState> PENDING_STATES =
            ImmutableSet.of(NodeState.MISSING, NodeState.UNREACHABLE, NodeState.NOT_READY, NodeState.STOPPING);

    private final LocalCluster cluster;
    private final ClusterDirectory directory;
    private final List<LocalNode> earlierNodes;
    private final ClientSettings settings;
    private final Set<LocalNode> readyNodes = new HashSet<>();
    private final Stopwatch stopwatch = Stopwatch.createStarted();

    /** Any of {@code earlierNodes} that exits is restarted, because a killed process can take seconds to exit. */
    StartupWait(LocalCluster cluster, ClusterDirectory directory, List<LocalNode> earlierNodes) throws IOException {
        this.cluster = cluster;
        this.directory = directory;
        this.earlierNodes = earlierNodes;
        this.settings = cluster.getEndpoint().createProbeSettings();
    }

    /** Returns the health of the working cluster. Fails as soon as a node exits or is paused. */
    ClusterHealth awaitReady(Duration timeout, Consumer<String> progressListener) throws IOException {
        Duration nextProgress = PROGRESS_INTERVAL;
        Duration probeDeadline = timeout.minusSeconds(1);
        while (true) {
            List<LocalNode> nodes = checkProcesses();
            // Probing stops at the first node that is not ready, because the nodes need the CPU to start.
            if (nodes.stream().allMatch(this::hasBeenReady)) {
                ClusterHealth health = NodeProbe.fetchLocalHealth(nodes, settings);
                if (isWorking(health, nodes)) {
                    probeDeadline =
                            Comparators.min(probeDeadline, stopwatch.elapsed().plus(MAX_PROBE_WAIT));
                    if ((stopwatch.elapsed().compareTo(probeDeadline) >= 0 || passPublicProbes(nodes))
                            && checkProcesses().equals(nodes)) {
                        return health;
                    }
                }
            }
            Duration elapsed = stopwatch.elapsed();
            if (elapsed.compareTo(nextProgress) > 0) {
                progressListener.accept("After %d s: %s".formatted(elapsed.toSeconds(), describeProgress(nodes)));
                nextProgress = stopwatch.elapsed().plus(PROGRESS_INTERVAL);
            }
            if (elapsed.compareTo(timeout) > 0) {
                throw new IOException(
                        "The cluster is not ready after %d s: %s The nodes keep running, and their logs are in %s"
                                .formatted(timeout.toSeconds(), describeProgress(nodes), directory.getLogDirectory()));
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }

    private boolean passPublicProbes(List<LocalNode> nodes) {
        return nodes.stream().allMatch(node -> node.url() == null || NodeProbe.passesReadinessProbe(node, settings));
    }

    private boolean hasBeenReady(LocalNode node) {
        if (!readyNodes.contains(node) && NodeProbe.isReady(node, settings)) {
            readyNodes.add(node);
        }
        return readyNodes.contains(node);
    }

    private static boolean isWorking(ClusterHealth health, List<LocalNode> nodes) {
        Set<String> names = nodes.stream().map(LocalNode::name).collect(Collectors.toSet());
        return listBlockingReasons(health).isEmpty()
                && health.getNodesList().stream()
                        .filter(node -> names.contains(node.getName()))
                        .noneMatch(
                                node -> PENDING_STATES.contains(EnumNames.parseName(NodeState.class, node.getState())));
    }

    /** A backlog from before the start is trained while the cluster works. */
    private static List<ClusterHealth.Reason> listBlockingReasons(ClusterHealth health) {
        return health.getReasonsList().stream()
                .filter(reason -> reason.getSeverity().equals(EnumNames.formatName(Severity.CRITICAL)))
                .filter(reason -> !HealthCause.TRAINING_BEHIND.matches(reason))
                .toList();
    }

    /** Quotes the cluster's own reasons only once a node can have joined it. */
    private String describeProgress(List<LocalNode> nodes) {
        List<String> pendingNames = nodes.stream()
                .filter(node -> !hasBeenReady(node))
                .map(LocalNode::name)
                .toList();
        var text = new StringJoiner(". ", "", ".");
        if (!pendingNames.isEmpty()) {
            text.add("Waiting for %d of %d nodes (%s)"
                    .formatted(pendingNames.size(), nodes.size(), String.join(", ", pendingNames)));
        }
        List<LocalNode> listeningNodes = nodes.stream()
                .filter(node -> node.url() != null && NodeProbe.isListening(node))
                .toList();
        if (!listeningNodes.isEmpty()) {
            ClusterHealth health = NodeProbe.fetchLocalHealth(listeningNodes, settings);
            List<ClusterHealth.Reason> blockingReasons = listBlockingReasons(health);
            health.getReasonsList().stream()
                    .filter(reason -> pendingNames.isEmpty()
                            || blockingReasons.contains(reason)
                            || HealthCause.TABLE_MEMORY_EXHAUSTED.matches(reason))
                    .forEach(reason -> text.add(reason.getMessage()));
        }
        return text.toString().replace('\n', ' ');
    }

    /** Returns the nodes, all of which are running. */
    private List<LocalNode> checkProcesses() throws IOException {
        List<LocalNode> nodes = cluster.listNodes();
        for (LocalNode node : nodes) {
            if (!node.isRunning()) {
                if (!earlierNodes.contains(node)) {
                    throw new NodeExitException(directory, node.name());
                }
                cluster.startNode(node.name());
                return checkProcesses();
            }
            if (node.isPaused()) {
                throw new IOException("%s is paused; resume it with: kill -CONT %d".formatted(node.name(), node.pid()));
            }
        }
        return nodes;
    }
}
