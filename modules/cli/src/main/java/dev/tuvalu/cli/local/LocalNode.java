package dev.tuvalu.cli.local;

import com.google.common.net.HostAndPort;
import org.jspecify.annotations.Nullable;

/**
 * One node of a local cluster, as listed in {@code cluster.json}.
 *
 * @param pid the node's latest process, which may have exited
 * @param processStart distinguishes that process from a later one with the same pid
 * @param port the first of the node's ports
 * @param monitoringUrl serves {@code /healthz}, {@code /readyz} and {@code /metrics}; null if an earlier release started the node
 * @param zone the {@code node.zone} of the latest process
 */
public record LocalNode(
        String name,
        NodeRole role,
        long pid,
        String processStart,
        int port,
        @Nullable String url,
        @Nullable String monitoringUrl,
        @Nullable String dataDirectory,
        @Nullable String zone) {
    public boolean hasRole(NodeRole expectedRole) {
        return role == expectedRole;
    }

    public HostAndPort toAddress() {
        return HostAndPort.fromParts(NodeSlot.HOST, port);
    }

    /** Returns whether the node's process exists; it may be paused. */
    public boolean isRunning() {
        return Processes.getState(this) != Processes.State.EXITED;
    }

    public boolean isPaused() {
        return Processes.getState(this) == Processes.State.PAUSED;
    }

    LocalNode withoutProcess() {
        return new LocalNode(name, role, pid, "", port, url, monitoringUrl, dataDirectory, zone);
    }
}
