package dev.tuvalu.microbenchmarks.overload;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tuvalu.client.ClientSettings;
import dev.tuvalu.client.TuvaluClient;
import java.io.IOException;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Stream;
import org.HdrHistogram.Recorder;

/**
 * Measures a cluster's capacity for one kind of call, offers five times as much, and then times the recovery. The plain
 * clients retry a failed attempt at once, until it succeeds. Calls beyond {@code MAX_PENDING} are dropped.
 *
 * <p>Arguments: API_TOKEN_FILE java|grpc|http EVENTS_PER_BATCH|0 MAX_PENDING LINK_BYTES_PER_SECOND|0 URL,... PID,...
 * The URLs are the nodes to call, and the processes are those whose CPU time is reported.
 */
public final class OverloadBenchmark {
    static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(2);

    private static final int CONNECTIONS_PER_NODE = 4;
    private static final int OVERLOAD_FACTOR = 5;
    private static final double NORMAL_LOAD = 0.25;
    private static final int WARM_UP_SECONDS = 30;
    private static final int PHASE_SECONDS = 15;
    private static final int MAX_RECOVERY_SECONDS = 45;

    private record Sample(double goodput, double attemptsPerSuccess, double cpuMicros, double p99Millis) {}

    private final Function<String, CompletableFuture<Boolean>> attempt;
    private final boolean retriesAtOnce;
    private final List<ProcessHandle> processes;
    private final String runId = UUID.randomUUID().toString();
    private final AtomicInteger pendingCount = new AtomicInteger();
    private final LongAdder attemptCount = new LongAdder();
    private final Recorder latencies = new Recorder(2);
    private long callCount;

    private OverloadBenchmark(
            Function<String, CompletableFuture<Boolean>> attempt,
            boolean retriesAtOnce,
            List<ProcessHandle> processes) {
        this.attempt = attempt;
        this.retriesAtOnce = retriesAtOnce;
        this.processes = processes;
    }

    public static void main(String[] arguments) throws IOException {
        String apiToken = Files.readAllLines(Path.of(arguments[0])).getFirst();
        CallTemplate template = CallTemplate.createTemplate(Integer.parseInt(arguments[2]));
        double linkRate = Double.parseDouble(arguments[4]);
        Proxy proxy = linkRate == 0 ? Proxy.NO_PROXY : SlowLink.startLink(linkRate);
        List<String> urls = List.of(arguments[5].split(",", -1));
        var attempt = connectClient(arguments[1], urls, proxy, apiToken, template);
        List<ProcessHandle> processes = Stream.of(arguments[6].split(",", -1))
                .map(pid -> ProcessHandle.of(Long.parseLong(pid)).orElseThrow())
                .toList();
        new OverloadBenchmark(attempt, !arguments[1].equals("java"), processes)
                .runPhases(
                        // Single events need many more calls in flight to saturate a node.
                        template.eventCount() == 1 ? 1000 : 200, Integer.parseInt(arguments[3]));
        System.exit(0);
    }

    /** Returns a function that makes one attempt with a batch ID, and reports whether it succeeded. */
    static Function<String, CompletableFuture<Boolean>> connectClient(
            String clientName, List<String> urls, Proxy proxy, String apiToken, CallTemplate template) {
        List<URI> nodes = urls.stream().map(URI::create).toList();
        return switch (clientName) {
            case "java" -> {
                var client = TuvaluClient.connect(
                        urls, ClientSettings.newBuilder(apiToken).build());
                yield batchId -> (template.isScore()
                                ? client.scoreCandidates(template.score())
                                : client.sendEvents(template.createBatch(batchId)))
                        .handle((_, error) -> error == null);
            }
            case "grpc" -> {
                List<PlainGrpcClient> clients = nodes.stream()
                        .flatMap(node -> Stream.generate(() -> new PlainGrpcClient(node, apiToken))
                                .limit(CONNECTIONS_PER_NODE))
                        .toList();
                yield batchId -> drawElement(clients).startAttempt(template, batchId);
            }
            case "http" -> {
                String path = template.isScore() ? "/v1/score" : "/v1/events";
                List<PlainHttpClient> clients = nodes.stream()
                        .map(node -> new PlainHttpClient(node, proxy, path, apiToken))
                        .toList();
                yield batchId -> drawElement(clients).postBody(template.createJson(batchId));
            }
            default ->
                throw new IllegalArgumentException("The client is " + clientName + "; expected java, grpc or http");
        };
    }

    private void runPhases(int concurrency, int maxPendingCount) {
        offerLoad(Double.POSITIVE_INFINITY, concurrency, WARM_UP_SECONDS);
        Sample capacity = offerLoad(Double.POSITIVE_INFINITY, concurrency, PHASE_SECONDS);
        double normalRate = NORMAL_LOAD * capacity.goodput();
        offerLoad(normalRate, maxPendingCount, PHASE_SECONDS / 3);
        double normalMillis =
                offerLoad(normalRate, maxPendingCount, PHASE_SECONDS / 3).p99Millis();
        // The second half is measured, when every queue has filled.
        offerLoad(OVERLOAD_FACTOR * capacity.goodput(), maxPendingCount, PHASE_SECONDS);
        Sample overload = offerLoad(OVERLOAD_FACTOR * capacity.goodput(), maxPendingCount, PHASE_SECONDS);
        int drainSeconds = 0;
        while (drainSeconds < MAX_RECOVERY_SECONDS && pendingCount.get() > concurrency) {
            offerLoad(normalRate, maxPendingCount, 1);
            drainSeconds++;
        }
        int normalSeconds = 0;
        while (normalSeconds < MAX_RECOVERY_SECONDS
                && offerLoad(normalRate, maxPendingCount, 1).p99Millis() > 2 * normalMillis + 10) {
            normalSeconds++;
        }
        System.out.printf(
                "capacity %.0f/s (%.0f us of CPU), goodput %.0f/s = %.0f%% (%.0f us, %.1f attempts), drained after %d s, p99 normal (%.0f ms) %d s later",
                capacity.goodput(),
                capacity.cpuMicros(),
                overload.goodput(),
                100 * overload.goodput() / capacity.goodput(),
                overload.cpuMicros(),
                overload.attemptsPerSuccess(),
                drainSeconds,
                normalMillis,
                normalSeconds);
    }

    private Sample offerLoad(double callsPerSecond, int maxPendingCount, int seconds) {
        long startNanos = System.nanoTime();
        long startCpuNanos = readCpuNanos();
        latencies.reset();
        attemptCount.reset();
        long offeredCount = 0;
        for (long elapsedNanos = 0;
                elapsedNanos < SECONDS.toNanos(seconds);
                elapsedNanos = System.nanoTime() - startNanos) {
            long dueCount = Double.isInfinite(callsPerSecond)
                    ? offeredCount + maxPendingCount
                    : (long) (callsPerSecond * elapsedNanos / 1e9);
            for (; offeredCount < dueCount && pendingCount.get() < maxPendingCount; offeredCount++) {
                pendingCount.incrementAndGet();
                startAttempt(runId + callCount++, System.nanoTime());
            }
            offeredCount = dueCount;
            LockSupport.parkNanos(200_000);
        }
        var histogram = latencies.getIntervalHistogram();
        double successCount = (double) histogram.getTotalCount();
        return new Sample(
                successCount / seconds,
                attemptCount.doubleValue() / successCount,
                (readCpuNanos() - startCpuNanos) / 1e3 / successCount,
                successCount == 0 ? Double.POSITIVE_INFINITY : histogram.getValueAtPercentile(99) / 1e6);
    }

    private void startAttempt(String batchId, long startNanos) {
        attemptCount.increment();
        var _ = attempt.apply(batchId).thenAccept(succeeded -> {
            if (succeeded) {
                latencies.recordValue(System.nanoTime() - startNanos);
            }
            if (succeeded || !retriesAtOnce) {
                pendingCount.decrementAndGet();
            } else {
                // Another thread, because an attempt on a broken connection fails within the call.
                ForkJoinPool.commonPool().execute(() -> startAttempt(batchId, startNanos));
            }
        });
    }

    private long readCpuNanos() {
        return processes.stream()
                .mapToLong(process ->
                        process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos())
                .sum();
    }

    private static <T> T drawElement(List<T> elements) {
        return elements.get(ThreadLocalRandom.current().nextInt(elements.size()));
    }
}
