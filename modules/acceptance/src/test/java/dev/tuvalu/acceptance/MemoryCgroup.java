package dev.tuvalu.acceptance;

import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A memory cgroup of version 1 below that of the test, whose own limit therefore still applies. */
final class MemoryCgroup implements AutoCloseable {
    private static final String CONTROLLER_FIELD = ":memory:";

    private final Path directory;

    /** Skips the test without write access to that controller. */
    MemoryCgroup(long limitBytes) throws IOException {
        List<Path> parents = Files.readAllLines(Path.of("/proc/self/cgroup")).stream()
                .filter(line -> line.contains(CONTROLLER_FIELD))
                .map(line -> Path.of("/sys/fs/cgroup/memory", line.substring(line.indexOf('/'))))
                .filter(Files::isWritable)
                .toList();
        assumeTrue(!parents.isEmpty(), "The test needs write access to the memory controller of cgroup v1");
        directory = Files.createDirectory(
                parents.getFirst().resolve("tuvalu-" + ProcessHandle.current().pid()));
        setLimit(limitBytes);
    }

    void setLimit(long limitBytes) throws IOException {
        Files.writeString(directory.resolve("memory.limit_in_bytes"), String.valueOf(limitBytes));
    }

    /** Returns the anonymous and shared memory, which the kernel cannot reclaim. */
    long readUsedBytes() throws IOException {
        return Files.readAllLines(directory.resolve("memory.stat")).stream()
                .filter(line -> line.startsWith("rss ") || line.startsWith("shmem "))
                .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(' ') + 1)))
                .sum();
    }

    /** Runs {@code command} in this cgroup, where its children stay. */
    CommandResult runProcess(ProcessBuilder command) throws IOException {
        String processFile = directory.resolve("cgroup.procs").toString();
        command.command().addAll(0, List.of("sh", "-c", "echo $$ >\"$0\" && exec \"$@\"", processFile));
        return CommandResult.runProcess(command);
    }

    /** Waits until the cgroup's processes have exited. */
    @Override
    public void close() {
        await().atMost(Duration.ofMinutes(2))
                .ignoreException(FileSystemException.class)
                .until(() -> Files.deleteIfExists(directory));
    }
}
