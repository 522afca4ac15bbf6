package dev.tuvalu.frontend;

import static dev.tuvalu.frontend.ServerFixture.TIMEOUT;
import static dev.tuvalu.frontend.ServerFixture.formatPostHead;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tuvalu.api.v1.DigestRequest;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AbandonedRequestTest {
    private static final String METRICS_REQUEST = "GET /metrics HTTP/1.1\r\nConnection: close\r\n\r\n";

    @AutoClose
    private ServerFixture fixture;

    @BeforeEach
    void startServer(@TempDir Path directory) {
        fixture = new ServerFixture(directory, Map.of());
    }

    @Test
    void queuedMetricsRequestsShareOneScrape() throws Exception {
        var scrapeCount = new AtomicInteger();
        var scrapeGate = new CompletableFuture<Integer>();
        Gauge.builder("test.scrapes", () -> scrapeCount.incrementAndGet() + scrapeGate.join())
                .register(fixture.metrics);
        try (Socket first = fixture.openSocket(METRICS_REQUEST)) {
            await().atMost(TIMEOUT).until(() -> scrapeCount.get() == 1);
            for (int index = 0; index < 50; index++) {
                fixture.openSocket(METRICS_REQUEST).close();
            }
            try (Socket second = fixture.openSocket(METRICS_REQUEST);
                    Socket third = fixture.openSocket(METRICS_REQUEST)) {
                // The only I/O thread accepts this connection after the earlier ones, and so has read their requests.
                assertThat(fixture.getPath("/healthz").statusCode()).isEqualTo(200);
                assertThat(fixture.getPath("/healthz").statusCode()).isEqualTo(200);
                scrapeGate.complete(0);

                assertThat(readResponse(first)).contains("test_scrapes 1.0");
                assertThat(readResponse(second)).contains("test_scrapes 2.0");
                assertThat(readResponse(third)).contains("test_scrapes 2.0");
            }
        } finally {
            scrapeGate.complete(0);
        }
        assertThat(fixture.getPath("/metrics").body()).contains("test_scrapes 3.0");
    }

    @Test
    void endsTheDigestOfAnHttpClientThatHasDisconnected() throws IOException {
        fixture.node.precondition = new CompletableFuture<>();
        String body = "{\"shard\": 0, \"start_version\": 9}";
        try (Socket _ = fixture.openSocket(formatPostHead("/v1/digest", body.length(), "") + body)) {
            await().atMost(TIMEOUT).until(() -> !fixture.node.requests.isEmpty());
        }

        waitUntilDigestFails();
    }

    @Test
    void endsTheDigestOfAGrpcClientThatHasDisconnected() {
        fixture.node.precondition = new CompletableFuture<>();
        var _ = fixture.grpc.getDigest(DigestRequest.getDefaultInstance());
        await().atMost(TIMEOUT).until(() -> !fixture.node.requests.isEmpty());

        fixture.grpc.close();

        waitUntilDigestFails();
    }

    /** A call releases its reservation before its failure is counted. */
    private void waitUntilDigestFails() {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(fixture.metrics
                                .get("tuvalu.api.errors")
                                .tags("operation", "digest", "code", "UNAVAILABLE")
                                .counter()
                                .count())
                        .isEqualTo(1));
    }

    private static String readResponse(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
}
