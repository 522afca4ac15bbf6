package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.cli.local.ClusterEndpoint;
import dev.tuvalu.cli.local.LocalCluster;
import dev.tuvalu.cli.local.LocalNode;
import dev.tuvalu.cli.local.PortRanges;
import dev.tuvalu.client.NodeClient;
import dev.tuvalu.client.TuvaluClient;
import dev.tuvalu.testkit.ProcessThrottle;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * A real local cluster, managed through {@code bin/tuvalu}, whose processes a test can kill, pause and resume. Put it
 * in a {@code @TempDir(cleanup = CleanupMode.ON_SUCCESS)} to keep the logs of a failed test.
 */
public final class TestCluster implements AutoCloseable {
    private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(1);

    private final Path directory;

    private TestCluster(Path directory) {
        this.directory = directory;
    }

    /** Runs {@code tuvalu up} with the additional {@code options}, such as {@code "--replicas", 3}. */
    public static TestCluster startCluster(Path directory, Object... options) throws IOException {
        var cluster = new TestCluster(directory);
        // The nodes are detached, and would outlive an interrupted test run.
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
        CommandResult result =
                cluster.runCommand("up", prependArguments(options, "--base-port", PortRanges.reserveBasePort()));
        if (result.exitStatus() != 0) {
            cluster.close();
        }
        result.assertSuccess();
        return cluster;
    }

    /** Runs {@code tuvalu COMMAND --dir DIRECTORY ARGUMENTS}. */
    public CommandResult runCommand(String command, Object... arguments) throws IOException {
        return CommandResult.runTuvalu(prependArguments(arguments, command, "--dir", directory));
    }

    /** Returns the handle that lists, starts and stops nodes, and waits for their readiness. */
    public LocalCluster getLocalCluster() throws IOException {
        return LocalCluster.openCluster(directory);
    }

    public LocalNode getNode(String name) throws IOException {
        return getLocalCluster().getNode(name);
    }

    public TuvaluClient connectClient() throws IOException {
        ClusterEndpoint endpoint = getLocalCluster().getEndpoint();
        return TuvaluClient.connect(endpoint.seedUrls(), endpoint.createCommandSettings());
    }

    public NodeClient connectNode(String name) throws IOException {
        return NodeClient.connect(
                getNode(name).url(),
                getLocalCluster().getEndpoint().createSettingsBuilder().build());
    }

    /** Reads rows from one node, with every acknowledged event reflected. */
    public RowsResponse readRows(String nodeName, String feature, List<Long> ids) throws IOException {
        try (TuvaluClient client = connectClient();
                NodeClient node = connectNode(nodeName)) {
            RowsRequest request = RowsRequest.newBuilder()
                    .setFeature(feature)
                    .addAllIds(ids)
                    .setMinToken(client.createBarrier().join().getToken())
                    .setMaxWaitMs(30_000)
                    .build();
            RowsResponse response = node.getRows(request).join();
            assertThat(response.getTokenReflected()).isTrue();
            return response;
        }
    }

    /** Posts {@code body} to {@code /v1/CALL} of one node. */
    public HttpResponse<String> postJson(String nodeName, String call, String body)
            throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(getNode(nodeName).url() + "/v1/" + call))
                .version(HttpClient.Version.HTTP_1_1)
                .header(
                        "Authorization",
                        "Bearer " + getLocalCluster().getEndpoint().apiToken())
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(request, HttpResponse.BodyHandlers.ofString());
        }
    }

    /** Sends SIGKILL and returns when the process has exited. */
    public void killNode(String name) throws IOException {
        LocalNode node = signalNode(name, "KILL");
        await().atMost(EXIT_TIMEOUT).until(() -> !node.isRunning());
    }

    /** Sends SIGTERM, as a supervisor does, and returns at once. */
    public void terminateNode(String name) throws IOException {
        signalNode(name, "TERM");
    }

    public void pauseNode(String name) throws IOException {
        await().atMost(EXIT_TIMEOUT).until(signalNode(name, "STOP")::isPaused);
    }

    /** Pauses a node for 300 ms at a time, with short intervals between, until the result is closed. */
    public Closeable throttleNode(String name) throws IOException {
        return new ProcessThrottle(getNode(name).pid(), Duration.ofMillis(300));
    }

    public void resumeNode(String name) throws IOException {
        signalNode(name, "CONT");
    }

    @Override
    public void close() {
        try {
            if (Files.exists(directory.resolve("cluster.json"))) {
                getLocalCluster().stopCluster();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private LocalNode signalNode(String name, String signal) throws IOException {
        LocalNode node = getNode(name);
        if (!node.isRunning()) {
            throw new IllegalStateException("Cannot send SIG%s: %s is not running".formatted(signal, name));
        }
        sendSignal(node.pid(), signal);
        return node;
    }

    static void sendSignal(long pid, String signal) throws IOException {
        // The shell's builtin is used because minimal systems have no kill program.
        CommandResult.runProcess(new ProcessBuilder("sh", "-c", "kill -%s %d".formatted(signal, pid)))
                .assertSuccess();
    }

    private static Object[] prependArguments(Object[] arguments, Object... prefix) {
        return Stream.concat(Arrays.stream(prefix), Arrays.stream(arguments)).toArray();
    }
}
