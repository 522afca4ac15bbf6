package dev.tuvalu.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Owns a client's endpoints: polls the topology, probes suspected nodes and disconnects from departed ones. */
final class TopologyTracker implements AutoCloseable {
    private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
    private static final long REFRESH_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

    private final List<String> seedUrls;
    private final ClientRuntime runtime;
    private final CallPolicy<Topology> refreshPolicy;
    private final Map<String, Endpoint> endpointsByUrl = new HashMap<>();
    private final NodeClock anyNodeClock;
    private volatile ResolvedTopology resolved;
    private volatile HorizonPeriod horizonPeriod = new HorizonPeriod(0);
    private boolean closed;

    TopologyTracker(List<String> seedUrls, ClientSettings settings, ClientRuntime runtime) {
        this.seedUrls = List.copyOf(seedUrls);
        this.runtime = runtime;
        anyNodeClock = new NodeClock(runtime);
        resolved = ResolvedTopology.resolveTopology(
                runtime, Topology.getDefaultInstance(), this.seedUrls, this::getOrCreateEndpoint);
        refreshPolicy = CallPolicy.createFixedPolicy(
                "node",
                (previous, pendingEndpoints) -> resolved.topologySources().selectEndpoint(previous, pendingEndpoints),
                CallPolicy.createBudget(runtime),
                REFRESH_INTERVAL_NANOS,
                settings.readTimeout().toNanos());
    }

    /** Starts the periodic work. The result completes when the first topology is known. */
    CompletableFuture<Void> startTracking() {
        probeEndpoints();
        return refreshTopology();
    }

    ResolvedTopology getResolvedTopology() {
        return resolved;
    }

    HorizonPeriod getHorizonPeriod() {
        return horizonPeriod;
    }

    /** Returns the Unix time of the endpoint's node, or until its first response that of another one, or 0 if neither is known. */
    long estimateUnixMillis(Endpoint endpoint) {
        long ownMillis = endpoint.getClock().estimateUnixMillis();
        return ownMillis != 0 ? ownMillis : anyNodeClock.estimateUnixMillis();
    }

    @Override
    public synchronized void close() {
        closed = true;
        endpointsByUrl.values().forEach(Endpoint::close);
    }

    private CompletableFuture<Void> refreshTopology() {
        return RetryingCall.startCall(
                        runtime, refreshPolicy, CallListener.NONE, target -> fetchTopology(target.getNode()))
                .thenAccept(this::updateTopology)
                .whenComplete((unusedResult, unusedError) -> scheduleUnlessClosed(REFRESH_INTERVAL_NANOS, () -> {
                    var unused = refreshTopology();
                }));
    }

    private void probeEndpoints() {
        resolved.topologySources().allEndpoints().forEach(Endpoint::probeIfSuspected);
        readIngestClocks();
        scheduleUnlessClosed(PROBE_INTERVAL_NANOS, this::probeEndpoints);
    }

    private synchronized void scheduleUnlessClosed(long delayNanos, Runnable task) {
        if (!closed) {
            runtime.scheduleTask(delayNanos, task);
        }
    }

    private synchronized void updateTopology(Topology response) {
        anyNodeClock.recordTime(response);
        Topology topology = response.toBuilder().clearUnixMs().build();
        if (closed || topology.equals(resolved.topology())) {
            return;
        }
        horizonPeriod = getHorizonPeriod().recordHorizon(topology.getRetryHorizonMs());
        resolved = ResolvedTopology.resolveTopology(runtime, topology, seedUrls, this::getOrCreateEndpoint);
        Set<Endpoint> members = Set.copyOf(resolved.topologySources().allEndpoints());
        endpointsByUrl.values().stream()
                .filter(endpoint -> !members.contains(endpoint))
                .forEach(Endpoint::close);
        endpointsByUrl.values().retainAll(members);
        readIngestClocks();
    }

    private void readIngestClocks() {
        if (anyNodeClock.estimateUnixMillis() != 0) {
            resolved.ingestNodes()
                    .allEndpoints()
                    .forEach(endpoint -> endpoint.getClock().readIfDue(endpoint.getNode()));
        }
    }

    private Endpoint getOrCreateEndpoint(String url) {
        return endpointsByUrl.computeIfAbsent(url, ignored -> new Endpoint(runtime, url));
    }

    /** A node that has not yet joined reports no nodes, and that must not replace a known topology. */
    static CompletableFuture<Topology> fetchTopology(NodeCalls client) {
        var result = new CompletableFuture<Topology>();
        var unused = client.getTopology().whenComplete((topology, error) -> {
            if (error != null) {
                result.completeExceptionally(error);
            } else if (topology.getNodesCount() == 0) {
                result.completeExceptionally(
                        new TuvaluException(ErrorCode.UNAVAILABLE, client.getUrl() + " has not joined the cluster"));
            } else {
                result.complete(topology);
            }
        });
        return result;
    }
}
