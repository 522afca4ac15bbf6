package dev.tuvalu.frontend.operation;

import static dev.tuvalu.frontend.ServerFixture.TIMEOUT;
import static dev.tuvalu.frontend.ServerFixture.formatPostHead;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.frontend.FakeNode;
import dev.tuvalu.frontend.NodeServices;
import dev.tuvalu.frontend.ServerFixture;
import dev.tuvalu.frontend.admission.Reservation;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenWaitsTest {
    private static final String PENDING_TOKEN = Token.of(0, 1_000_000).encode();
    private static final int MAX_WAITING_READS = 4096;

    /** Well below the longest wait, which would end the calls by itself. */
    private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(20);

    private final CompletableFuture<Boolean> pendingTokenReflected = new CompletableFuture<>();
    private final AtomicInteger waitingCount = new AtomicInteger();
    private final AtomicInteger readCount = new AtomicInteger();
    private ServerFixture fixture;

    @BeforeEach
    void startServer(@TempDir Path directory) {
        fixture = new ServerFixture(directory, Map.of(), node -> new NodeServices(node, null, null, this::readRows));
    }

    @AfterEach
    void stopServer() {
        fixture.close();
    }

    @Test
    void endsTheWaitOfAGrpcClientThatHasDisconnected() {
        var _ = fixture.grpc.getRows(createRequest(PENDING_TOKEN, 60_000));
        await().atMost(TIMEOUT).until(() -> readCount.get() > 0);

        fixture.grpc.close();

        await().atMost(RELEASE_TIMEOUT).until(() -> fixture.getInFlightBytes() == 0 && waitingCount.get() == 0);
    }

    @Test
    void endsTheWaitOfAnHttpClientThatHasDisconnected() throws IOException {
        try (Socket _ = fixture.openSocket(formatRequest(60_000))) {
            await().atMost(TIMEOUT).until(() -> readCount.get() > 0);
        }

        await().atMost(RELEASE_TIMEOUT).until(() -> fixture.getInFlightBytes() == 0 && waitingCount.get() == 0);
    }

    @Test
    void waitsTheWholeTimeForAHalfClosedClientAndRespondsIntact() throws IOException {
        long startNanos = System.nanoTime();
        try (Socket socket = fixture.openSocket(formatRequest(1500))) {
            socket.shutdownOutput();

            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 200 OK\r\n")
                    .contains("\"token_reflected\":false");
        }
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(1500));
    }

    @Test
    void servesOtherTokensDuringThousandsOfLongWaitsAndThenCompletesThose() {
        var calls = Stream.generate(() -> fixture.grpc.getRows(createRequest(PENDING_TOKEN, 60_000)))
                .limit(3000)
                .toList();
        await().atMost(RELEASE_TIMEOUT)
                .until(() -> readCount.get() >= calls.size() && waitingCount.get() <= MAX_WAITING_READS / 4);

        assertThat(fixture.grpc
                        .getRows(createRequest(FakeNode.TOKEN, 5000))
                        .join()
                        .getTokenReflected())
                .isTrue();
        pendingTokenReflected.complete(true);
        assertThat(calls)
                .allSatisfy(call -> assertThat(call.join().getTokenReflected()).isTrue());
    }

    @Test
    void respondsWithoutTheTokenInsteadOfRefusingWhenLongWaitsExceedTheirMemory() {
        int maxLongWaitCount = (64 << 20) / Reservation.MIN_BYTES;
        var calls = Stream.generate(() -> fixture.grpc.getRows(createRequest(PENDING_TOKEN, 60_000)))
                .limit(3000)
                .collect(Collectors.toCollection(ArrayList::new));
        await().atMost(RELEASE_TIMEOUT).until(() -> readCount.get() >= calls.size());
        while (calls.size() < maxLongWaitCount + 100) {
            calls.add(fixture.grpc.getRows(createRequest(PENDING_TOKEN, 60_000)));
        }

        await().atMost(RELEASE_TIMEOUT)
                .until(() -> calls.stream().filter(Future::isDone).count() >= 100);
        pendingTokenReflected.complete(true);

        assertThat(calls).extracting(call -> call.join().getTokenReflected()).contains(true, false);
    }

    /** Waits as a replica does: until the token is reflected or for max_wait_ms, whether or not the caller remains. */
    private CompletableFuture<RowsResponse> readRows(RowsRequest request) {
        readCount.incrementAndGet();
        waitingCount.incrementAndGet();
        CompletableFuture<Boolean> isReflected = request.getMinToken().equals(PENDING_TOKEN)
                ? pendingTokenReflected.copy().completeOnTimeout(false, request.getMaxWaitMs(), MILLISECONDS)
                : CompletableFuture.completedFuture(true);
        return isReflected.thenApply(reflected -> {
            waitingCount.decrementAndGet();
            return RowsResponse.newBuilder()
                    .addShards(0)
                    .addPresent(false)
                    .addBiases(0)
                    .setTokenReflected(reflected)
                    .build();
        });
    }

    private static RowsRequest createRequest(String token, int maxWaitMillis) {
        return RowsRequest.newBuilder()
                .setFeature("user")
                .addIds(1)
                .setMinToken(token)
                .setMaxWaitMs(maxWaitMillis)
                .build();
    }

    private static String formatRequest(int maxWaitMillis) {
        String body = "{\"feature\": \"user\", \"ids\": [1], \"min_token\": \"%s\", \"max_wait_ms\": %d}"
                .formatted(PENDING_TOKEN, maxWaitMillis);
        return formatPostHead("/v1/rows", body.length(), "") + body;
    }
}
