package dev.tuvalu.node.disk;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.typesafe.config.Config;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.storage.RowFiles;
import dev.tuvalu.table.dormant.DormantDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Owns the directory and the threads of a process's {@link DormantDisk}. */
public final class LocalDisk implements AutoCloseable {
    public static final String MAX_DISK_KEY = "table.max_disk";
    public static final String AUTOMATIC = "auto";

    private static final Logger LOGGER = LoggerFactory.getLogger(LocalDisk.class);
    public static final String DIRECTORY_NAME = "dormant-rows";

    /** Each has up to {@link RowFiles#MAX_READ_RANGES} reads in flight. The threads start with the first reads. */
    private static final int READ_THREAD_COUNT = 8;

    private static final int MAX_TRANSFER_THREAD_COUNT = 16;

    private static final int MIN_TRANSFER_THREAD_COUNT = 4;
    private static final int HEAP_PER_PENDING_ROWS = 32;

    private final ExecutorService readThreads = Executors.newFixedThreadPool(
            READ_THREAD_COUNT,
            Thread.ofPlatform().daemon().name("disk-read-", 0).factory());
    private final ExecutorService exportThreads = createTransferThreads("disk-export-");
    private final ExecutorService transferThreads = createTransferThreads("disk-transfer-");
    private final DormantDisk disk;
    private @Nullable FileChannel lockChannel;

    /**
     * Opens the dormant rows below {@code dataDirectory}.
     *
     * @param dataDirectory null for a process without a disk
     * @param maxBytes empty for half of the free space
     */
    public LocalDisk(@Nullable Path dataDirectory, OptionalLong maxBytes, EventLoop timers) throws IOException {
        RowFiles files = new NoRowFiles();
        long limitBytes = 0;
        boolean isEnabled = !maxBytes.equals(OptionalLong.of(0));
        if (dataDirectory != null && (isEnabled || Files.exists(dataDirectory.resolve(DIRECTORY_NAME)))) {
            Path directory = Files.createDirectories(
                    dataDirectory.resolve(DIRECTORY_NAME),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            Path lockFile = directory.resolve("lock");
            lockChannel = FileChannel.open(lockFile, CREATE, WRITE);
            checkArgument(lockChannel.tryLock() != null, "Another node uses node.data_directory = %s", dataDirectory);
            maxBytes.ifPresent(bytes -> DiskLimits.checkLimit(dataDirectory, bytes));
            if (!isEnabled) {
                deleteRowFiles(directory);
            } else if (isDirectDisk(lockFile)) {
                files = new DirectRowFiles(directory);
                limitBytes = maxBytes.isPresent()
                        ? maxBytes.getAsLong()
                        : DiskLimits.selectAutomaticLimit(dataDirectory, List.of(dataDirectory), 1);
                DiskLimits.recordLimit(dataDirectory, limitBytes);
            } else {
                checkArgument(
                        maxBytes.isEmpty(),
                        "%s is set, but %s is not on a disk with direct, asynchronous I/O",
                        MAX_DISK_KEY,
                        directory);
                checkArgument(
                        DiskLimits.sumRowFileBytes(dataDirectory) == 0,
                        "%s has dormant rows, but is not on a disk with direct, asynchronous I/O",
                        directory);
                LOGGER.warn(
                        "{} is not on a disk with direct, asynchronous I/O, so all rows must fit in table.max_memory",
                        directory);
                deleteRowFiles(directory);
            }
        }
        disk = new DormantDisk(
                files,
                new DormantDisk.Threads(readThreads, exportThreads, transferThreads, timers),
                new DormantDisk.Limits(limitBytes, Runtime.getRuntime().maxMemory() / HEAP_PER_PENDING_ROWS));
    }

    public static LocalDisk fromConfig(Config config, EventLoop timers) {
        String directory = config.getString("node.data_directory");
        OptionalLong maxBytes = config.getString(MAX_DISK_KEY).equals(AUTOMATIC)
                ? OptionalLong.empty()
                : OptionalLong.of(config.getBytes(MAX_DISK_KEY));
        try {
            return new LocalDisk(directory.isEmpty() ? null : Path.of(directory), maxBytes, timers);
        } catch (IOException error) {
            throw new UncheckedIOException("Cannot open node.data_directory = " + directory, error);
        }
    }

    /** Returns whether a node with this existing {@code dataDirectory} can store dormant rows. */
    public static boolean supportsRowFiles(Path dataDirectory) throws IOException {
        Path probeFile = Files.createTempFile(dataDirectory, "probe", null);
        try {
            return isDirectDisk(probeFile);
        } finally {
            Files.delete(probeFile);
        }
    }

    public DormantDisk getDisk() {
        return disk;
    }

    /** The threads are daemons and keep running, because a table may still submit a task. */
    @Override
    public void close() throws IOException {
        if (lockChannel != null) {
            lockChannel.close();
        }
    }

    private static ExecutorService createTransferThreads(String namePrefix) {
        return Executors.newFixedThreadPool(
                Math.clamp(
                        Runtime.getRuntime().availableProcessors() / 2,
                        MIN_TRANSFER_THREAD_COUNT,
                        MAX_TRANSFER_THREAD_COUNT),
                Thread.ofPlatform().daemon().name(namePrefix, 0).factory());
    }

    /** Deletes the files of an earlier process, from which no step would erase a deleted ID. */
    private static void deleteRowFiles(Path directory) throws IOException {
        try (var files = Files.newDirectoryStream(directory, "*.rows")) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
    }

    private static boolean isDirectDisk(Path file) {
        try (var _ = FileChannel.open(file, READ, DirectRowFiles.DIRECT)) {
            var _ = new AsyncReads();
            FileStore store = Files.getFileStore(file);
            return !store.type().equals("tmpfs") && RowFiles.PAGE_BYTES % store.getBlockSize() == 0;
        } catch (IOException | UnsupportedOperationException _) {
            return false;
        }
    }

    /** The directory of a disk whose limit of 0 refuses every file. */
    private static final class NoRowFiles implements RowFiles {
        @Override
        public Map<String, Long> listFiles() {
            return Map.of();
        }

        @Override
        public void writeFile(String name, int pageCount, ObjIntConsumer<ByteBuffer> pageWriter) throws IOException {
            throw new NoSuchFileException(name);
        }

        @Override
        public List<ByteBuffer> readPages(List<PageRange> ranges) throws IOException {
            throw new NoSuchFileException(ranges.getFirst().name());
        }

        @Override
        public void deleteFile(String name) throws IOException {
            throw new NoSuchFileException(name);
        }
    }
}
