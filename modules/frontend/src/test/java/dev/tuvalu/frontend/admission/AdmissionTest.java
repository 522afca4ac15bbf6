package dev.tuvalu.frontend.admission;

import static dev.tuvalu.frontend.ServerFixture.API_TOKEN;
import static dev.tuvalu.frontend.ServerFixture.BATCH;
import static dev.tuvalu.frontend.ServerFixture.TIMEOUT;
import static dev.tuvalu.frontend.ServerFixture.formatPostHead;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.BarrierRequest;
import dev.tuvalu.api.v1.IngestGrpc;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.client.EventBatchBuilder;
import dev.tuvalu.frontend.FakeNode;
import dev.tuvalu.frontend.RawGrpcSocket;
import dev.tuvalu.frontend.ServerFixture;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The memory that callers can hold, and whom they can displace. */
class AdmissionTest {
    private static final String SCORE_METHOD = "tuvalu.v1.Scoring/Score";
    private static final String SCORE_BODY = "{'user': 1, 'candidates': [{'clip': 2, 'author': 3, 'category': 4}]}";
    private static final int BUDGET_BYTES = 64 << 20;

    /** More than the budget holds of the smallest running requests. */
    private static final int FLOOD_COUNT = 4200;

    @TempDir
    Path directory;

    private final Closer connections = Closer.create();
    private ServerFixture fixture;

    @BeforeEach
    void startServer() {
        fixture = new ServerFixture(directory, Map.of("frontend.max_in_flight_size", BUDGET_BYTES));
    }

    @AfterEach
    void verifyReservationsAreReleased() throws IOException {
        try {
            connections.close();
            await().atMost(TIMEOUT).until(() -> fixture.getInFlightBytes() == 0);
        } finally {
            fixture.close();
        }
    }

    @Test
    void chargesTheRowsAndTheResponseOfARequest() {
        fixture.node.precondition = new CompletableFuture<>();
        var request = RowsRequest.newBuilder()
                .setFeature("user")
                .addAllIds(Collections.nCopies(50_000, 1L))
                .build();
        var calls =
                Stream.generate(() -> fixture.grpc.getRows(request)).limit(40).toList();
        await().atMost(TIMEOUT)
                .until(() -> fixture.node.requests.size()
                                + calls.stream()
                                        .filter(CompletableFuture::isDone)
                                        .count()
                        == calls.size());
        int admittedCount = fixture.node.requests.size();
        fixture.node.precondition.complete(null);

        // The rows take 34 bytes each, and the response 68.
        assertThat(admittedCount).isBetween(1, BUDGET_BYTES / (50_000 * (34 + 68)));
    }

    @Test
    void chargesAnUnfinishedGrpcUpload() throws IOException {
        var socket = connections.register(new RawGrpcSocket(fixture));
        socket.startCall(SCORE_METHOD, API_TOKEN);
        socket.sendPartialMessage(1 << 20, 400_000);

        await().atMost(TIMEOUT.dividedBy(4)).until(() -> fixture.getInFlightBytes() >= 400_000);
    }

    @Test
    void failsAGrpcUploadAtTheTransferTimeout() throws IOException {
        try (var strict = new ServerFixture(directory, Map.of("frontend.transfer_timeout", "100ms"));
                var socket = new RawGrpcSocket(strict)) {
            socket.startCall(SCORE_METHOD, API_TOKEN);
            socket.sendPartialMessage(1000, 500);

            socket.waitForFrame(RawGrpcSocket.RST_STREAM);
            await().atMost(TIMEOUT).until(() -> strict.getInFlightBytes() == 0);
        }
    }

    @Test
    void resetsAStreamThatIsRefusedOnItsHeaders() throws IOException {
        var socket = connections.register(new RawGrpcSocket(fixture));
        socket.startCall(SCORE_METHOD, "wrong");

        socket.waitForFrame(RawGrpcSocket.HEADERS);
        socket.waitForFrame(RawGrpcSocket.RST_STREAM);
        assertThat(fixture.node.requests).isEmpty();
    }

    @Test
    void endsALargeUploadToTheOpenHealthService() throws IOException {
        var socket = connections.register(new RawGrpcSocket(fixture));
        socket.startCall("grpc.health.v1.Health/Check", "none");
        socket.sendPartialMessage(30 << 20, 60_000);

        socket.waitForFrame(RawGrpcSocket.RST_STREAM);
        assertThat(fixture.getInFlightBytes()).isZero();
    }

    @Test
    void closesTheOldestConnectionsWithoutATokenAndKeepsAuthenticatedOnes() throws Exception {
        Socket authenticated = connections.register(fixture.openSocket(formatPostHead("/v1/barrier", 0, "")));
        await().atMost(TIMEOUT).until(() -> !fixture.node.requests.isEmpty());
        Socket oldest = connections.register(fixture.openSocket(""));
        for (int index = 0; index < FLOOD_COUNT; index++) {
            connections.register(fixture.openSocket(""));
        }

        assertThat(oldest.getInputStream().read()).isEqualTo(-1);
        authenticated
                .getOutputStream()
                .write(formatPostHead("/v1/drain", 0, "Connection: close\r\n").getBytes(UTF_8));
        assertThat(new String(authenticated.getInputStream().readAllBytes(), UTF_8))
                .contains("drained");
        assertThat(fixture.postJson("/v1/score", SCORE_BODY).statusCode()).isEqualTo(200);
    }

    @Test
    void scoresWhileThousandsOfHttpBodiesAreUnfinished() throws Exception {
        for (int index = 0; index < FLOOD_COUNT; index++) {
            connections.register(fixture.openSocket(formatPostHead("/v1/score", 100, "") + "{"));
        }
        await().atMost(TIMEOUT).until(() -> fixture.getInFlightBytes() >= FLOOD_COUNT * 4096L);

        assertThat(fixture.postJson("/v1/score", SCORE_BODY).statusCode()).isEqualTo(200);
    }

    @Test
    void scoresWhileThousandsOfGrpcMessagesAreUnfinished() throws Exception {
        for (int connection = 0; connection < FLOOD_COUNT / 100; connection++) {
            var socket = connections.register(new RawGrpcSocket(fixture));
            for (int stream = 0; stream < 100; stream++) {
                socket.startCall(SCORE_METHOD, API_TOKEN);
                socket.sendPartialMessage(100, 1);
            }
        }
        await().atMost(TIMEOUT).until(() -> fixture.getInFlightBytes() >= FLOOD_COUNT * 4096L);

        assertThat(fixture.postJson("/v1/score", SCORE_BODY).statusCode()).isEqualTo(200);
    }

    @Test
    void shedsTheBacklogOfAConnectionAndThenRecovers() {
        ManagedChannel channel = NettyChannelBuilder.forAddress("127.0.0.1", fixture.server.getPort())
                .usePlaintext()
                .build();
        connections.register(channel::shutdownNow);
        var headers = new Metadata();
        headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + API_TOKEN);
        var ingest = IngestGrpc.newBlockingStub(channel)
                .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
        var largeBatch = new EventBatchBuilder(List.of("user", "clip", "author", "category"));
        IntStream.range(0, 50_000).forEach(event -> largeBatch.addEvent("view", 1, event, 2, 3));
        var unfinishedCalls = Stream.generate(
                        () -> ingest.getChannel().newCall(IngestGrpc.getSendEventsMethod(), CallOptions.DEFAULT))
                .limit(16)
                .toList();
        for (ClientCall<SendEventsRequest, TokenResponse> call : unfinishedCalls) {
            call.start(new ClientCall.Listener<>() {}, new Metadata());
            // Flushes the headers.
            call.request(1);
        }

        await().atMost(TIMEOUT.dividedBy(3))
                .untilAsserted(() -> assertThatThrownBy(() -> ingest.createBarrier(BarrierRequest.getDefaultInstance()))
                        .hasMessageStartingWith("RESOURCE_EXHAUSTED: Too many requests are queued"));
        fixture.node.requests.clear();
        // Both messages exceed a window: that of a stream from before the shedding, and that of one admitted during it.
        unfinishedCalls.getFirst().sendMessage(largeBatch.build("earlier"));
        unfinishedCalls.getFirst().halfClose();
        await().atMost(TIMEOUT).until(() -> fixture.node.requests.size() == 1);
        assertThat(ingest.sendEvents(largeBatch.build("later")).getToken()).isEqualTo(FakeNode.TOKEN);
        await().during(Duration.ofMillis(1500))
                .atMost(TIMEOUT)
                .until(() ->
                        !ingest.sendEvents(largeBatch.build("last")).getToken().isEmpty());
    }

    @Test
    void evictsStalledBodiesForOneThatProgresses() throws Exception {
        int sizeBytes = 24 << 20;
        String request = formatPostHead("/v1/events", sizeBytes, "") + " ".repeat(sizeBytes - 1);
        Socket first = connections.register(fixture.openSocket(request));
        connections.register(fixture.openSocket(request));
        await().atMost(TIMEOUT).until(() -> fixture.getInFlightBytes() >= 2L * sizeBytes);

        await().atMost(TIMEOUT.dividedBy(3))
                .until(() -> fixture.postJson("/v1/events", BATCH + " ".repeat(sizeBytes))
                                .statusCode()
                        == 200);
        assertThat(new String(first.getInputStream().readNBytes(12), UTF_8)).isEqualTo("HTTP/1.1 429");
    }

    @Test
    void boundsTheRefusalRateOfACallerThatRetriesAtOnce() {
        fixture.node.precondition =
                CompletableFuture.failedFuture(new TuvaluException(ErrorCode.OVERLOADED, "backlog"));
        int refusalCount = 600;
        long startNanos = System.nanoTime();
        for (int attempt = 0; attempt < refusalCount; attempt++) {
            assertThat(fixture.grpc.createBarrier()).failsWithin(TIMEOUT);
        }

        // A burst of 500, then 50 per second, and one delayed refusal per second.
        assertThat((double) refusalCount).isLessThanOrEqualTo(501 + 52 * (System.nanoTime() - startNanos) / 1e9);
    }
}
