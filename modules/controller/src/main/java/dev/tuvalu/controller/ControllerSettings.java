package dev.tuvalu.controller;

import static com.google.common.base.Preconditions.checkArgument;

import com.typesafe.config.Config;
import dev.tuvalu.core.proto.Role;
import java.time.Duration;

/** The {@code controller} section of the configuration, and {@code serving.copies}. */
public record ControllerSettings(
        Duration failureTimeout,
        Duration replicaTimeout,
        Duration stableDelay,
        Duration startupGrace,
        Duration replicaGrace,
        int servingCopies) {
    public static final int PROBES_PER_TIMEOUT = 50;
    public static final int HEARTBEATS_PER_TIMEOUT = 7;

    private static final Duration MIN_DURATION = Duration.ofMillis(100);

    public static ControllerSettings fromConfig(Config config) {
        int servingCopies = config.getInt("serving.copies");
        checkArgument(servingCopies >= 0, "serving.copies is %s; expected 0 or more", servingCopies);
        return new ControllerSettings(
                readDuration(config, "controller.failure_timeout"),
                readDuration(config, "controller.replica_timeout"),
                readDuration(config, "controller.stable_delay"),
                readDuration(config, "controller.startup_grace"),
                readDuration(config, "controller.replica_grace"),
                servingCopies);
    }

    public Duration getTimeout(Role role) {
        return role == Role.REPLICA ? replicaTimeout : failureTimeout;
    }

    public Duration getHeartbeatInterval(Role role) {
        return getTimeout(role).dividedBy(HEARTBEATS_PER_TIMEOUT);
    }

    public Duration getProbeInterval() {
        return failureTimeout.dividedBy(PROBES_PER_TIMEOUT);
    }

    private static Duration readDuration(Config config, String key) {
        Duration value = config.getDuration(key);
        checkArgument(
                value.compareTo(MIN_DURATION) >= 0,
                "%s is %s ms; expected at least %s ms",
                key,
                value.toMillis(),
                MIN_DURATION.toMillis());
        return value;
    }
}
