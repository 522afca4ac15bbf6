package dev.tuvalu.cli.local;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.ShardStatus;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.client.ClientSettings;
import dev.tuvalu.client.NodeClient;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.monitoring.CopyState;
import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;

/** Asks nodes for their state. */
public final class NodeProbe {
    private static final int CONNECT_TIMEOUT_MILLIS = 1000;

    private NodeProbe() {}

    /** Calls the node once, on a new connection, which no earlier failure has put into reconnection backoff. */
    @SuppressWarnings("FutureReturnValueIgnored") // The dependent stage only closes the client.
    public static CompletableFuture<StatusResponse> fetchStatus(String url, ClientSettings settings) {
        NodeClient client = NodeClient.connect(url, settings);
        CompletableFuture<StatusResponse> status = client.getStatus();
        status.whenComplete((_, _) -> client.close());
        return status;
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
            return isListening;
        }
        StatusResponse status = fetchStatus(url, settings)
                .exceptionally(error -> {
                    throwIfUnauthenticated(url, error);
                    return StatusResponse.getDefaultInstance();
                })
                .join();
        for (ShardStatus shard : status.getShardsList()) {
            if (!status.getReady()
                    && CopyState.LOADING.matches(shard)
                    && !shard.getError().isEmpty()) {
                throw new TuvaluException(
                        ErrorCode.TOO_LARGE, "%s: %s The nodes keep running.".formatted(node.name(), shard.getError()));
            }
        }
        return status.getReady();
    }
}
