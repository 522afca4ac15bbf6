package dev.tuvalu.client;

import com.google.common.reflect.Reflection;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.GrpcErrors;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.AdminGrpc;
import dev.tuvalu.api.v1.IngestGrpc;
import dev.tuvalu.api.v1.ScoreBatchRequest;
import dev.tuvalu.api.v1.ScoreBatchResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.api.v1.ScoringGrpc;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.StatusRequest;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.api.v1.TopologyRequest;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** gRPC servers on loopback that share a topology, and that a test can pause, kill or make fail. */
final class FakeCluster implements AutoCloseable {
    static final List<String> FEATURES = List.of("user", "clip");
    static final Duration TIMEOUT = Duration.ofSeconds(60);
    static final Duration RETRY_HORIZON = Duration.ofHours(1);

    final List<Node> nodes = new CopyOnWriteArrayList<>();
    volatile List<String> partitionLeaders = List.of();

    volatile Duration retryHorizon = RETRY_HORIZON;
    volatile long unixMillis;
    /** Batches with one of these are refused, whatever the topology lists. */
    volatile List<String> removedActions = List.of();

    volatile List<String> actions = List.of("view");

    Node addNode(String name, String role) {
        var node = new Node(name, role);
        node.startServer(0);
        nodes.add(node);
        return node;
    }

    static ClientSettings.Builder createSettings() {
        return ClientSettings.newBuilder("token").setReadTimeout(TIMEOUT).setIngestTimeout(TIMEOUT);
    }

    TuvaluClient connectClient(ClientSettings.Builder settings) {
        return TuvaluClient.connect(nodes.stream().map(Node::getUrl).toList(), settings.build());
    }

    /** Connects a client whose clock does not advance, so that time refills no retry budget. Its timers still run. */
    TuvaluClient connectClientWithFrozenClock() {
        long nowNanos = System.nanoTime();
        return connectClientWithClock("getNanos", () -> nowNanos);
    }

    /** Connects a client whose wall clock is {@code wallClockMillis}, and whose monotonic clock runs normally. */
    TuvaluClient connectClientWithWallClock(AtomicLong wallClockMillis) {
        return connectClientWithClock("getWallClockMillis", wallClockMillis::get);
    }

    private TuvaluClient connectClientWithClock(String methodName, LongSupplier clock) {
        ClientSettings settings = createSettings().build();
        var runtime = new GrpcRuntime(settings);
        ClientRuntime proxy = Reflection.newProxy(
                ClientRuntime.class,
                (_, method, arguments) ->
                        method.getName().equals(methodName) ? clock.getAsLong() : method.invoke(runtime, arguments));
        return TuvaluClient.connectAsync(nodes.stream().map(Node::getUrl).toList(), settings, proxy)
                .join();
    }

    @Override
    public void close() {
        nodes.forEach(Node::killServer);
    }

    private Topology createTopology() {
        var topology = Topology.newBuilder()
                .addAllPartitionLeaders(partitionLeaders)
                .setRetryHorizonMs(retryHorizon.toMillis())
                .setUnixMs(unixMillis)
                .setMaxEvents(Limits.MAX_EVENTS);
        actions.forEach(action -> topology.putActionLabels(action, true));
        FEATURES.forEach(feature -> topology.addFeaturesBuilder().setName(feature));
        topology.addFeaturesBuilder().setName("device").setOptional(true).setStringIds(true);
        nodes.forEach(node -> topology.addNodesBuilder()
                .setName(node.name)
                .setRole(node.role)
                .setUrl(node.getUrl())
                .setReady(true)
                .setSlow(node.slow)
                .setDraining(node.draining)
                .setScorer(node.name.startsWith("scorer")));
        return topology.build();
    }

    final class Node implements IngestGrpc.AsyncService, ScoringGrpc.AsyncService, AdminGrpc.AsyncService {
        final List<SendEventsRequest> batches = new CopyOnWriteArrayList<>();
        final AtomicInteger scoreCount = new AtomicInteger();
        /** When set, batches and score requests fail with this code. */
        volatile ErrorCode errorCode;

        /** When set, batches fail with this status and no trailer, as on a closed connection. */
        volatile Status transportStatus;

        volatile boolean draining;
        volatile boolean slow;
        volatile String host = "127.0.0.1";
        volatile InetAddress bindAddress = InetAddress.getLoopbackAddress();

        private final String name;
        private final String role;
        private volatile CompletableFuture<Void> resumed = CompletableFuture.completedFuture(null);
        private Server server;
        private int port;

        private Node(String name, String role) {
            this.name = name;
            this.role = role;
        }

        String getUrl() {
            return "http://" + host + ":" + port;
        }

        void pauseServer() {
            resumed = new CompletableFuture<>();
        }

        void resumeServer() {
            resumed.complete(null);
        }

        void killServer() {
            try {
                server.shutdownNow().awaitTermination();
            } catch (InterruptedException error) {
                throw new IllegalStateException(error);
            }
        }

        void restartServer() {
            startServer(port);
        }

        @Override
        public void sendEvents(SendEventsRequest request, StreamObserver<TokenResponse> observer) {
            if (transportStatus != null) {
                observer.onError(transportStatus.asException());
                return;
            }
            if (request.getActionNamesList().stream().anyMatch(removedActions::contains)) {
                sendResponse(observer, TokenResponse.getDefaultInstance(), ErrorCode.INVALID_ARGUMENT);
                return;
            }
            batches.add(request);
            String token = Token.of(0, batches.size()).encode();
            sendResponse(observer, TokenResponse.newBuilder().setToken(token).build(), errorCode);
        }

        @Override
        public void score(ScoreRequest request, StreamObserver<ScoreResponse> observer) {
            scoreCount.incrementAndGet();
            sendResponse(observer, ScoreResponse.newBuilder().setReplica(name).build(), errorCode);
        }

        @Override
        public void scoreBatch(ScoreBatchRequest request, StreamObserver<ScoreBatchResponse> observer) {
            scoreCount.addAndGet(request.getRequestsCount());
            var response = ScoreBatchResponse.newBuilder();
            request.getRequestsList()
                    .forEach(_ ->
                            response.addResultsBuilder().getResponseBuilder().setReplica(name));
            sendResponse(observer, response.build(), errorCode);
        }

        @Override
        public void getStatus(StatusRequest request, StreamObserver<StatusResponse> observer) {
            sendResponse(observer, StatusResponse.newBuilder().setReady(true).build(), null);
        }

        @Override
        public void getTopology(TopologyRequest request, StreamObserver<Topology> observer) {
            sendResponse(observer, createTopology(), errorCode == ErrorCode.UNAUTHENTICATED ? errorCode : null);
        }

        private <R> void sendResponse(StreamObserver<R> observer, R response, ErrorCode code) {
            var _ = resumed.thenRun(() -> {
                if (code == null) {
                    observer.onNext(response);
                    observer.onCompleted();
                } else {
                    var error = new TuvaluException(code, name);
                    observer.onError(GrpcErrors.toStatus(error).asException(GrpcErrors.createTrailers(error)));
                }
            });
        }

        private void startServer(int requestedPort) {
            try {
                server = NettyServerBuilder.forAddress(new InetSocketAddress(bindAddress, requestedPort))
                        .addService(IngestGrpc.bindService(this))
                        .addService(ScoringGrpc.bindService(this))
                        .addService(AdminGrpc.bindService(this))
                        .build()
                        .start();
                port = server.getPort();
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
        }
    }
}
