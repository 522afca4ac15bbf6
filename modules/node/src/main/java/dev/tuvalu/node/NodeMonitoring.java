package dev.tuvalu.node;

import com.typesafe.config.Config;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.core.cluster.MonitoringAddress;
import dev.tuvalu.core.security.SecuritySettings;
import dev.tuvalu.frontend.http.MonitoringServer;
import dev.tuvalu.monitoring.HealthMonitor;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The metrics that every role has, and the listener of the roles without a public one. */
final class NodeMonitoring {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeMonitoring.class);

    private NodeMonitoring() {}

    static PrometheusMeterRegistry createMetrics(Resources resources) {
        var metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        new ProcessorMetrics().bindTo(metrics);
        new UptimeMetrics().bindTo(metrics);
        new ResidentMemoryMetrics().bindTo(metrics);
        new JvmMemoryMetrics().bindTo(metrics);
        resources.addResource(new JvmGcMetrics()).bindTo(metrics);
        Gauge.builder("tuvalu.release.max.cluster.version", () -> ClusterVersions.MAX_VERSION)
                .description("The highest cluster version that this node's release supports")
                .tag("release", ClusterVersions.OWN_RELEASE.getName())
                .register(metrics);
        return metrics;
    }

    static void registerVersionGauge(MeterRegistry metrics, Cluster cluster) {
        Gauge.builder(
                        "tuvalu.cluster.version",
                        () -> cluster.getView().getPlacement().getVersions().getActive())
                .description("The cluster version whose formats this node writes, or 0 before its first placement")
                .register(metrics);
    }

    /** {@code unreadyReason} returns the empty string while the coordinator or storage node is ready. */
    static AutoCloseable startListener(
            Config config, NodeSettings settings, PrometheusMeterRegistry metrics, Supplier<String> unreadyReason) {
        HealthMonitor.registerReadinessGauge(
                metrics, settings.role(), () -> unreadyReason.get().isEmpty());
        var address = MonitoringAddress.fromConfig(config);
        try {
            if (address.url().isEmpty()) {
                throw new IOException("no such port");
            }
            return MonitoringServer.start(
                    new InetSocketAddress(settings.listenHost(), address.port()),
                    SecuritySettings.fromConfig(config),
                    metrics,
                    unreadyReason);
        } catch (IOException e) {
            String message = "Cannot listen for probes and metrics on %s:%d (node.monitoring_port): %s"
                    .formatted(settings.listenHost(), address.port(), e.getMessage());
            if (!address.isDefault()) {
                throw new UncheckedIOException(message, e);
            }
            LOGGER.warn("{}", message);
            return () -> {};
        }
    }
}
