package dev.tuvalu.log;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.Backoff;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.log.MetadataCell.ConflictException;
import dev.tuvalu.log.MetadataCell.Versioned;
import dev.tuvalu.log.proto.LogLedger;
import dev.tuvalu.log.proto.LogMetadata;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The single writer of a log. Its caller bounds the appends in flight, and appends at least every {@link Timing#MAX_HEARTBEAT_INTERVAL} so that an
 * acknowledgement does not need the metadata store.
 *
 * <p>Appends never wait for the metadata store. One maintenance operation at a time runs beside them:
 *
 * <ul>
 *   <li>Rollover: create a ledger, list it, switch to it, close the previous ledger, record the previous ledger's
 *       length. The next rollover starts only afterwards, so at most the last two ledgers are open.
 *   <li>Truncation: remove leading ledgers from the list, then delete them.
 * </ul>
 */
public final class LogWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogWriter.class);

    /** New ledgers can include a failed storage node until its registration expires, so repairs are spaced out. */
    private static final Duration REPAIR_INTERVAL = Duration.ofSeconds(2);

    /** Bounds the metadata of a log that receives only heartbeats and is not truncated. */
    private static final int MAX_LEDGERS_FOR_AGE_ROLLOVER = 1000;

    /** The same for a log whose every ledger is degraded. It is higher, so that a log at the first limit can still be repaired. */
    static final int MAX_LEDGERS_FOR_REPAIR_ROLLOVER = 2 * MAX_LEDGERS_FOR_AGE_ROLLOVER;

    private final MetadataCell<LogMetadata> cell;
    private final LedgerStore ledgers;
    private final LoopFutures futures;
    private final EventLoop loop;
    private final long ledgerMaxBytes;
    private final long ledgerMaxAgeNanos;
    private final AppendPipeline pipeline;
    private Versioned<LogMetadata> stored;
    private long truncationOffset;
    private long rolloverAllowedAtNanos;
    private boolean maintaining;

    LogWriter(
            MetadataCell<LogMetadata> cell,
            LedgerStore ledgers,
            LogSettings settings,
            Versioned<LogMetadata> stored,
            OpenLedger ledger) {
        this.cell = cell;
        this.ledgers = ledgers;
        this.futures = cell.futures();
        this.loop = futures.loop();
        this.ledgerMaxBytes = settings.ledgerMaxBytes();
        // The jitter keeps logs that were taken over together from rolling over together.
        this.ledgerMaxAgeNanos =
                (long) (settings.ledgerMaxAge().toNanos() * loop.getRandom().nextDouble(0.75, 1));
        this.stored = stored;
        this.pipeline = new AppendPipeline(ledgers, loop, ledger, LedgerLists.getRecordedEnd(stored.value()));
        this.rolloverAllowedAtNanos = loop.getNanos();
    }

    /** Returns the offset of the next append. Before the first append, this is the log's committed end. */
    public long getNextOffset() {
        return pipeline.getNextOffset();
    }

    /** Returns the offset of the first entry that the log retains. */
    public long getStartOffset() {
        return stored.value().getStartOffset();
    }

    /** Returns a value that identifies the latest repair of the cluster's logs, or 0 before the first. */
    public long getRepairTimestamp() {
        return stored.value().getRepairTimestamp();
    }

    /**
     * Returns the entry's offset once it is committed. Appends complete in order. A failed append may be committed, and
     * every later append fails.
     */
    public CompletableFuture<Long> append(ByteString entry) {
        checkArgument(
                entry.size() <= LedgerStore.MAX_ENTRY_BYTES,
                "entry has %s bytes; the limit is %s",
                entry.size(),
                LedgerStore.MAX_ENTRY_BYTES);
        CompletableFuture<Long> offset = pipeline.append(entry);
        startMaintenance();
        return offset;
    }

    /** Allows the deletion of entries below {@code offset}. Whole ledgers are deleted, in the background. */
    public void truncate(long offset) {
        truncationOffset = Math.max(truncationOffset, offset);
        startMaintenance();
    }

    /** Estimates the committed bytes from {@code fromOffset}, to within the size of the ledgers involved. */
    public long getRetainedBytes(long fromOffset) {
        LogMetadata metadata = stored.value();
        OpenLedger ledger = pipeline.getLedger();
        int index = metadata.getLedgersCount() - 1;
        if (metadata.getLedgers(index).getLedgerId() != ledger.getLedgerId()) {
            index--;
        }
        return LedgerLists.estimateBytes(
                LedgerLists.replaceLedger(metadata, index, ledger.describeAs(LogLedger.State.OPEN)), fromOffset);
    }

    /** Fails every pending and later append. The next takeover recovers the open ledger. */
    public void close() {
        pipeline.failAppends("it was closed", null);
    }

    /** Returns the ledgers of the acknowledged entries, also in the middle of a rollover, or empty after a failure. */
    Optional<LogReader.ListSnapshot> describeAcknowledged() {
        if (pipeline.isFailed()) {
            return Optional.empty();
        }
        OpenLedger ledger = pipeline.getLedger();
        LogMetadata metadata = stored.value();
        int lastIndex = metadata.getLedgersCount() - 1;
        if (metadata.getLedgers(lastIndex).getLedgerId() != ledger.getLedgerId()) {
            metadata = metadata.toBuilder().removeLedgers(lastIndex--).build();
        }
        metadata = LedgerLists.replaceLedger(metadata, lastIndex, ledger.describeAs(LogLedger.State.OPEN));
        int firstOpenIndex = LedgerLists.findFirstOpen(metadata);
        if (firstOpenIndex < lastIndex) {
            // The previous ledger's length is final, but not yet recorded.
            LogLedger previous = metadata.getLedgers(firstOpenIndex);
            long unrecordedCount = pipeline.getAcknowledgedEnd() - LedgerLists.getRecordedEnd(metadata);
            metadata = LedgerLists.replaceLedger(
                    metadata,
                    firstOpenIndex,
                    previous.toBuilder()
                            .setState(LogLedger.State.CLOSED)
                            .setEntryCount(previous.getEntryCount() + unrecordedCount)
                            .build());
        }
        return Optional.of(new LogReader.ListSnapshot(metadata, pipeline.getAcknowledgedEnd()));
    }

    private void startMaintenance() {
        if (maintaining || pipeline.isFailed()) {
            return;
        }
        int truncatedCount = LedgerLists.countLedgersBelow(stored.value(), truncationOffset);
        if (truncatedCount > 0) {
            runMaintenance(removeLedgers(truncatedCount));
        } else if (isRolloverDue()) {
            runMaintenance(rollLedger());
        }
    }

    private void runMaintenance(CompletableFuture<?> operation) {
        maintaining = true;
        loop.onComplete(operation, _ -> maintaining = false, error -> {
            maintaining = false;
            if (error instanceof ConflictException) {
                pipeline.failAppends("the log was taken over", error);
            } else if (!pipeline.isFailed()) {
                LOGGER.warn("Continuing {} on its current ledger: {}", cell.path(), error.getMessage());
                rolloverAllowedAtNanos = loop.getNanos() + REPAIR_INTERVAL.toNanos();
            }
        });
    }

    private boolean isRolloverDue() {
        OpenLedger ledger = pipeline.getLedger();
        long nowNanos = loop.getNanos();
        long ageNanos = nowNanos - ledger.getCreatedAtNanos();
        boolean isOld =
                ageNanos >= ledgerMaxAgeNanos && stored.value().getLedgersCount() < MAX_LEDGERS_FOR_AGE_ROLLOVER;
        boolean needsRepair = ageNanos >= REPAIR_INTERVAL.toNanos()
                && ledger.getWriter().isDegraded()
                && stored.value().getLedgersCount() < MAX_LEDGERS_FOR_REPAIR_ROLLOVER;
        return nowNanos - rolloverAllowedAtNanos >= 0
                && (ledger.getByteCount() >= ledgerMaxBytes || isOld || needsRepair);
    }

    private CompletableFuture<?> rollLedger() {
        var created = OpenLedger.create(ledgers, cell.createLabel(stored.version()), futures);
        var switched = futures.chainStage(created, nextLedger -> {
            LogMetadata metadata = stored.value();
            metadata = LedgerLists.replaceLedger(
                    metadata,
                    metadata.getLedgersCount() - 1,
                    pipeline.getLedger().describeAs(LogLedger.State.OPEN));
            return futures.chainStage(
                    storeMetadata(LedgerLists.addOpenLedger(metadata, nextLedger.getLedgerId())),
                    _ -> pipeline.switchLedger(nextLedger));
        });
        return futures.chainStage(switched, this::closeLedger);
    }

    private CompletableFuture<LogMetadata> closeLedger(OpenLedger ledger) {
        CompletableFuture<Long> closed = futures.handleFailure(
                futures.mapValue(ledger.getWriter().close(), _ -> ledger.getLedgerId()),
                _ -> retryWhileWriting(() -> ledgers.recover(ledger.getLedgerId())));
        return futures.chainStage(
                closed,
                _ -> storeMetadata(LedgerLists.replaceLedger(
                        stored.value(),
                        stored.value().getLedgersCount() - 2,
                        ledger.describeAs(LogLedger.State.CLOSED))));
    }

    private CompletableFuture<?> removeLedgers(int count) {
        List<LogLedger> removed = stored.value().getLedgersList().subList(0, count);
        return futures.mapValue(storeMetadata(LedgerLists.removeLeadingLedgers(stored.value(), count)), metadata -> {
            // A recovered ledger may still have a writer, so it waits for the collector's delay.
            removed.stream()
                    .filter(ledger -> ledger.getState() == LogLedger.State.CLOSED)
                    .forEach(ledger -> futures.ignoreOutcome(ledgers.delete(ledger.getLedgerId())));
            return metadata;
        });
    }

    /** Repeats one write until its outcome is known, so that {@code stored} is always exact. */
    private CompletableFuture<LogMetadata> storeMetadata(LogMetadata metadata) {
        return futures.mapValue(retryWhileWriting(() -> cell.compareAndSet(stored.version(), metadata)), written -> {
            stored = written;
            return metadata;
        });
    }

    private <T> CompletableFuture<T> retryWhileWriting(Supplier<CompletableFuture<T>> operation) {
        return retryWhileWriting(
                operation, new Backoff(Duration.ofMillis(50), Duration.ofMillis(400), loop.getRandom()));
    }

    private <T> CompletableFuture<T> retryWhileWriting(Supplier<CompletableFuture<T>> operation, Backoff backoff) {
        return futures.handleFailure(
                operation.get(),
                error -> error instanceof ConflictException || pipeline.isFailed()
                        ? CompletableFuture.failedFuture(error)
                        : futures.delayStage(backoff.nextDelay(), () -> retryWhileWriting(operation, backoff)));
    }
}
