package dev.tuvalu.log;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.storage.LedgerStore;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends a writer's entries to its current ledger and acknowledges them in order.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>No entry is sent to a ledger until every entry sent to the previous ledger is acknowledged.
 *   <li>An entry is acknowledged only if it was stored within {@link LedgerStore#getFenceMemory} of a time at which the ledger was
 *       provably not fenced. Otherwise the metadata must first confirm that the ledger is open.
 *   <li>After a failure nothing is acknowledged.
 * </ul>
 */
final class AppendPipeline {

    private static final class Append {
        final ByteString entry;
        final long offset;
        final CompletableFuture<Long> result = new CompletableFuture<>();
        long sentAtNanos;
        long storedAtNanos;
        boolean stored;

        Append(ByteString entry, long offset) {
            this.entry = entry;
            this.offset = offset;
        }
    }

    private record LedgerSwitch(OpenLedger nextLedger, CompletableFuture<OpenLedger> previousLedger) {}

    private final LedgerStore ledgers;
    private final EventLoop loop;
    private final long fenceMemoryNanos;
    private final Queue<Append> sent = new ArrayDeque<>();
    private final Queue<Append> awaitingSwitch = new ArrayDeque<>();
    private OpenLedger ledger;
    private long nextOffset;
    private long unfencedAtNanos;
    private boolean checkingFence;
    private @Nullable LedgerSwitch pendingSwitch;
    private @Nullable TuvaluException failure;

    AppendPipeline(LedgerStore ledgers, EventLoop loop, OpenLedger ledger, long nextOffset) {
        this.ledgers = ledgers;
        this.loop = loop;
        this.fenceMemoryNanos = ledgers.getFenceMemory().toNanos();
        this.ledger = ledger;
        this.nextOffset = nextOffset;
        this.unfencedAtNanos = ledger.getCreatedAtNanos();
    }

    OpenLedger getLedger() {
        return ledger;
    }

    long getNextOffset() {
        return nextOffset;
    }

    /** Returns the offset after the last acknowledged entry. Valid only before a failure. */
    long getAcknowledgedEnd() {
        return nextOffset - sent.size() - awaitingSwitch.size();
    }

    boolean isFailed() {
        return failure != null;
    }

    CompletableFuture<Long> append(ByteString entry) {
        if (failure != null) {
            return CompletableFuture.failedFuture(failure);
        }
        var append = new Append(entry, nextOffset++);
        if (pendingSwitch == null) {
            sendAppend(append);
        } else {
            awaitingSwitch.add(append);
        }
        return append.result;
    }

    /** Directs later entries to {@code nextLedger}, and returns the previous ledger once its totals are final. */
    CompletableFuture<OpenLedger> switchLedger(OpenLedger nextLedger) {
        if (failure != null) {
            return CompletableFuture.failedFuture(failure);
        }
        var previousLedger = new CompletableFuture<OpenLedger>();
        pendingSwitch = new LedgerSwitch(nextLedger, previousLedger);
        acknowledgeStored();
        return previousLedger;
    }

    void failAppends(String reason, @Nullable Throwable cause) {
        if (failure != null) {
            return;
        }
        var error = new TuvaluException(
                ErrorCode.UNAVAILABLE,
                "The log writer stopped at ledgerId=%d: %s".formatted(ledger.getLedgerId(), reason),
                cause);
        failure = error;
        sent.addAll(awaitingSwitch);
        awaitingSwitch.clear();
        while (!sent.isEmpty()) {
            sent.remove().result.completeExceptionally(error);
        }
        if (pendingSwitch != null) {
            pendingSwitch.previousLedger().completeExceptionally(error);
            pendingSwitch = null;
        }
    }

    private void sendAppend(Append append) {
        append.sentAtNanos = loop.getNanos();
        sent.add(append);
        loop.onComplete(
                ledger.getWriter().append(append.entry),
                _ -> {
                    append.stored = true;
                    append.storedAtNanos = loop.getNanos();
                    acknowledgeStored();
                },
                error -> failAppends("an append failed: " + error.getMessage(), error));
    }

    private void acknowledgeStored() {
        while (!checkingFence && !sent.isEmpty() && sent.element().stored) {
            if (sent.element().storedAtNanos - unfencedAtNanos > fenceMemoryNanos) {
                checkFence();
                return;
            }
            Append append = sent.remove();
            if (append.sentAtNanos - unfencedAtNanos > 0) {
                unfencedAtNanos = append.sentAtNanos;
            }
            ledger.recordCommit(append.entry.size());
            append.result.complete(append.offset);
        }
        if (pendingSwitch != null && sent.isEmpty()) {
            completeSwitch(pendingSwitch);
        }
    }

    /** Recovery fences the older ledger first, so {@code unfencedAtNanos} also holds for the next ledger. */
    private void completeSwitch(LedgerSwitch ledgerSwitch) {
        OpenLedger previousLedger = ledger;
        ledger = ledgerSwitch.nextLedger();
        pendingSwitch = null;
        while (!awaitingSwitch.isEmpty()) {
            sendAppend(awaitingSwitch.remove());
        }
        ledgerSwitch.previousLedger().complete(previousLedger);
    }

    private void checkFence() {
        checkingFence = true;
        long startedAtNanos = loop.getNanos();
        loop.onComplete(
                ledgers.isOpen(ledger.getLedgerId()),
                isOpen -> {
                    if (isOpen) {
                        checkingFence = false;
                        unfencedAtNanos = startedAtNanos;
                        acknowledgeStored();
                    } else {
                        failAppends("the ledger is fenced", null);
                    }
                },
                error -> failAppends("the fence check failed: " + error.getMessage(), error));
    }
}
