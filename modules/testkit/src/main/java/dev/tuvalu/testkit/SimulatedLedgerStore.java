package dev.tuvalu.testkit;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.LedgerStore.LabeledLedger;
import dev.tuvalu.core.storage.LedgerStore.LedgerLabel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The ledger store. Its public methods inspect or damage the ledgers without a delay. */
public final class SimulatedLedgerStore {
    /** Observes each entry at the moment when a quorum or a recovery commits it. */
    public interface CommitListener {
        void handleCommit(LedgerLabel label, int entryNumber, ByteString entry);
    }

    private final Simulator simulator;
    private final StoreConditions conditions;
    private final List<SimulatedLedger> ledgers = new ArrayList<>();
    private CommitListener commitListener = (_, _, _) -> {};
    private String unrecoverableLog = "";
    private StorageStatus status = StorageStatus.getDefaultInstance();

    SimulatedLedgerStore(Simulator simulator) {
        this.simulator = simulator;
        this.conditions = new StoreConditions(simulator);
    }

    public StoreConditions getConditions() {
        return conditions;
    }

    public void setCommitListener(CommitListener commitListener) {
        this.commitListener = commitListener;
    }

    /** Sets what every client reports about the storage nodes, which a disconnected one reports as slow. It has no effect on the ledgers. */
    public void setStatus(StorageStatus status) {
        this.status = status;
    }

    /** Fails every recovery of the named log's ledgers, such as {@code events-0}, until another name is set. */
    public void setUnrecoverableLog(String logName) {
        unrecoverableLog = logName;
    }

    /** Lists the ledgers that have not been deleted, in order of creation. */
    public List<LabeledLedger> listLedgers() {
        return ledgers.stream()
                .filter(ledger -> !ledger.isDeleted())
                .map(ledger -> new LabeledLedger(ledger.getId(), ledger.getLabel()))
                .toList();
    }

    /** Returns a copy of the entries that any recovery would keep. It also works after the ledger's deletion. */
    public List<ByteString> getCommittedEntries(long ledgerId) {
        return List.copyOf(getLedger(ledgerId).getCommittedEntries());
    }

    public boolean isOpen(long ledgerId) {
        return getLedger(ledgerId).isOpen();
    }

    /** Returns the size of the committed entries of the ledgers that have not been deleted. */
    public long getStoredBytes() {
        return ledgers.stream()
                .filter(ledger -> !ledger.isDeleted())
                .flatMap(ledger -> ledger.getCommittedEntries().stream())
                .mapToLong(ByteString::size)
                .sum();
    }

    /** Simulates a failed storage node: every existing ledger reports that it is degraded. */
    public void degradeLedgers() {
        ledgers.forEach(SimulatedLedger::degrade);
    }

    /** Simulates restarted storage nodes: ledgers closed over 1 s ago acknowledge appends again, and lose them. */
    public void forgetFences() {
        ledgers.forEach(SimulatedLedger::forgetFence);
    }

    void notifyCommit(LedgerLabel label, int entryNumber, ByteString entry) {
        commitListener.handleCommit(label, entryNumber, entry);
    }

    LedgerStore connectClient(StoreConditions.Client client) {
        return new LedgerStore() {
            @Override
            public CompletableFuture<LedgerWriter> create(LedgerLabel label) {
                CompletableFuture<LedgerWriter> created = conditions.submitOperation(client, () -> {
                    var ledger = new SimulatedLedger(simulator, ledgers.size(), label);
                    ledgers.add(ledger);
                    return new SimulatedLedgerWriter(ledger, conditions, client);
                });
                return conditions.isDisconnected(client)
                        ? created.exceptionallyCompose(_ -> CompletableFuture.failedFuture(
                                new EnsembleUnreachableException("Storage operation timed out")))
                        : created;
            }

            @Override
            public CompletableFuture<Long> recover(long ledgerId) {
                return conditions.submitOperation(client, () -> {
                    SimulatedLedger ledger = getLedger(ledgerId);
                    if (ledger.getLabel().path().equals("/logs/" + unrecoverableLog)) {
                        throw new TuvaluException(ErrorCode.UNAVAILABLE, "Cannot recover ledger " + ledgerId);
                    }
                    return ledger.recover();
                });
            }

            @Override
            public CompletableFuture<Boolean> isOpen(long ledgerId) {
                return conditions.submitOperation(
                        client, () -> getLedger(ledgerId).isOpen());
            }

            @Override
            public CompletableFuture<List<ByteString>> read(
                    long ledgerId, long firstEntry, int maxCount, int maxBytes) {
                return conditions.submitOperation(
                        client, () -> getLedger(ledgerId).readEntries(firstEntry, maxCount, maxBytes));
            }

            @Override
            public CompletableFuture<Void> delete(long ledgerId) {
                return conditions.submitAction(client, () -> getLedger(ledgerId).delete());
            }

            @Override
            public CompletableFuture<List<LabeledLedger>> listLedgers() {
                return conditions.submitOperation(client, SimulatedLedgerStore.this::listLedgers);
            }

            @Override
            public StorageStatus getStatus() {
                StorageStatus.Builder reported = status.toBuilder();
                if (conditions.isDisconnected(client)) {
                    reported.getNodesBuilderList().forEach(node -> node.setSlow(true));
                }
                return reported.build();
            }
        };
    }

    private SimulatedLedger getLedger(long ledgerId) {
        return ledgers.get(Math.toIntExact(ledgerId));
    }
}
