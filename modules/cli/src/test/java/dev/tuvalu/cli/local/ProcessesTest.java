package dev.tuvalu.cli.local;

import static dev.tuvalu.cli.local.StopResult.STOP_TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ProcessesTest {
    private Process parent;
    private LocalNode node;

    /** The node is the child of a process that never collects its exit status, as in a container without an init. */
    @BeforeEach
    void startProcess() throws IOException {
        parent = new ProcessBuilder("sh", "-c", "sleep 600 & echo $!; exec sleep 600").start();
        long pid = Long.parseLong(parent.inputReader(UTF_8).readLine());
        node = new LocalNode(
                "replica-0", NodeRole.REPLICA, pid, Processes.readProcessStart(pid), 0, null, null, null, null);
    }

    @AfterEach
    void stopProcesses() {
        parent.children().forEach(ProcessHandle::destroyForcibly);
        parent.destroyForcibly();
    }

    @Test
    void treatsAZombieAsExited() throws IOException {
        assertThat(node.isRunning()).isTrue();

        assertThat(Processes.stopNodes(List.of(node), STOP_TIMEOUT)).isEmpty();

        assertThat(Path.of("/proc/" + node.pid())).exists();
        assertThat(node.isRunning()).isFalse();
    }

    @Test
    void stopsAPausedProcess() throws Exception {
        new ProcessBuilder("sh", "-c", "kill -STOP " + node.pid()).start().waitFor();
        while (!node.isPaused()) {
            Thread.sleep(10);
        }

        assertThat(Processes.stopNodes(List.of(node), STOP_TIMEOUT)).isEmpty();

        assertThat(node.isRunning()).isFalse();
    }

    @Test
    void waitsForANodeWhoseStopTakesOverFiveSeconds(@TempDir Path directory) throws IOException {
        Path cleanStop = directory.resolve("clean-stop");

        assertThat(Processes.stopNodes(List.of(startNode("sleep 6; touch " + cleanStop + "; exit")), STOP_TIMEOUT))
                .isEmpty();

        assertThat(cleanStop).exists();
    }

    @Test
    void reportsTheKillOfANodeThatDoesNotExit() throws IOException {
        LocalNode stuckNode = startNode(":");

        List<String> killedNames = Processes.stopNodes(List.of(stuckNode), Duration.ofMillis(100));

        assertThat(stuckNode.isRunning()).isFalse();
        assertThatIOException()
                .isThrownBy(new StopResult(1, killedNames)::checkNoneKilled)
                .withMessageContaining("Killed storage-0");
    }

    /** Returns a node that runs the shell command {@code handler} on SIGTERM. */
    private static LocalNode startNode(String handler) throws IOException {
        Process process =
                new ProcessBuilder("sh", "-c", "trap \"$0\" TERM; echo; while sleep 0.1; do :; done", handler).start();
        process.inputReader(UTF_8).readLine();
        long pid = process.pid();
        return new LocalNode(
                "storage-0", NodeRole.STORAGE, pid, Processes.readProcessStart(pid), 0, null, null, null, null);
    }

    @Test
    void sendsNoSignalToAnotherProcessWithTheSamePid() throws IOException {
        var earlierNode =
                new LocalNode("replica-0", NodeRole.REPLICA, node.pid(), "earlier-boot/1", 0, null, null, null, null);

        Processes.stopNodes(List.of(earlierNode), STOP_TIMEOUT);

        assertThat(earlierNode.isRunning()).isFalse();
        assertThat(Processes.awaitExit(List.of(node), Duration.ofMillis(100))).isFalse();
    }
}
