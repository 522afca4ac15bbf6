package dev.tuvalu.log;

import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.LedgerStore.LedgerLabel;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.core.storage.Storage;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the storage operations of a takeover on a scratch ledger, until they succeed once. This proves that a new
 * process can write logs, and loads the storage client's classes before a log is waiting for them.
 */
public final class StorageProbe {
    private static final Logger LOGGER = LoggerFactory.getLogger(StorageProbe.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final int FAILURES_PER_LOG_LINE = 60;

    /** The path is never written, so {@link LedgerCollector} treats the ledger of an interrupted probe as an orphan. */
    private static final LedgerLabel LABEL =
            new LedgerLabel(Log.PATH_PREFIX + "storage-probe", MetadataStore.ABSENT_VERSION - 1);

    private final Storage storage;
    private final LoopFutures futures;
    private volatile boolean succeeded;
    private long failureCount;

    public StorageProbe(Storage storage, EventLoop loop) {
        this.storage = storage;
        this.futures = new LoopFutures(loop);
    }

    public void start() {
        futures.loop().execute(this::runProbe);
    }

    /** Thread-safe. */
    public boolean hasSucceeded() {
        return succeeded;
    }

    private void runProbe() {
        var metadata = Log.createCell(LABEL.path(), storage.metadata(), futures).readLinearizable();
        var created = futures.chainStage(metadata, _ -> OpenLedger.create(storage.ledgers(), LABEL, futures));
        futures.loop().onComplete(futures.chainStage(created, this::recoverAndRead), _ -> succeeded = true, error -> {
            if (failureCount++ % FAILURES_PER_LOG_LINE == 0) {
                LOGGER.info("Waiting for the storage nodes: {}", error.getMessage());
            }
            futures.loop().schedule(RETRY_DELAY, this::runProbe);
        });
    }

    private CompletableFuture<?> recoverAndRead(OpenLedger ledger) {
        LedgerStore ledgers = storage.ledgers();
        long ledgerId = ledger.getLedgerId();
        var read = futures.chainStage(
                ledgers.recover(ledgerId), _ -> ledgers.read(ledgerId, 0, OpenLedger.HEADER_ENTRY_COUNT, 1));
        return futures.chainStage(read, _ -> ledgers.delete(ledgerId));
    }
}
