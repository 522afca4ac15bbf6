package dev.tuvalu.storage;

import com.google.common.math.Quantiles;
import com.google.protobuf.ByteString;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.log.Log;
import dev.tuvalu.log.LogSettings;
import dev.tuvalu.log.LogWriter;
import dev.tuvalu.transport.ThreadEventLoop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Prints the latency of logs while one storage node is slow. {@code scripts/benchmarks/slow-storage.sh} runs it. */
class SlowNodeBenchmark {
    private static final int CLIENT_COUNT = 6;
    private static final int TAKEOVER_PENDING_APPENDS = 4;
    private static final long APPEND_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();
    private static final Duration TAKEOVER_INTERVAL = Duration.ofMillis(50);
    private static final ByteString ENTRY = ByteString.copyFrom(new byte[20_000]);
    private static final LogSettings SETTINGS = new LogSettings(8 << 20, Duration.ofSeconds(30), Duration.ofMinutes(3));

    private record Sample(String operation, double millis) {}

    private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
    private final AtomicInteger failureCount = new AtomicInteger();
    private volatile boolean finished;

    @Test
    void measureLatency(@TempDir Path directory) throws Exception {

        String fault = System.getProperty("fault");
        try (var cluster = new TestCluster(directory, 3, Integer.getInteger("storageNodes", 4));
                var loop = new ThreadEventLoop("benchmark");
                var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            cluster.startAll();
            List<Storage> clients =
                    Stream.generate(cluster::connect).limit(CLIENT_COUNT).toList();
            for (Storage client : clients) {
                executor.execute(() ->
                        appendOnSchedule(new Log("load-" + clients.indexOf(client), client, loop, SETTINGS), loop));
            }
            executor.execute(() -> takeOverRepeatedly(clients, loop));
            try {
                Thread.sleep(Duration.ofSeconds(15));
                String normal = measureWindow(Duration.ofSeconds(8));
                Process slowdown = new ProcessBuilder(
                                System.getProperty("slowNodeScript"),
                                fault,
                                Long.toString(
                                        cluster.getStorageNodes().getFirst().getPid()))
                        .redirectError(ProcessBuilder.Redirect.INHERIT)
                        .start();
                String first = measureWindow(Duration.ofSeconds(3));
                String slow = measureWindow(Duration.ofSeconds(12));
                slowdown.getOutputStream().close();
                System.out.printf(
                        "RESULT %s, p50/p99 in ms; failures %d, fault exit status %d%nRESULT   normal:    %s%nRESULT   first 3 s: %s%nRESULT   then 12 s: %s%n",
                        fault, failureCount.get(), slowdown.waitFor(), normal, first, slow);
            } finally {
                finished = true;
            }
        }
    }

    /** Describes the operations that end within the next {@code duration}. */
    private String measureWindow(Duration duration) throws InterruptedException {
        samples.clear();
        Thread.sleep(duration);
        return samples.stream()
                .collect(Collectors.groupingBy(
                        Sample::operation, TreeMap::new, Collectors.mapping(Sample::millis, Collectors.toList())))
                .entrySet()
                .stream()
                .map(entry -> {
                    Map<Integer, Double> millis =
                            Quantiles.percentiles().indexes(50, 99).compute(entry.getValue());
                    return "%s %.1f/%.1f".formatted(entry.getKey(), millis.get(50), millis.get(99));
                })
                .collect(Collectors.joining(", "));
    }

    private void appendOnSchedule(Log log, EventLoop loop) {
        LogWriter writer = TestCluster.retryUntilSuccess(() -> callOnLoop(loop, () -> log.takeOver(0)));
        for (long dueNanos = System.nanoTime(); !finished; dueNanos += APPEND_INTERVAL_NANOS) {
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            var _ = recordLatency("append", callOnLoop(loop, () -> {
                writer.truncate(writer.getNextOffset());
                return writer.append(ENTRY);
            }));
        }
    }

    /** A takeover lasts until the new writer's first commit. The next client then reads that entry. */
    private void takeOverRepeatedly(List<Storage> clients, EventLoop loop) {
        List<Log> logs = clients.stream()
                .map(client -> new Log("moving", client, loop, SETTINGS))
                .toList();
        for (int round = 0; !finished; round++) {
            long epoch = round;
            Log log = logs.get(round % CLIENT_COUNT);
            Log reader = logs.get((round + 1) % CLIENT_COUNT);
            try {
                LogWriter writer = recordLatency(
                                "takeover",
                                callOnLoop(loop, () -> log.takeOver(epoch))
                                        .thenCompose(opened -> callOnLoop(loop, () -> opened.append(ENTRY))
                                                .thenApply(_ -> opened)))
                        .join();
                long end = writer.getNextOffset();
                recordLatency("read", callOnLoop(loop, () -> reader.readEntries(end - 1, end, 1)))
                        .join();
                LockSupport.parkNanos(TAKEOVER_INTERVAL.toNanos());
                loop.execute(() -> {
                    writer.truncate(end);
                    for (int index = 0; index < TAKEOVER_PENDING_APPENDS; index++) {
                        var _ = writer.append(ENTRY);
                    }
                });
            } catch (CompletionException _) {
                // It has been counted.
            }
        }
    }

    private <T> CompletableFuture<T> recordLatency(String operation, CompletableFuture<T> result) {
        long startNanos = System.nanoTime();
        return result.whenComplete((_, error) -> {
            samples.add(new Sample(operation, (System.nanoTime() - startNanos) / 1e6));
            if (error != null) {
                failureCount.incrementAndGet();
                System.out.println(operation + " failed: " + error.getMessage());
            }
        });
    }

    private static <T> CompletableFuture<T> callOnLoop(EventLoop loop, Supplier<CompletableFuture<T>> call) {
        return CompletableFuture.completedFuture(call).thenComposeAsync(Supplier::get, loop);
    }
}
