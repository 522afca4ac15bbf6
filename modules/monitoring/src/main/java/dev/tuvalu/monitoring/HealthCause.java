package dev.tuvalu.monitoring;

import dev.tuvalu.api.v1.ClusterHealth;
import dev.tuvalu.core.data.EnumNames;

/** The kinds of reason for a verdict. Their lowercase names are public, and docs/monitoring.md describes each. */
public enum HealthCause {
    NO_CONTROLLER(Severity.CRITICAL),
    STORAGE_INSUFFICIENT(Severity.CRITICAL),
    LEDGERS_UNAVAILABLE(Severity.CRITICAL),
    DISK_FULL(Severity.CRITICAL),
    ROLE_UNAVAILABLE(Severity.CRITICAL),
    PARTITION_UNAVAILABLE(Severity.CRITICAL),
    SHARD_UNAVAILABLE(Severity.CRITICAL),
    TRAINING_BEHIND(Severity.CRITICAL),
    NODE_MISSING(Severity.DEGRADED),
    NODE_UNREACHABLE(Severity.DEGRADED),
    NODE_NOT_READY(Severity.DEGRADED),
    NODE_SLOW(Severity.DEGRADED),
    DRAIN_BLOCKED(Severity.DEGRADED),
    STORAGE_READ_ONLY(Severity.DEGRADED),
    DISK_LOW(Severity.DEGRADED),
    LEDGERS_UNDER_REPLICATED(Severity.DEGRADED),
    CHECKPOINTS_FAILING(Severity.DEGRADED),
    EVENTS_REFUSED(Severity.DEGRADED),
    TABLE_MEMORY_EXHAUSTED(Severity.DEGRADED),
    ROWS_EVICTED(Severity.DEGRADED),
    RESTORE_INCOMPLETE(Severity.DEGRADED),
    REPLICA_LAGGING(Severity.DEGRADED),
    ZONE_LOSS_UNSAFE(Severity.DEGRADED),
    NODE_WITHOUT_ZONE(Severity.DEGRADED),
    SETTINGS_DIFFER(Severity.DEGRADED),
    TOKEN_FILE_INVALID(Severity.DEGRADED),
    ZONE_LAYOUT_UNSAFE(Severity.NOTICE);

    private final Severity severity;

    HealthCause(Severity severity) {
        this.severity = severity;
    }

    public Severity getSeverity() {
        return severity;
    }

    public boolean matches(ClusterHealth.Reason reason) {
        return reason.getCause().equals(EnumNames.formatName(this));
    }

    public ClusterHealth.Reason createReason(String message) {
        return ClusterHealth.Reason.newBuilder()
                .setCause(EnumNames.formatName(this))
                .setSeverity(EnumNames.formatName(severity))
                .setMessage(message)
                .build();
    }
}
