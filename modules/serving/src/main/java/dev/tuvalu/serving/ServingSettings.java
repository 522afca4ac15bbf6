package dev.tuvalu.serving;

import static com.google.common.base.Preconditions.checkArgument;

import com.typesafe.config.Config;

/** The {@code serving} section of the configuration. */
public record ServingSettings(int relayFanout, boolean isPartitioned) {
    public ServingSettings {

        checkArgument(
                relayFanout == 0 || relayFanout >= 2,
                "serving.relay_fanout is %s; expected 0, or 2 or more",
                relayFanout);
    }

    public static ServingSettings fromConfig(Config config) {
        return new ServingSettings(config.getInt("serving.relay_fanout"), config.getInt("serving.copies") > 0);
    }
}
