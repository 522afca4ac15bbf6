package dev.tuvalu.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.client.ClientSettings;
import dev.tuvalu.client.NodeClient;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.security.SecretFiles;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.Function;

/** A server with fake services on a free loopback port, with a client for each protocol. */
public final class ServerFixture implements AutoCloseable {
    public static final String API_TOKEN = "0123456789abcdef0123";
    public static final String EVENT = "{'user': 1, 'clip': 2, 'author': 3, 'category': 4, 'action': 'skip'}";
    public static final String BATCH = "{'batch_id': 'b', 'events': [" + EVENT + "]}";
    public static final Duration TIMEOUT = Duration.ofSeconds(60);

    public final FakeNode node = new FakeNode();
    public final PrometheusMeterRegistry metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    final HttpClient http = HttpClient.newHttpClient();
    final FrontendSettings settings;
    public final PublicServer server;
    public final NodeClient grpc;

    public ServerFixture(Path directory, Map<String, Object> overrides) {
        this(directory, overrides, node -> new NodeServices(node, node, node, node));
    }

    public ServerFixture(Path directory, Map<String, Object> overrides, Function<FakeNode, NodeServices> services) {
        Path tokenFile = directory.resolve("api-token");
        SecretFiles.writePrivateFile(tokenFile, API_TOKEN);
        Config config = ConfigFactory.parseMap(overrides)
                .withFallback(ConfigFactory.parseMap(
                        Map.of("security.api_token_file", tokenFile.toString(), "frontend.io_threads", 1)))
                .withFallback(ConfigFactory.defaultReference());
        settings = FrontendSettings.fromConfig(config, "127.0.0.1", 0);
        server = PublicServer.start(settings, Schema.fromConfig(config), metrics, services.apply(node));
        grpc = NodeClient.connect(
                getUrl(),
                ClientSettings.newBuilder(API_TOKEN)
                        .setReadTimeout(TIMEOUT)
                        .setIngestTimeout(TIMEOUT)
                        .build());
    }

    public String getUrl() {
        return "http://127.0.0.1:" + server.getPort();
    }

    public HttpRequest.Builder createRequest(String path) {
        return HttpRequest.newBuilder(URI.create(getUrl() + path)).timeout(TIMEOUT);
    }

    /** Builds an authorized POST request. Single quotes in the body stand for double quotes. */
    public HttpRequest.Builder createPost(String path, String body) {
        return createRequest(path)
                .header("Authorization", "Bearer " + API_TOKEN)
                .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
    }

    public HttpResponse<String> sendRequest(HttpRequest.Builder request) throws Exception {
        return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    public HttpResponse<String> postJson(String path, String body) throws Exception {
        return sendRequest(createPost(path, body));
    }

    public HttpResponse<String> getPath(String path) throws Exception {
        return sendRequest(createRequest(path).header("Authorization", "Bearer " + API_TOKEN));
    }

    /** Opens a raw connection and sends {@code text}. */
    public Socket openSocket(String text) throws IOException {
        var socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
        socket.setSoTimeout((int) TIMEOUT.toMillis());
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return socket;
    }

    public long getInFlightBytes() {
        return (long) metrics.get("tuvalu.api.in.flight").gauge().value();
    }

    public static String formatPostHead(String path, long contentLength, String extraHeaders) {
        return "POST %s HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n%s\r\n"
                .formatted(path, API_TOKEN, contentLength, extraHeaders);
    }

    public static JsonNode parseJson(String text) throws IOException {
        return new ObjectMapper().readTree(text);
    }

    public static void assertJson(HttpResponse<String> response, String expectedJson) throws IOException {
        assertThat(parseJson(response.body())).isEqualTo(parseJson(expectedJson.replace('\'', '"')));
        assertThat(response.statusCode()).isEqualTo(200);
    }

    public static void assertError(HttpResponse<String> response, int status, String code, String messagePrefix)
            throws IOException {
        JsonNode error = parseJson(response.body()).path("error");
        assertThat(error.path("message").asText()).startsWith(messagePrefix.replace('\'', '"'));
        assertThat(error.path("code").asText()).isEqualTo(code);
        assertThat(response.statusCode()).isEqualTo(status);
    }

    @Override
    public void close() {
        grpc.close();
        http.shutdownNow();
        server.close();
    }
}
