package dev.tuvalu.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.io.Files;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * Makes a start read what the disk has. The page cache outlives a process, with its unsynced writes and with the pages of a failed
 * fsync, which no later fsync writes or reports.
 */
public final class PageCache {
    private static final int O_RDONLY = 0;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final MethodHandle OPEN = LibC.linkFunction(
            "open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle FADVISE = LibC.linkFunction(
            "posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle CLOSE = LibC.linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    private PageCache() {}

    /** Syncs everything below {@code directory}, and drops its cached pages. Closing a file releases its lock, so none may be locked. */
    public static void syncAndEvictFiles(Path directory) throws IOException {
        for (File file : Files.fileTraverser().breadthFirst(directory.toFile())) {
            // A mount point has another user's lost+found.
            if (file.canRead()) {
                DurableFiles.syncPath(file.toPath());
                evictFile(file.toPath());
            }
        }
    }

    private static void evictFile(Path path) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_RDONLY);
            int errno = (int) FADVISE.invokeExact(descriptor, /* offset */ 0L, /* length */ 0L, POSIX_FADV_DONTNEED);
            int _ = (int) CLOSE.invokeExact(descriptor);
            if (errno != 0) {
                throw new IOException("posix_fadvise returned " + errno);
            }
        } catch (Throwable e) {
            throw new IOException("Cannot evict %s from the page cache: %s".formatted(path, e.getMessage()), e);
        }
    }
}
