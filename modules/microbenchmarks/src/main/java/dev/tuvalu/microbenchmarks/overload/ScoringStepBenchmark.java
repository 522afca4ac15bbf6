package dev.tuvalu.microbenchmarks.overload;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.net.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Offers scoring requests at rates that change in steps, and prints the goodput and the latency of the admitted requests in each step.
 * Latency runs from the due time. Only the Java client retries, and requests beyond {@code MAX_PENDING} are dropped.
 *
 * <p>Arguments: API_TOKEN_FILE java|grpc|http MAX_PENDING URL RATE:SECONDS...
 */
public final class ScoringStepBenchmark {
    private static final long TICK_NANOS = 500_000;

    private record Step(int rate, int seconds, Histogram micros) {
        static Step parseStep(String text) {
            String[] parts = text.split(":", -1);
            return new Step(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]), new ConcurrentHistogram(2));
        }

        String formatResult() {
            return "%d/s: %d/s, %.0f/%.0f ms"
                    .formatted(
                            rate,
                            micros.getTotalCount() / seconds,
                            micros.getValueAtPercentile(50) / 1e3,
                            micros.getValueAtPercentile(99) / 1e3);
        }
    }

    private ScoringStepBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        String apiToken = Files.readAllLines(Path.of(arguments[0])).getFirst();
        var attempt = OverloadBenchmark.connectClient(
                arguments[1], List.of(arguments[3]), Proxy.NO_PROXY, apiToken, CallTemplate.createTemplate(0));
        int maxPendingCount = Integer.parseInt(arguments[2]);
        var permits = new Semaphore(maxPendingCount);
        List<Step> steps = Stream.of(arguments).skip(4).map(Step::parseStep).toList();
        steps.forEach(step -> offerLoad(step, attempt, permits));
        permits.acquireUninterruptibly(maxPendingCount);
        System.out.println(steps.stream().map(Step::formatResult).collect(Collectors.joining(" | ")));
        System.exit(0);
    }

    private static void offerLoad(Step step, Function<String, CompletableFuture<Boolean>> attempt, Semaphore permits) {
        long startNanos = System.nanoTime();
        for (long index = 0; index < (long) step.rate * step.seconds; index++) {
            long dueNanos = startNanos + index * SECONDS.toNanos(1) / step.rate;
            while (System.nanoTime() - dueNanos < 0) {
                LockSupport.parkNanos(TICK_NANOS);
            }
            if (permits.tryAcquire()) {
                var _ = attempt.apply("").thenAccept(succeeded -> {
                    if (succeeded) {
                        step.micros.recordValue((System.nanoTime() - dueNanos) / 1000);
                    }
                    permits.release();
                });
            }
        }
    }
}
