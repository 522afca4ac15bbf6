package dev.tuvalu.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.cluster.TokenIssuer;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.PartitionAssignment;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.testkit.SimulatedProcess;
import dev.tuvalu.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Simulated ingest nodes and a client process. The test acts as the controller. */
public final class IngestCluster {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    /** One ingest process, with the objects of its latest start. */
    public static final class Node {
        public final StorageGate gate = new StorageGate();
        public SimulatedProcess process;
        Cluster cluster;
        public IngestNode ingest;

        private void start(SimulatedProcess startedProcess) {
            process = startedProcess;
            cluster = new Cluster(process.getContext().transport());
            cluster.setTokenIssuer(TokenIssuer.create(
                    "test",
                    /* hasUntaggedTokens= */ true,
                    process.getContext().schema().partitionCount()));
            ingest = new IngestNode(process.getContext(), cluster, gate.wrapStorage(process.getStorage()));
            ingest.start();
        }

        public double getCount(String counterName, String... tags) {
            return process.getContext().metrics().counter(counterName, tags).count();
        }
    }

    public final Simulator simulator;
    public final SimulatedProcess client;
    public final List<Node> nodes = new ArrayList<>();
    private final Placement.Builder placement = Placement.newBuilder();

    /** Starts the nodes, and waits until partition p is led by node p modulo {@code nodeCount}. */
    public IngestCluster(long seed, int nodeCount, String overrides) {
        this(seed, nodeCount, overrides, ClusterVersions.MAX_VERSION);
    }

    public IngestCluster(long seed, int nodeCount, String overrides, int clusterVersion) {
        placement.setVersions(ClusterVersions.createState(clusterVersion));
        Config config = ConfigFactory.parseString(overrides).withFallback(ConfigFactory.defaultReference());
        simulator = new Simulator(seed);
        client = simulator.startProcess("client", config, 1, _ -> {});
        for (int index = 0; index < nodeCount; index++) {
            var node = new Node();
            String name = "ingest-" + index;
            simulator.startProcess(name, config, 2, node::start);
            nodes.add(node);
            placement.addMembers(
                    Member.newBuilder().setName(name).setAddress(name).setRole(Role.INGEST));
        }
        for (int partition = 0; partition < getPartitionCount(); partition++) {
            placement.addPartitions(PartitionAssignment.getDefaultInstance());
            assignLeader(partition, nodes.get(partition % nodeCount));
        }
        publishPlacement();
        awaitReadiness();
    }

    int getPartitionCount() {
        return client.getContext().schema().partitionCount();
    }

    Node getLeader(int partition) {
        String name = placement.getPartitions(partition).getLeader();
        return nodes.stream()
                .filter(node -> node.process.getName().equals(name))
                .findFirst()
                .orElseThrow();
    }

    /** Changes the placement without telling any node. */
    public void assignLeader(int partition, Node node) {
        placement.setVersion(placement.getVersion() + 1);
        placement
                .getPartitionsBuilder(partition)
                .setLeader(node.process.getName())
                .setEpoch(placement.getVersion());
    }

    public void publishPlacement() {
        nodes.forEach(this::deliverPlacement);
    }

    public void deliverPlacement(Node node) {
        if (node.process.isAlive()) {
            Cluster cluster = node.cluster;
            var view = new ClusterView(placement.build());
            node.process.getContext().controlLoop().execute(() -> {
                if (view.getPlacement().getVersion()
                        > cluster.getView().getPlacement().getVersion()) {
                    cluster.updateView(view);
                }
            });
        }
    }

    /** Crashes the leader of partition 0, and waits until {@code successor} leads it. */
    public void failOver(Node successor) {
        getLeader(0).process.crash();
        if (!successor.process.isAlive()) {
            successor.process.restart();
        }
        assignLeader(0, successor);
        publishPlacement();
        awaitLeadership(successor);
    }

    public void awaitLeadership(Node node) {
        simulator.runUntil(
                () -> node.ingest.isReady() && !node.ingest.listPartitions().isEmpty(), TIMEOUT);
    }

    void awaitReadiness() {
        simulator.runUntil(() -> nodes.stream().allMatch(node -> node.ingest.isReady()), TIMEOUT);
    }

    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
            Node node, RpcMethod<Q, R> method, Q request, Duration timeout) {
        return client.getContext().transport().call(node.process.getName(), method, request, timeout);
    }

    public Token sendBatch(Node node, SendEventsRequest batch) {
        return awaitToken(node.ingest.sendEvents(batch));
    }

    public Token awaitToken(CompletableFuture<TokenResponse> response) {
        return Token.parse(awaitValue(response).getToken(), "token");
    }

    public <T> T awaitValue(CompletableFuture<T> future) {
        simulator.runUntil(future::isDone, TIMEOUT);
        return future.join();
    }

    public TuvaluException awaitFailure(CompletableFuture<?> future) {
        simulator.runUntil(future::isDone, TIMEOUT);
        assertThat(future).isCompletedExceptionally();
        return (TuvaluException) EventLoop.unwrapFailure(future.exceptionNow());
    }

    public void runForMillis(long millis) {
        simulator.runFor(Duration.ofMillis(millis));
    }
}
