package dev.tuvalu.frontend.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.io.Closer;
import com.google.common.reflect.Reflection;
import dev.tuvalu.core.security.SecretFiles;
import dev.tuvalu.core.security.SecuritySettings;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MonitoringServerTest {
    private static final String TOKEN = "a-token-of-sufficient-length";

    private final AtomicReference<String> unreadyReason = new AtomicReference<>("The node is starting");
    private final PrometheusMeterRegistry metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final List<Runnable> periodicTasks = new CopyOnWriteArrayList<>();

    @TempDir
    Path directory;

    @Test
    void nodeIsLiveBeforeItIsReady() throws Exception {
        try (MonitoringServer server = startServer("127.0.0.1")) {
            assertThat(sendRequest(server, "/healthz", "").statusCode()).isEqualTo(200);
            HttpResponse<String> unready = sendRequest(server, "/readyz", "");
            assertThat(unready.statusCode()).isEqualTo(503);
            assertThat(unready.body()).contains("UNAVAILABLE", "The node is starting");

            unreadyReason.set("");

            assertThat(sendRequest(server, "/readyz", "").statusCode()).isEqualTo(200);
            assertThat(sendRequest(server, "/v1/status", "").statusCode()).isEqualTo(404);
        }
    }

    @Test
    void loopbackListenerServesMetricsWithoutAToken() throws Exception {
        metrics.counter("calls").increment();
        try (MonitoringServer server = startServer("127.0.0.1")) {
            assertThat(sendRequest(server, "/metrics", "").body()).contains("calls_total 1");
        }
    }

    @Test
    void otherListenerServesMetricsOnlyWithATokenOfItsFile() throws Exception {
        try (MonitoringServer server = startServer("0.0.0.0")) {
            assertThat(sendRequest(server, "/metrics", TOKEN).body()).contains("no valid security.api_token_file");

            SecretFiles.writePrivateFile(directory.resolve("api-token"), TOKEN);

            assertThat(sendRequest(server, "/metrics", "").statusCode()).isEqualTo(401);
            assertThat(sendRequest(server, "/metrics", "another-token").statusCode())
                    .isEqualTo(401);
            assertThat(sendRequest(server, "/metrics", TOKEN).statusCode()).isEqualTo(200);
        }
    }

    @Test
    void firstScrapeAfterTheRemovalOfTheTokenFileIsRefused() throws Exception {
        Path tokenFile = directory.resolve("api-token");
        SecretFiles.writePrivateFile(tokenFile, TOKEN);
        try (MonitoringServer server = startServer("0.0.0.0")) {
            assertThat(sendRequest(server, "/metrics", TOKEN).statusCode()).isEqualTo(200);

            Files.delete(tokenFile);
            periodicTasks.forEach(Runnable::run);
            periodicTasks.forEach(Runnable::run);

            assertThat(sendRequest(server, "/metrics", TOKEN).statusCode()).isEqualTo(401);
        }
    }

    /** The server closes an idle connection after 30 s, so the count is far above its limit of 256. */
    @Test
    void idleConnectionsDoNotFailTheLivenessProbe() throws Exception {
        try (MonitoringServer server = startServer("127.0.0.1");
                Closer idleSockets = Closer.create()) {
            for (int idleCount = 1; idleCount <= 2_000; idleCount++) {
                idleSockets.register(new Socket(InetAddress.getLoopbackAddress(), server.getPort()));

                assertThatCode(() -> probeLiveness(server))
                        .as("the probe beside %d idle connections", idleCount)
                        .doesNotThrowAnyException();
            }
        }
    }

    /** The server has seen the end of the first connection's input once it has closed the second. */
    @Test
    void respondsAfterAHalfCloseAndClosesAConnectionWithoutARequest() throws Exception {
        var canRespond = new CompletableFuture<Void>();
        try (var listener = new MonitoringListener(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), Optional.empty(), _ -> {
                            canRespond.join();
                            return new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
                        });
                var requester = new Socket(InetAddress.getLoopbackAddress(), listener.getPort())) {
            requester.getOutputStream().write("GET /healthz HTTP/1.0\r\n\r\n".getBytes(UTF_8));
            requester.shutdownOutput();
            try (var emptySocket = new Socket(InetAddress.getLoopbackAddress(), listener.getPort())) {
                emptySocket.shutdownOutput();
                assertThat(emptySocket.getInputStream().read()).isEqualTo(-1);
            }

            canRespond.complete(null);

            assertThat(new String(requester.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 200");
        }
    }

    private static void probeLiveness(MonitoringServer server) throws IOException {
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
            socket.getOutputStream().write("GET /healthz HTTP/1.0\r\n\r\n".getBytes(UTF_8));
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 200");
        }
    }

    private MonitoringServer startServer(String host) throws IOException {
        var security =
                new SecuritySettings(Optional.empty(), Optional.of(directory.resolve("api-token")), Optional.empty());
        ScheduledExecutorService timer = Reflection.newProxy(ScheduledExecutorService.class, (_, method, arguments) -> {
            if (method.getName().equals("scheduleWithFixedDelay")) {
                periodicTasks.add((Runnable) arguments[0]);
            }
            return null;
        });
        return MonitoringServer.start(new InetSocketAddress(host, 0), security, metrics, unreadyReason::get, timer);
    }

    private static HttpResponse<String> sendRequest(MonitoringServer server, String path, String token)
            throws Exception {
        var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.getPort() + path));
        if (!token.isEmpty()) {
            request.header("Authorization", "Bearer " + token);
        }
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(request.build(), BodyHandlers.ofString());
        }
    }
}
