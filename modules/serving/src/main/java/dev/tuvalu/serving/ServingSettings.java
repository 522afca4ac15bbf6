package dev.tuvalu.serving;

import static com.google.common.base.Preconditions.checkArgument;

import com.typesafe.config.Config;
import java.time.Duration;

/** The {@code serving} section of the configuration. */
public record ServingSettings(Duration maxLag, int relayFanout, Duration hedgeDelay, boolean isPartitioned) {
    public ServingSettings {
        checkArgument(maxLag.toSeconds() >= 1, "serving.max_lag is %s ms; expected at least 1s", maxLag.toMillis());
        checkArgument(
                relayFanout == 0 || relayFanout >= 2,
                "serving.relay_fanout is %s; expected 0, or 2 or more",
                relayFanout);
    }

    public static ServingSettings fromConfig(Config config) {
        return new ServingSettings(
                config.getDuration("serving.max_lag"),
                config.getInt("serving.relay_fanout"),
                config.getDuration("serving.hedge_delay"),
                config.getInt("serving.copies") > 0);
    }
}
