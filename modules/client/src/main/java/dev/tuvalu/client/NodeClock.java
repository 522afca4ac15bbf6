package dev.tuvalu.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tuvalu.api.v1.Topology;
import java.util.OptionalLong;

/** Follows the wall clock of one node, which may differ from the client's and from the other nodes' by any time. Thread-safe. */
final class NodeClock {
    private static final long READ_INTERVAL_NANOS = SECONDS.toNanos(10);

    private final ClientRuntime runtime;
    /** The node's Unix time minus the monotonic clock. Absent for a node that does not publish its time. */
    private volatile OptionalLong offsetMillis = OptionalLong.empty();

    private long nextReadNanos;
    private boolean isReading;

    NodeClock(ClientRuntime runtime) {
        this.runtime = runtime;
        nextReadNanos = runtime.getNanos();
    }

    /** Returns the node's Unix time, or 0 if it is unknown. A delayed response makes it earlier. */
    long estimateUnixMillis() {
        OptionalLong offset = offsetMillis;
        return offset.isEmpty() ? 0 : offset.getAsLong() + NANOSECONDS.toMillis(runtime.getNanos());
    }

    void recordTime(Topology response) {
        if (response.getUnixMs() != 0) {
            offsetMillis = OptionalLong.of(response.getUnixMs() - NANOSECONDS.toMillis(runtime.getNanos()));
        }
    }

    /** Makes a read due at once, because a failed call may have met a clock that has jumped. */
    synchronized void requestRead() {
        nextReadNanos = runtime.getNanos();
    }

    void readIfDue(NodeCalls node) {
        if (tryStartRead()) {
            var unused = node.getTopology().whenComplete((response, error) -> {
                if (error == null) {
                    recordTime(response);
                }
                finishRead();
            });
        }
    }

    private synchronized boolean tryStartRead() {
        if (isReading || runtime.getNanos() - nextReadNanos < 0) {
            return false;
        }
        nextReadNanos = runtime.getNanos() + READ_INTERVAL_NANOS;
        isReading = true;
        return true;
    }

    private synchronized void finishRead() {
        isReading = false;
    }
}
