package dev.tuvalu.node;

import dev.tuvalu.controller.membership.MembershipClient;
import dev.tuvalu.core.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Takes a node out of service before its process exits, so that no request fails. Confined to the control loop. */
final class GracefulShutdown {
    /** A hand-over that takes longer is completed by the controller's ordinary failover. */
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** The time for clients and load balancers to notice that the node is not ready. */
    private static final Duration MIN_DURATION = Duration.ofSeconds(2);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final EventLoop loop;
    private final MembershipClient membership;
    private final CompletableFuture<Void> finished = new CompletableFuture<>();
    private volatile boolean started;

    GracefulShutdown(EventLoop loop, MembershipClient membership) {
        this.loop = loop;
        this.membership = membership;
    }

    /** Thread-safe. */
    boolean hasStarted() {
        return started;
    }

    /** Completes when the process may exit, which is at once for the last node of a role. Thread-safe. */
    CompletableFuture<Void> startGracefulShutdown() {
        started = true;
        membership.requestStop();
        long startNanos = loop.getNanos();
        loop.execute(() -> checkProgress(startNanos));
        return finished;
    }

    private void checkProgress(long startNanos) {
        long elapsedNanos = loop.getNanos() - startNanos;
        if (!membership.hasSuccessor()
                || elapsedNanos >= (membership.isHandedOver() ? MIN_DURATION : TIMEOUT).toNanos()) {
            finished.complete(null);
        } else {
            loop.schedule(POLL_INTERVAL, () -> checkProgress(startNanos));
        }
    }
}
