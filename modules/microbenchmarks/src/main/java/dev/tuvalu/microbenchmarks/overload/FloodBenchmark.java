package dev.tuvalu.microbenchmarks.overload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.ExportShardRequest;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.client.ClientSettings;
import dev.tuvalu.client.NodeClient;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.HdrHistogram.Histogram;

/**
 * Floods a local cluster with each kind of expensive call in turn. It prints their outcomes, those of a concurrent
 * caller of small scores, and the time until the replica reflects every event again.
 *
 * <p>Arguments: API_TOKEN_FILE INGEST_URL TRAINER_URL REPLICA_URL FLOOD_NAME_PATTERN
 */
public final class FloodBenchmark {
    private static final Duration FLOOD_DURATION = Duration.ofSeconds(10);
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(20);

    /** Without it, serializing the calls that are refused takes all of this process's CPU. */
    private static final Duration CALL_INTERVAL = Duration.ofMillis(500);

    private static final int LARGE_CALLERS = 400;
    private static final int SMALL_CALLERS = 8300;

    /** Offsets that no log of this cluster reaches. */
    private static final String FOREIGN_TOKEN = Token.of(0, 1L << 40).encode();

    /** Each caller repeats {@code call}, which returns the name of its outcome. */
    private record Flood(int callerCount, Callable<String> call) {}

    private interface SocketAction {
        String useSocket(Socket socket) throws IOException, InterruptedException;
    }

    private final String apiToken;
    private final NodeClient ingest;
    private final NodeClient trainer;
    private final NodeClient replica;
    private final NodeClient probe;
    private final LargestRequests requests;
    private final Map<String, Flood> floods = new LinkedHashMap<>();

    private FloodBenchmark(String apiToken, String ingestUrl, String trainerUrl, String replicaUrl) {
        this.apiToken = apiToken;
        ClientSettings settings = ClientSettings.newBuilder(apiToken)
                .setReadTimeout(FLOOD_DURATION)
                .build();
        ingest = NodeClient.connect(ingestUrl, settings);
        trainer = NodeClient.connect(trainerUrl, settings);
        replica = NodeClient.connect(replicaUrl, settings);
        probe = NodeClient.connect(replicaUrl, settings);
        requests = new LargestRequests(ingest.getTopology().join());
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        String apiToken = Files.readAllLines(Path.of(arguments[0])).getFirst();
        var benchmark = new FloodBenchmark(apiToken, arguments[1], arguments[2], arguments[3]);
        benchmark.addGrpcFloods();
        benchmark.addHttpFloods();
        for (Map.Entry<String, Flood> flood : benchmark.floods.entrySet()) {
            if (Pattern.compile(arguments[4]).matcher(flood.getKey()).find()) {
                benchmark.runFlood(flood.getKey(), flood.getValue());
            }
        }
        System.exit(0);
    }

    private void addGrpcFloods() {
        SendEventsRequest batch =
                requests.createBatch().setPreviousToken(FOREIGN_TOKEN).build();
        ScoreRequest score =
                requests.createScore(requests.topology().getMaxCandidates()).build();
        RowsRequest rows = requests.createRows().build();
        RowsRequest waitingRows =
                rows.toBuilder().setMinToken(FOREIGN_TOKEN).setMaxWaitMs(3000).build();
        addGrpcFlood(
                "batches",
                () -> ingest.sendEvents(batch.toBuilder()
                        .setBatchId(UUID.randomUUID().toString())
                        .build()));
        addGrpcFlood("scores", () -> replica.scoreCandidates(score));
        addGrpcFlood("rows", () -> replica.getRows(rows));
        addGrpcFlood("rows that wait for a foreign token", () -> replica.getRows(waitingRows));
        addGrpcFlood("rows of a trainer", () -> trainer.getRows(rows));
        addGrpcFlood("exports", () -> trainer.exportShard(ExportShardRequest.getDefaultInstance()));
    }

    private void addHttpFloods() {
        SocketAction readStatus = socket -> {
            String status = PlainHttpClient.readHead(socket.getInputStream()).split(" ", 3)[1];
            socket.getInputStream().transferTo(OutputStream.nullOutputStream());
            return status;
        };
        String score = requests.createScoreJson(requests.topology().getMaxCandidates(), "");
        String padded = " ".repeat(Limits.MAX_REQUEST_BYTES - score.length()) + score;
        String rows = createPost("/v1/rows", requests.createRowsJson());
        String wait = requests.createScoreJson(1, "\"min_token\":\"" + FOREIGN_TOKEN + "\",\"max_wait_ms\":60000,");
        String unfinished = createPost("/v1/score", padded).substring(0, 32 << 10);
        addHttpFlood(
                "batches", LARGE_CALLERS, ingest, createPost("/v1/events", requests.createBatchJson()), readStatus);
        addHttpFlood("scores of 32 MiB", LARGE_CALLERS, replica, createPost("/v1/score", padded), readStatus);
        addHttpFlood("rows", LARGE_CALLERS, replica, rows, readStatus);
        addHttpFlood("rows that are never read", LARGE_CALLERS, replica, rows, holdSocket(FLOOD_DURATION));
        addHttpFlood(
                "abandoned waits",
                SMALL_CALLERS / 2,
                replica,
                createPost("/v1/score", wait),
                holdSocket(Duration.ofSeconds(2)));
        addHttpFlood("unfinished bodies", SMALL_CALLERS, replica, unfinished, holdSocket(FLOOD_DURATION));
        addHttpFlood(
                "unfinished bodies without a token",
                SMALL_CALLERS,
                replica,
                unfinished.replace(apiToken, ""),
                holdSocket(FLOOD_DURATION));
        addHttpFlood(
                "unread metrics without a token",
                SMALL_CALLERS / 2,
                replica,
                "GET /metrics HTTP/1.1\r\n\r\n".repeat(100),
                holdSocket(FLOOD_DURATION));
    }

    private void addGrpcFlood(String name, Supplier<CompletableFuture<?>> call) {
        floods.put("gRPC " + name, new Flood(LARGE_CALLERS, () -> awaitOutcome(call.get())));
    }

    private void addHttpFlood(String name, int callerCount, NodeClient node, String request, SocketAction action) {
        URI address = URI.create(node.getUrl());
        byte[] requestBytes = request.getBytes(UTF_8);
        floods.put("HTTP " + name, new Flood(callerCount, () -> {
            try (var socket = new Socket(address.getHost(), address.getPort())) {
                socket.getOutputStream().write(requestBytes);
                return action.useSocket(socket);
            } catch (IOException _) {
                return "closed";
            }
        }));
    }

    private String createPost(String path, String body) {
        return "POST %s HTTP/1.1\r\nAuthorization: Bearer %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(path, apiToken, body.length(), body);
    }

    private static SocketAction holdSocket(Duration duration) {
        return _ -> {
            Thread.sleep(duration);
            return "abandoned";
        };
    }

    private void runFlood(String name, Flood flood) throws InterruptedException {
        Multiset<String> outcomes = ConcurrentHashMultiset.create();
        Multiset<String> probeOutcomes = ConcurrentHashMultiset.create();
        var latencies = new Histogram(2);
        ScoreRequest smallScore = requests.createScore(10).build();
        try (var callers = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < flood.callerCount(); index++) {
                var _ = callers.submit(() -> {
                    for (String outcome = flood.call().call();
                            !Thread.interrupted();
                            outcome = flood.call().call()) {
                        outcomes.add(outcome);
                        Thread.sleep(CALL_INTERVAL);
                    }
                    return outcomes;
                });
            }
            for (long endNanos = System.nanoTime() + FLOOD_DURATION.toNanos(); System.nanoTime() - endNanos < 0; ) {
                long startNanos = System.nanoTime();
                probeOutcomes.add(awaitOutcome(probe.scoreCandidates(smallScore)));
                latencies.recordValue(System.nanoTime() - startNanos);
                Thread.sleep(PROBE_INTERVAL);
            }
            callers.shutdownNow();
        }
        System.out.printf(
                "%s: %s; small scores: %s, p50 %.0f ms, p99 %.0f ms; ",
                name,
                outcomes,
                probeOutcomes,
                latencies.getValueAtPercentile(50) / 1e6,
                latencies.getValueAtPercentile(99) / 1e6);
        System.out.printf("current after %.1f s%n", measureRecoverySeconds(smallScore));
    }

    private double measureRecoverySeconds(ScoreRequest score) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (!ingest.createBarrier()
                .thenCompose(barrier -> probe.scoreCandidates(score.toBuilder()
                        .setMinToken(barrier.getToken())
                        .setMaxWaitMs(2000)
                        .build()))
                .handle((response, error) -> error == null && response.getTokenReflected())
                .join()) {
            Thread.sleep(PROBE_INTERVAL);
        }
        return (System.nanoTime() - startNanos) / 1e9;
    }

    private static String awaitOutcome(CompletableFuture<?> call) throws InterruptedException {
        try {
            call.get();
            return "OK";
        } catch (ExecutionException error) {
            return error.getCause() instanceof TuvaluException failure
                    ? failure.getCode().name()
                    : error.toString();
        }
    }
}
