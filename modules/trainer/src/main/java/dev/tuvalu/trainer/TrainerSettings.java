package dev.tuvalu.trainer;

import static com.google.common.base.Preconditions.checkArgument;

import com.typesafe.config.Config;
import java.time.Duration;

/** The {@code trainer} and {@code checkpoint} sections of the configuration. */
public record TrainerSettings(
        Duration batchInterval, Duration stepInterval, long resendBufferBytes, Duration checkpointInterval) {
    private static final Duration MAX_STEP_INTERVAL = Duration.ofMillis(200);

    public TrainerSettings {
        checkArgument(
                stepInterval.compareTo(MAX_STEP_INTERVAL) <= 0,
                "trainer.step_interval is %s ms; expected at most %s ms",
                stepInterval.toMillis(),
                MAX_STEP_INTERVAL.toMillis());
        checkArgument(
                resendBufferBytes > 0, "trainer.resend_buffer_size is %s; expected a positive size", resendBufferBytes);
        checkArgument(
                checkpointInterval.toMillis() >= 100,
                "checkpoint.interval is %s ms; expected at least 100 ms",
                checkpointInterval.toMillis());
    }

    public static TrainerSettings fromConfig(Config config) {
        return new TrainerSettings(
                config.getDuration("trainer.batch_interval"),
                config.getDuration("trainer.step_interval"),
                config.getBytes("trainer.resend_buffer_size"),
                config.getDuration("checkpoint.interval"));
    }
}
