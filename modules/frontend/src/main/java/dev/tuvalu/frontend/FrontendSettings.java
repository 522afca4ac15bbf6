package dev.tuvalu.frontend;

import static com.google.common.base.Preconditions.checkArgument;

import com.typesafe.config.Config;
import dev.tuvalu.core.security.SecuritySettings;
import java.time.Duration;

/**
 * The address, credentials and bounds of the public listener. The keys are described in reference.conf.
 *
 * @param port 0 selects a free port
 */
public record FrontendSettings(
        String host,
        int port,
        SecuritySettings security,
        int ioThreadCount,
        long maxInFlightBytes,
        Duration transferTimeout) {
    private static final int MAX_AUTOMATIC_THREAD_COUNT = 8;

    public FrontendSettings {
        checkArgument(ioThreadCount > 0, "frontend.io_threads is %s; expected at least 0", ioThreadCount);
        checkArgument(
                maxInFlightBytes > 0, "frontend.max_in_flight_size is %s bytes; expected at least 1", maxInFlightBytes);
        checkArgument(
                transferTimeout.isPositive(),
                "frontend.transfer_timeout is %s; expected a positive duration",
                transferTimeout);
    }

    public static FrontendSettings fromConfig(Config config, String host, int port) {
        int threadCount = config.getInt("frontend.io_threads");
        return new FrontendSettings(
                host,
                port,
                SecuritySettings.fromConfig(config),
                threadCount == 0
                        ? Math.min(Runtime.getRuntime().availableProcessors(), MAX_AUTOMATIC_THREAD_COUNT)
                        : threadCount,
                config.getBytes("frontend.max_in_flight_size"),
                config.getDuration("frontend.transfer_timeout"));
    }
}
