package dev.tuvalu.monitoring;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.protobuf.Empty;
import dev.tuvalu.api.v1.CheckStopRequest;
import dev.tuvalu.api.v1.ClusterHealth;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Overview;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.monitoring.proto.NodeSample;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Collects overviews in rounds, each with one call per member. All requests within a refresh interval share one round,
 * and the interval grows with the cluster, so the cost is bounded whatever the number of viewers and nodes. Confined to
 * one loop, except for the public methods.
 */
public final class OverviewCollector {
    public static final Duration MIN_REFRESH_INTERVAL = Duration.ofSeconds(1);
    /** Limits a collector to 200 calls per second. */
    static final Duration REFRESH_INTERVAL_PER_MEMBER = Duration.ofMillis(5);
    /** A rate over a longer time than this would not be current. */
    static final Duration MAX_SAMPLE_AGE = Duration.ofSeconds(30);

    private static final Duration SAMPLE_TIMEOUT = Duration.ofMillis(900);

    private record TimedSample(NodeSample sample, long receivedNanos) {}

    private final NodeContext context;
    private final Cluster cluster;
    private final EventLoop loop;
    private final HealthMonitor healthMonitor;
    private Map<String, TimedSample> previousSamples = Map.of();
    private @Nullable Round round;

    public OverviewCollector(NodeContext context, Cluster cluster, HealthMonitor healthMonitor) {
        this.healthMonitor = healthMonitor;
        this.context = context;
        this.cluster = cluster;
        this.loop = context.getModelLoops().getLast();
    }

    /** Returns the overview of the current round, after starting one if it is due. */
    public CompletableFuture<Overview> getOverview() {
        return CompletableFuture.supplyAsync(this::getCurrentRound, loop).thenCompose(current -> current.overview);
    }

    /** Returns the verdict of the current round, in which a member that does not respond is unreachable. */
    public CompletableFuture<ClusterHealth> getHealth() {
        return CompletableFuture.supplyAsync(this::getCurrentRound, loop).thenCompose(current -> current.health);
    }

    /** Returns the result of {@link StopCheck} from samples that are all requested after this call. */
    public CompletableFuture<List<String>> listStopRisks(CheckStopRequest request, ServerFaults faults) {
        return CompletableFuture.supplyAsync(this::startRound, loop)
                .thenCompose(current -> current.snapshot)
                .thenApply(snapshot -> snapshot.listStopRisks(request, faults));
    }

    private Round getCurrentRound() {
        return round == null || round.isExpired() ? startRound() : round;
    }

    private Round startRound() {
        var started = new Round();
        round = started;
        started.requestSamples();
        return started;
    }

    private final class Round {
        final CompletableFuture<Overview> overview = new CompletableFuture<>();
        final CompletableFuture<ClusterHealth> health = new CompletableFuture<>();
        final CompletableFuture<ClusterSnapshot> snapshot = new CompletableFuture<>();
        private final ClusterView view = cluster.getView();
        private final long startNanos = loop.getNanos();
        private final Duration refreshInterval = Comparators.max(
                MIN_REFRESH_INTERVAL,
                REFRESH_INTERVAL_PER_MEMBER.multipliedBy(view.getPlacement().getMembersCount()));
        private final Map<String, TimedSample> samples = new TreeMap<>();
        /** Starts with one call that {@link #requestSamples} finishes, so a round without members also completes. */
        private int pendingCount = 1;

        boolean isExpired() {
            return overview.isDone() && loop.getNanos() - startNanos >= refreshInterval.toNanos();
        }

        void requestSamples() {
            for (Member member : view.getPlacement().getMembersList()) {
                pendingCount++;
                loop.onComplete(
                        cluster.call(
                                member.getName(), NodeSampler.GET_SAMPLE, Empty.getDefaultInstance(), SAMPLE_TIMEOUT),
                        sample -> {
                            samples.put(member.getName(), new TimedSample(sample, loop.getNanos()));
                            finishCall();
                        },
                        _ -> finishCall());
            }
            finishCall();
        }

        private void finishCall() {
            if (--pendingCount > 0) {
                return;
            }
            var collected = new ClusterSnapshot(
                    view,
                    context.schema(),
                    listResponses(),
                    healthMonitor.getCoordinators(),
                    healthMonitor.getControllerError());
            snapshot.complete(collected);
            health.complete(collected.buildHealth());
            overview.complete(collected
                    .buildOverview()
                    .setCollector(context.name())
                    .setRefreshIntervalMs(Math.toIntExact(refreshInterval.toMillis()))
                    .setActivity(computeActivity())
                    .build());
            previousSamples = samples;
        }

        /** A coordinator that waits for a quorum serves no sample, but it responds, so it counts as not ready. */
        private Map<String, NodeSample> listResponses() {
            Map<String, NodeSample> responses = new TreeMap<>(Maps.transformValues(samples, TimedSample::sample));
            view.getPlacement().getMembersList().stream()
                    .filter(member -> healthMonitor.isWaitingForQuorum(member.getAddress()))
                    .forEach(member -> responses.putIfAbsent(member.getName(), NodeSample.getDefaultInstance()));
            return responses;
        }

        private Overview.Activity computeActivity() {
            var accumulator = new ActivityAccumulator();
            samples.forEach((name, current) -> {
                TimedSample previous = previousSamples.getOrDefault(name, current);
                long elapsedNanos = current.receivedNanos() - previous.receivedNanos();
                if (elapsedNanos > 0 && elapsedNanos <= MAX_SAMPLE_AGE.toNanos()) {
                    accumulator.addInterval(previous.sample(), current.sample(), elapsedNanos);
                }
            });
            return accumulator.buildActivity();
        }
    }
}
