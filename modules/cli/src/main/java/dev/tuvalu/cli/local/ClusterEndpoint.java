package dev.tuvalu.cli.local;

import dev.tuvalu.client.ClientSettings;
import dev.tuvalu.client.NodeClient;
import dev.tuvalu.loadgen.connection.GrpcConnection;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * What a client needs to reach a cluster.
 *
 * @param trustManagers the certificates to trust for https URLs; null selects the JDK's
 */
public record ClusterEndpoint(
        List<String> seedUrls, String apiToken, @Nullable TrustManagerFactory trustManagers) {
    /** A command's first call also loads gRPC, which takes over 5 s on a loaded machine. */
    private static final Duration COMMAND_READ_TIMEOUT = Duration.ofSeconds(20);

    public ClientSettings.Builder createSettingsBuilder() {
        return ClientSettings.newBuilder(apiToken).setTrustManagers(trustManagers);
    }

    /** Returns the settings for a few calls to one node. */
    public ClientSettings createProbeSettings() {
        return createSettingsBuilder().setConnectionsPerNode(1).build();
    }

    /** Returns the settings for a process's first call. */
    public ClientSettings createCommandSettings() {
        return createCommandSettingsBuilder().build();
    }

    public ClientSettings.Builder createCommandSettingsBuilder() {
        return createSettingsBuilder().setReadTimeout(COMMAND_READ_TIMEOUT);
    }

    /** Connects to a node that has a current placement, if any has one. */
    public NodeClient connectCurrentNode() {
        ClientSettings settings = createCommandSettings();
        return NodeClient.connect(NodeProbe.findCurrentNode(seedUrls, settings).url(), settings);
    }

    public GrpcConnection openConnection() {
        return new GrpcConnection(seedUrls, createCommandSettings());
    }

    /** Omits the API token. */
    @Override
    public String toString() {
        return "ClusterEndpoint" + seedUrls;
    }
}
