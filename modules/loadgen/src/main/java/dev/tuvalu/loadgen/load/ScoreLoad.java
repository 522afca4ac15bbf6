package dev.tuvalu.loadgen.load;

import static dev.tuvalu.workload.Population.AUTHOR;
import static dev.tuvalu.workload.Population.CATEGORY;
import static dev.tuvalu.workload.Population.CLIP;
import static dev.tuvalu.workload.Population.USER;

import com.google.common.util.concurrent.AtomicLongMap;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.client.CallListener;
import dev.tuvalu.core.data.Rankings;
import dev.tuvalu.loadgen.connection.Calls;
import dev.tuvalu.loadgen.connection.ClusterConnection;
import dev.tuvalu.loadgen.report.LatencyRecorder;
import dev.tuvalu.loadgen.report.LatencySeries;
import dev.tuvalu.workload.TrafficGenerator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Sends the scoring requests, each with newly drawn candidates, through the routing client or to each replica in turn. */
final class ScoreLoad {
    /** A request takes up to 20 us in a batch and 80 us alone, and a thread needs idle time to recover from being descheduled. */
    private static final double MAX_THREAD_REQUEST_RATE = 15_000;

    private static final double MAX_THREAD_UNBATCHED_RATE = 7_000;
    private static final double MAX_THREAD_CANDIDATE_RATE = 3_000_000;

    /** Bounds the memory of pending requests during overload. Further requests fail without being sent. */
    private static final int MAX_PENDING_REQUESTS = 15_000;

    private static final int MAX_PENDING_CANDIDATES = 3_000_000;

    private final LoadContext context;
    private final int candidateCount;

    /** In candidates of the default schema. */
    private final int requestCost;

    private final LatencyRecorder latencies;
    private final AtomicLongMap<String> countsByReplica = AtomicLongMap.create();
    private final PendingCalls pendingCalls = new PendingCalls();

    ScoreLoad(LoadContext context) {
        this.context = context;
        candidateCount = context.settings().candidates();
        requestCost = candidateCount * context.settings().schema().getCandidateCost();
        latencies = new LatencyRecorder(context.interval());
    }

    void startLoad(Pacer pacer) {
        double maxThreadRate = Math.min(
                context.settings().failover() ? MAX_THREAD_REQUEST_RATE : MAX_THREAD_UNBATCHED_RATE,
                MAX_THREAD_CANDIDATE_RATE / requestCost);
        var uniformShares = new TreeMap<>(context.settings().scoreUniformShares());
        pacer.startSchedule("scores", (double) context.settings().scoreRate(), maxThreadRate, thread -> {
            TrafficGenerator generator = context.createGenerator("scores-" + thread);
            long[][] columns = allocateColumns(candidateCount);
            RequestFactory requests = context.createFactory("scores-" + thread);
            return (index, dueNanos) -> {
                if (pendingCalls.getCount() > Math.min(MAX_PENDING_REQUESTS, MAX_PENDING_CANDIDATES / requestCost)) {
                    latencies.recordFailure(dueNanos, LatencyRecorder.NOT_SENT);
                    return;
                }
                long second = context.getElapsedSeconds(dueNanos);
                generator.setElapsedSeconds(second);
                Optional.ofNullable(uniformShares.floorEntry(second))
                        .ifPresent(entry -> generator.setUniformShare(entry.getValue()));
                fillColumns(generator, columns);
                startRequest(requests.createRankingRequest(columns), index, dueNanos);
            };
        });
    }

    LatencySeries collectLatencies() {
        pendingCalls.waitForOutcomes();
        return latencies.createSeries();
    }

    Map<String, Long> getCountsByReplica() {
        return Map.copyOf(countsByReplica.asMap());
    }

    /** Returns the fraction of a sample of candidates whose clip, author and category all have rows. */
    double measureResidentShare() {
        long[][] columns = allocateColumns(Limits.MAX_CANDIDATES);
        fillColumns(context.createGenerator("resident"), columns);
        List<RowsResponse> responses = IntStream.of(CLIP, AUTHOR, CATEGORY)
                .mapToObj(feature -> Calls.waitForResult(
                        context.connection().getRows(WorkloadRequests.createRowsRequest(feature, columns[feature]))))
                .toList();
        return IntStream.range(0, Limits.MAX_CANDIDATES)
                        .filter(index -> responses.stream().allMatch(response -> response.getPresent(index)))
                        .count()
                / (double) Limits.MAX_CANDIDATES;
    }

    private void startRequest(ScoreRequest request, long index, long dueNanos) {
        int expectedCount = Rankings.countResults(request, candidateCount);
        pendingCalls.trackCall(
                sendRequest(request, index, latencies.getAttemptCounter(dueNanos)), (response, error) -> {
                    if (error != null) {
                        latencies.recordFailure(
                                dueNanos, Calls.getErrorCode(error).name());
                    } else if (response.getScoresCount() != expectedCount) {
                        latencies.recordFailure(dueNanos, ErrorCode.INTERNAL.name());
                    } else {
                        latencies.recordSuccess(dueNanos, System.nanoTime());
                        if (context.interval().contains(dueNanos)) {
                            countsByReplica.incrementAndGet(response.getReplica());
                        }
                    }
                });
    }

    private CompletableFuture<ScoreResponse> sendRequest(ScoreRequest request, long index, CallListener listener) {
        ClusterConnection connection = context.connection();
        if (context.settings().failover()) {
            return connection.scoreCandidates(request, listener);
        }
        // Generators start at different replicas, so that no replica receives their requests in one burst.
        List<Topology.Node> replicas = context.healthyReplicas();
        long firstReplica = (long) context.generatorIndex()
                * replicas.size()
                / context.settings().generatorCount();
        return connection
                .scoreCandidates(replicas.get((int) ((firstReplica + index) % replicas.size())), request)
                .whenComplete((_, error) -> {
                    if (error != null) {
                        listener.recordFailedAttempt(Calls.getErrorCode(error));
                    }
                });
    }

    static long[][] allocateColumns(int candidateCount) {
        return new long[][] {new long[1], new long[candidateCount], new long[candidateCount], new long[candidateCount]};
    }

    static void fillColumns(TrafficGenerator generator, long[][] columns) {
        columns[USER][0] = generator.selectUserId();
        generator.fillCandidates(columns[CLIP], columns[AUTHOR], columns[CATEGORY]);
    }
}
