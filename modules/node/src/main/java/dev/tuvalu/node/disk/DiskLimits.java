package dev.tuvalu.node.disk;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Longs;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Chooses and validates a node's {@code table.max_disk}, given the files that earlier processes have left in its data directory. */
public final class DiskLimits {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskLimits.class);

    /** Holds the automatic limit in bytes, as a decimal number. */
    private static final String LIMIT_FILE_NAME = "automatic-disk-limit";

    /** In the directory of the rows: the limit of the last start, in the same format. */
    private static final String LAST_LIMIT_FILE_NAME = "last-limit";

    /** In the directory of a trainer's rows: the value of {@link PeakFileBytes}, in the same format. */
    private static final String PEAK_FILE_NAME = "peak-bytes";

    private DiskLimits() {}

    /**
     * Returns the automatic limit of the node of {@code dataDirectory}: one of {@code nodeCount} parts of half of the space that is free or
     * holds the dormant rows of {@code sharingDirectories}. A lower limit than at the last start would evict rows, so that one is kept.
     */
    public static long selectAutomaticLimit(Path dataDirectory, List<Path> sharingDirectories, int nodeCount)
            throws IOException {
        FileStore store = Files.getFileStore(dataDirectory);
        long freeBytes = store.getUsableSpace();
        long sharedBytes = sharingDirectories.stream()
                .mapToLong(DiskLimits::sumRowFileBytes)
                .sum();
        long fileBytes = sumRowFileBytes(dataDirectory);
        Path limitFile = dataDirectory.resolve(LIMIT_FILE_NAME);
        Long storedBytes = readLimit(limitFile);
        // Without a stored limit, the files may be those of a full model, which take over two thirds of it.
        long previousBytes = storedBytes != null ? storedBytes : fileBytes + Math.min(fileBytes / 2, freeBytes);
        long limitBytes = Longs.max(
                (freeBytes + sharedBytes) / 2 / nodeCount,
                // The directory may have moved to a smaller volume.
                Math.min(previousBytes, Math.max(store.getTotalSpace() / 2, fileBytes + freeBytes / 2)),
                fileBytes);
        writeLimit(limitFile, limitBytes);
        return limitBytes;
    }

    /** Refuses a limit under which the node could neither load nor change the dormant rows that it has. A lowered limit must leave half of their size for rewrites. */
    public static void checkLimit(Path dataDirectory, long limitBytes) {
        long fileBytes = sumRowFileBytes(dataDirectory);
        Long lastBytes =
                readLimit(dataDirectory.resolve(LocalDisk.DIRECTORY_NAME).resolve(LAST_LIMIT_FILE_NAME));
        long minBytes = Math.clamp(lastBytes == null ? 0 : lastBytes, fileBytes, fileBytes + fileBytes / 2);
        checkArgument(
                limitBytes >= minBytes,
                "%s is %s, but %s has %s bytes of dormant rows, which need a limit of %s. Keep the previous value, and lower table.max_rows until they fit."
                        + " If this node will not store those rows again, delete that directory",
                LocalDisk.MAX_DISK_KEY,
                limitBytes,
                dataDirectory.resolve(LocalDisk.DIRECTORY_NAME),
                fileBytes,
                minBytes);
        long peakBytes = Math.min(readPeakBytes(dataDirectory), lastBytes == null ? 0 : lastBytes);
        checkArgument(
                limitBytes >= peakBytes,
                "%s is %s, but %s recently had %s bytes of dormant rows, which a checkpoint may still have."
                        + " Run the node with the previous value until each shard has committed three more checkpoints, one per checkpoint.interval",
                LocalDisk.MAX_DISK_KEY,
                limitBytes,
                dataDirectory.resolve(LocalDisk.DIRECTORY_NAME),
                peakBytes);
    }

    static long readPeakBytes(Path dataDirectory) {
        return Objects.requireNonNullElse(
                readLimit(dataDirectory.resolve(LocalDisk.DIRECTORY_NAME, PEAK_FILE_NAME)), 0L);
    }

    static void recordPeakBytes(Path dataDirectory, long peakBytes) {
        writeLimit(dataDirectory.resolve(LocalDisk.DIRECTORY_NAME, PEAK_FILE_NAME), peakBytes);
    }

    /** Records the limit with which the node of {@code dataDirectory} starts. */
    static void recordLimit(Path dataDirectory, long limitBytes) {
        writeLimit(dataDirectory.resolve(LocalDisk.DIRECTORY_NAME).resolve(LAST_LIMIT_FILE_NAME), limitBytes);
    }

    /** Returns null for an absent or torn file. */
    private static @Nullable Long readLimit(Path file) {
        try {
            return Files.exists(file) ? Longs.tryParse(new String(Files.readAllBytes(file), US_ASCII).strip()) : null;
        } catch (IOException error) {
            throw new UncheckedIOException("Cannot read " + file, error);
        }
    }

    private static void writeLimit(Path file, long limitBytes) {
        try {
            if (!Objects.equals(readLimit(file), limitBytes)) {
                Files.writeString(file, limitBytes + "\n");
            }
        } catch (IOException error) {
            LOGGER.warn("Cannot write {}: {}", file, error.toString());
        }
    }

    /** Tolerates an absent directory, and the deletions of a running node. */
    static long sumRowFileBytes(Path dataDirectory) {
        File[] files =
                dataDirectory.resolve(LocalDisk.DIRECTORY_NAME).toFile().listFiles((_, name) -> name.endsWith(".rows"));
        return files == null ? 0 : Arrays.stream(files).mapToLong(File::length).sum();
    }
}
