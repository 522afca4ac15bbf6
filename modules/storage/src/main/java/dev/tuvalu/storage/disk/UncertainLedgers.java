package dev.tuvalu.storage.disk;

import com.google.common.collect.Maps;
import dev.tuvalu.storage.proto.StorageStop;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ledgers of which a storage node may have lost acknowledged entries without a trace. After a crash these are all that exist. A
 * clean stop passes the set on to the next process, so it neither adds a ledger nor clears the uncertainty of an earlier crash.
 *
 * <p>A {@link StorageStop} alone proves nothing, because a volume snapshot has it too. The witness is ZooKeeper: each process
 * raises its {@link DiskCounter} there above the disk's before it listens. So a disk that is not behind that counter has had no
 * successor that acknowledged anything, and no other storage node is needed to tell. Thread-safe.
 */
final class UncertainLedgers {
    private static final Logger LOGGER = LoggerFactory.getLogger(UncertainLedgers.class);

    /**
     * No ledger has this ID. A stop lists it, without entries, if its process would have ended at a failed write. Earlier releases
     * read that as an empty ledger, and their own stops can lack acknowledged entries.
     */
    private static final long VERIFIED_STOP_KEY = -1;

    private final long uncertainBelow;
    private final Set<Long> synchronizedIds = ConcurrentHashMap.newKeySet();

    /** Includes every ledger whose ID is below {@code uncertainBelow}. */
    UncertainLedgers(long uncertainBelow) {
        this.uncertainBelow = uncertainBelow;
    }

    /** Trusts {@code stop} for the ledgers that still end as they did then; {@code lastEntryIds} is by ledger ID. */
    static UncertainLedgers resumeAfter(StorageStop stop, Map<Long, Long> lastEntryIds, long firstNewLedgerId) {
        if (!stop.containsLastEntryIds(VERIFIED_STOP_KEY)) {
            LOGGER.info("The last stop counts as a crash, because its release continued after failed writes");
            return new UncertainLedgers(firstNewLedgerId);
        }
        var atStop = new UncertainLedgers(stop.getUncertainBelow());
        atStop.synchronizedIds.addAll(stop.getSynchronizedLedgerIdsList());
        Set<Long> shortenedIds = Maps.filterEntries(
                        stop.getLastEntryIdsMap(),
                        last -> lastEntryIds.getOrDefault(last.getKey(), -1L) < last.getValue())
                .keySet();
        if (shortenedIds.isEmpty()) {
            return atStop;
        }
        LOGGER.warn("These ledgers have lost entries since the clean stop: {}", shortenedIds);
        var ledgers = new UncertainLedgers(firstNewLedgerId);
        lastEntryIds.keySet().stream()
                .filter(ledgerId -> !shortenedIds.contains(ledgerId) && !atStop.containsLedger(ledgerId))
                .forEach(ledgers::markSynchronized);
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
                .putLastEntryIds(VERIFIED_STOP_KEY, -1)
                .build();
    }
}
