package dev.tuvalu.log;

import static com.google.common.base.Preconditions.checkArgument;

import com.typesafe.config.Config;
import java.time.Duration;

/** The {@code log} section of the configuration. */
public record LogSettings(long ledgerMaxBytes, Duration ledgerMaxAge, Duration orphanDelay) {
    public LogSettings {
        checkArgument(ledgerMaxBytes > 0, "log.ledger_max_size is %s; expected a positive size", ledgerMaxBytes);
        checkArgument(ledgerMaxAge.isPositive(), "log.ledger_max_age is %s; expected a positive time", ledgerMaxAge);
        checkArgument(orphanDelay.isPositive(), "log.orphan_delay is %s; expected a positive time", orphanDelay);
    }

    public static LogSettings fromConfig(Config config) {
        return new LogSettings(
                config.getBytes("log.ledger_max_size"),
                config.getDuration("log.ledger_max_age"),
                config.getDuration("log.orphan_delay"));
    }
}
