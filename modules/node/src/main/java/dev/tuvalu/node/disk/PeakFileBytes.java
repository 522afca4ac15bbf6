package dev.tuvalu.node.disk;

import dev.tuvalu.storage.common.PeriodicTask;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Records the recent peak size of a trainer's dormant rows for {@link DiskLimits#checkLimit}. A checkpoint or a retained step can
 * have rows that the files no longer have, and a restore must write them. Not thread-safe.
 */
public final class PeakFileBytes {
    private static final int SAMPLES_PER_CHECKPOINT = 10;

    /** A sample counts for one to two windows, and a checkpoint replaces older rows within one and a half intervals. */
    static final int SAMPLES_PER_WINDOW = 15;

    private final Path dataDirectory;
    private long previousWindowBytes;
    private long currentWindowBytes;
    private int sampleCount;

    PeakFileBytes(Path dataDirectory) {
        this.dataDirectory = dataDirectory;
        this.previousWindowBytes = DiskLimits.readPeakBytes(dataDirectory);
    }

    public static PeriodicTask startSampling(Path dataDirectory, Duration checkpointInterval) {
        return PeriodicTask.start(
                "peak-file-bytes",
                checkpointInterval.dividedBy(SAMPLES_PER_CHECKPOINT),
                new PeakFileBytes(dataDirectory)::recordSample);
    }

    void recordSample() {
        currentWindowBytes = Math.max(currentWindowBytes, DiskLimits.sumRowFileBytes(dataDirectory));
        DiskLimits.recordPeakBytes(dataDirectory, Math.max(previousWindowBytes, currentWindowBytes));
        if (++sampleCount % SAMPLES_PER_WINDOW == 0) {
            previousWindowBytes = currentWindowBytes;
            currentWindowBytes = 0;
        }
    }
}
