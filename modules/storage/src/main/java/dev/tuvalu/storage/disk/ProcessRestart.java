package dev.tuvalu.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tuvalu.core.runtime.FatalErrors;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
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
    private static final long MIN_FREE_BYTES = 64L << 20;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final int F_SETFD = 2;
    private static final int FD_CLOEXEC = 1;

    private ProcessRestart() {}

    /** Blocks a restarted process until {@code directory} has space for its start, which also writes {@code replayBytes}. */
    public static void waitForDiskSpace(Path directory, long replayBytes) {
        while (Boolean.getBoolean(RESTARTED_PROPERTY) && lacksSpace(directory, MIN_FREE_BYTES + replayBytes)) {
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }

    /** Restarts the process if a full disk can explain {@code error}, and otherwise halts it. */
    public static void restartIfDiskIsFull(Path directory, Throwable error) {
        if (lacksSpace(directory, MIN_FREE_BYTES)
                || Throwables.getStackTraceAsString(error).contains("No space left on device")) {
            restartProcess(error);
        } else {
            FatalErrors.haltProcess(error);
        }
    }

    /** Halts the process if it cannot be restarted. */
    public static synchronized void restartProcess(Throwable error) {
        try {
            LOGGER.error(
                    "Restarting once the data directory has {} free bytes, and space to replay a journal: {}",
                    MIN_FREE_BYTES,
                    error.getMessage(),
                    error);
            executeAgain();
        } catch (Throwable failure) {
            error.addSuppressed(failure);
        }
        FatalErrors.haltProcess(error);
    }

    private static boolean lacksSpace(Path directory, long sizeBytes) {
        return Files.exists(directory) && directory.toFile().getUsableSpace() < sizeBytes;
    }

    private static void executeAgain() throws Throwable {
        // ISO 8859-1 preserves the arguments' bytes. The last element is empty, because each argument is terminated.
        List<String> arguments = new ArrayList<>(
                Splitter.on('\0').splitToList(Files.readString(Path.of("/proc/self/cmdline"), ISO_8859_1)));
        arguments.removeLast();
        if (!Boolean.getBoolean(RESTARTED_PROPERTY)) {
            arguments.add(1, "-D" + RESTARTED_PROPERTY + "=true");
        }
        Arena arena = Arena.global();
        MemorySegment pointers = arena.allocate(ADDRESS, arguments.size() + 1L);
        for (int index = 0; index < arguments.size(); index++) {
            pointers.setAtIndex(ADDRESS, index, arena.allocateFrom(arguments.get(index), ISO_8859_1));
        }
        MemorySegment executable = arena.allocateFrom(
                Path.of(System.getProperty("java.home"), "bin", "java").toString());
        MethodHandle execv = linkFunction("execv", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
        MethodHandle fcntl = linkFunction(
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

    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }
}
