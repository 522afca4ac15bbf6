package dev.tuvalu.ingest.clock;

import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.SwipeTime;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.core.runtime.RpcMethod.TrafficClass;
import dev.tuvalu.core.runtime.Timing;
import dev.tuvalu.ingest.proto.ClockSample;
import dev.tuvalu.ingest.proto.ExchangeClocksRequest;
import dev.tuvalu.ingest.proto.ExchangeClocksResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Exchanges samples of one node's {@link SwipeClock} with the leaders of all partitions, and collects their confirmations of the node's new
 * leaderships. Thread-safe.
 */
public final class ClockExchange {
    public static final RpcMethod<ExchangeClocksRequest, ExchangeClocksResponse> EXCHANGE_CLOCKS = new RpcMethod<>(
            "ExchangeClocks", ExchangeClocksRequest.parser(), ExchangeClocksResponse.parser(), TrafficClass.CONTROL);

    /** A bound loses 0.1 ms to the drift in this time. */
    private static final Duration ROUND_INTERVAL = Duration.ofMillis(500);

    /** The interval while a batch or a leadership waits. */
    private static final Duration MIN_ROUND_INTERVAL = Duration.ofMillis(20);

    /** A round skips a leader with this many open calls. With only one, a lost message would delay a takeover by its timeout. */
    private static final int MAX_CALLS_PER_LEADER = 4;

    private final EventLoop loop;
    private final Cluster cluster;
    private final int partitionCount;
    private final IntFunction<CompletableFuture<?>> proveLeadership;
    private final SwipeClock clock;
    private final AtomicBoolean isRoundScheduled = new AtomicBoolean();
    private volatile boolean isEnabled;

    // Confined to the loop.
    private final List<LeaderClock> unconfirmedLeaderships = new ArrayList<>();
    private final Map<String, Integer> callCountsByLeader = new TreeMap<>();
    private volatile long nextRoundNanos;

    /** {@code proveLeadership} succeeds once this node has committed an append to the partition that began after the call. */
    public ClockExchange(
            EventLoop loop, Cluster cluster, int partitionCount, IntFunction<CompletableFuture<?>> proveLeadership) {
        this.loop = loop;
        this.cluster = cluster;
        this.partitionCount = partitionCount;
        this.proveLeadership = proveLeadership;
        this.clock = new SwipeClock(loop::getNanos, partitionCount);
        this.nextRoundNanos = loop.getNanos();
    }

    public void start() {
        cluster.addListener(() -> {
            if (!unconfirmedLeaderships.isEmpty()) {
                requestRound();
            }
        });
        loop.execute(this::requestRoundsPeriodically);
    }

    /** Returns whether the cluster uses exact times. A peer or a log can show that before this node's placement does. */
    boolean isEnabled() {
        return isEnabled || cluster.getView().getClusterVersion() >= SwipeTime.EXACT_CLUSTER_VERSION;
    }

    void enableExactTimes() {
        isEnabled = true;
    }

    SwipeClock getClock() {
        return clock;
    }

    int getPartitionCount() {
        return partitionCount;
    }

    /** Reports each confirmation to {@code leadership}, which the clock already lists, until it needs no further one. */
    void collectConfirmations(LeaderClock leadership) {
        loop.execute(() -> {
            unconfirmedLeaderships.removeIf(LeaderClock::isStopped);
            unconfirmedLeaderships.add(leadership);
            requestRound();
        });
    }

    void requestRound() {
        if (isEnabled() && isRoundScheduled.compareAndSet(false, true)) {
            loop.scheduleAt(nextRoundNanos, this::runRound);
        }
    }

    public CompletableFuture<ExchangeClocksResponse> respondToExchange(ExchangeClocksRequest request) {
        enableExactTimes();
        clock.recordSample(request.getSample());
        List<CompletableFuture<List<Integer>>> proofs = request.getUnconfirmedPartitionsList().stream()
                .map(partition -> proveLeadership
                        .apply(partition)
                        .handle((_, error) -> error == null ? List.of(partition) : List.<Integer>of()))
                .toList();
        return LoopFutures.collectValues(proofs).thenApply(proved -> {
            var response = ExchangeClocksResponse.newBuilder().setSample(clock.createSample());
            proved.forEach(response::addAllConfirmedPartitions);
            return response.build();
        });
    }

    private void requestRoundsPeriodically() {
        requestRound();
        loop.schedule(ROUND_INTERVAL, this::requestRoundsPeriodically);
    }

    private void runRound() {
        nextRoundNanos = loop.getNanos() + MIN_ROUND_INTERVAL.toNanos();
        isRoundScheduled.set(false);
        unconfirmedLeaderships.removeIf(leadership -> leadership.isStopped() || leadership.isConfirmed());
        List<LeaderClock> leaderships = List.copyOf(unconfirmedLeaderships);
        IntStream.range(0, partitionCount)
                .boxed()
                .collect(Collectors.groupingBy(
                        partition -> cluster.getView().getPartition(partition).getLeader(),
                        TreeMap::new,
                        Collectors.toList()))
                .forEach((leader, partitions) -> callLeader(leader, partitions, leaderships));
        if (!leaderships.isEmpty()) {
            requestRound();
        }
    }

    private void callLeader(String leader, List<Integer> partitions, List<LeaderClock> leaderships) {
        if (callCountsByLeader.getOrDefault(leader, 0) >= MAX_CALLS_PER_LEADER) {
            return;
        }
        callCountsByLeader.merge(leader, 1, Integer::sum);
        var request = ExchangeClocksRequest.newBuilder().setSample(clock.createSample());
        partitions.stream()
                .filter(partition -> leaderships.stream().anyMatch(leadership -> leadership.needsPartition(partition)))
                .forEach(request::addUnconfirmedPartitions);
        loop.onComplete(
                cluster.call(leader, EXCHANGE_CLOCKS, request.build(), Timing.MIN_STREAM_TIMEOUT),
                response -> {
                    finishCall(leader);
                    clock.recordSample(response.getSample());
                    Set<Integer> confirmed = listConfirmedPartitions(response);
                    leaderships.forEach(leadership -> leadership.addConfirmations(confirmed));
                },
                _ -> {
                    finishCall(leader);
                    // Acknowledgements depend on this link, so the failure detector must learn of its loss.
                    cluster.reportFailure(leader);
                });
    }

    private void finishCall(String leader) {
        callCountsByLeader.compute(leader, (_, count) -> count == null || count == 1 ? null : count - 1);
    }

    /** A confirmation counts only together with a bound for its partition. */
    private static Set<Integer> listConfirmedPartitions(ExchangeClocksResponse response) {
        var partitions = new HashSet<>(response.getConfirmedPartitionsList());
        partitions.retainAll(response.getSample().getLeadershipsList().stream()
                .map(ClockSample.Leadership::getPartition)
                .collect(Collectors.toSet()));
        return partitions;
    }
}
