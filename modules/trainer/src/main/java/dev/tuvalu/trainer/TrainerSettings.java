package dev.tuvalu.trainer;

import static com.google.common.base.Preconditions.checkArgument;

import com.typesafe.config.Config;
import java.time.Duration;

/** The {@code trainer} and {@code checkpoint} sections of the configuration. */
public record TrainerSettings(
        Duration batchInterval,
        Duration stepInterval,
        long stepBytes,
        long resendBufferBytes,
        long denseBytesPerSecond,
        Duration checkpointInterval) {
    private static final Duration MAX_STEP_INTERVAL = Duration.ofMillis(200);

    /** The smallest size that the simulation covers. */
    private static final long MIN_STEP_BYTES = 3 << 10;

    /** With one more push and its tombstones, a step stays well within a ledger entry. */
    private static final long MAX_STEP_BYTES = 16 << 20;

    public TrainerSettings {
        checkArgument(
                stepInterval.compareTo(MAX_STEP_INTERVAL) <= 0,
                "trainer.step_interval is %s ms; expected at most %s ms",
                stepInterval.toMillis(),
                MAX_STEP_INTERVAL.toMillis());
        checkArgument(
                stepBytes >= MIN_STEP_BYTES && stepBytes <= MAX_STEP_BYTES,
                "trainer.step_size is %s; expected %s to %s bytes",
                stepBytes,
                MIN_STEP_BYTES,
                MAX_STEP_BYTES);
        checkArgument(
                resendBufferBytes > 0, "trainer.resend_buffer_size is %s; expected a positive size", resendBufferBytes);
        checkArgument(
                denseBytesPerSecond > 0, "trainer.dense_rate is %s; expected a positive size", denseBytesPerSecond);
        checkArgument(
                checkpointInterval.toMillis() >= 100,
                "checkpoint.interval is %s ms; expected at least 100 ms",
                checkpointInterval.toMillis());
    }

    public static TrainerSettings fromConfig(Config config) {
        return new TrainerSettings(
                config.getDuration("trainer.batch_interval"),
                config.getDuration("trainer.step_interval"),
                config.getBytes("trainer.step_size"),
                config.getBytes("trainer.resend_buffer_size"),
                config.getBytes("trainer.dense_rate"),
                config.getDuration("checkpoint.interval"));
    }
}
