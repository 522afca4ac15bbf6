package dev.tuvalu.storage.disk;

import static java.util.Objects.requireNonNull;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.apache.bookkeeper.util.PageCacheUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the blocks of deleted files gradually. A file system that discards freed blocks occupies its disk for about 30 ms per 64 MiB,
 * and a log's truncation deletes dozens of files at once, behind which the journal's fsyncs would wait. See journal/append-tails.md.
 *
 * <p>A file is opened before its deletion, which then frees nothing, and is shortened in steps afterwards. Thread-safe.
 */
final class SpaceReclaimer {
    private static final Logger LOGGER = LoggerFactory.getLogger(SpaceReclaimer.class);

    private static final int STEP_BYTES = 4 << 20;

    /** The pause after a step, as a multiple of its duration. */
    private static final int PAUSE_RATIO = 5;

    private static final Duration MAX_PAUSE = Duration.ofMillis(50);

    /** Bounds the time for which the IDs in a deleted file stay on the disk. */
    private static final Duration MAX_DELAY = Duration.ofSeconds(30);

    /** Files are freed at once while the free space is less than this multiple of the pending files' size. */
    private static final int MIN_FREE_SPACE_RATIO = 4;

    private final Executor executor;
    private final Map<Path, RandomAccessFile> retainedFiles = new HashMap<>();
    private final AtomicInteger pendingFileCount = new AtomicInteger();

    /** {@code executor} runs one task at a time. */
    SpaceReclaimer(Executor executor) {
        this.executor = executor;
    }

    /** Keeps the blocks of {@code path} from its deletion until {@link #reclaimDeletedFiles}. A missing file is ignored. */
    synchronized void retainFile(Path path) {
        // RandomAccessFile would create a file that another thread has just deleted.
        try (var original = new FileInputStream(path.toFile())) {
            if (!retainedFiles.containsKey(path)) {
                retainedFiles.put(
                        path, new RandomAccessFile(getOpenPath(original.getFD()).toFile(), "rw"));
            }
        } catch (IOException e) {
            LOGGER.debug("Cannot retain {}", path, e);
        }
    }

    synchronized void reclaimDeletedFiles() {
        long deadlineNanos = System.nanoTime() + MAX_DELAY.toNanos();
        for (Path path : List.copyOf(retainedFiles.keySet())) {
            if (Files.notExists(path)) {
                RandomAccessFile file = requireNonNull(retainedFiles.remove(path));
                pendingFileCount.incrementAndGet();
                executor.execute(() -> reclaimFile(file, requireNonNull(path.getParent()), deadlineNanos));
            }
        }
    }

    private void reclaimFile(RandomAccessFile file, Path directory, long deadlineNanos) {
        try (file) {
            // Another link, such as one in a backup, still needs the content.
            if (!Files.getAttribute(getOpenPath(file.getFD()), "unix:nlink").equals(0)) {
                return;
            }
            long fileBytes = file.length();
            for (long sizeBytes = fileBytes; sizeBytes > 0; ) {
                long startNanos = System.nanoTime();
                if (startNanos - deadlineNanos > 0
                        || directory.toFile().getUsableSpace()
                                < MIN_FREE_SPACE_RATIO * fileBytes * pendingFileCount.get()) {
                    return;
                }
                sizeBytes = Math.max(0, sizeBytes - STEP_BYTES);
                file.setLength(sizeBytes);
                long pauseNanos = Math.min(PAUSE_RATIO * (System.nanoTime() - startNanos), MAX_PAUSE.toNanos());
                // The pauses shrink toward the deadline, so a backlog raises the rate gradually.
                LockSupport.parkNanos(pauseNanos * (deadlineNanos - startNanos) / MAX_DELAY.toNanos());
            }
        } catch (IOException e) {
            LOGGER.debug("Cannot shorten a deleted file in {}", directory, e);
        } finally {
            pendingFileCount.decrementAndGet();
        }
    }

    private static Path getOpenPath(FileDescriptor descriptor) {
        return Path.of("/proc/self/fd/" + PageCacheUtil.getSysFileDescriptor(descriptor));
    }
}
