package dev.tuvalu.cli.local;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.tuvalu.core.data.Ranges.checkRange;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which processes a local cluster lacks and starts them. The caller holds the directory's lock. */
final class ClusterStarter {
    private static final int DEFAULT_BASE_PORT = 7400;
    private static final int MIN_BASE_PORT = 1024;
    private static final int MAX_BASE_PORT = 65_536 - NodeRole.CLUSTER_PORT_COUNT;

    /** A process that was killed a moment ago is still listed until the kernel has released its memory. */
    private static final Duration EXIT_GRACE_PERIOD = Duration.ofSeconds(2);

    private final ClusterDirectory directory;

    ClusterStarter(ClusterDirectory directory) {
        this.directory = directory;
    }

    /** Applies {@code options} and starts every node that is not running. Returns whether this created the cluster. */
    boolean startMissingNodes(LocalClusterOptions options) throws IOException {
        Optional<ClusterFile> stored = Files.exists(directory.getClusterFile())
                ? Optional.of(ClusterFile.readFile(directory))
                : Optional.empty();
        if (stored.isEmpty() && Files.exists(directory.getDataDirectory())) {
            throw new IOException("%s exists, but %s does not; choose another --dir"
                    .formatted(directory.getDataDirectory(), directory.getClusterFile()));
        }
        List<LocalNode> nodes = stored.map(ClusterFile::nodes).orElse(List.of());
        List<String> runningNames =
                nodes.stream().filter(LocalNode::isRunning).map(LocalNode::name).toList();
        int storedBasePort = stored.map(ClusterFile::basePort).orElse(DEFAULT_BASE_PORT);
        int basePort = Objects.requireNonNullElse(options.basePort(), storedBasePort);
        checkRange("--base-port", basePort, MIN_BASE_PORT, MAX_BASE_PORT);
        checkArgument(
                basePort == storedBasePort || runningNames.isEmpty(),
                "--base-port is %s, but nodes are running with %s; run \"tuvalu down\" first",
                basePort,
                storedBasePort);
        var zones = ZoneLayout.selectLayout(
                options.zoneCount(), stored.map(ClusterFile::zoneCount).orElse(null));
        List<NodeSlot> slots = planSlots(options, zones, nodes);
        slots.removeIf(slot -> runningNames.contains(slot.getName()));

        StoredConfig.updateConfig(directory, options, stored.isPresent(), !runningNames.isEmpty());
        if (stored.isEmpty()) {
            new CredentialFiles(directory.root()).createFiles();
            Files.write(directory.getCreationMarker(), new byte[0]);
        }
        launchNodes(slots, basePort, zones, nodes);
        return stored.isEmpty();
    }

    /** Starts {@code node} again; returns false when it is still running. */
    boolean restartNode(LocalNode node) throws IOException {
        if (!Processes.awaitExit(List.of(node), EXIT_GRACE_PERIOD)) {
            return false;
        }
        ClusterFile stored = ClusterFile.readFile(directory);
        launchNodes(
                List.of(NodeSlot.parseName(node.name())),
                stored.basePort(),
                new ZoneLayout(stored.zoneCount()),
                stored.nodes());
        return true;
    }

    private void launchNodes(List<NodeSlot> slots, int basePort, ZoneLayout zones, List<LocalNode> knownNodes)
            throws IOException {
        DirectoryCopies.isolateCopy(directory);
        Multiset<NodeRole> roles = Stream.concat(
                        slots.stream(), knownNodes.stream().map(node -> NodeSlot.parseName(node.name())))
                .distinct()
                .map(NodeSlot::role)
                .collect(ImmutableMultiset.toImmutableMultiset());
        var memory = LocalMemory.readMachine(roles.count(NodeRole.TRAINER), roles.count(NodeRole.REPLICA));
        var launcher = new NodeLauncher(directory, basePort, StoredConfig.loadConfig(directory), memory);
        for (NodeSlot slot : slots) {
            launcher.checkPorts(slot);
        }
        var file = new ClusterFile(
                ClusterFile.FORMAT_VERSION,
                directory.root().toString(),
                basePort,
                zones.zoneCount(),
                launcher.readApiToken(),
                knownNodes);
        // An empty data directory does not prove a first start, because it may also be a replaced disk.
        boolean firstStart = Files.exists(directory.getCreationMarker());
        for (NodeSlot slot : slots) {
            file = file.withNode(launcher.launchNode(slot, zones.findZone(slot), firstStart));
            file.writeFile(directory);
        }
        if (slots.isEmpty()) {
            // The zones apply from each node's next start.
            file.writeFile(directory);
        }
    }

    private static List<NodeSlot> planSlots(LocalClusterOptions options, ZoneLayout zones, List<LocalNode> nodes) {
        List<NodeSlot> slots = new ArrayList<>();
        for (NodeRole role : NodeRole.values()) {
            int storedCount =
                    (int) nodes.stream().filter(node -> node.hasRole(role)).count();
            int count = switch (role) {
                case TRAINER -> chooseNodeCount(role, zones, "--trainers", options.trainerCount(), storedCount);
                case REPLICA -> chooseNodeCount(role, zones, "--replicas", options.replicaCount(), storedCount);
                default -> zones.getDefaultNodeCount(role);
            };
            slots.addAll(NodeSlot.listSlots(role, count));
        }
        return slots;
    }

    private static int chooseNodeCount(
            NodeRole role, ZoneLayout zones, String option, @Nullable Integer requested, int storedCount) {
        if (requested == null) {
            int count = storedCount == 0
                    ? zones.getDefaultNodeCount(role)
                    : Math.max(storedCount, zones.getMinNodeCount(role));
            checkRange(option, count, 1, zones.getMaxNodeCount(role));
            return count;
        }
        checkRange(option, requested, zones.getMinNodeCount(role), zones.getMaxNodeCount(role));
        checkArgument(
                requested >= storedCount,
                "%s is %s, but the cluster has %s; \"tuvalu drain\" takes a node out of service",
                option,
                requested,
                storedCount);
        return requested;
    }
}
