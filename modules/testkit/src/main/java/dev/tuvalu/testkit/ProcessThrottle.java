package dev.tuvalu.testkit;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;

/** Pauses a process repeatedly, and lets it run for 30 ms between the pauses. Closing it leaves the process running. */
public final class ProcessThrottle implements Closeable {
    /** It has its own session and starts no process, so that a busy machine does not extend the pauses. */
    private static final String SCRIPT =
            "until read -t 0; do kill -STOP $0 || exit; read -t $1; kill -CONT $0; read -t 0.03; done";

    private final Process script;

    public ProcessThrottle(long pid, Duration pause) throws IOException {
        script = new ProcessBuilder(
                        "setsid", "bash", "-c", SCRIPT, Long.toString(pid), Double.toString(pause.toMillis() / 1e3))
                .start();
    }

    @Override
    public void close() throws IOException {
        script.getOutputStream().close();
        script.onExit().join();
    }
}
