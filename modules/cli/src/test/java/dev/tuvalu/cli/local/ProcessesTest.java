package dev.tuvalu.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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

        Processes.stopNodes(List.of(node));

        assertThat(Path.of("/proc/" + node.pid())).exists();
        assertThat(node.isRunning()).isFalse();
    }

    @Test
    void stopsAPausedProcess() throws Exception {
        new ProcessBuilder("sh", "-c", "kill -STOP " + node.pid()).start().waitFor();
        while (!node.isPaused()) {
            Thread.sleep(10);
        }

        Processes.stopNodes(List.of(node));

        assertThat(node.isRunning()).isFalse();
    }

    @Test
    void sendsNoSignalToAnotherProcessWithTheSamePid() throws IOException {
        var earlierNode =
                new LocalNode("replica-0", NodeRole.REPLICA, node.pid(), "earlier-boot/1", 0, null, null, null, null);

        Processes.stopNodes(List.of(earlierNode));

        assertThat(earlierNode.isRunning()).isFalse();
        assertThat(Processes.awaitExit(List.of(node), Duration.ofMillis(100))).isFalse();
    }
}
