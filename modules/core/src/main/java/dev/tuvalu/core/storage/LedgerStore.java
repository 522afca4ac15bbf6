package dev.tuvalu.core.storage;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.runtime.Timing;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Append-only sequences of entries, numbered from 0, each with one writer. Every future completes within a bounded
 * time; corrupt data fails a read and is never returned.
 */
public interface LedgerStore {
    int MAX_ENTRY_BYTES = 60 << 20;

    /** Each entry is sent to this many storage nodes, as {@link LedgerPlacement} selects them. */
    int COPY_COUNT = 3;

    /** Ends the message of every failure that persists while stored data is missing. */
    String RECOVERY_ADVICE =
            "Start every storage node with its newest disk; if those disks are gone, run \"tuvalu recover\"";

    /** Identifies the metadata path that may list a ledger, and that path's version before the ledger's creation. */
    record LedgerLabel(String path, long pathVersion) {}

    record LabeledLedger(long ledgerId, LedgerLabel label) {}

    /** A creation has failed because too few of the ledger's storage nodes responded, as its first append would have. */
    final class EnsembleUnreachableException extends TuvaluException {
        private static final long serialVersionUID = 1;

        public EnsembleUnreachableException(String message) {
            super(ErrorCode.UNAVAILABLE, message);
        }
    }

    /** The single writer of an open ledger. */
    interface LedgerWriter {
        long getLedgerId();

        /**
         * Returns the entry's number once at least two storage nodes have fsynced it, in two zones if the cluster has
         * several. Appends complete in order. A failed append may be committed, and every later append fails.
         */
        CompletableFuture<Long> append(ByteString entry);

        /** Returns whether a storage node of this ledger has failed or is slow, or it spans too few zones, so that a new ledger would be safer. */
        boolean isDegraded();

        /** Closes the ledger after its last acknowledged entry. */
        CompletableFuture<Void> close();
    }

    CompletableFuture<LedgerWriter> create(LedgerLabel label);

    /** Fences and closes the ledger if it is open, and returns its final entry count. */
    CompletableFuture<Long> recover(long ledgerId);

    /**
     * Returns whether {@link #recover} had to take the ledger's end from disks that were copied or torn, and so may have
     * cut off the entries of the last second. A store whose disks are always provable need not override it.
     */
    default CompletableFuture<Boolean> isEndUnproven(long ledgerId) {
        return CompletableFuture.completedFuture(false);
    }

    /** Returns the time for which every storage node is certain to enforce a fence that it has confirmed. */
    default Duration getFenceMemory() {
        return Timing.FENCE_MEMORY;
    }

    /** Returns, linearizably, whether the ledger exists and no recovery or close of it has begun. */
    CompletableFuture<Boolean> isOpen(long ledgerId);

    /**
     * Reads at least one and at most {@code maxCount} entries from {@code firstEntry}, stopping at about {@code
     * maxBytes}. It never fences. The caller must know that all {@code maxCount} entries are committed.
     */
    CompletableFuture<List<ByteString>> read(long ledgerId, long firstEntry, int maxCount, int maxBytes);

    /** Deletes the ledger; succeeds when it does not exist. */
    CompletableFuture<Void> delete(long ledgerId);

    /** Lists this cluster's ledgers, for garbage collection. */
    CompletableFuture<List<LabeledLedger>> listLedgers();

    /** Returns the latest known state of the storage nodes, which lists none until they are known. Never blocks. */
    StorageStatus getStatus();
}
