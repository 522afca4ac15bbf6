package dev.tuvalu.log;

import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.storage.LedgerStore.LabeledLedger;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.log.MetadataCell.Versioned;
import dev.tuvalu.log.proto.CheckpointLedger;
import dev.tuvalu.log.proto.LogLedger;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes orphans: ledgers that a metadata version later than their label omits. An orphan can never be listed again,
 * so stale reads and concurrent collectors are harmless. It is deleted only after this collector has known it for the
 * orphan delay, because deleting a ledger lets the storage nodes forget its fence.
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
                        readListedIds(path), listed -> deleteOrphans(labeled, listed), LedgerCollector::logFailure));
    }

    private CompletableFuture<Versioned<List<Long>>> readListedIds(String path) {
        if (path.startsWith(Log.PATH_PREFIX)) {
            return futures.mapValue(
                    Log.createCell(path, storage.metadata(), futures).readPossiblyStale(),
                    stored -> new Versioned<>(
                            stored.value().getLedgersList().stream()
                                    .map(LogLedger::getLedgerId)
                                    .toList(),
                            stored.version()));
        }
        if (path.startsWith(CheckpointStore.PATH_PREFIX)) {
            return futures.mapValue(
                    CheckpointStore.createCell(path, storage.metadata(), futures)
                            .readPossiblyStale(),
                    stored -> new Versioned<>(
                            stored.value().getLedgersList().stream()
                                    .map(CheckpointLedger::getLedgerId)
                                    .toList(),
                            stored.version()));
        }
        return CompletableFuture.failedFuture(
                new IllegalArgumentException("path=%s is neither a log nor a checkpoint".formatted(path)));
    }

    private void deleteOrphans(List<LabeledLedger> ledgers, Versioned<List<Long>> listed) {
        Set<Long> listedIds = new HashSet<>(listed.value());
        long nowNanos = loop.getNanos();
        for (LabeledLedger ledger : ledgers) {
            if (listed.version() > ledger.label().pathVersion() && !listedIds.contains(ledger.ledgerId())) {
                long sinceNanos = orphanedAtNanos.computeIfAbsent(ledger.ledgerId(), _ -> nowNanos);
                if (nowNanos - sinceNanos >= orphanDelay.toNanos()) {
                    futures.ignoreOutcome(storage.ledgers().delete(ledger.ledgerId()));
                }
            }
        }
    }

    private static void logFailure(Throwable error) {
        LOGGER.warn("Skipping the collection of ledgers: {}", error.getMessage());
    }
}
