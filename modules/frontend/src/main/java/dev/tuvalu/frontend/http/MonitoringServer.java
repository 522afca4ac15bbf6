package dev.tuvalu.frontend.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import com.typesafe.config.ConfigException;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.security.SecuritySettings;
import dev.tuvalu.core.security.TlsSettings;
import dev.tuvalu.core.security.TokenScope;
import dev.tuvalu.frontend.admission.AccessControl;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code /healthz}, {@code /readyz} and {@code /metrics} on a node without a public listener, with the same responses and
 * access rules as that. It uses the JDK's server, which adds neither gRPC's threads nor its classes to those nodes.
 */
public final class MonitoringServer implements AutoCloseable {
    private static final String JSON_CONTENT_TYPE = "application/json";

    static {
        // The JDK's server otherwise lets idle and slow clients hold any number of connections.
        System.setProperty("jdk.httpserver.maxConnections", "256");
        System.setProperty("sun.net.httpserver.maxReqTime", "10");
        System.setProperty("sun.net.httpserver.maxRspTime", "30");
    }

    private record Response(int status, String contentType, String body) {}

    private final HttpServer server;
    private final SecuritySettings security;
    private final PrometheusMeterRegistry metrics;
    private final Supplier<String> unreadyReason;
    private final ScheduledExecutorService timer;
    private @Nullable AccessControl access;

    private MonitoringServer(
            HttpServer server,
            SecuritySettings security,
            PrometheusMeterRegistry metrics,
            Supplier<String> unreadyReason,
            ScheduledExecutorService timer) {
        this.server = server;
        this.security = security;
        this.metrics = metrics;
        this.unreadyReason = unreadyReason;
        this.timer = timer;
    }

    /**
     * Binds {@code address}, and returns once it accepts connections.
     *
     * @param unreadyReason returns the empty string while the node is ready; anyone may read it, so it names no node
     */
    public static MonitoringServer start(
            InetSocketAddress address,
            SecuritySettings security,
            PrometheusMeterRegistry metrics,
            Supplier<String> unreadyReason)
            throws IOException {
        ThreadFactory threads =
                Thread.ofPlatform().name("monitoring-token-poll").daemon().factory();
        return start(address, security, metrics, unreadyReason, Executors.newSingleThreadScheduledExecutor(threads));
    }

    /** The server shuts down {@code timer} when it closes. */
    static MonitoringServer start(
            InetSocketAddress address,
            SecuritySettings security,
            PrometheusMeterRegistry metrics,
            Supplier<String> unreadyReason,
            ScheduledExecutorService timer)
            throws IOException {
        HttpServer server =
                security.tls().isPresent() ? createTlsServer(security.tls().get()) : HttpServer.create();
        try {
            server.bind(address, /* backlog= */ 0);
        } catch (IOException e) {
            server.stop(0);
            throw e;
        }
        var monitoring = new MonitoringServer(server, security, metrics, unreadyReason, timer);
        server.setExecutor(Thread::startVirtualThread);
        server.createContext("/", monitoring::handleExchange);
        server.start();
        var _ = timer.scheduleWithFixedDelay(
                monitoring::pollTokenFile, AccessControl.POLL_SECONDS, AccessControl.POLL_SECONDS, SECONDS);
        return monitoring;
    }

    public int getPort() {
        return server.getAddress().getPort();
    }

    @Override
    public void close() {
        timer.shutdown();
        server.stop(0);
    }

    private static HttpServer createTlsServer(TlsSettings tls) throws IOException {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(tls.createKeyManagerFactory().getKeyManagers(), null, null);
            HttpsServer server = HttpsServer.create();
            server.setHttpsConfigurator(new HttpsConfigurator(context));
            return server;
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("Cannot use security.tls.key_store=" + tls.keyStore(), e);
        }
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        try (exchange) {
            Response response = createResponse(exchange);
            byte[] body = response.body().getBytes(UTF_8);
            boolean isHead = exchange.getRequestMethod().equals("HEAD");
            exchange.getResponseHeaders().set("Content-Type", response.contentType());
            exchange.sendResponseHeaders(response.status(), isHead ? -1 : body.length);
            if (!isHead) {
                exchange.getResponseBody().write(body);
            }
        }
    }

    private Response createResponse(HttpExchange exchange) {
        if (!Set.of("GET", "HEAD").contains(exchange.getRequestMethod())) {
            return createError(405, "INVALID_ARGUMENT", "Expected the method GET");
        }
        return switch (exchange.getRequestURI().getPath()) {
            case "/healthz" -> createReadinessResponse("");
            case "/readyz" -> createReadinessResponse(unreadyReason.get());
            case "/metrics" -> scrapeMetrics(exchange.getRequestHeaders().getFirst("Authorization"));
            default -> createError(404, "NOT_FOUND", "Expected one of the paths /healthz, /readyz and /metrics");
        };
    }

    private static Response createReadinessResponse(String reason) {
        return reason.isEmpty()
                ? new Response(200, JSON_CONTENT_TYPE, "{\"status\":\"ok\"}\n")
                : createError(503, "UNAVAILABLE", reason);
    }

    private Response scrapeMetrics(@Nullable String authorization) {
        try {
            if (!server.getAddress().getAddress().isLoopbackAddress()) {
                checkToken(authorization);
            }
        } catch (TuvaluException e) {
            return createError(401, "UNAUTHENTICATED", String.valueOf(e.getMessage()));
        } catch (ConfigException | IllegalArgumentException | UncheckedIOException _) {
            return createError(401, "UNAUTHENTICATED", "authorization: this node has no valid security.api_token_file");
        }
        return new Response(200, HttpRoutes.PROMETHEUS_CONTENT_TYPE, metrics.scrape());
    }

    /** These roles also run without a token file, so the first scrape that finds one loads it. */
    private synchronized void checkToken(@Nullable String authorization) {
        if (access == null) {
            access = new AccessControl(security, /* isLoopbackListener= */ false);
        }
        access.checkScope(TokenScope.READ, authorization);
    }

    private synchronized void pollTokenFile() {
        if (access != null) {
            access.pollFile();
        }
    }

    private static Response createError(int status, String code, String message) {
        return new Response(status, JSON_CONTENT_TYPE, new String(JsonResponses.encodeError(code, message), UTF_8));
    }
}
