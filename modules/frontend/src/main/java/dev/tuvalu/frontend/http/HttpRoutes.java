package dev.tuvalu.frontend.http;

import static dev.tuvalu.request.JsonRequests.createEmptyDecoder;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Map.entry;

import com.google.common.collect.Lists;
import com.google.protobuf.Empty;
import dev.tuvalu.api.v1.BarrierRequest;
import dev.tuvalu.api.v1.ClusterHealth;
import dev.tuvalu.api.v1.DrainRequest;
import dev.tuvalu.api.v1.HealthRequest;
import dev.tuvalu.api.v1.StatusRequest;
import dev.tuvalu.api.v1.TopologyRequest;
import dev.tuvalu.core.service.AdminService;
import dev.tuvalu.frontend.admission.AccessControl.Level;
import dev.tuvalu.frontend.http.HttpRoute.Call;
import dev.tuvalu.frontend.http.HttpRoute.Resource;
import dev.tuvalu.frontend.operation.Operations;
import dev.tuvalu.request.JsonRequests;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URLConnection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Maps HTTP paths to their handlers. The status page is the class path directory status-page. Thread-safe. */
public final class HttpRoutes {
    static final String PROMETHEUS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";
    /** The page holds the API token, so it may neither load from nor send to another origin, nor be framed. */
    private static final String CONTENT_SECURITY_POLICY =
            "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

    private static final Pattern STATIC_FILE_PATH = Pattern.compile("/[a-z0-9-]+\\.(html|css|js|svg)");

    private final Map<String, HttpRoute> routesByPath;

    public HttpRoutes(
            Operations operations, JsonRequests requests, AdminService admin, PrometheusMeterRegistry metrics) {
        routesByPath = Map.ofEntries(
                entry(
                        "/v1/events",
                        new Call<>(POST, operations.events, requests::readEvents, JsonResponses::writeMessage)),
                entry(
                        "/v1/barrier",
                        new Call<>(
                                POST,
                                operations.barrier,
                                createEmptyDecoder(BarrierRequest.getDefaultInstance()),
                                JsonResponses::writeMessage)),
                entry(
                        "/v1/rows/delete",
                        new Call<>(POST, operations.deletion, requests::readDeletion, JsonResponses::writeMessage)),
                entry("/v1/score", new Call<>(POST, operations.score, requests::readScore, JsonResponses::writeScores)),
                entry(
                        "/v1/rows",
                        new Call<>(
                                POST,
                                operations.rows,
                                requests::readRows,
                                JsonResponses.createRowsEncoder(
                                        requests.getSchema().objectives()))),
                entry(
                        "/v1/status",
                        new Call<>(
                                GET,
                                operations.status,
                                createEmptyDecoder(StatusRequest.getDefaultInstance()),
                                JsonResponses::writeMessage)),
                entry(
                        "/v1/topology",
                        new Call<>(
                                GET,
                                operations.topology,
                                createEmptyDecoder(TopologyRequest.getDefaultInstance()),
                                JsonResponses::writeMessage)),
                entry(
                        "/v1/overview",
                        new Call<>(
                                GET,
                                operations.overview,
                                createEmptyDecoder(Empty.getDefaultInstance()),
                                JsonResponses::writeMessage)),
                entry(
                        "/v1/health",
                        new Call<>(
                                GET,
                                operations.health,
                                createEmptyDecoder(HealthRequest.getDefaultInstance()),
                                JsonResponses::writeMessage)),
                entry(
                        "/v1/digest",
                        new Call<>(POST, operations.digest, JsonRequests::readDigest, JsonResponses::writeMessage)),
                entry(
                        "/v1/drain",
                        new Call<>(
                                POST,
                                operations.drain,
                                createEmptyDecoder(DrainRequest.getDefaultInstance()),
                                JsonResponses::writeMessage)),
                entry("/healthz", new Resource(Level.OPEN, false, () -> createOkResponse(""))),
                entry("/readyz", new Resource(Level.OPEN, false, () -> createReadinessResponse(admin))),
                entry("/metrics", new Resource(Level.OPEN_ON_LOOPBACK, true, () -> scrapeMetrics(metrics))));
    }

    @Nullable
    HttpRoute findRoute(String path) {
        HttpRoute route = routesByPath.get(path);
        return route != null ? route : findStaticFile(path.equals("/") ? "/index.html" : path);
    }

    String listPaths() {
        return new TreeSet<>(routesByPath.keySet()).toString();
    }

    private static @Nullable HttpRoute findStaticFile(String path) {
        if (!STATIC_FILE_PATH.matcher(path).matches()) {
            return null;
        }
        try (InputStream file = HttpRoutes.class.getResourceAsStream("/status-page" + path)) {
            if (file == null) {
                return null;
            }
            byte[] content = file.readAllBytes();
            String contentType = Objects.requireNonNull(URLConnection.guessContentTypeFromName(path));
            return new Resource(Level.OPEN, false, () -> createFileResponse(contentType, content));
        } catch (IOException error) {
            throw new UncheckedIOException("Cannot read the status page file " + path, error);
        }
    }

    private static FullHttpResponse createFileResponse(String contentType, byte[] content) {
        FullHttpResponse response =
                HttpResponses.createResponse(HttpResponseStatus.OK, contentType + "; charset=utf-8", content);
        response.headers()
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_CACHE)
                .set("x-content-type-options", "nosniff");
        return response;
    }

    /**
     * The status code is about this node alone, so that a load balancer does not remove every node for a fault that no
     * other would avoid. The path needs no token, so the body has only constants, and no names or messages.
     */
    private static FullHttpResponse createReadinessResponse(AdminService admin) {
        ClusterHealth health = admin.getVerdict();
        List<String> causes = health.getReasonsList().stream()
                .map(ClusterHealth.Reason::getCause)
                .distinct()
                .toList();
        return admin.passesReadinessProbe()
                ? createOkResponse(",\"verdict\":\"%s\",\"causes\":%s"
                        .formatted(health.getVerdict(), Lists.transform(causes, cause -> '"' + cause + '"')))
                : HttpResponses.createErrorResponse(
                        HttpResponseStatus.SERVICE_UNAVAILABLE,
                        "UNAVAILABLE",
                        "The node is not ready, and the cluster is %s: %s; GET /v1/health and /v1/status have the details"
                                .formatted(health.getVerdict(), causes));
    }

    private static FullHttpResponse createOkResponse(String furtherFields) {
        return HttpResponses.createJsonResponse(("{\"status\":\"ok\"" + furtherFields + "}\n").getBytes(UTF_8));
    }

    private static FullHttpResponse scrapeMetrics(PrometheusMeterRegistry metrics) {
        return HttpResponses.createResponse(
                HttpResponseStatus.OK, PROMETHEUS_CONTENT_TYPE, metrics.scrape().getBytes(UTF_8));
    }
}
