package dev.tuvalu.node.disk;

import com.google.common.primitives.Longs;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Records for {@link DiskLimits#checkLimit} the peak size of a trainer's dormant rows that a checkpoint or a retained step can still
 * have, because a restore must write them. Thread-safe.
 *
 * <p>A <i>window</i> ends when every sparse shard has committed a checkpoint in it. That checkpoint may have begun before the window,
 * but the next one has not. So a sample counts in its own window and in the next two.
 */
final class PeakFileBytes {
    private static final int WINDOW_COUNT = 3;

    private final Path dataDirectory;

    /** The peak of each window, the current one first. */
    private final long[] windowBytes = new long[WINDOW_COUNT];

    /** By shard, the checkpoint's version at the start of the current window. Empty until the first is recorded. */
    private List<Long> startVersions = List.of();

    PeakFileBytes(Path dataDirectory) {
        this.dataDirectory = dataDirectory;
        windowBytes[0] = Math.max(DiskLimits.readPeakBytes(dataDirectory), DiskLimits.sumRowFileBytes(dataDirectory));
    }

    synchronized void recordSample(long fileBytes) {
        windowBytes[0] = Math.max(windowBytes[0], fileBytes);
        DiskLimits.recordPeakBytes(dataDirectory, Longs.max(windowBytes));
    }

    /** Records the oldest version of each sparse shard's committed checkpoint, as read after the latest sample. */
    synchronized void recordCheckpoints(List<Long> versions) {
        if (startVersions.isEmpty()
                || IntStream.range(0, versions.size())
                        .noneMatch(shard -> versions.get(shard).equals(startVersions.get(shard)))) {
            startVersions = versions;
            System.arraycopy(windowBytes, 0, windowBytes, 1, WINDOW_COUNT - 1);
            windowBytes[0] = 0;
        }
    }
}
