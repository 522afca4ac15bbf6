package dev.tuvalu.node.warmup;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.frontend.FrontendSettings;
import dev.tuvalu.frontend.NodeServices;
import dev.tuvalu.frontend.PublicServer;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.net.InetAddress;
import java.util.function.Supplier;

/**
 * A second public server on a loopback port, which serves a synthetic workload, and its client. It uses the
 * node's API token and metrics of its own, and contacts no other process. Not thread-safe.
 */
final class LoopbackServer implements AutoCloseable {
    /** One I/O thread confines the workload. */
    private static final Config OVERRIDES =
            ConfigFactory.parseString("security.tls.enabled = false, frontend.io_threads = 1");

    private static final String HOST = InetAddress.getLoopbackAddress().getHostAddress();

    private final PrometheusMeterRegistry metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final PublicServer server;
    private final SyntheticClient client;

    LoopbackServer(Schema schema, Config nodeConfig, NodeServices services, Supplier<SyntheticRequest> createRequest) {
        Config config = OVERRIDES.withFallback(nodeConfig);
        var frontend = FrontendSettings.fromConfig(config, HOST, 0);
        server = PublicServer.start(frontend, schema, metrics, services);
        client = new SyntheticClient(HOST, server.getPort(), frontend.security().readApiToken(), createRequest);
    }

    /** Sends a few requests over gRPC and over HTTP, and throws if any fails. */
    void runRound() {
        client.sendGrpcRequests();
        client.sendHttpRequests();
    }

    MeterRegistry getMetrics() {
        return metrics;
    }

    @Override
    public void close() {
        client.close();
        server.close();
    }
}
