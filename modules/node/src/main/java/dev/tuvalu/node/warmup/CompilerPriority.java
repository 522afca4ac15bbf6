package dev.tuvalu.node.warmup;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets requests preempt the optimizing compiler. Real traffic takes branches that the warm-up did not, so the JIT
 * compiles many methods again, and on a single core each thread of a request would wait for the compiler's time slice.
 * The JVM's own flag for this would also slow the warm-up. See journal/warm-up.md.
 */
final class CompilerPriority {
    private static final Logger LOGGER = LoggerFactory.getLogger(CompilerPriority.class);
    private static final int PRIO_PROCESS = 0;

    /** Leaves the compiler a tenth of a busy thread's share, so that a saturated node still gets its code compiled. */
    private static final int NICE_VALUE = 10;

    private CompilerPriority() {}

    /** Lowers the priority of the C2 threads that exist now. A failure only costs latency, so it is logged. */
    @SuppressWarnings("restricted")
    static void lowerPriority() {
        Linker linker = Linker.nativeLinker();
        MethodHandle setPriority = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("setpriority"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                int threadId = Integer.parseInt(thread.getFileName().toString());
                if (isCompilerThread(thread)
                        && (int) setPriority.invokeExact(PRIO_PROCESS, threadId, NICE_VALUE) != 0) {
                    LOGGER.warn("Cannot set the nice value of compiler thread {} to {}", threadId, NICE_VALUE);
                }
            }
        } catch (Throwable error) {
            LOGGER.warn("Cannot lower the priority of the compiler threads", error);
        }
    }

    private static boolean isCompilerThread(Path thread) throws IOException {
        try {
            return Files.readString(thread.resolve("comm")).startsWith("C2 Compiler");
        } catch (NoSuchFileException _) {
            // The thread has exited since the listing.
            return false;
        }
    }
}
