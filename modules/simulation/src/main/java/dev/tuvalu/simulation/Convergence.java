package dev.tuvalu.simulation;

import static com.google.common.base.Verify.verify;

import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.DigestRequest;
import dev.tuvalu.api.v1.DigestResponse;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.ShardAssignment;
import dev.tuvalu.simulation.history.EventHistory;
import dev.tuvalu.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The liveness checks of a cluster whose faults have ended. Nodes that have crashed are ignored. */
public final class Convergence {
    /** Includes the expiry of two probations and of the replica grace. */
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    private static final Duration STABLE_PERIOD = Duration.ofSeconds(4);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(190);
    private static final Duration MAX_LAG = Duration.ofMillis(1500);
    private static final int DIGEST_LEAD_VERSIONS = 2;

    private static final Logger LOGGER = LoggerFactory.getLogger(Convergence.class);

    private final SimulatedCluster cluster;
    private final Schema schema;
    private final Duration stabilityTimeout;

    public Convergence(SimulatedCluster cluster) {
        this(cluster, TIMEOUT);
    }

    Convergence(SimulatedCluster cluster, Duration stabilityTimeout) {
        this.stabilityTimeout = stabilityTimeout;
        this.cluster = cluster;
        this.schema = cluster.getHistory().getSchema();
    }

    /** Runs until, for a whole period under one placement, every live node is a ready member with current copies, and no standby is absent. */
    public void awaitStableCluster() {
        Simulator simulator = cluster.getSimulator();
        var version = new AtomicLong();
        var stableSinceNanos = new AtomicLong(simulator.getNanos());
        cluster.runUntil(
                "every node is ready and current under a stable placement",
                () -> {
                    simulator.runFor(CHECK_INTERVAL);
                    ClusterView view = cluster.getView();
                    long latestVersion = view.getPlacement().getVersion();
                    if (version.getAndSet(latestVersion) != latestVersion
                            || view.getPlacement().getShardsList().stream()
                                    .flatMap(shard -> shard.getStandbysList().stream())
                                    .anyMatch(standby -> view.findMember(standby) == null)
                            || !streamLiveNodes()
                                    .allMatch(node -> node.isReady()
                                            && node.isCurrent(MAX_LAG)
                                            && view.findMember(node.getName()) != null)) {
                        stableSinceNanos.set(simulator.getNanos());
                        LOGGER.debug(
                                "Unstable at placement version {}: {}",
                                latestVersion,
                                streamLiveNodes()
                                        .filter(node -> !node.isReady() || !node.isCurrent(MAX_LAG))
                                        .toList());
                    }
                    return simulator.getNanos() - stableSinceNanos.get() > STABLE_PERIOD.toNanos();
                },
                stabilityTimeout);
    }

    /** Stops the traffic, and verifies that every event has been trained once and that all copies are equal. */
    public void verifyConvergence(Traffic traffic) {
        traffic.stop();
        cluster.runUntil(
                "every batch is acknowledged",
                () -> traffic.getAcknowledgedEventCount() == traffic.getSentEventCount() && !traffic.hasPendingCalls(),
                TIMEOUT);
        EventHistory events = cluster.getHistory().getEvents();
        Token acknowledged = events.getAcknowledgedBefore(Long.MAX_VALUE);
        cluster.runUntil(
                "every batch is trained",
                () -> cluster.getHistory().isTrained(acknowledged.merge(events.getSourceToken())),
                TIMEOUT);
        long trainedEventCount = cluster.getHistory().getTrainedEventCount() - events.getSourceEventCount();
        verify(
                trainedEventCount == traffic.getSentEventCount(),
                "trainedEventCount=%s; expected %s",
                trainedEventCount,
                traffic.getSentEventCount());
        awaitStableCluster();
        verifyTableMemory();
        verifyRows(traffic.getRequests(), acknowledged);
        cluster.runUntil("digests under one placement", this::tryVerifyDigests, TIMEOUT);
    }

    private void verifyTableMemory() {
        long maxBytes = cluster.getHistory().getMaxTableBytes();
        streamLiveNodes()
                .filter(node -> maxBytes > 0 && node.getRole() != Role.COORDINATOR)
                .forEach(node -> {
                    long tableBytes = node.getAdmin().getStatus().getTableBytes();
                    verify(
                            tableBytes <= maxBytes,
                            "%s has tableBytes=%s; expected at most %s",
                            node,
                            tableBytes,
                            maxBytes);
                });
    }

    /** The invariants compare the values. */
    private void verifyRows(Requests requests, Token token) {
        for (Schema.Feature feature : schema.features()) {
            RowsRequest request = requests.createFullRowsRequest(feature.name())
                    .setMinToken(cluster.encodeToken(token))
                    .build();
            var responses = new LinkedHashMap<String, CompletableFuture<RowsResponse>>();
            streamLiveNodes()
                    .filter(node -> node.getRole() == Role.TRAINER || node.getRole() == Role.REPLICA)
                    .forEach(node ->
                            responses.put(node.getName(), cluster.getClient().getRows(node, request)));
            cluster.runUntil(
                    "every read", () -> responses.values().stream().allMatch(CompletableFuture::isDone), TIMEOUT);
            responses.forEach((node, future) -> {
                RowsResponse response = cluster.awaitResult(future, TIMEOUT);
                verify(response.getTokenReflected() && !response.getStale(), "%s is behind token=%s", node, token);
            });
        }
    }

    /** Returns false when the end of a probation or of a grace period has moved copies meanwhile. */
    private boolean tryVerifyDigests() {
        ClusterView view = cluster.getView();
        var digestsByShard = new ArrayList<List<CompletableFuture<DigestResponse>>>();
        for (int shard = 0; shard <= schema.getDenseShard(); shard++) {
            ShardAssignment assignment = view.getShard(shard);
            var request = DigestRequest.newBuilder()
                    .setShard(shard)
                    .setStartVersion(cluster.getHistory().getShard(shard).getHead() + DIGEST_LEAD_VERSIONS)
                    .build();
            List<String> nodes = Stream.of(
                            List.of(assignment.getOwner()), assignment.getStandbysList(), assignment.getReplicasList())
                    .flatMap(List::stream)
                    .toList();
            digestsByShard.add(requestDigests(nodes.stream().filter(node -> !view.isScorer(node)), request));
            if (assignment.getReplicasList().stream().anyMatch(view::isScorer)) {
                int activeRowLimit = view.getPlacement().getActiveRowLimit();
                digestsByShard.add(requestDigests(
                        nodes.stream(),
                        request.toBuilder().setActiveRowLimit(activeRowLimit).build()));
            }
        }
        cluster.runUntil(
                "every digest",
                () -> digestsByShard.stream().flatMap(List::stream).allMatch(CompletableFuture::isDone),
                TIMEOUT);
        if (!view.getPlacement().equals(cluster.getView().getPlacement())) {
            awaitStableCluster();
            return false;
        }
        for (List<CompletableFuture<DigestResponse>> digests : digestsByShard) {
            DigestResponse expected = digests.getFirst().join();
            for (CompletableFuture<DigestResponse> future : digests) {
                DigestResponse digest = future.join();
                verify(
                        digest.equals(
                                digest.hasOptimizerDigest()
                                        ? expected
                                        : expected.toBuilder()
                                                .clearOptimizerDigest()
                                                .build()),
                        "A copy has digest=%s; its owner has %s",
                        digest,
                        expected);
            }
        }
        return true;
    }

    private List<CompletableFuture<DigestResponse>> requestDigests(Stream<String> nodes, DigestRequest request) {
        return nodes.map(node -> cluster.getNode(node).getAdmin().getDigest(request))
                .toList();
    }

    private Stream<SimulatedNode> streamLiveNodes() {
        return cluster.listNodes().stream().filter(node -> node.getProcess().isAlive());
    }
}
