package dev.tuvalu.frontend.http;

import static dev.tuvalu.frontend.ServerFixture.BATCH;
import static dev.tuvalu.frontend.ServerFixture.TIMEOUT;
import static dev.tuvalu.frontend.ServerFixture.assertError;
import static dev.tuvalu.frontend.ServerFixture.formatPostHead;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tuvalu.api.Limits;
import dev.tuvalu.frontend.FakeNode;
import dev.tuvalu.frontend.ServerFixture;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.StdIo;
import org.junitpioneer.jupiter.StdOut;

class HttpConnectionTest {
    private static final String CLOSE_HEADER = "Connection: close\r\n";
    private static final String BARRIER_REQUEST = formatPostHead("/v1/barrier", 2, "") + "{}";

    @TempDir
    Path directory;

    private ServerFixture fixture;

    @BeforeEach
    void startServer() {
        fixture = new ServerFixture(directory, Map.of("frontend.max_in_flight_size", "64M"));
    }

    @AfterEach
    void verifyReservationsAreReleased() {
        try {
            await().atMost(TIMEOUT).until(() -> fixture.getInFlightBytes() == 0);
        } finally {
            fixture.close();
        }
    }

    @Test
    void refusesDeclaredOversizeBeforeTheBodyIsSent() throws Exception {
        try (Socket socket = fixture.openSocket(formatPostHead("/v1/events", 1L << 40, ""))) {
            assertThat(readLine(socket)).startsWith("HTTP/1.1 413");
        }
    }

    @Test
    void deliversRefusalToClientThatSendsTheWholeBodyFirst() throws Exception {
        int sizeBytes = Limits.MAX_REQUEST_BYTES + 1;
        try (Socket socket = fixture.openSocket(formatPostHead("/v1/events", sizeBytes, CLOSE_HEADER))) {
            socket.getOutputStream().write(new byte[sizeBytes]);
            assertThat(readUntilClosed(socket)).startsWith("HTTP/1.1 413").contains("TOO_LARGE");
        }
    }

    @Test
    void refusesOversizeChunkedBody() throws Exception {
        var body = HttpRequest.BodyPublishers.ofInputStream(
                () -> new ByteArrayInputStream(new byte[Limits.MAX_REQUEST_BYTES + 1]));
        assertError(fixture.sendRequest(fixture.createPost("/v1/events", "").POST(body)), 413, "TOO_LARGE", "request:");
    }

    @Test
    void sendsContinueOnlyForAdmittedRequest() throws Exception {
        String expectHeader = "Expect: 100-continue\r\n";
        try (Socket admitted = fixture.openSocket(formatPostHead("/v1/events", 10, expectHeader));
                Socket refused = fixture.openSocket(formatPostHead("/unknown", 10, expectHeader))) {
            assertThat(readLine(admitted)).startsWith("HTTP/1.1 100");
            assertThat(readLine(refused)).startsWith("HTTP/1.1 404");
        }
    }

    @Test
    void respondsToPipelinedRequestsInOrder() throws Exception {
        fixture.node.precondition = new CompletableFuture<>();
        String healthRequests = "GET /healthz HTTP/1.1\r\n\r\n".repeat(100);
        try (Socket socket =
                fixture.openSocket(BARRIER_REQUEST + healthRequests + formatPostHead("/v1/drain", 0, CLOSE_HEADER))) {
            waitForRequestCount(1);
            fixture.node.precondition.complete(null);
            assertThat(readUntilClosed(socket).lines().filter(line -> line.startsWith("{")))
                    .hasSize(102)
                    .startsWith("{\"token\":\"" + FakeNode.TOKEN + "\"}")
                    .endsWith("{\"drained\":true}");
        }
    }

    @Test
    void respondsToEveryCompleteRequestOfAHalfClosedConnection() throws Exception {
        fixture.node.precondition = new CompletableFuture<>();
        try (Socket socket = fixture.openSocket(BARRIER_REQUEST.repeat(2) + formatPostHead("/v1/barrier", 2, ""))) {
            socket.shutdownOutput();
            waitForRequestCount(1);
            // Gives the server a round of its event loop in which to see the end of the input.
            fixture.getPath("/v1/status");
            fixture.node.precondition.complete(null);
            assertThat(readUntilClosed(socket).lines().filter(line -> line.equals("HTTP/1.1 200 OK")))
                    .hasSize(2);
        }
    }

    @Test
    @StdIo
    void logsNoWarningForAClientThatEndsItsOutputBeforeTheResponse(StdOut log) throws Exception {
        fixture.node.precondition = new CompletableFuture<>();
        try (Socket socket = fixture.openSocket(BARRIER_REQUEST)) {
            waitForRequestCount(1);
            socket.shutdownOutput();
            // The server sends the first byte of its DisconnectProbe once it has seen the end of the input.
            assertThat(socket.getInputStream().read()).isEqualTo('H');
            fixture.node.precondition.complete(null);
            assertThat(readUntilClosed(socket)).startsWith("TTP/1.1 200");
        }
        // Netty reports a failure in a task after the close, which the only I/O thread runs before this request.
        assertThat(fixture.getPath("/healthz").statusCode()).isEqualTo(200);

        assertThat(log.capturedString()).doesNotContain("WARN");
    }

    @Test
    void closesAfterHttp10Request() throws Exception {
        try (Socket socket = fixture.openSocket("GET /healthz HTTP/1.0\r\n\r\n")) {
            assertThat(readUntilClosed(socket)).startsWith("HTTP/1.1 200");
        }
    }

    @Test
    void refusesMalformedRequestWithJsonError() throws Exception {
        try (Socket socket = fixture.openSocket("POST /v1/events HTTP/1.1\r\nContent-Length: many\r\n\r\n")) {
            assertThat(readUntilClosed(socket)).startsWith("HTTP/1.1 400").contains("INVALID_ARGUMENT");
        }
    }

    @Test
    void servesOtherClientsWhileLargeBodiesStall() throws Exception {
        String head = formatPostHead("/v1/events", Limits.MAX_REQUEST_BYTES, "") + "{";
        try (Socket _ = fixture.openSocket(head);
                Socket _ = fixture.openSocket(head);
                Socket _ = fixture.openSocket(head)) {
            await().atMost(TIMEOUT).until(() -> fixture.getInFlightBytes() > 0);
            assertThat(fixture.postJson("/v1/events", BATCH).statusCode()).isEqualTo(200);
        }
    }

    @Test
    void disconnectsClientWhoseBodyExceedsTheTransferTimeout() throws Exception {
        try (var strict = new ServerFixture(directory, Map.of("frontend.transfer_timeout", "100ms"));
                Socket socket = strict.openSocket(formatPostHead("/v1/events", 10, "") + "{")) {
            assertThat(readUntilClosed(socket)).isEmpty();
            await().atMost(TIMEOUT).until(() -> strict.getInFlightBytes() == 0);
        }
    }

    @Test
    void refusesRequestsBeyondTheBudgetUntilTheServiceResponds() throws Exception {
        fixture.node.precondition = new CompletableFuture<>();
        String largeBatch = BATCH.replace('\'', '"') + " ".repeat(24 << 20);
        String request = formatPostHead("/v1/events", largeBatch.length(), "") + largeBatch;
        try (Socket _ = fixture.openSocket(request);
                Socket _ = fixture.openSocket(request)) {
            waitForRequestCount(2);
        }
        assertError(fixture.postJson("/v1/events", largeBatch), 429, "OVERLOADED", "");
        assertThat(fixture.getPath("/v1/status").statusCode()).isEqualTo(200);
        fixture.node.precondition.complete(null);
        await().atMost(TIMEOUT).until(() -> fixture.getInFlightBytes() == 0);
        assertThat(fixture.postJson("/v1/events", largeBatch).statusCode()).isEqualTo(200);
    }

    private void waitForRequestCount(int count) {
        await().atMost(TIMEOUT).until(() -> fixture.node.requests.size() == count);
    }

    private static String readLine(Socket socket) throws IOException {
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
    }

    private static String readUntilClosed(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
}
