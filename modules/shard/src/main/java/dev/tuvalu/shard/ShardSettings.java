package dev.tuvalu.shard;

import static com.google.common.base.Preconditions.checkArgument;

import com.typesafe.config.Config;

/** The settings that all copies of a shard share. */
public record ShardSettings(long windowBytes, int maxReplaySteps, long donorBytesPerSecond) {
    public ShardSettings {
        checkArgument(windowBytes > 0, "catch_up.window_size is %s; expected a positive size", windowBytes);
        checkArgument(maxReplaySteps > 0, "catch_up.max_replay_steps is %s; expected at least 1", maxReplaySteps);
        checkArgument(donorBytesPerSecond >= 0, "catch_up.donor_rate is %s; expected 0 or more", donorBytesPerSecond);
    }

    public static ShardSettings fromConfig(Config config) {
        return new ShardSettings(
                config.getBytes("catch_up.window_size"),
                config.getInt("catch_up.max_replay_steps"),
                config.getBytes("catch_up.donor_rate"));
    }
}
