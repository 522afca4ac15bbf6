package dev.tuvalu.storage.disk;

import dev.tuvalu.storage.proto.StorageStop;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The ledgers of which a storage node may have lost acknowledged entries without a trace. After a crash these are all that exist. A
 * clean stop passes the set on to the next process, so it neither adds a ledger nor clears the uncertainty of an earlier crash.
 *
 * <p>A {@link StorageStop} alone proves nothing, because a volume snapshot has it too. The witness is ZooKeeper: each process
 * raises its {@link DiskCounter} there above the disk's before it listens. So a disk that is not behind that counter has had no
 * successor that acknowledged anything, and no other storage node is needed to tell. Thread-safe.
 */
final class UncertainLedgers {
    private final long uncertainBelow;
    private final Set<Long> synchronizedIds = ConcurrentHashMap.newKeySet();

    /** Includes every ledger whose ID is below {@code uncertainBelow}. */
    UncertainLedgers(long uncertainBelow) {
        this.uncertainBelow = uncertainBelow;
    }

    /** Trusts {@code stop} only if each ledger still ends as it did then; {@code lastEntryIds} is by ledger ID. */
    static UncertainLedgers resumeAfter(StorageStop stop, Map<Long, Long> lastEntryIds, long firstNewLedgerId) {
        if (stop.getLastEntryIdsMap().entrySet().stream()
                .anyMatch(last -> lastEntryIds.getOrDefault(last.getKey(), -1L) < last.getValue())) {
            return new UncertainLedgers(firstNewLedgerId);
        }
        var ledgers = new UncertainLedgers(stop.getUncertainBelow());
        ledgers.synchronizedIds.addAll(stop.getSynchronizedLedgerIdsList());
        return ledgers;
    }

    boolean containsLedger(long ledgerId) {
        return ledgerId < uncertainBelow && !synchronizedIds.contains(ledgerId);
    }

    void markSynchronized(long ledgerId) {
        if (ledgerId < uncertainBelow) {
            synchronizedIds.add(ledgerId);
        }
    }

    /** Returns the stop without its counter. */
    StorageStop describeStop(Map<Long, Long> lastEntryIds) {
        return StorageStop.newBuilder()
                .setUncertainBelow(uncertainBelow)
                .addAllSynchronizedLedgerIds(synchronizedIds)
                .putAllLastEntryIds(lastEntryIds)
                .build();
    }
}
