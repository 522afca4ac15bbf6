package dev.tuvalu.microbenchmarks.frontend;

import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.client.ClientSettings;
import dev.tuvalu.client.NodeClient;
import dev.tuvalu.client.ScoreRequestBuilder;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Sends 200-candidate gRPC requests in an open loop and prints the latency from the scheduled send, per 5 s interval.
 * Arguments: URL REQUESTS_PER_SECOND INTERVAL_COUNT CONNECTION_COUNT.
 */
final class BenchmarkClient {
    private static final int CANDIDATE_COUNT = 200;
    private static final int INTERVAL_SECONDS = 5;

    private BenchmarkClient() {}

    public static void main(String[] arguments) {
        int requestsPerSecond = Integer.parseInt(arguments[1]);
        ClientSettings settings = ClientSettings.newBuilder(BenchmarkServer.API_TOKEN)
                .setConnectionsPerNode(Integer.parseInt(arguments[3]))
                .build();
        try (var client = NodeClient.connect(arguments[0], settings)) {
            for (int interval = 0; interval < Integer.parseInt(arguments[2]); interval++) {
                // The first interval warms up the compiler, at a rate that interpreted code sustains.
                runInterval(client, interval == 0 ? Math.min(requestsPerSecond, 4_000) : requestsPerSecond);
            }
        }
    }

    private static void runInterval(NodeClient client, int requestsPerSecond) {
        ScoreRequest request = createRequest();
        var latencies = new Recorder(2);
        var errorCount = new LongAdder();
        int requestCount = requestsPerSecond * INTERVAL_SECONDS;
        long startCpuNanos = BenchmarkServer.getProcessCpuNanos();
        long startNanos = System.nanoTime();
        for (int index = 0; index < requestCount; index++) {
            long scheduledNanos = startNanos + index * 1_000_000_000L / requestsPerSecond;
            while (System.nanoTime() < scheduledNanos) {
                LockSupport.parkNanos(scheduledNanos - System.nanoTime());
            }
            var _ = client.scoreCandidates(request).whenComplete((_, error) -> {
                if (error == null) {
                    latencies.recordValue(System.nanoTime() - scheduledNanos);
                } else {
                    errorCount.increment();
                }
            });
        }
        Histogram histogram = latencies.getIntervalHistogram();
        System.out.printf(
                "client: %d of %d succeeded, %d errors, p50 %.2f ms, p99 %.2f ms, %.1f us CPU per request%n",
                histogram.getTotalCount(),
                requestCount,
                errorCount.sum(),
                histogram.getValueAtPercentile(50) / 1e6,
                histogram.getValueAtPercentile(99) / 1e6,
                (BenchmarkServer.getProcessCpuNanos() - startCpuNanos) / 1e3 / requestCount);
    }

    private static ScoreRequest createRequest() {
        var random = new Random(1);
        var request = new ScoreRequestBuilder(List.of("clip", "author", "category")).addRequestId("user", 1);
        for (int candidate = 0; candidate < CANDIDATE_COUNT; candidate++) {
            request.addCandidate(random.nextLong(), random.nextLong(), random.nextInt(64));
        }
        return request.build();
    }
}
