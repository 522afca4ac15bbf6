package dev.tuvalu.cli;

import dev.tuvalu.loadgen.audit.Visibility;
import dev.tuvalu.loadgen.connection.ClusterConnection;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Keeps a restore from outrunning any ready replica, whose scores would become stale. Thread-safe. */
final class ReplicaPacer {
    private final ClusterConnection connection;
    private final Visibility visibility;
    private final Duration maxAge;
    private final Duration timeout;
    private CompletableFuture<Boolean> check = CompletableFuture.completedFuture(true);
    private long checkStartNanos;

    ReplicaPacer(ClusterConnection connection, Duration maxAge, Duration timeout) {
        this.connection = connection;
        this.visibility = new Visibility(connection);
        this.maxAge = maxAge;
        this.timeout = timeout;
    }

    /** Blocks while a replica lacks an event that was acknowledged more than {@code maxAge} ago, as one barrier at a time measures it. */
    synchronized void waitForReplicas() {
        if (!check.isDone() && System.nanoTime() - checkStartNanos < maxAge.toNanos()) {
            return;
        }
        if (!check.join()) {
            visibility.waitForAcknowledgedEvents(timeout);
        }
        checkStartNanos = System.nanoTime();
        check = connection.createBarrier().thenCompose(visibility::checkToken).handle((_, error) -> error == null);
    }
}
