package dev.tuvalu.simulation;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.protobuf.TextFormat;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.Release;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.cluster.TokenIssuer;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.storage.StoredMessages;
import dev.tuvalu.node.Configuration;
import dev.tuvalu.node.proto.FixedSettings;
import dev.tuvalu.simulation.history.History;
import dev.tuvalu.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The nodes, storage and client of one seeded run. Every commit and every response is checked by the invariants. */
public final class SimulatedCluster {
    private static final ImmutableList<String> COORDINATORS =
            ImmutableList.of("coordinator-0", "coordinator-1", "coordinator-2");

    private final Simulator simulator;
    private final Config config;
    private final int zoneCount;
    private final Release release;
    private final History history;
    private final SimulatedClient client;
    private final List<SimulatedNode> nodes = new ArrayList<>();

    /** Starts every process; no simulated time passes. */
    public SimulatedCluster(long seed, ClusterSpec spec) {
        this(seed, spec, ClusterVersions.OWN_RELEASE);
    }

    /** The cluster gets the highest version of {@code release}, which its nodes report. */
    public SimulatedCluster(long seed, ClusterSpec spec, Release release) {
        this.release = release;
        this.simulator = new Simulator(seed);
        this.config = Configuration.loadConfig(null, spec.overrides());
        this.zoneCount = spec.zoneCount();
        this.history = new History(config, release.getMaxClusterVersion(), simulator::getNanos);
        var observer = new Observer(history, new LogWriters(simulator.getMetadataStore()));
        this.client = new SimulatedClient(simulator, observer);
        simulator.getLedgerStore().setCommitListener(observer::observeCommit);
        COORDINATORS.forEach(_ -> addNode(Role.COORDINATOR));
        IntStream.range(0, spec.ingestCount()).forEach(_ -> addNode(Role.INGEST));
        IntStream.range(0, spec.trainerCount()).forEach(_ -> addNode(Role.TRAINER));
        IntStream.range(0, spec.replicaCount()).forEach(_ -> addNode(Role.REPLICA));
    }

    /** Starts a node whose name is its role and the next free index, such as {@code replica-3}. */
    public SimulatedNode addNode(Role role, String... overrides) {
        String name =
                role.name().toLowerCase(Locale.ROOT) + "-" + listNodes(role).size();
        Config zoneConfig = ConfigFactory.parseMap(
                zoneCount == 0
                        ? Map.of()
                        : Map.of("node.zone", "zone-" + listNodes(role).size() % zoneCount));
        nodes.add(new SimulatedNode(
                simulator,
                Configuration.parseConfig(null, List.of(overrides))
                        .withFallback(zoneConfig)
                        .withFallback(config),
                name,
                role,
                release,
                COORDINATORS,
                history));
        return nodes.getLast();
    }

    public Simulator getSimulator() {
        return simulator;
    }

    /** Encodes a token that was derived from the history, as this cluster's ingest nodes would. */
    public String encodeToken(Token token) {
        if (token.isEmpty()) {
            // The cluster may not have its ID yet.
            return "";
        }
        FixedSettings settings = StoredMessages.parseMessage(
                "fixed settings",
                FixedSettings.parser(),
                simulator.getMetadataStore().getValue("/settings").value());
        return TokenIssuer.create(
                        settings.getClusterId(),
                        !settings.getAllTokensTagged(),
                        history.getSchema().partitionCount())
                .encodeToken(token);
    }

    public History getHistory() {
        return history;
    }

    public SimulatedClient getClient() {
        return client;
    }

    public List<SimulatedNode> listNodes() {
        return List.copyOf(nodes);
    }

    public List<SimulatedNode> listNodes(Role role) {
        return nodes.stream().filter(node -> node.getRole() == role).toList();
    }

    /** Lists the zones of the nodes, in order of name. */
    public List<String> listZones() {
        return nodes.stream()
                .map(SimulatedNode::getZone)
                .filter(zone -> !zone.isEmpty())
                .distinct()
                .sorted()
                .toList();
    }

    public SimulatedNode getNode(String name) {
        return nodes.stream()
                .filter(node -> node.getName().equals(name))
                .findAny()
                .orElseThrow();
    }

    /** Draws a node of the role, which may have crashed. */
    public SimulatedNode drawNode(Role role) {
        List<SimulatedNode> candidates = listNodes(role);
        return candidates.get(simulator.getRandom().nextInt(candidates.size()));
    }

    /** Returns the latest placement that any coordinator knows. */
    public ClusterView getView() {
        return Collections.max(
                Lists.transform(listNodes(Role.COORDINATOR), SimulatedNode::getView),
                Comparator.comparingLong(view -> view.getPlacement().getVersion()));
    }

    /** Runs until {@code condition} holds, checking it every 10 ms; fails the run after {@code timeout}. */
    public void runUntil(String description, BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = simulator.getNanos() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (simulator.getNanos() >= deadlineNanos) {
                throw new AssertionError(
                        "Expected within timeout=%s: %s\n%s".formatted(timeout, description, describeState()));
            }
            simulator.runFor(Duration.ofMillis(10));
        }
    }

    /** Runs until {@code future} completes, and returns its value or throws its failure. */
    public <T> T awaitResult(CompletableFuture<T> future, Duration timeout) {
        runUntil("a response", future::isDone, timeout);
        if (future.isCompletedExceptionally() && future.exceptionNow() instanceof TuvaluException failure) {
            throw failure;
        }
        return future.join();
    }

    private String describeState() {
        var printer = TextFormat.printer().emittingSingleLine(true);
        return nodes.stream()
                .filter(node ->
                        node.getRole() != Role.COORDINATOR && node.getProcess().isAlive())
                .map(node -> printer.printToString(node.getAdmin().getStatus()))
                .collect(Collectors.joining(
                        "\n",
                        "timeMillis=%d, placement: %s\n"
                                .formatted(
                                        simulator.getNanos() / 1_000_000,
                                        printer.printToString(getView().getPlacement().toBuilder()
                                                .clearMembers())),
                        ""));
    }
}
