package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.Release;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.api.v1.ShardStatus;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.shard.proto.AwaitVersionRequest;
import dev.tuvalu.shard.proto.FollowRequest;
import dev.tuvalu.shard.proto.ReadStepsRequest;
import dev.tuvalu.testkit.SimulatedNetwork;
import dev.tuvalu.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** A ready cluster for a scripted test, with the steps and measurements that such tests share. */
final class Scenario {
    static final Duration TIMEOUT = ofSeconds(60);

    final SimulatedCluster cluster;
    final Simulator simulator;
    final SimulatedNetwork network;
    final Traffic traffic;
    final Requests requests;

    private Scenario(SimulatedCluster cluster) {
        this.cluster = cluster;
        simulator = cluster.getSimulator();
        network = simulator.getNetwork();
        traffic = new Traffic(cluster);
        requests = traffic.getRequests();
        awaitStableCluster();
    }

    static Scenario startIdle(ClusterSpec spec) {
        return startIdle(1, spec);
    }

    static Scenario startIdle(long seed, ClusterSpec spec) {
        return new Scenario(new SimulatedCluster(seed, spec));
    }

    /** Starts a cluster with traffic, whose nodes report {@code release}. */
    static Scenario startWithRelease(ClusterSpec spec, Release release) {
        var scenario = new Scenario(new SimulatedCluster(1, spec, release));
        scenario.traffic.start();
        return scenario;
    }

    static Scenario startWithTraffic(ClusterSpec spec) {
        var scenario = startIdle(spec);
        scenario.traffic.start();
        scenario.simulator.runFor(ofSeconds(1));
        return scenario;
    }

    /** Starts a cluster that steps at every tick, on a network with a round trip of 2 to 3 ms, with the production client. */
    static Scenario startBusy(ClusterSpec spec) {
        return startBusy(1, spec);
    }

    static Scenario startBusy(long seed, ClusterSpec spec) {
        var scenario = startIdle(seed, spec);
        scenario.network.setDelayRange(ofMillis(1), Duration.ofNanos(1_500_000));
        scenario.traffic.enableBatchRouting();
        scenario.traffic.repeatAction(ofMillis(3), () -> {
            var _ = scenario.traffic.sendBatch(scenario.requests.drawBatch(1).build());
        });
        scenario.simulator.runFor(ofSeconds(2));
        return scenario;
    }

    void awaitStableCluster() {
        new Convergence(cluster).awaitStableCluster();
    }

    void verifyConvergence() {
        new Convergence(cluster).verifyConvergence(traffic);
    }

    Token sendBatch(long... ids) {
        return cluster.awaitResult(traffic.sendBatch(requests.createBatch(ids).build()), TIMEOUT);
    }

    /** Sends the IDs of {@code [firstId, endId)} in one batch, and waits until a trainer reflects it. */
    void trainRange(long firstId, long endId) {
        Token token = sendBatch(LongStream.range(firstId, endId).toArray());
        cluster.runUntil("the batch is trained", () -> cluster.getHistory().isTrained(token), TIMEOUT);
    }

    ScoreResponse scoreCandidates(SimulatedNode replica, boolean allowStale) {
        ScoreRequest request =
                requests.drawScoreRequest().setAllowStale(allowStale).build();
        return cluster.awaitResult(cluster.getClient().scoreCandidates(replica, request), TIMEOUT);
    }

    /** Reads clips from every shard. */
    RowsResponse readEveryShard(SimulatedNode node, boolean allowStale) {
        RowsRequest request =
                requests.createFullRowsRequest("clip").setAllowStale(allowStale).build();
        return cluster.awaitResult(cluster.getClient().getRows(node, request), TIMEOUT);
    }

    RowsResponse readClip(SimulatedNode node, long id, Token minToken) {
        var request = RowsRequest.newBuilder()
                .setFeature("clip")
                .addIds(id)
                .setMinToken(minToken.encode())
                .setMaxWaitMs(5000)
                .build();
        return cluster.awaitResult(cluster.getClient().getRows(node, request), TIMEOUT);
    }

    /**
     * Sends a batch every 50 ms on average for {@code duration}, and returns the longest time from a batch's first
     * attempt until all {@code replicas} reflected it in every shard and in the dense network.
     */
    Duration measureMaxVisibility(List<SimulatedNode> replicas, Duration duration) {
        var delays = new ArrayList<CompletableFuture<Duration>>();
        long endNanos = simulator.getNanos() + duration.toNanos();
        while (simulator.getNanos() < endNanos) {
            delays.addAll(measureVisibilities(replicas));
            simulator.runFor(ofMillis(simulator.getRandom().nextInt(1, 100)));
        }
        return delays.stream()
                .map(delay -> cluster.awaitResult(delay, TIMEOUT))
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    /** Sends one batch, and returns for each replica the time until it reflects that batch. */
    List<CompletableFuture<Duration>> measureVisibilities(List<SimulatedNode> replicas) {
        long sentNanos = simulator.getNanos();
        CompletableFuture<Token> acknowledged =
                traffic.sendBatch(requests.drawBatch(2).build());
        return replicas.stream()
                .map(replica -> acknowledged
                        .thenCompose(token -> awaitVisibility(replica, token))
                        .thenApply(_ -> Duration.ofNanos(simulator.getNanos() - sentNanos)))
                .toList();
    }

    /** Scores on {@code getReplicas} every 20 ms on average until the traffic stops, and collects the failures. */
    List<Throwable> collectScoringFailures(Supplier<List<SimulatedNode>> getReplicas) {
        var failures = new ArrayList<Throwable>();
        traffic.repeatAction(ofMillis(20), () -> {
            for (SimulatedNode replica : getReplicas.get()) {
                var _ = cluster.getClient()
                        .scoreCandidates(replica, requests.drawScoreRequest().build())
                        .whenComplete((_, error) -> Optional.ofNullable(error).ifPresent(failures::add));
            }
        });
        return failures;
    }

    List<SimulatedNode> listReplicasExcept(SimulatedNode excluded) {
        return cluster.listNodes(Role.REPLICA).stream()
                .filter(replica -> !replica.equals(excluded))
                .toList();
    }

    /** Delays what the {@code sources} send to {@code target}; a zero delay removes the fault. */
    void delayMessages(List<SimulatedNode> sources, SimulatedNode target, Duration delay) {
        sources.forEach(source -> network.setExtraDelay(source.getProcess(), target.getProcess(), delay));
    }

    /** Cuts every link between {@code side} and the other nodes. */
    void splitNetwork(List<SimulatedNode> side) {
        for (SimulatedNode other : cluster.listNodes()) {
            side.forEach(node -> network.setPartitioned(node.getProcess(), other.getProcess(), !side.contains(other)));
        }
    }

    /** Drops the replica's requests for the steps of one shard, across its restarts. */
    void blockSteps(SimulatedNode replica, int shard) {
        network.dropRequests(
                replica.getProcess(),
                request -> (request instanceof FollowRequest follow && follow.getShard() == shard)
                        || (request instanceof AwaitVersionRequest poll
                                && poll.getWithSteps()
                                && poll.getShard() == shard)
                        || (request instanceof ReadStepsRequest read && read.getShard() == shard));
    }

    void crashNodes(Role role) {
        cluster.listNodes(role).forEach(node -> node.getProcess().crash());
    }

    void restartNodes(Role role) {
        cluster.listNodes(role).forEach(node -> node.getProcess().restart());
    }

    static long countRows(SimulatedNode node) {
        return node.getAdmin().getStatus().getShardsList().stream()
                .mapToLong(ShardStatus::getRowCount)
                .sum();
    }

    static void assertFailsWith(ErrorCode code, Runnable call) {
        assertThatThrownBy(call::run)
                .isInstanceOfSatisfying(
                        TuvaluException.class,
                        error -> assertThat(error.getCode()).isEqualTo(code));
    }

    CompletableFuture<?> awaitVisibility(SimulatedNode replica, Token token) {
        ScoreRequest request = requests.createFullScoreRequest()
                .setMinToken(token.encode())
                .setMaxWaitMs(500)
                .build();
        return cluster.getClient()
                .scoreCandidates(replica, request)
                .thenCompose(response -> response.getTokenReflected()
                        ? completedFuture(true)
                        : awaitVisibility(replica, token).thenApply(_ -> true));
    }
}
