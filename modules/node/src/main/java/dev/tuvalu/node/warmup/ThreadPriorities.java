package dev.tuvalu.node.warmup;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.tuvalu.core.runtime.EventLoop;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets scoring preempt a replica's other threads, by their nice values. A failure only costs latency, so it is logged. */
public final class ThreadPriorities {
    private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPriorities.class);
    private static final int PRIO_PROCESS = 0;

    /** Leaves the compiler a tenth of a busy thread's share, so that a saturated node still gets its code compiled. */
    private static final int COMPILER_NICE_VALUE = 10;

    /** Leaves each thread a third of a busy scoring thread's share, so that a saturated replica still applies steps. */
    private static final int SHARD_LOOP_NICE_VALUE = 5;

    private ThreadPriorities() {}

    /**
     * Real traffic takes branches that the warm-up did not, so the JIT compiles many methods again, and on a single core each
     * thread of a request would wait for the compiler's time slice. The JVM's own flag for this would also slow the warm-up.
     * See journal/warm-up.md.
     */
    static void lowerCompilerPriority() {
        setNiceValue(name -> name.startsWith("C2 Compiler"), COMPILER_NICE_VALUE);
    }

    /** Lowers the priority of the threads that receive and apply steps. */
    public static void lowerShardLoopPriority(List<EventLoop> loops) {
        loops.forEach(loop ->
                loop.execute(() -> setNiceValue(Thread.currentThread().getName()::equals, SHARD_LOOP_NICE_VALUE)));
    }

    @SuppressWarnings("restricted")
    private static void setNiceValue(Predicate<String> isSelectedName, int niceValue) {
        Linker linker = Linker.nativeLinker();
        MethodHandle setPriority = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("setpriority"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                int threadId = Integer.parseInt(thread.getFileName().toString());
                if (isSelectedName.test(readName(thread))
                        && (int) setPriority.invokeExact(PRIO_PROCESS, threadId, niceValue) != 0) {
                    LOGGER.warn("Cannot set the nice value of thread {} to {}", threadId, niceValue);
                }
            }
        } catch (Throwable error) {
            LOGGER.warn("Cannot set nice values to {}", niceValue, error);
        }
    }

    private static String readName(Path thread) throws IOException {
        try {
            return Files.readString(thread.resolve("comm")).strip();
        } catch (NoSuchFileException _) {
            // The thread has exited since the listing.
            return "";
        }
    }
}
