package dev.tuvalu.core.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import com.typesafe.config.Config;

/**
 * Where a coordinator or a storage node serves its probes and metrics.
 *
 * @param isDefault whether {@code node.monitoring_port} leaves the port to {@link #DEFAULT_PORT_OFFSET}
 * @param url empty if the default port is not a valid one
 */
public record MonitoringAddress(int port, boolean isDefault, String url) {
    /** The ports directly after {@code node.port} may be those of another node on the same machine. */
    public static final int DEFAULT_PORT_OFFSET = 10_000;

    private static final int MAX_PORT = 65_535;

    public static MonitoringAddress fromConfig(Config config) {
        int configuredPort = config.getInt("node.monitoring_port");
        checkArgument(
                configuredPort >= 0 && configuredPort <= MAX_PORT,
                "node.monitoring_port is %s; expected 0 to %s",
                configuredPort,
                MAX_PORT);
        int port = configuredPort == 0 ? config.getInt("node.port") + DEFAULT_PORT_OFFSET : configuredPort;
        String scheme = config.getBoolean("security.tls.enabled") ? "https://" : "http://";
        return new MonitoringAddress(
                port,
                configuredPort == 0,
                port > MAX_PORT ? "" : scheme + HostAndPort.fromParts(config.getString("node.host"), port));
    }
}
