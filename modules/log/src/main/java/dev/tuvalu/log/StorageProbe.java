package dev.tuvalu.log;

import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.LedgerStore.LedgerLabel;
import dev.tuvalu.core.storage.MetadataStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the storage operations of a takeover on a scratch ledger, until they succeed once. This proves that a new
 * process can write logs, and loads the storage client's classes before a log is waiting for them.
 *
 * <p>The probe runs again while appends fail, because a process that has lost its logs has no other append with which
 * to show that it reaches the storage again. An idle process has none that could fail, so it also runs the probe while its
 * client suspects nearly all storage nodes.
 */
final class StorageProbe {
    private static final Logger LOGGER = LoggerFactory.getLogger(StorageProbe.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration MIN_IDLE_TIME = Duration.ofSeconds(2);
    private static final int FAILURES_PER_LOG_LINE = 60;

    /** The path is never written, so {@link LedgerCollector} treats the ledger of an interrupted probe as an orphan. */
    private static final LedgerLabel LABEL =
            new LedgerLabel(Log.PATH_PREFIX + "storage-probe", MetadataStore.ABSENT_VERSION - 1);

    private final MetadataStore metadata;
    private final AppendMonitor monitor;
    private final LoopFutures futures;
    private volatile boolean succeeded;
    private long failureCount;

    StorageProbe(MetadataStore metadata, AppendMonitor monitor, EventLoop loop) {
        this.metadata = metadata;
        this.monitor = monitor;
        this.futures = new LoopFutures(loop);
    }

    void start() {
        futures.loop().execute(this::runProbe);
    }

    /** Thread-safe. */
    boolean hasSucceeded() {
        return succeeded;
    }

    private void runProbe() {
        if (succeeded && !monitor.isFailing() && !mayBeCutOffWhileIdle()) {
            scheduleProbe();
            return;
        }
        var stored = Log.createCell(LABEL.path(), metadata, futures).readLinearizable();
        var created = futures.chainStage(stored, _ -> OpenLedger.create(monitor, LABEL, futures));
        futures.loop()
                .onComplete(
                        futures.chainStage(created, this::recoverAndRead),
                        _ -> {
                            succeeded = true;
                            scheduleProbe();
                        },
                        error -> {
                            if (failureCount++ % FAILURES_PER_LOG_LINE == 0) {
                                LOGGER.info("Waiting for the storage nodes: {}", error.getMessage());
                            }
                            scheduleProbe();
                        });
    }

    private boolean mayBeCutOffWhileIdle() {
        List<StorageStatus.Node> nodes = monitor.getStatus().getNodesList();
        return monitor.getTimeSinceSuccess().compareTo(MIN_IDLE_TIME) > 0
                && nodes.stream().anyMatch(StorageStatus.Node::getSlow)
                && nodes.stream()
                                .filter(node -> node.getState().equals("writable") && !node.getSlow())
                                .count()
                        <= LedgerStore.COPY_COUNT / 2;
    }

    private void scheduleProbe() {
        futures.loop().schedule(RETRY_DELAY, this::runProbe);
    }

    private CompletableFuture<?> recoverAndRead(OpenLedger ledger) {
        long ledgerId = ledger.getLedgerId();
        var read = futures.chainStage(
                monitor.recover(ledgerId), _ -> monitor.read(ledgerId, 0, OpenLedger.HEADER_ENTRY_COUNT, 1));
        return futures.chainStage(read, _ -> monitor.delete(ledgerId));
    }
}
