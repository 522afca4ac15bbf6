package dev.tuvalu.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * One node, with this client's observations of its load and health. Thread-safe.
 *
 * <p>An endpoint becomes suspected when a call finds it unavailable, or is late while no other call succeeds. It
 * stops being suspected when any call succeeds, or when a probe finds it ready.
 */
final class Endpoint implements AutoCloseable {
    /** Keeps the calls in flight significant for a node without latency samples. */
    private static final double MIN_LATENCY_NANOS = 100_000;

    /** Most suspicions end with the late response, so a probe before this time would be wasted. */
    private static final long PROBE_DELAY_NANOS = MILLISECONDS.toNanos(40);

    private static final long OVERLOAD_NANOS = MILLISECONDS.toNanos(1_000);

    private final NodeCalls client;
    private final ClientRuntime runtime;
    private final PeakLatency latency;
    private final NodeClock clock;
    private final AtomicInteger inFlightCount = new AtomicInteger();
    private final AtomicBoolean probing = new AtomicBoolean();
    private volatile String zone = "";
    private volatile boolean suspected;
    private volatile long suspectedSinceNanos;
    private volatile long lastResponseNanos;
    private volatile long overloadEndNanos;

    Endpoint(ClientRuntime runtime, String url) {
        this.runtime = runtime;
        client = runtime.connectNode(url);
        lastResponseNanos = runtime.getNanos();
        overloadEndNanos = lastResponseNanos;
        latency = new PeakLatency(lastResponseNanos);
        clock = new NodeClock(runtime);
    }

    <R> CompletableFuture<R> startCall(Function<Endpoint, CompletableFuture<R>> operation) {
        CompletableFuture<R> result = operation.apply(this);
        inFlightCount.incrementAndGet();
        Futures.addCallback(result, (unusedResult, error) -> {
            inFlightCount.decrementAndGet();
            if (error == null) {
                recordResponse(true);
            }
        });
        return result;
    }

    NodeCalls getNode() {
        return client;
    }

    NodeClock getClock() {
        return clock;
    }

    void recordLatency(double latencyNanos) {
        latency.recordSample(latencyNanos, runtime.getNanos());
    }

    /** Returns the relative cost of one more call. The calls in flight reveal a stall before any response does. */
    double estimateCost(long nowNanos) {
        return (latency.estimateNanos(nowNanos) + MIN_LATENCY_NANOS) * (inFlightCount.get() + 1);
    }

    double estimateLatencyNanos(long nowNanos) {
        return latency.estimateNanos(nowNanos);
    }

    /** Returns the node's zone in the latest topology, or the empty string. */
    String getZone() {
        return zone;
    }

    void setZone(String zone) {
        this.zone = zone;
    }

    boolean isSuspected() {
        return suspected;
    }

    void markSuspected() {
        if (!suspected) {
            suspectedSinceNanos = runtime.getNanos();
            suspected = true;
            clock.requestRead();
        }
    }

    void markSuspectedIfNoResponseSince(long startNanos) {
        if (lastResponseNanos - startNanos < 0) {
            markSuspected();
        }
    }

    void recordRefusal() {
        overloadEndNanos = runtime.getNanos() + OVERLOAD_NANOS;
    }

    /** Returns whether the node has refused a read within the last second. */
    boolean isOverloaded() {
        return runtime.getNanos() - overloadEndNanos < 0;
    }

    long getNanosSinceResponse(long nowNanos) {
        return nowNanos - lastResponseNanos;
    }

    /** Requests a suspected node's status, unless an earlier probe is pendingEndpoints. */
    void probeIfSuspected() {
        if (suspected
                && runtime.getNanos() - suspectedSinceNanos >= PROBE_DELAY_NANOS
                && probing.compareAndSet(false, true)) {
            var unused = client.getStatus().whenComplete((status, error) -> {
                if (error == null) {
                    recordResponse(status.getReady());
                }
                probing.set(false);
            });
        }
    }

    @Override
    public void close() {
        client.close();
    }

    private void recordResponse(boolean isReady) {
        lastResponseNanos = runtime.getNanos();
        suspected = !isReady;
    }
}
