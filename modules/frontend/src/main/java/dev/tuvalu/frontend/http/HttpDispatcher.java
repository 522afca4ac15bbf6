package dev.tuvalu.frontend.http;

import static dev.tuvalu.api.ErrorMessages.quoteValue;
import static dev.tuvalu.frontend.http.HttpExchange.respondWith;
import static dev.tuvalu.frontend.http.HttpResponses.createErrorResponse;

import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.frontend.admission.AccessControl;
import dev.tuvalu.frontend.admission.Admission;
import dev.tuvalu.frontend.admission.ConnectionGuard;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Routes and authenticates an HTTP request from its head alone. Thread-safe. */
public final class HttpDispatcher {
    private static final Logger LOGGER = LoggerFactory.getLogger(HttpDispatcher.class);

    private final HttpRoutes routes;
    private final Admission admission;
    private final Map<String, SharedResponse> slowResponsesByPath = new ConcurrentHashMap<>();

    public HttpDispatcher(HttpRoutes routes, Admission admission) {
        this.routes = routes;
        this.admission = admission;
    }

    HttpExchange startExchange(HttpRequest request, ConnectionGuard connection) {
        String path = new QueryStringDecoder(request.uri()).rawPath();
        HttpRoute route = routes.findRoute(path);
        try {
            AccessControl.Level level =
                    route instanceof HttpRoute.Resource resource ? resource.level() : AccessControl.Level.TOKEN;
            String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION);
            if (route instanceof HttpRoute.Call<?, ?> call) {
                admission.access.checkScope(call.operation().getScope(), authorization);
            } else {
                admission.access.checkAccess(level, authorization);
            }
            if (level == AccessControl.Level.TOKEN) {
                connection.markAuthenticated();
            }
            return switch (route) {
                case null -> refusePath(path);
                case HttpRoute.Resource resource ->
                    hasMethod(request, HttpMethod.GET)
                            ? serveResource(path, resource)
                            : refuseMethod(request, path, HttpMethod.GET);
                case HttpRoute.Call<?, ?> call ->
                    hasMethod(request, call.method())
                            ? new JsonExchange<>(request, call, admission, connection)
                            : refuseMethod(request, path, call.method());
            };
        } catch (TuvaluException error) {
            return respondWith(createErrorResponse(
                    route instanceof HttpRoute.Call<?, ?> call
                            ? call.operation().recordFailure(error)
                            : error));
        }
    }

    private HttpExchange serveResource(String path, HttpRoute.Resource resource) {
        CompletableFuture<FullHttpResponse> computed = resource.isSlow()
                ? slowResponsesByPath
                        .computeIfAbsent(path, _ -> new SharedResponse(resource.supplier(), admission.bulkExecutor))
                        .requestResponse()
                : CompletableFuture.supplyAsync(resource.supplier(), Runnable::run);
        CompletableFuture<FullHttpResponse> response = computed.exceptionally(error -> {
            LOGGER.error("GET {} failed unexpectedly", path, error);
            return createErrorResponse(
                    HttpResponseStatus.INTERNAL_SERVER_ERROR,
                    "INTERNAL",
                    "GET " + path + " failed; see the node's log");
        });
        return () -> response;
    }

    private HttpExchange refusePath(String path) {
        return respondWith(createErrorResponse(
                HttpResponseStatus.NOT_FOUND,
                "NOT_FOUND",
                "path: " + quoteValue(path) + " is not one of " + routes.listPaths()));
    }

    private static HttpExchange refuseMethod(HttpRequest request, String path, HttpMethod expectedMethod) {
        FullHttpResponse response = createErrorResponse(
                HttpResponseStatus.METHOD_NOT_ALLOWED,
                "METHOD_NOT_ALLOWED",
                "method: %s is not allowed for %s; expected %s"
                        .formatted(quoteValue(request.method().name()), path, expectedMethod));
        response.headers().set(HttpHeaderNames.ALLOW, expectedMethod.name());
        return respondWith(response);
    }

    private static boolean hasMethod(HttpRequest request, HttpMethod expectedMethod) {
        return expectedMethod.equals(request.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : request.method());
    }
}
