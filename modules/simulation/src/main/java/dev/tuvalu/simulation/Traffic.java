package dev.tuvalu.simulation;

import dev.tuvalu.api.EventOutcomes;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SendOperationRequest;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.client.TuvaluClient;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.testkit.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The load of an application: batches that are retried until acknowledged, barriers, and reads with random options. */
public final class Traffic {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
    private static final double LATE_DUPLICATE_PROBABILITY = 0.1;
    private static final long MAX_DUPLICATE_DELAY_MILLIS = 10_000;
    private static final int ID_COUNT = 48;

    /** Large enough for most rows to become dormant between two of their events. */
    private static final int ID_COUNT_WITH_DISKS = 600;

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final RandomGenerator random;
    private final SimulatedClient client;
    private final Requests requests;
    private @Nullable TuvaluClient batchClient;
    private Token latestToken = Token.EMPTY;
    private long nextNewId = 1L << 32;
    private long sentEventCount;
    private long acknowledgedEventCount;
    private long completedReadCount;
    private long operationCount;
    private int pendingCallCount;
    private boolean stopped;

    public Traffic(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.simulator = cluster.getSimulator();
        this.random = simulator.getRandom();
        this.client = cluster.getClient();
        int idCount = SimulatedDisk.isEnabled(cluster.getHistory().getConfig()) ? ID_COUNT_WITH_DISKS : ID_COUNT;
        this.requests = new Requests(cluster.getHistory().getSchema(), idCount, random);
    }

    /** Starts about 15 batches, 50 reads and 2 barriers per second, each to a random node. */
    public void start() {
        repeatAction(Duration.ofMillis(65), () -> {
            var _ = sendBatch(requests.drawBatch(random.nextInt(1, 6))
                    .setPreviousToken(random.nextBoolean() ? latestToken.encode() : "")
                    .build());
        });
        repeatAction(Duration.ofMillis(20), this::sendRead);
        repeatAction(Duration.ofMillis(500), () -> {
            var _ = client.createBarrier(cluster.drawNode(Role.INGEST));
        });
    }

    /** Starts about 600 new rows per second, in batches of which the largest exceed a small shard's row capacity. */
    public void startNewIds() {
        repeatAction(Duration.ofMillis(300), () -> {
            long firstId = nextNewId;
            nextNewId += random.nextInt(1, random.nextInt(16) == 0 ? 800 : 40);
            var _ = sendBatch(
                    requests.createBatch(LongStream.range(firstId, nextNewId).toArray())
                            .build());
        });
    }

    /** Starts about 10 batches and 10 scores per second through the production client, once it has connected. */
    public void startRoutingClient() {
        var connection = SimulatedClientRuntime.connectClient(
                cluster, cluster.getNode("replica-0").getZone());
        client.onCompletion(
                connection,
                () -> repeatAction(Duration.ofMillis(100), () -> {
                    SendEventsRequest request = requests.drawBatch(random.nextInt(1, random.nextInt(8) == 0 ? 40 : 3))
                            .build();
                    sentEventCount += EventOutcomes.countEvents(request);
                    sendThroughClient(connection.resultNow(), request, new CompletableFuture<>());
                    var _ = connection
                            .resultNow()
                            .scoreCandidates(requests.drawScoreRequest().build());
                }));
    }

    /** Runs {@code action} at random intervals until {@link #stop}. */
    public void repeatAction(Duration meanInterval, Runnable action) {
        simulator.schedule(Duration.ofNanos(random.nextLong(2 * meanInterval.toNanos())), () -> {
            if (!stopped) {
                action.run();
                repeatAction(meanInterval, action);
            }
        });
    }

    /** Stops creating requests. Retries continue. */
    public void stop() {
        stopped = true;
    }

    /** Sends a batch through random ingest nodes until one acknowledges it, and sometimes once more afterwards. */
    public CompletableFuture<Token> sendBatch(SendEventsRequest request) {
        sentEventCount += EventOutcomes.countEvents(request);
        if (batchClient != null) {
            var acknowledged = new CompletableFuture<Token>();
            sendThroughClient(batchClient, request, acknowledged);
            return acknowledged;
        }
        return repeatCall(
                node -> client.sendEvents(node, request),
                () -> acknowledgedEventCount += EventOutcomes.countEvents(request));
    }

    /** The same for a deletion. */
    public CompletableFuture<Token> deleteRows(String feature, List<Long> ids) {
        var request = DeleteRowsRequest.newBuilder()
                .setBatchId("deletion-" + operationCount++)
                .setFeature(feature)
                .addAllIds(ids)
                .build();
        return repeatCall(node -> client.deleteRows(node, request), () -> {});
    }

    /** The same for any row operation. */
    public CompletableFuture<Token> sendOperation(RowOperation operation) {
        var request = SendOperationRequest.newBuilder()
                .setBatchId("operation-" + operationCount++)
                .setOperation(operation)
                .build();
        return repeatCall(node -> client.sendOperation(node, request), () -> {});
    }

    /** The same for an update of sources. */
    public CompletableFuture<Token> updateSources(UpdateSourcesRequest request) {
        return repeatCall(node -> client.updateSources(node, request), () -> {});
    }

    /** Makes {@link #sendBatch} use the production client, which routes to partition leaders, instead of round-robin. */
    public void enableBatchRouting() {
        batchClient = cluster.awaitResult(SimulatedClientRuntime.connectClient(cluster), Duration.ofSeconds(1));
    }

    public boolean hasPendingCalls() {
        return pendingCallCount > 0;
    }

    private CompletableFuture<Token> repeatCall(
            Function<SimulatedNode, CompletableFuture<Token>> call, Runnable onAcknowledgement) {
        var acknowledged = new CompletableFuture<Token>();
        pendingCallCount++;
        sendUntilAcknowledged(call, acknowledged, random.nextInt(Integer.MAX_VALUE / 2));
        client.onCompletion(acknowledged, () -> {
            pendingCallCount--;
            onAcknowledgement.run();
            latestToken = acknowledged.resultNow();
            if (random.nextDouble() < LATE_DUPLICATE_PROBABILITY) {
                simulator.schedule(Duration.ofMillis(random.nextLong(MAX_DUPLICATE_DELAY_MILLIS)), () -> {
                    var _ = call.apply(cluster.drawNode(Role.INGEST));
                });
            }
        });
        return acknowledged;
    }

    public Requests getRequests() {
        return requests;
    }

    public long getSentEventCount() {
        return sentEventCount;
    }

    public long getAcknowledgedEventCount() {
        return acknowledgedEventCount;
    }

    public long getCompletedReadCount() {
        return completedReadCount;
    }

    private void sendUntilAcknowledged(
            Function<SimulatedNode, CompletableFuture<Token>> call,
            CompletableFuture<Token> acknowledged,
            int attempt) {
        if (!acknowledged.isDone()) {
            List<SimulatedNode> nodes = cluster.listNodes(Role.INGEST);
            var _ = call.apply(nodes.get(attempt % nodes.size())).thenAccept(acknowledged::complete);
            simulator.schedule(RETRY_INTERVAL, () -> sendUntilAcknowledged(call, acknowledged, attempt + 1));
        }
    }

    private void sendThroughClient(
            TuvaluClient routingClient, SendEventsRequest request, CompletableFuture<Token> acknowledged) {
        var response = routingClient.sendEvents(request);
        client.onCompletion(response, () -> {
            if (response.isCompletedExceptionally()) {
                var _ = SimulatedClient.requireRetryable(response.exceptionNow());
                sendThroughClient(routingClient, request, acknowledged);
            } else {
                acknowledgedEventCount += EventOutcomes.countEvents(request);
                acknowledged.complete(Token.parse(response.resultNow().getToken(), "token"));
            }
        });
    }

    private void sendRead() {
        String minToken = random.nextBoolean() ? latestToken.encode() : "";
        int maxWaitMillis = random.nextInt(random.nextInt(8) == 0 ? 3000 : 60);
        boolean allowStale = random.nextInt(4) == 0;
        CompletableFuture<?> response = random.nextBoolean()
                ? client.scoreCandidates(
                        cluster.drawNode(Role.REPLICA),
                        requests.drawScoreRequest()
                                .setMinToken(minToken)
                                .setMaxWaitMs(maxWaitMillis)
                                .setAllowStale(allowStale)
                                .build())
                : client.getRows(
                        cluster.drawNode(random.nextInt(4) == 0 ? Role.TRAINER : Role.REPLICA),
                        requests.drawRowsRequest()
                                .setMinToken(minToken)
                                .setMaxWaitMs(maxWaitMillis)
                                .setAllowStale(allowStale)
                                .build());
        var _ = response.thenRun(() -> completedReadCount++);
    }
}
