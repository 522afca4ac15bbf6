package dev.tuvalu.frontend.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.typesafe.config.ConfigException;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.security.SecuritySettings;
import dev.tuvalu.core.security.TokenScope;
import dev.tuvalu.frontend.admission.AccessControl;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code /healthz}, {@code /readyz} and {@code /metrics} on a node without a public listener, with the same responses and
 * access rules as that. Its listener adds neither gRPC's threads nor its classes to those nodes.
 */
public final class MonitoringServer implements AutoCloseable {
    private static final String JSON_CONTENT_TYPE = "application/json";

    private record Response(int status, String contentType, String body) {}

    private final MonitoringListener listener;
    private final boolean isLoopback;
    private final SecuritySettings security;
    private final PrometheusMeterRegistry metrics;
    private final Supplier<String> unreadyReason;
    private final ScheduledExecutorService timer;
    private @Nullable AccessControl access;

    private MonitoringServer(
            InetSocketAddress address,
            SecuritySettings security,
            PrometheusMeterRegistry metrics,
            Supplier<String> unreadyReason,
            ScheduledExecutorService timer)
            throws IOException {
        this.isLoopback = !address.isUnresolved() && address.getAddress().isLoopbackAddress();
        this.security = security;
        this.metrics = metrics;
        this.unreadyReason = unreadyReason;
        this.timer = timer;
        this.listener = new MonitoringListener(address, security.tls(), this::createHttpResponse);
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
        var monitoring = new MonitoringServer(address, security, metrics, unreadyReason, timer);
        var _ = timer.scheduleWithFixedDelay(
                monitoring::pollTokenFile, AccessControl.POLL_SECONDS, AccessControl.POLL_SECONDS, SECONDS);
        return monitoring;
    }

    public int getPort() {
        return listener.getPort();
    }

    @Override
    public void close() {
        timer.shutdown();
        listener.close();
    }

    private FullHttpResponse createHttpResponse(HttpRequest request) {
        Response response = createResponse(request);
        var message = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(response.status()),
                Unpooled.wrappedBuffer(response.body().getBytes(UTF_8)));
        message.headers().set(HttpHeaderNames.CONTENT_TYPE, response.contentType());
        HttpUtil.setContentLength(message, message.content().readableBytes());
        return message;
    }

    private Response createResponse(HttpRequest request) {
        if (!Set.of("GET", "HEAD").contains(request.method().name())) {
            return createError(405, "INVALID_ARGUMENT", "Expected the method GET");
        }
        return switch (new QueryStringDecoder(request.uri()).path()) {
            case "/healthz" -> createReadinessResponse("");
            case "/readyz" -> createReadinessResponse(unreadyReason.get());
            case "/metrics" -> scrapeMetrics(request.headers().get(HttpHeaderNames.AUTHORIZATION));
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
            if (!isLoopback) {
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
