package dev.tuvalu.testkit;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.storage.LedgerStore;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;

/** The client side of an open ledger: it completes appends in order, and fails all that follow a failure. */
final class SimulatedLedgerWriter implements LedgerStore.LedgerWriter {
    private record Append(CompletableFuture<Long> response, CompletableFuture<Long> result) {}

    private final SimulatedLedger ledger;
    private final StoreConditions conditions;
    private final StoreConditions.Client client;
    private final ArrayDeque<Append> pendingAppends = new ArrayDeque<>();
    private int acknowledgedCount;
    private boolean failed;

    SimulatedLedgerWriter(SimulatedLedger ledger, StoreConditions conditions, StoreConditions.Client client) {
        this.ledger = ledger;
        this.conditions = conditions;
        this.client = client;
    }

    @Override
    public long getLedgerId() {
        return ledger.getId();
    }

    @Override
    public CompletableFuture<Long> append(ByteString entry) {
        if (entry.size() > LedgerStore.MAX_ENTRY_BYTES) {
            throw new IllegalStateException(
                    "Entry too large: sizeBytes=%d, limit=%d".formatted(entry.size(), LedgerStore.MAX_ENTRY_BYTES));
        }
        var result = new CompletableFuture<Long>();
        if (failed || client.ioLoop().isStopped()) {
            client.ioLoop().execute(() -> result.completeExceptionally(createFailure()));
            return result;
        }
        int entryNumber = acknowledgedCount + pendingAppends.size();
        ledger.sendEntry(entry);
        CompletableFuture<Long> response = conditions.submitOperation(client, () -> ledger.commitEntry(entryNumber));
        pendingAppends.add(new Append(response, result));
        client.ioLoop().onComplete(response, _ -> completeAppends(), _ -> completeAppends());
        return result;
    }

    @Override
    public boolean isDegraded() {
        return ledger.isDegraded();
    }

    @Override
    public CompletableFuture<Void> close() {
        failed = true;
        client.ioLoop().execute(this::completeAppends);
        return conditions.submitAction(client, () -> ledger.close(acknowledgedCount));
    }

    private void completeAppends() {
        while (!pendingAppends.isEmpty()
                && (failed || pendingAppends.element().response().isDone())) {
            Append append = pendingAppends.remove();
            failed |= append.response().isCompletedExceptionally();
            if (failed) {
                append.result().completeExceptionally(createFailure());
            } else {
                append.result().complete((long) acknowledgedCount++);
            }
        }
    }

    private SimulatedFailure createFailure() {
        return new SimulatedFailure("Append failed: ledgerId=" + ledger.getId());
    }
}
