package dev.tuvalu.storage.bookkeeper;

import static dev.tuvalu.storage.common.BlockingCalls.await;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.storage.common.BlockingCalls;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.LedgerHandle;
import org.apache.bookkeeper.net.BookieId;
import org.jspecify.annotations.Nullable;

/**
 * Appends to one ledger. BookKeeper acknowledges in order and bounds each append by its quorum timeout; this class adds
 * that the first failure fails every pending and later append.
 */
final class BookKeeperLedgerWriter implements LedgerStore.LedgerWriter {
    /** A log asks at every append whether its ledger is degraded, and the monitor's findings change every 250 ms. */
    private static final long HEALTH_CHECK_INTERVAL_NANOS =
            Duration.ofMillis(50).toNanos();

    private final LedgerHandle handle;
    private final BookieHealthMonitor health;
    private final MachineAwarePlacement placement;
    private final long createdAtNanos = System.nanoTime();
    /** Orders submissions. BookKeeper calls back under its own locks, so callbacks must not need this one. */
    private final Object submissionLock = new Object();

    private final Queue<CompletableFuture<Long>> pendingAppends = new ArrayDeque<>();
    private @Nullable TuvaluException failure;
    private volatile boolean degraded;
    private volatile long nextHealthCheckNanos = createdAtNanos;

    BookKeeperLedgerWriter(LedgerHandle handle, BookKeeperConnection bookKeeper) {
        this.handle = handle;
        this.health = bookKeeper.health();
        this.placement = bookKeeper.placement();
    }

    @Override
    public long getLedgerId() {
        return handle.getId();
    }

    @Override
    public CompletableFuture<Long> append(ByteString entry) {
        CompletableFuture<Long> result = new CompletableFuture<>();
        synchronized (submissionLock) {
            if (!enqueueAppend(result)) {
                return result;
            }
            if (entry.size() > LedgerStore.MAX_ENTRY_BYTES) {
                failAppends(new TuvaluException(
                        ErrorCode.TOO_LARGE,
                        "An entry has %d bytes; the limit is %d".formatted(entry.size(), LedgerStore.MAX_ENTRY_BYTES)));
                return result;
            }
            if (!placement.areOnDifferentMachines(getEnsemble())) {
                failAppends(new TuvaluException(
                        ErrorCode.UNAVAILABLE,
                        "Cannot append to ledger %d: two of its storage nodes %s now have the same node.machine"
                                .formatted(getLedgerId(), getEnsemble())));
                return result;
            }
            // The third copy may be sent after the acknowledgement, when the caller is free to reuse a wrapped buffer.
            handle.asyncAddEntry(entry.toByteArray(), (code, _, entryId, _) -> completeAppend(code, entryId), null);
        }
        return result;
    }

    @Override
    public boolean isDegraded() {
        long nowNanos = System.nanoTime();
        if (!degraded && nowNanos - nextHealthCheckNanos >= 0) {
            nextHealthCheckNanos = nowNanos + HEALTH_CHECK_INTERVAL_NANOS;
            List<BookieId> ensemble = getEnsemble();
            int ackQuorum = handle.getLedgerMetadata().getAckQuorumSize();
            // The copies of an earlier ensemble are rebuilt only once the ledger is closed.
            degraded = handle.getLedgerMetadata().getAllEnsembles().size() > 1
                    || health.isDegraded(ensemble, ackQuorum, createdAtNanos)
                    || placement.needsMoreZones(ensemble, ackQuorum);
        }
        return degraded;
    }

    @Override
    public CompletableFuture<Void> close() {
        CompletableFuture<Void> closed = handle.closeAsync();
        return BlockingCalls.startCall("close ledger " + getLedgerId(), () -> await(closed));
    }

    private List<BookieId> getEnsemble() {
        return handle.getLedgerMetadata().getAllEnsembles().lastEntry().getValue();
    }

    private synchronized boolean enqueueAppend(CompletableFuture<Long> result) {
        if (failure != null) {
            result.completeExceptionally(failure);
            return false;
        }
        return pendingAppends.add(result);
    }

    private synchronized void completeAppend(int code, long entryId) {
        if (code != BKException.Code.OK) {
            failAppends(new TuvaluException(
                    ErrorCode.UNAVAILABLE,
                    "Cannot append to ledger %d: %s".formatted(getLedgerId(), describeFailure(code))));
        } else if (failure == null) {
            pendingAppends.remove().complete(entryId);
        }
    }

    private synchronized void failAppends(TuvaluException cause) {
        if (failure == null) {
            failure = cause;
            while (!pendingAppends.isEmpty()) {
                pendingAppends.remove().completeExceptionally(cause);
            }
        }
    }

    private static String describeFailure(int code) {
        return code == BKException.Code.NotEnoughBookiesException
                ? "too few storage nodes are reachable and have storage.min_free_space available"
                : BKException.getMessage(code);
    }
}
