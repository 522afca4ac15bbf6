package dev.tuvalu.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tuvalu.core.runtime.FatalErrors;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restarts a coordinator or a storage node in place, with its process ID. Neither ZooKeeper nor BookKeeper can continue
 * after a failed write, and a full disk must not need a supervisor or an operator. To the servers' files the restart is
 * a crash. See journal/full-disk.md.
 */
public final class ProcessRestart {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProcessRestart.class);
    private static final String RESTARTED_PROPERTY = "tuvalu.restarted";
    private static final String LOCK_FILE_PROPERTY = "tuvalu.has_seen_lock_file";
    private static final long MIN_FREE_BYTES = 64L << 20;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final int F_SETFD = 2;
    private static final int FD_CLOEXEC = 1;

    private static volatile boolean isRestarting;
    private static volatile boolean hasSeenLockFile = Boolean.getBoolean(LOCK_FILE_PROPERTY);

    private ProcessRestart() {}

    /**
     * Calls {@link DurableFiles#lockDirectory}. A restarted process first waits until {@code directory} accepts writes, and has space for
     * its start, which also writes {@code replayBytes}. A disk that stays full or broken therefore costs one restart.
     */
    public static FileChannel lockWritableDirectory(Path directory, long replayBytes) throws IOException {
        Path lockFile = directory.resolve(DurableFiles.LOCK_FILE_NAME);
        hasSeenLockFile |= !Files.notExists(lockFile);
        while (Boolean.getBoolean(RESTARTED_PROPERTY)) {
            waitUntilMounted(lockFile);
            if (!lacksSpace(directory, replayBytes) && isWritable(directory) && isMounted(lockFile)) {
                break;
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
        FileChannel lock = DurableFiles.lockDirectory(directory);
        hasSeenLockFile = true;
        return lock;
    }

    /** Returns whether {@code directory} has less free space than a start needs, plus {@code extraBytes}. */
    public static boolean lacksSpace(Path directory, long extraBytes) {
        return Files.exists(directory) && directory.toFile().getUsableSpace() < MIN_FREE_BYTES + extraBytes;
    }

    /** Restarts the process if a full or failing disk can explain {@code error}, and otherwise halts it. */
    public static void restartOrHalt(Path directory, Throwable error) {
        if (lacksSpace(directory, /* extraBytes= */ 0)) {
            throw restartProcess(error);
        }
        restartAfterDiskError(error);
        FatalErrors.haltProcess(error);
    }

    /** Returns only if {@code error} has another cause than a full or failing disk. */
    public static void restartAfterDiskError(Throwable error) {
        if (DurableWrites.isSpaceError(error) || DurableWrites.isDeviceError(error)) {
            throw restartProcess(error);
        }
    }

    /** Halts the process if it has received SIGTERM, or cannot be restarted. Never returns; the result lets a caller write {@code throw}. */
    public static AssertionError restartProcess(Throwable error) {
        synchronized (ProcessRestart.class) {
            isRestarting = true;
            try {
                if (!isShuttingDown()) {
                    LOGGER.error(
                            "Restarting once the data directory accepts writes, and has {} free bytes and space to replay a journal: {}",
                            MIN_FREE_BYTES,
                            error.getMessage(),
                            error);
                    executeAgain();
                }
            } catch (Throwable failure) {
                error.addSuppressed(failure);
            }
            FatalErrors.haltProcess(error);
            return new AssertionError(error);
        }
    }

    /** Keeps a thread from acting on its own write after another thread's has failed. */
    static void blockDuringRestart() {
        while (isRestarting) {
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }

    private static boolean isShuttingDown() {
        try {
            Runtime.getRuntime().removeShutdownHook(Thread.currentThread());
            return false;
        } catch (IllegalStateException _) {
            return true;
        }
    }

    private static void waitUntilMounted(Path lockFile) {
        if (!isMounted(lockFile)) {
            LOGGER.warn(
                    "Waiting for the file system that has {}. To use an empty disk, stop and start the node", lockFile);
        }
        while (!isMounted(lockFile)) {
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }

    /** An operator unmounts a failed disk to repair it. A start in the empty mount point would declare that disk replaced. */
    private static boolean isMounted(Path lockFile) {
        return !hasSeenLockFile || Files.exists(lockFile);
    }

    private static boolean isWritable(Path directory) {
        try {
            Path probe = Files.write(Files.createDirectories(directory).resolve("write-probe"), new byte[1]);
            DurableFiles.syncPath(probe);
            Files.delete(probe);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static void executeAgain() throws Throwable {
        // ISO 8859-1 preserves the arguments' bytes. The last element is empty, because each argument is terminated.
        List<String> arguments = new ArrayList<>(
                Splitter.on('\0').splitToList(Files.readString(Path.of("/proc/self/cmdline"), ISO_8859_1)));
        arguments.removeLast();
        if (!Boolean.getBoolean(RESTARTED_PROPERTY)) {
            arguments.add(1, "-D" + RESTARTED_PROPERTY + "=true");
        }
        if (hasSeenLockFile && !Boolean.getBoolean(LOCK_FILE_PROPERTY)) {
            arguments.add(1, "-D" + LOCK_FILE_PROPERTY + "=true");
        }
        Arena arena = Arena.global();
        MemorySegment pointers = arena.allocate(ADDRESS, arguments.size() + 1L);
        for (int index = 0; index < arguments.size(); index++) {
            pointers.setAtIndex(ADDRESS, index, arena.allocateFrom(arguments.get(index), ISO_8859_1));
        }
        MemorySegment executable = arena.allocateFrom(
                Path.of(System.getProperty("java.home"), "bin", "java").toString());
        MethodHandle execv = LibC.linkFunction("execv", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
        MethodHandle fcntl = LibC.linkFunction(
                "fcntl",
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
                Linker.Option.firstVariadicArg(2));
        // The JDK's sockets and file locks would otherwise stay open in the new image.
        for (String name : Objects.requireNonNull(new File("/proc/self/fd").list())) {
            int descriptor = Integer.parseInt(name);
            if (descriptor > 2) {
                fcntl.invoke(descriptor, F_SETFD, FD_CLOEXEC);
            }
        }
        throw new IOException("execv returned " + execv.invoke(executable, pointers));
    }
}
