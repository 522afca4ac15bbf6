package dev.tuvalu.log;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.log.MetadataCell.ConflictException;
import dev.tuvalu.log.MetadataCell.Versioned;
import dev.tuvalu.log.proto.LogLedger;
import dev.tuvalu.log.proto.LogMetadata;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * A durable sequence of entries with consecutive offsets from 0 and at most one writer.
 *
 * <p>A takeover stores its epoch, which stops the previous writer from changing the list. It then recovers the open
 * ledgers, oldest first, while it creates a new ledger, and stores the resulting list. The new writer's log contains
 * every entry that was acknowledged, and may contain entries whose append failed.
 */
public final class Log {
    /** More entries than a log's writer commits in the second that an unproven end may lack. */
    public static final int PADDING_ENTRY_COUNT = 20_000;

    static final String PATH_PREFIX = "/logs/";

    private static final int MAX_CLAIM_RETRIES = 3;

    private final MetadataCell<LogMetadata> cell;
    private final LedgerStore ledgers;
    private final LoopFutures futures;
    private final LogSettings settings;
    private final LogReader reader;

    public Log(String name, Storage storage, EventLoop loop, LogSettings settings) {
        this.futures = new LoopFutures(loop);
        this.cell = createCell(PATH_PREFIX + name, storage.metadata(), futures);
        this.ledgers = storage.ledgers();
        this.settings = settings;
        this.reader = new LogReader(cell, ledgers);
    }

    static MetadataCell<LogMetadata> createCell(String path, MetadataStore store, LoopFutures futures) {
        return new MetadataCell<>(path, LogMetadata.parser(), LogMetadata::getFormatVersion, store, futures);
    }

    /** Fences the previous writer and returns a new one. Fails when the stored epoch exceeds {@code epoch}. */
    public CompletableFuture<LogWriter> takeOver(long epoch) {
        return takeOver(epoch, (_, ledger) -> CompletableFuture.completedFuture(ledger));
    }

    /**
     * Takes over a log whose offsets are stored elsewhere too. After an {@linkplain LedgerStore#isEndUnproven unproven
     * end}, those may exceed the recovered end, so copies of {@code padding} take the offsets that might be reused.
     */
    public CompletableFuture<LogWriter> takeOver(long epoch, ByteString padding) {
        return takeOver(epoch, (claimed, ledger) -> {
            CompletableFuture<Boolean> needsPadding = CompletableFuture.completedFuture(false);
            for (LogLedger recovered : claimed.getLedgersList()) {
                if (LedgerLists.isOpen(recovered)) {
                    CompletableFuture<Boolean> isUnproven = ledgers.isEndUnproven(recovered.getLedgerId());
                    needsPadding = futures.chainStage(
                            needsPadding, earlier -> futures.mapValue(isUnproven, unproven -> earlier || unproven));
                }
            }
            return futures.chainStage(
                    needsPadding,
                    needed -> needed
                            ? ledger.appendEntries(Collections.nCopies(PADDING_ENTRY_COUNT, padding), futures)
                            : CompletableFuture.completedFuture(ledger));
        });
    }

    /** {@code prepareLedger} gets the list as it was claimed, once its ledgers are recovered, and the unlisted ledger. */
    private CompletableFuture<LogWriter> takeOver(
            long epoch, BiFunction<LogMetadata, OpenLedger, CompletableFuture<OpenLedger>> prepareLedger) {
        return futures.chainStage(claimEpoch(epoch, cell.readPossiblyStale(), MAX_CLAIM_RETRIES), claimed -> {
            var created = OpenLedger.create(ledgers, cell.createLabel(claimed.version()), futures);
            return futures.chainStage(
                    recoverLedgers(claimed.value()),
                    recovered -> futures.chainStage(
                            futures.chainStage(created, ledger -> prepareLedger.apply(claimed.value(), ledger)),
                            ledger -> listLedger(claimed, recovered, ledger)));
        });
    }

    /** Fences the previous writer, closes every ledger and returns the head: the offset after the last entry. */
    public CompletableFuture<Long> seal(long epoch) {
        var sealed = futures.chainStage(
                claimEpoch(epoch, cell.readPossiblyStale(), MAX_CLAIM_RETRIES),
                claimed -> futures.chainStage(
                        recoverLedgers(claimed.value()),
                        recovered -> cell.compareAndSet(claimed.version(), recovered)));
        return futures.mapValue(sealed, stored -> LedgerLists.getRecordedEnd(stored.value()));
    }

    /** Returns the head linearizably, or fails with {@code UNAVAILABLE} while a ledger is open. Never fences. */
    public CompletableFuture<Long> readSealedHead() {
        return futures.mapValue(cell.readLinearizable(), stored -> {
            if (!LedgerLists.isSealed(stored.value())) {
                throw new TuvaluException(
                        ErrorCode.UNAVAILABLE,
                        "%s is not sealed: epoch=%d"
                                .formatted(cell.path(), stored.value().getEpoch()));
            }
            return LedgerLists.getRecordedEnd(stored.value());
        });
    }

    /**
     * Reads at least one entry of {@code [fromOffset, committedEnd)}, stopping at about {@code maxBytes}. The caller
     * must know that every offset below {@code committedEnd} is committed. Never fences. Fails with {@link
     * LogTruncatedException} when {@code fromOffset} is no longer retained.
     */
    public CompletableFuture<List<ByteString>> readEntries(long fromOffset, long committedEnd, int maxBytes) {
        return reader.readEntries(fromOffset, committedEnd, maxBytes);
    }

    private CompletableFuture<Versioned<LogMetadata>> claimEpoch(
            long epoch, CompletableFuture<Versioned<LogMetadata>> read, int retryCount) {
        var claimed = futures.chainStage(read, stored -> {
            if (stored.value().getLocked()) {
                throw new TuvaluException(
                        ErrorCode.UNAVAILABLE,
                        "%s is locked by \"tuvalu recover\"; if that command has ended, run it again"
                                .formatted(cell.path()));
            }
            if (stored.value().getEpoch() > epoch) {
                throw new TuvaluException(
                        ErrorCode.UNAVAILABLE,
                        "Takeover of %s refused: epoch=%d, storedEpoch=%d"
                                .formatted(cell.path(), epoch, stored.value().getEpoch()));
            }
            return cell.compareAndSet(
                    stored.version(),
                    stored.value().toBuilder()
                            .setFormatVersion(MetadataCell.FORMAT_VERSION)
                            .setEpoch(epoch)
                            .build());
        });
        return futures.handleFailure(
                claimed,
                error -> error instanceof ConflictException && retryCount > 0
                        ? claimEpoch(epoch, cell.readLinearizable(), retryCount - 1)
                        : CompletableFuture.failedFuture(error));
    }

    private CompletableFuture<LogMetadata> recoverLedgers(LogMetadata metadata) {
        if (LedgerLists.isSealed(metadata)) {
            return CompletableFuture.completedFuture(metadata);
        }
        int index = LedgerLists.findFirstOpen(metadata);
        LogLedger ledger = metadata.getLedgers(index);
        return futures.chainStage(ledgers.recover(ledger.getLedgerId()), ledgerLength -> {
            long entryCount = ledgerLength - OpenLedger.HEADER_ENTRY_COUNT;
            if (entryCount < ledger.getEntryCount()) {
                throw new TuvaluException(
                        ErrorCode.INTERNAL,
                        "A ledger of %s lost committed entries: ledgerId=%d, entryCount=%d, expected at least %d. %s"
                                .formatted(
                                        cell.path(),
                                        ledger.getLedgerId(),
                                        entryCount,
                                        ledger.getEntryCount(),
                                        LedgerStore.RECOVERY_ADVICE));
            }
            return recoverLedgers(LedgerLists.recordRecovery(metadata, index, entryCount));
        });
    }

    private CompletableFuture<LogWriter> listLedger(
            Versioned<LogMetadata> claimed, LogMetadata recovered, OpenLedger ledger) {
        LogMetadata metadata = recovered.toBuilder()
                .addLedgers(ledger.describeAs(LogLedger.State.OPEN))
                .build();
        return futures.mapValue(cell.compareAndSet(claimed.version(), metadata), stored -> {
            reader.cacheList(metadata, LedgerLists.getRecordedEnd(metadata));
            var writer = new LogWriter(cell, ledgers, settings, stored, ledger);
            reader.setWriter(writer);
            return writer;
        });
    }
}
