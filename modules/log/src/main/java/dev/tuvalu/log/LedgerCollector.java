package dev.tuvalu.log;

import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.storage.LedgerStore.LabeledLedger;
import dev.tuvalu.core.storage.Storage;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes {@link OrphanLedgerDetector}; concurrent collectors are harmless. An orphan is deleted only after this collector has known
 * it for the orphan delay, because deleting a ledger lets the storage nodes forget its fence.
 */
public final class LedgerCollector {
    private static final Logger LOGGER = LoggerFactory.getLogger(LedgerCollector.class);
    private static final int SCANS_PER_DELAY = 3;

    private final Storage storage;
    private final EventLoop loop;
    private final LoopFutures futures;
    private final Duration orphanDelay;
    private final Map<Long, Long> orphanedAtNanos = new HashMap<>();

    public LedgerCollector(Storage storage, EventLoop loop, LogSettings settings) {
        this.storage = storage;
        this.loop = loop;
        this.futures = new LoopFutures(loop);
        this.orphanDelay = settings.orphanDelay();
    }

    /** Scans periodically, skipping each scan for which {@code isEnabled} returns false. */
    public void start(BooleanSupplier isEnabled) {
        loop.schedule(orphanDelay.dividedBy(SCANS_PER_DELAY), () -> {
            if (isEnabled.getAsBoolean()) {
                loop.onComplete(storage.ledgers().listLedgers(), this::scanLedgers, LedgerCollector::logFailure);
            }
            start(isEnabled);
        });
    }

    private void scanLedgers(List<LabeledLedger> ledgers) {
        orphanedAtNanos
                .keySet()
                .retainAll(ledgers.stream().map(LabeledLedger::ledgerId).collect(Collectors.toSet()));
        ledgers.stream()
                .collect(Collectors.groupingBy(ledger -> ledger.label().path(), TreeMap::new, Collectors.toList()))
                .forEach((path, labeled) -> loop.onComplete(
                        futures.mapValue(
                                storage.metadata().read(path),
                                stored -> OrphanLedgerDetector.selectOrphans(path, stored, labeled)),
                        this::deleteOrphans,
                        LedgerCollector::logFailure));
    }

    private void deleteOrphans(List<Long> orphanIds) {
        long nowNanos = loop.getNanos();
        for (long ledgerId : orphanIds) {
            long sinceNanos = orphanedAtNanos.computeIfAbsent(ledgerId, _ -> nowNanos);
            if (nowNanos - sinceNanos >= orphanDelay.toNanos()) {
                futures.ignoreOutcome(storage.ledgers().delete(ledgerId));
            }
        }
    }

    private static void logFailure(Throwable error) {
        LOGGER.warn("Skipping the collection of ledgers: {}", error.getMessage());
    }
}
