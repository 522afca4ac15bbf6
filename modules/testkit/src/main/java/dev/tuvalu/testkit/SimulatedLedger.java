package dev.tuvalu.testkit;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.storage.LedgerStore.LedgerLabel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The state of one ledger at the storage nodes. An entry is <em>sent</em> as soon as the writer appends it, and
 * <em>committed</em> once a quorum has it. Recovery keeps every committed entry and a random number of sent ones.
 */
final class SimulatedLedger {
    private static final long MIN_RESTART_NANOS = 1_000_000_000L;

    private final Simulator simulator;
    private final long id;
    private final LedgerLabel label;
    private final List<ByteString> entries = new ArrayList<>();
    private int committedCount;
    private boolean closed;
    private long closedAtNanos;
    private boolean fenceForgotten;
    private boolean deleted;
    private boolean degraded;

    SimulatedLedger(Simulator simulator, long id, LedgerLabel label) {
        this.simulator = simulator;
        this.id = id;
        this.label = label;
    }

    long getId() {
        return id;
    }

    LedgerLabel getLabel() {
        return label;
    }

    boolean isOpen() {
        return !closed;
    }

    boolean isDeleted() {
        return deleted;
    }

    boolean isDegraded() {
        return degraded;
    }

    List<ByteString> getCommittedEntries() {
        return Collections.unmodifiableList(entries.subList(0, committedCount));
    }

    void sendEntry(ByteString entry) {
        if (!closed) {
            entries.add(entry);
        }
    }

    /** Acknowledges an entry. After a forgotten fence the entry is acknowledged and lost. */
    long commitEntry(int entryNumber) {
        if (!closed) {
            commitEntries(Math.max(committedCount, entryNumber + 1));
        } else if (!fenceForgotten) {
            throw new SimulatedFailure("Ledger is fenced: ledgerId=" + id);
        }
        return entryNumber;
    }

    long recover() {
        requireExistence();
        if (!closed) {
            closeAt(simulator.getRandom().nextInt(committedCount, entries.size() + 1));
        }
        return committedCount;
    }

    /** Closes the ledger for its writer, which fails if a recovery has chosen another length. */
    void close(int acknowledgedCount) {
        requireExistence();
        if (!closed) {
            closeAt(acknowledgedCount);
        } else if (acknowledgedCount != committedCount) {
            throw new SimulatedFailure("Ledger was recovered: ledgerId=%d, entryCount=%d, acknowledgedCount=%d"
                    .formatted(id, committedCount, acknowledgedCount));
        }
    }

    List<ByteString> readEntries(long firstEntry, int maxCount, int maxBytes) {
        requireExistence();
        if (firstEntry < 0 || maxCount < 1 || firstEntry + maxCount > committedCount) {
            throw new IllegalStateException(
                    "Read of uncommitted entries: ledgerId=%d, firstEntry=%d, maxCount=%d, committedCount=%d"
                            .formatted(id, firstEntry, maxCount, committedCount));
        }
        int count = simulator.drawBoolean(0.2) ? 1 + simulator.getRandom().nextInt(maxCount) : maxCount;
        var result = new ArrayList<ByteString>();
        long sizeBytes = 0;
        do {
            result.add(entries.get((int) firstEntry + result.size()));
            sizeBytes += result.getLast().size();
        } while (result.size() < count && sizeBytes < maxBytes);
        return result;
    }

    void delete() {
        if (!closed) {
            closeAt(committedCount);
        }
        deleted = true;
    }

    void degrade() {
        degraded = true;
    }

    /** Forgets the fence, unless it is more recent than the shortest possible restart of a storage node. */
    void forgetFence() {
        fenceForgotten = closed && simulator.getNanos() - closedAtNanos > MIN_RESTART_NANOS;
    }

    private void closeAt(int entryCount) {
        closed = true;
        closedAtNanos = simulator.getNanos();
        commitEntries(entryCount);
    }

    private void commitEntries(int entryCount) {
        for (int entryNumber = committedCount; entryNumber < entryCount; entryNumber++) {
            simulator.getLedgerStore().notifyCommit(label, entryNumber, entries.get(entryNumber));
        }
        committedCount = entryCount;
    }

    private void requireExistence() {
        if (deleted) {
            throw new SimulatedFailure("Ledger does not exist: ledgerId=" + id);
        }
    }
}
