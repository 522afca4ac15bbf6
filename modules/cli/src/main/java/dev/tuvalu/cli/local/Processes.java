package dev.tuvalu.cli.local;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Inspects and stops the processes of nodes through Linux's {@code /proc}. {@link ProcessHandle} is not enough: it
 * reports a zombie as alive, and its start times move with the wall clock.
 */
final class Processes {
    enum State {
        RUNNING,
        PAUSED,
        EXITED
    }

    private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);

    /** Indexes among the fields of {@code /proc/PID/stat} that follow the program name. */
    private static final int STATE_FIELD = 0;

    private static final int THREAD_COUNT_FIELD = 17;
    private static final int START_TICKS_FIELD = 19;

    private record Stat(String state, int threadCount, String start) {}

    private Processes() {}

    /** Returns a value that no other process with this pid has, or an empty string when the process is gone. */
    static String readProcessStart(long pid) {
        return readStat(pid).map(Stat::start).orElse("");
    }

    static State getState(LocalNode node) {
        return readStat(node.pid())
                .filter(stat -> stat.start().equals(node.processStart()))
                .map(stat -> switch (stat.state()) {
                    // The ports and file locks of a killed process stay in use until its last thread has exited.
                    case "Z", "X" -> stat.threadCount() > 1 ? State.RUNNING : State.EXITED;
                    case "T", "t" -> State.PAUSED;
                    default -> State.RUNNING;
                })
                .orElse(State.EXITED);
    }

    /** Returns whether the process's working directory is {@code directory}, under whichever name it was entered. */
    static boolean hasWorkingDirectory(long pid, Path directory) {
        try {
            return Files.isSameFile(Path.of("/proc", Long.toString(pid), "cwd"), directory);
        } catch (IOException _) {
            return false;
        }
    }

    /** Sends SIGTERM, and SIGKILL to a process that still runs after {@code timeout}. Returns the names of the latter. */
    static List<String> stopNodes(List<LocalNode> nodes, Duration timeout) throws IOException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (LocalNode node : nodes) {
            signalNode(node, /* kill= */ false);
            if (node.isPaused()) {
                // The JDK cannot send SIGCONT, and minimal systems have kill only as a builtin of the shell.
                new ProcessBuilder("sh", "-c", "kill -CONT " + node.pid())
                        .start()
                        .onExit()
                        .join();
            }
        }
        // A node abandons its own stop after the same timeout, so an exit counts only if it was seen before the
        // deadline.
        List<LocalNode> remaining = new ArrayList<>(nodes);
        Polling.waitUntil(
                () -> {
                    remaining.removeIf(node -> !node.isRunning() && System.nanoTime() - deadlineNanos < 0);
                    return remaining.isEmpty();
                },
                timeout);
        nodes.forEach(node -> signalNode(node, true));
        if (!awaitExit(nodes, KILL_TIMEOUT)) {
            throw new IOException("Still running %d s after SIGKILL: %s"
                    .formatted(
                            KILL_TIMEOUT.toSeconds(),
                            nodes.stream()
                                    .filter(LocalNode::isRunning)
                                    .map(LocalNode::name)
                                    .toList()));
        }
        return remaining.stream().map(LocalNode::name).toList();
    }

    /** Returns whether every node's process has exited within {@code timeout}. */
    static boolean awaitExit(List<LocalNode> nodes, Duration timeout) {
        return Polling.waitUntil(() -> nodes.stream().noneMatch(LocalNode::isRunning), timeout);
    }

    private static void signalNode(LocalNode node, boolean kill) {
        if (node.isRunning()) {
            ProcessHandle.of(node.pid()).ifPresent(kill ? ProcessHandle::destroyForcibly : ProcessHandle::destroy);
        }
    }

    private static Optional<Stat> readStat(long pid) {
        try {
            String line = Files.readString(Path.of("/proc", Long.toString(pid), "stat"));
            List<String> fields = Splitter.on(' ').splitToList(line.substring(line.lastIndexOf(')') + 2));
            String bootId =
                    Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
            return Optional.of(new Stat(
                    fields.get(STATE_FIELD),
                    Integer.parseInt(fields.get(THREAD_COUNT_FIELD)),
                    bootId + "/" + fields.get(START_TICKS_FIELD)));
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
