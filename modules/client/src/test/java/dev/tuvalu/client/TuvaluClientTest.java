package dev.tuvalu.client;

import static dev.tuvalu.client.FakeCluster.TIMEOUT;
import static dev.tuvalu.client.FakeCluster.createSettings;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.RoutingHash;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.client.FakeCluster.Node;
import io.grpc.Status;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.SetSystemProperty;

class TuvaluClientTest {
    private static final ScoreRequest SCORE_REQUEST = ScoreRequest.getDefaultInstance();
    private static final SendEventsRequest BATCH = createBatch("b");

    private final FakeCluster cluster = new FakeCluster();
    private final Node firstIngest = cluster.addNode("ingest-0", "ingest");
    private final Node secondIngest = cluster.addNode("ingest-1", "ingest");
    private final Node firstReplica = cluster.addNode("replica-0", "replica");
    private final Node secondReplica = cluster.addNode("replica-1", "replica");

    enum Fault {
        KILLED,
        PAUSED,
        UNAVAILABLE;

        void injectInto(Node node) {
            switch (this) {
                case KILLED -> node.killServer();
                case PAUSED -> node.pauseServer();
                case UNAVAILABLE -> node.errorCode = ErrorCode.UNAVAILABLE;
            }
        }
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void fetchesAnAddedActionFromARunningIngestNode() {
        try (var client = cluster.connectClient(createSettings())) {
            firstIngest.killServer();
            cluster.actions = List.of("view", "buy");

            assertThat(client.fetchTopology().join().getActionLabelsMap()).containsKey("buy");
        }
    }

    @Test
    void refusesAWriteWithAnUnpairedSurrogate() {
        try (var client = cluster.connectClient(createSettings())) {
            assertThat(client.sendEvents(createBatch("phone/" + Character.MIN_HIGH_SURROGATE)))
                    .failsWithin(TIMEOUT)
                    .withThrowableThat()
                    .withMessageContaining("unpaired surrogate");
        }
    }

    @Test
    void doesNotRepeatAWriteAfterASuspensionBeyondTheRetryHorizon() {
        var wallClockMillis = new AtomicLong();
        firstIngest.errorCode = ErrorCode.UNAVAILABLE;
        secondIngest.errorCode = ErrorCode.UNAVAILABLE;
        try (var client = cluster.connectClientWithWallClock(wallClockMillis)) {
            var call = client.sendEvents(BATCH);

            wallClockMillis.set(FakeCluster.RETRY_HORIZON.toMillis() + 1);

            assertThat(call).failsWithin(TIMEOUT).withThrowableThat().withMessageContaining("ingest.retry_horizon");
            firstIngest.errorCode = null;
            secondIngest.errorCode = null;
            assertThat(client.sendEvents(BATCH))
                    .failsWithin(TIMEOUT)
                    .withThrowableThat()
                    .havingCause()
                    .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_ARGUMENT);
            assertThat(client.sendEvents(createBatch("new"))).succeedsWithin(TIMEOUT);
        }
    }

    @Test
    void doesNotRepeatAWriteBeyondTheHorizonIfAnUnknownOutcomePrecededItsPermanentError() {
        var wallClockMillis = new AtomicLong();
        setIngestErrors(ErrorCode.UNAVAILABLE);
        try (var client = cluster.connectClientWithWallClock(wallClockMillis)) {
            var call = client.sendEvents(BATCH, new CallListener() {
                @Override
                public void recordFailedAttempt(ErrorCode code) {
                    setIngestErrors(ErrorCode.PERMISSION_DENIED);
                }
            });
            assertThat(call).failsWithin(TIMEOUT);

            wallClockMillis.set(FakeCluster.RETRY_HORIZON.toMillis() + 1);

            assertRepetitionIsRefused(client);
        }
    }

    @Test
    void doesNotRepeatAWriteBeyondTheHorizonAfterASuccessfulRetry() {
        var wallClockMillis = new AtomicLong();
        setIngestErrors(ErrorCode.INTERNAL);
        try (var client = cluster.connectClientWithWallClock(wallClockMillis)) {
            assertThat(client.sendEvents(BATCH)).failsWithin(TIMEOUT);
            setIngestErrors(null);
            assertThat(client.sendEvents(BATCH)).succeedsWithin(TIMEOUT);

            wallClockMillis.set(FakeCluster.RETRY_HORIZON.toMillis() + 1);

            assertRepetitionIsRefused(client);
        }
    }

    @Test
    void doesNotRepeatAWriteBeyondTheShortestHorizonSinceItsFirstAttempt() {
        var wallClockMillis = new AtomicLong();
        setIngestErrors(ErrorCode.INTERNAL);
        try (var client = cluster.connectClientWithWallClock(wallClockMillis)) {
            assertThat(client.sendEvents(BATCH)).failsWithin(TIMEOUT);

            for (var horizon : List.of(FakeCluster.RETRY_HORIZON.dividedBy(2), FakeCluster.RETRY_HORIZON)) {
                cluster.retryHorizon = horizon;
                await().atMost(TIMEOUT).until(() -> client.getTopology().getRetryHorizonMs() == horizon.toMillis());
            }
            wallClockMillis.set(FakeCluster.RETRY_HORIZON.toMillis() / 2 + 1);

            assertRepetitionIsRefused(client);
        }
    }

    private void assertRepetitionIsRefused(TuvaluClient client) {
        setIngestErrors(null);
        assertThat(client.sendEvents(BATCH))
                .failsWithin(TIMEOUT)
                .withThrowableThat()
                .withMessageContaining("ingest.retry_horizon");
    }

    private void setIngestErrors(ErrorCode code) {
        firstIngest.errorCode = code;
        secondIngest.errorCode = code;
    }

    @Test
    void givesEachAttemptADeadlineByTheClustersClock() {
        cluster.unixMillis = Duration.ofDays(1000).toMillis();
        long horizonMillis = FakeCluster.RETRY_HORIZON.toMillis();
        try (var client = cluster.connectClientWithWallClock(new AtomicLong(1000))) {
            client.sendEvents(BATCH).join();
            client.sendEvents(createBatch("early").toBuilder()
                            .setDeadlineUnixMs(1000 + horizonMillis / 10)
                            .build())
                    .join();

            assertThat(cluster.nodes.stream().flatMap(node -> node.batches.stream()))
                    .isNotEmpty()
                    .allSatisfy(batch -> assertThat(batch.getDeadlineUnixMs() - cluster.unixMillis)
                            .isCloseTo(
                                    horizonMillis / (batch.getBatchId().equals("early") ? 10 : 2),
                                    within(TIMEOUT.toMillis())));
            assertThat(client.sendEvents(
                            BATCH.toBuilder().setDeadlineUnixMs(999).build()))
                    .failsWithin(TIMEOUT)
                    .withThrowableThat()
                    .withMessageContaining("deadline_unix_ms");
        }
    }

    @Test
    void reachesAHostNameWithAnUnderscoreExceptOverTls() {
        firstReplica.host = "replica_0";
        try (var plain = NodeClient.connect(
                        firstReplica.getUrl(), createSettings().build());
                var secure = NodeClient.connect(
                        "https://replica_0:7481", createSettings().build())) {
            assertThat(plain.getStatus()).succeedsWithin(TIMEOUT);
            assertThat(secure.getStatus())
                    .failsWithin(TIMEOUT)
                    .withThrowableThat()
                    .withMessageContaining("TLS cannot verify");
        }
    }

    @Test
    void ignoresANodeWhoseUrlIsUnusable() {
        firstReplica.host = "replica 0";
        try (var client = TuvaluClient.connect(
                List.of(firstIngest.getUrl()), createSettings().build())) {
            assertThat(client.scoreCandidates(SCORE_REQUEST).join().getReplica())
                    .isEqualTo("replica-1");
        }
    }

    @Test
    void readsFromAScorerAndOnlyWithoutOneFromHolders() {
        Node scorer = cluster.addNode("scorer-0", "replica");
        try (var client = cluster.connectClient(createSettings().setMinHedgeDelay(FakeCluster.TIMEOUT))) {
            for (int call = 0; call < 20; call++) {
                assertThat(client.scoreCandidates(SCORE_REQUEST).join().getReplica())
                        .isEqualTo("scorer-0");
            }

            scorer.killServer();

            assertThat(client.scoreCandidates(SCORE_REQUEST).join().getReplica())
                    .startsWith("replica");
        }
    }

    @Test
    void routesEachBatchToThePartitionLeader() {
        cluster.partitionLeaders = List.of("ingest-0", "ingest-1");
        try (var client = cluster.connectClient(createSettings())) {
            // A slow start can make the client suspect a leader and route around it for a moment.
            await().atMost(TIMEOUT).untilAsserted(() -> {
                for (int index = 0; index < 30; index++) {
                    SendEventsRequest batch = createBatch(UUID.randomUUID().toString());
                    client.sendEvents(batch).join();
                    Node leader = cluster.nodes.get(RoutingHash.compute(batch).selectPartition(2));
                    assertThat(leader.batches).contains(batch);
                }
            });
        }
    }

    @ParameterizedTest
    @EnumSource
    void resendsTheSameBatchThroughAnotherNodeWhenTheLeaderFails(Fault fault) {
        cluster.partitionLeaders = List.of("ingest-0");
        try (var client = cluster.connectClient(createSettings())) {
            fault.injectInto(firstIngest);
            assertThat(client.sendEvents(BATCH)).succeedsWithin(TIMEOUT.dividedBy(2));
            assertThat(secondIngest.batches).containsOnly(BATCH);
        }
    }

    @ParameterizedTest
    @EnumSource
    void scoresOnAnotherReplicaWhenOneFails(Fault fault) {
        try (var client = cluster.connectClient(createSettings())) {
            fault.injectInto(firstReplica);
            for (int index = 0; index < 30; index++) {
                assertThat(scoreOnce(client)).isEqualTo("replica-1");
            }
        }
    }

    @Test
    void returnsToRestartedReplica() {
        try (var client = cluster.connectClient(createSettings())) {
            firstReplica.killServer();
            for (int index = 0; index < 30; index++) {
                scoreOnce(client);
            }
            firstReplica.restartServer();
            await().atMost(TIMEOUT).until(() -> scoreOnce(client).equals("replica-0"));
        }
    }

    /** The property extends gRPC's cache from 30 s, so that a pause of this JVM cannot let the address expire. */
    @Test
    @SetSystemProperty(key = "networkaddress.cache.ttl", value = "3600")
    void returnsToAReplicaThatRestartsWithAnotherAddress() {
        firstReplica.host = "moving-replica.test";
        TestHostResolver.ADDRESSES_BY_HOST.put(firstReplica.host, firstReplica.bindAddress);
        try (var client =
                NodeClient.connect(firstReplica.getUrl(), createSettings().build())) {
            assertThat(client.getStatus()).succeedsWithin(TIMEOUT);

            firstReplica.killServer();
            firstReplica.bindAddress = InetAddress.ofLiteral("127.0.0.2");
            firstReplica.restartServer();
            TestHostResolver.ADDRESSES_BY_HOST.put(firstReplica.host, firstReplica.bindAddress);

            // The timeout is below the 30 s of the JVM's DNS cache.
            await().atMost(Duration.ofSeconds(20))
                    .untilAsserted(() -> assertThat(client.getStatus()).succeedsWithin(TIMEOUT));
        }
    }

    /** The old address of a pod drops packets, so the attempt to connect to it does not fail. */
    @Test
    void leavesAnOldAddressThatDoesNotRespond() throws IOException {
        firstReplica.host = "silent-replica.test";
        var oldAddress = InetAddress.ofLiteral("127.0.0.3");
        TestHostResolver.ADDRESSES_BY_HOST.put(firstReplica.host, oldAddress);
        ClientSettings settings =
                createSettings().setReadTimeout(Duration.ofMillis(500)).build();
        try (var _ = new ServerSocket(URI.create(firstReplica.getUrl()).getPort(), 8, oldAddress);
                var client = NodeClient.connect(firstReplica.getUrl(), settings)) {
            assertFailure(client.getStatus(), ErrorCode.UNAVAILABLE);

            TestHostResolver.ADDRESSES_BY_HOST.put(firstReplica.host, firstReplica.bindAddress);

            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(client.getStatus()).succeedsWithin(TIMEOUT));
        }
    }

    @Test
    void discoversNewReplicaAndAvoidsDrainingAndSlowOnes() {
        cluster.addNode("slow-replica", "replica").slow = true;
        firstReplica.draining = true;
        secondReplica.draining = true;
        try (var client = cluster.connectClient(createSettings().setMinHedgeDelay(TIMEOUT))) {
            assertThat(client.scoreCandidates(SCORE_REQUEST)).succeedsWithin(TIMEOUT);
            cluster.addNode("replica-2", "replica");
            await().atMost(TIMEOUT).untilAsserted(() -> {
                var replicas = new HashSet<String>();
                for (int index = 0; index < 30; index++) {
                    replicas.add(scoreOnce(client));
                }
                assertThat(replicas).containsExactly("replica-2");
            });
        }
    }

    @Test
    void retriesOverloadUntilItEnds() {
        firstIngest.errorCode = ErrorCode.OVERLOADED;
        secondIngest.errorCode = ErrorCode.OVERLOADED;
        try (var client = cluster.connectClient(createSettings())) {
            var call = client.sendEvents(BATCH);
            await().atMost(TIMEOUT).until(() -> firstIngest.batches.size() + secondIngest.batches.size() >= 3);
            firstIngest.errorCode = null;
            assertThat(call).succeedsWithin(TIMEOUT);
        }
    }

    @Test
    void stopsRetryingRefusedReadsWhenBudgetIsUsed() {
        firstReplica.errorCode = ErrorCode.OVERLOADED;
        secondReplica.errorCode = ErrorCode.OVERLOADED;
        int callCount = 500;
        try (var client = cluster.connectClientWithFrozenClock()) {
            Stream.generate(() -> client.scoreCandidates(SCORE_REQUEST))
                    .limit(callCount)
                    .toList()
                    .forEach(call -> assertFailure(call, ErrorCode.OVERLOADED));
            assertThat(firstReplica.scoreCount.get() + secondReplica.scoreCount.get())
                    .isLessThanOrEqualTo(callCount + callCount / 10 + CallPolicy.MAX_RETRY_BURST);
        }
    }

    @Test
    void limitsRetriesOfRefusedBatchesAndSendsThemAllAfterTheOverload() {
        firstIngest.errorCode = ErrorCode.OVERLOADED;
        secondIngest.errorCode = ErrorCode.OVERLOADED;
        int callCount = 2000;
        var failureCount = new AtomicInteger();
        var listener = new CallListener() {
            @Override
            public void recordFailedAttempt(ErrorCode code) {
                failureCount.incrementAndGet();
            }
        };
        long startNanos = System.nanoTime();
        try (var client = cluster.connectClient(createSettings())) {
            var calls = Stream.generate(() -> client.sendEvents(BATCH, listener))
                    .limit(callCount)
                    .toList();
            await().atMost(TIMEOUT).pollDelay(Duration.ofSeconds(1)).until(() -> failureCount.get() >= callCount);
            assertThat(failureCount.get())
                    .isLessThanOrEqualTo(callCount
                            + CallPolicy.MAX_RETRY_BURST
                            + (int) (CallPolicy.MIN_RETRIES_PER_SECOND * (System.nanoTime() - startNanos) / 1e9));

            firstIngest.errorCode = null;
            secondIngest.errorCode = null;
            assertThat(calls).allSatisfy(call -> assertThat(call).succeedsWithin(TIMEOUT));
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"INTERNAL", "UNKNOWN"})
    void retriesStatusThatNoNodeSent(Status.Code code) {
        cluster.partitionLeaders = List.of("ingest-0");
        firstIngest.transportStatus = code.toStatus();
        try (var client = cluster.connectClient(createSettings())) {
            assertThat(client.sendEvents(BATCH)).succeedsWithin(TIMEOUT);
        }
    }

    @Test
    void doesNotRetryInvalidRequest() {
        firstReplica.errorCode = ErrorCode.INVALID_ARGUMENT;
        secondReplica.errorCode = ErrorCode.INVALID_ARGUMENT;
        try (var client = cluster.connectClient(createSettings().setMinHedgeDelay(TIMEOUT))) {
            assertFailure(client.scoreCandidates(SCORE_REQUEST), ErrorCode.INVALID_ARGUMENT);
            assertThat(firstReplica.scoreCount.get() + secondReplica.scoreCount.get())
                    .isEqualTo(1);
        }
    }

    @Test
    void failsWithUnavailableAtTheTimeout() {
        try (var client = cluster.connectClient(createSettings().setIngestTimeout(Duration.ofMillis(100)))) {
            firstIngest.pauseServer();
            secondIngest.pauseServer();
            assertFailure(client.sendEvents(BATCH), ErrorCode.UNAVAILABLE);
        }
    }

    @Test
    void boundsBatchesInFlightWithoutBlockingReads() {
        try (var client = cluster.connectClient(createSettings().setMaxInFlightBytes(1))) {
            firstIngest.pauseServer();
            secondIngest.pauseServer();
            var admitted = client.sendEvents(BATCH);
            assertFailure(client.sendEvents(BATCH), ErrorCode.OVERLOADED);
            assertThat(client.scoreCandidates(SCORE_REQUEST)).succeedsWithin(TIMEOUT);
            firstIngest.resumeServer();
            secondIngest.resumeServer();
            assertThat(admitted.thenCompose(_ -> client.sendEvents(BATCH))).succeedsWithin(TIMEOUT);
        }
    }

    @Test
    void failsCallsInFlightAndLaterCallsOnClose() {
        var client = cluster.connectClient(createSettings());
        firstIngest.pauseServer();
        secondIngest.pauseServer();
        var call = client.sendEvents(BATCH);
        client.close();
        assertFailure(call, ErrorCode.UNAVAILABLE);
        assertFailure(client.sendEvents(BATCH), ErrorCode.UNAVAILABLE);
    }

    @Test
    void reportsWrongApiTokenOnConnect() {
        cluster.nodes.forEach(node -> node.errorCode = ErrorCode.UNAUTHENTICATED);
        assertThatThrownBy(() -> cluster.connectClient(createSettings()))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
    }

    private static String scoreOnce(TuvaluClient client) {
        return client.scoreCandidates(SCORE_REQUEST).join().getReplica();
    }

    private static SendEventsRequest createBatch(String batchId) {
        return new EventBatchBuilder(FakeCluster.FEATURES)
                .addEvent("view", 1, 2)
                .build(batchId);
    }

    private static void assertFailure(CompletableFuture<?> call, ErrorCode expectedCode) {
        assertThat(call)
                .failsWithin(TIMEOUT)
                .withThrowableThat()
                .havingCause()
                .hasFieldOrPropertyWithValue("code", expectedCode);
    }
}
