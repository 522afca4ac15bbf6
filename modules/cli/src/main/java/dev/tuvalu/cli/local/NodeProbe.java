package dev.tuvalu.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.ClusterHealth;
import dev.tuvalu.api.v1.ShardStatus;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.client.ClientSettings;
import dev.tuvalu.client.NodeClient;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.monitoring.CopyState;
import dev.tuvalu.monitoring.HealthCause;
import dev.tuvalu.monitoring.Severity;
import dev.tuvalu.storage.bookkeeper.BookieMaintenance;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Requests the state of nodes and of their cluster. */
public final class NodeProbe {
    private static final int CONNECT_TIMEOUT_MILLIS = 1000;

    private static final int MAX_OUTDATED_RESPONSES = 3;

    record HealthResponse(String url, ClusterHealth health) {}

    private NodeProbe() {}

    public static CompletableFuture<StatusResponse> fetchStatus(String url, ClientSettings settings) {
        return callNode(url, settings, NodeClient::getStatus);
    }

    /**
     * Returns the health from the first node that has a current placement, or else from the first that responds. A node
     * that is cut off from the coordinators cannot judge the others.
     *
     * @throws TuvaluException if no node responds
     */
    public static ClusterHealth fetchHealth(List<String> urls, ClientSettings settings) {
        return findCurrentNode(urls, settings).health();
    }

    /** Selects the node for {@link #fetchHealth}. */
    static HealthResponse findCurrentNode(List<String> urls, ClientSettings settings) {
        List<HealthResponse> outdated = new ArrayList<>();
        List<String> failures = new ArrayList<>();
        for (int index = 0; index < urls.size() && outdated.size() < MAX_OUTDATED_RESPONSES; index++) {
            try {
                ClusterHealth health = callNode(urls.get(index), settings, NodeClient::getHealth)
                        .join();
                if (health.getReasonsList().stream().noneMatch(HealthCause.NO_CONTROLLER::matches)) {
                    return new HealthResponse(urls.get(index), health);
                }
                outdated.add(new HealthResponse(urls.get(index), health));
            } catch (CompletionException e) {
                throwIfUnauthenticated(urls.get(index), e);
                failures.add(String.valueOf(EventLoop.unwrapFailure(e).getMessage()));
            }
        }
        return outdated.stream()
                .max(Comparator.comparingInt(response -> response.health().getNodesCount()))
                .orElseThrow(() -> new TuvaluException(
                        ErrorCode.UNAVAILABLE,
                        "No node returned the cluster's health: " + String.join("; ", failures)));
    }

    /** Like {@link #fetchHealth}, but reports the absence of any response as a critical verdict. */
    public static ClusterHealth fetchLocalHealth(List<LocalNode> nodes, ClientSettings settings) {
        List<String> urls = nodes.stream()
                .filter(node -> node.isRunning() && !node.isPaused())
                .map(LocalNode::url)
                .filter(Objects::nonNull)
                .toList();
        try {
            return fetchHealth(urls, settings);
        } catch (TuvaluException e) {
            return ClusterHealth.newBuilder()
                    .setVerdict(EnumNames.formatName(Severity.CRITICAL))
                    .addReasons(HealthCause.ROLE_UNAVAILABLE.createReason(
                            urls.isEmpty()
                                    ? "No ingest node, trainer or replica is running"
                                    : String.valueOf(e.getMessage())))
                    .build();
        }
    }

    /** Reports a refused API token as such, because the node is reachable and no retry helps. */
    public static void throwIfUnauthenticated(String url, Throwable error) {
        if (EventLoop.unwrapFailure(error) instanceof TuvaluException failure
                && failure.getCode() == ErrorCode.UNAUTHENTICATED) {
            throw new TuvaluException(
                    ErrorCode.UNAUTHENTICATED,
                    url + " refused the API token; expected a line of its security.api_token_file");
        }
    }

    /** Returns whether the port through which clients use the node accepts connections. */
    public static boolean isListening(LocalNode node) {
        int port = node.hasRole(NodeRole.STORAGE) ? node.port() : node.port() + 1;
        try (var socket = new Socket()) {
            socket.connect(NodeSlot.toSocketAddress(port), CONNECT_TIMEOUT_MILLIS);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** Throws {@code TOO_LARGE} when the node is not ready and lacks the memory to become so. */
    static boolean isReady(LocalNode node, ClientSettings settings) {
        String url = node.url();
        boolean isListening = isListening(node);
        if (url == null || !isListening) {
            return isListening && passesReadinessProbe(node, settings);
        }
        StatusResponse status = fetchStatus(url, settings)
                .exceptionally(error -> {
                    throwIfUnauthenticated(url, error);
                    return StatusResponse.getDefaultInstance();
                })
                .join();
        checkShardsFit(node.name(), status);
        return status.getReady();
    }

    /** A storage node that is read-only passes, because waiting does not free its disk. */
    static boolean passesReadinessProbe(LocalNode node, ClientSettings settings) {
        String url = node.url() != null ? node.url() : node.monitoringUrl();
        if (url == null) {
            return true;
        }
        try {
            var connection =
                    (HttpURLConnection) URI.create(url + "/readyz").toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
            connection.setReadTimeout(Math.toIntExact(settings.readTimeout().toMillis()));
            TrustManagerFactory trustManagers = settings.trustManagers();
            if (connection instanceof HttpsURLConnection tlsConnection && trustManagers != null) {
                SSLContext context = SSLContext.getInstance("TLS");
                context.init(null, trustManagers.getTrustManagers(), null);
                tlsConnection.setSSLSocketFactory(context.getSocketFactory());
            }
            try {
                if (connection.getResponseCode() == HttpURLConnection.HTTP_OK) {
                    return true;
                }
                InputStream body = connection.getErrorStream();
                return body != null
                        && new String(body.readAllBytes(), UTF_8).contains(BookieMaintenance.READ_ONLY_REASON);
            } finally {
                connection.disconnect();
            }
        } catch (IOException _) {
            return false;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Cannot create a TLS context for " + url, e);
        }
    }

    /** Ignores a copy's other errors, which are disk reads and writes that the node retries. */
    static void checkShardsFit(String nodeName, StatusResponse status) {
        for (ShardStatus shard : status.getShardsList()) {
            if (!status.getReady()
                    && CopyState.LOADING.matches(shard)
                    && shard.getError().contains("does not fit")) {
                throw new TuvaluException(
                        ErrorCode.TOO_LARGE, "%s: %s The nodes keep running.".formatted(nodeName, shard.getError()));
            }
        }
    }

    /** Calls the node once, on a new connection, which no earlier failure has put into reconnection backoff. */
    @SuppressWarnings("FutureReturnValueIgnored") // The dependent stage only closes the client.
    private static <R> CompletableFuture<R> callNode(
            String url, ClientSettings settings, Function<NodeClient, CompletableFuture<R>> call) {
        NodeClient client = NodeClient.connect(url, settings);
        CompletableFuture<R> response = call.apply(client);
        response.whenComplete((_, _) -> client.close());
        return response;
    }
}
