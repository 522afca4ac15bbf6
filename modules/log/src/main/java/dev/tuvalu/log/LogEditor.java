package dev.tuvalu.log;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.log.MetadataCell.Versioned;
import dev.tuvalu.log.proto.LogLedger;
import dev.tuvalu.log.proto.LogMetadata;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Changes a log's list of ledgers in place of its writer, to repair the loss of entries. While the log is locked, every
 * takeover fails. Confined to its loop.
 */
public final class LogEditor {
    /** The number of a ledger's first entry that belongs to the log. */
    public static final int FIRST_ENTRY = OpenLedger.HEADER_ENTRY_COUNT;

    /** A new ledger that takes the place of a log's last ledgers. */
    public final class Replacement {
        private final Versioned<LogMetadata> replaced;
        private final OpenLedger ledger;

        private Replacement(Versioned<LogMetadata> replaced, OpenLedger ledger) {
            this.replaced = replaced;
            this.ledger = ledger;
        }

        public CompletableFuture<?> appendEntries(List<ByteString> entries) {
            return ledger.appendEntries(entries, futures);
        }

        /** Lists the new ledger after {@code keptLedgers}, the first of which starts at {@code startOffset}. */
        public CompletableFuture<?> commitLedger(long startOffset, List<LogLedger> keptLedgers) {
            LogMetadata metadata = replaced.value().toBuilder()
                    .setStartOffset(startOffset)
                    .clearLedgers()
                    .addAllLedgers(keptLedgers)
                    .addLedgers(ledger.describeAs(LogLedger.State.CLOSED))
                    .clearPendingEntry()
                    .build();
            return futures.chainStage(
                    ledger.getWriter().close(), _ -> cell.compareAndSet(replaced.version(), metadata));
        }
    }

    private final LoopFutures futures;
    private final MetadataCell<LogMetadata> cell;
    private final LedgerStore ledgers;

    public LogEditor(String name, Storage storage, EventLoop loop) {
        this.futures = new LoopFutures(loop);
        this.cell = Log.createCell(Log.PATH_PREFIX + name, storage.metadata(), futures);
        this.ledgers = storage.ledgers();
    }

    public CompletableFuture<LogMetadata> readMetadata() {
        return futures.mapValue(cell.readLinearizable(), Versioned::value);
    }

    /**
     * Locking keeps the current writer from changing the list, but does not fence its ledger. It also changes the next
     * writers' {@link LogWriter#getRepairTimestamp}.
     */
    public CompletableFuture<?> setLocked(boolean locked) {
        return updateMetadata(metadata -> {
            metadata.setLocked(locked);
            if (locked) {
                metadata.setRepairTimestamp(Math.max(
                        metadata.getRepairTimestamp() + 1, futures.loop().getUnixMillis()));
            }
        });
    }

    /** Stores an entry in the list itself, until the next replacement is committed. */
    public CompletableFuture<?> setPendingEntry(ByteString entry) {
        return updateMetadata(metadata -> metadata.setPendingEntry(entry));
    }

    /** Its commit fails if the list changes meanwhile. */
    public CompletableFuture<Replacement> beginReplacement() {
        return futures.chainStage(
                cell.readLinearizable(),
                stored -> futures.mapValue(
                        OpenLedger.create(ledgers, cell.createLabel(stored.version()), futures),
                        ledger -> new Replacement(stored, ledger)));
    }

    /** Repeats the change after a conflict, because the writer of a damaged log keeps trying to take it over. */
    private CompletableFuture<Versioned<LogMetadata>> updateMetadata(Consumer<LogMetadata.Builder> change) {
        var updated = futures.chainStage(cell.readLinearizable(), stored -> {
            LogMetadata.Builder metadata = stored.value().toBuilder().setFormatVersion(MetadataCell.FORMAT_VERSION);
            change.accept(metadata);
            return cell.compareAndSet(stored.version(), metadata.build());
        });
        return futures.handleFailure(
                updated,
                error -> error instanceof MetadataCell.ConflictException
                        ? updateMetadata(change)
                        : CompletableFuture.failedFuture(error));
    }
}
