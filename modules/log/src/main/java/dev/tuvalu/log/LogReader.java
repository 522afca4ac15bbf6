package dev.tuvalu.log;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.log.proto.LogLedger;
import dev.tuvalu.log.proto.LogMetadata;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads committed entries without fencing.
 *
 * <p>An open ledger can hold an entry that recovery discards, after which another ledger reuses its offset. The reader
 * therefore trusts an open ledger only for offsets that were known to be committed before it read the list.
 */
final class LogReader {
    /** During a rollover, the list does not say where the older open ledger ends. */
    private static final Duration ROLLOVER_RETRY_DELAY = Duration.ofMillis(25);

    private static final int MAX_ROLLOVER_RETRIES = 20;

    record ListSnapshot(LogMetadata metadata, long committedEnd) {}

    private record EntryRange(long ledgerId, long firstEntry, int entryCount) {}

    private final MetadataCell<LogMetadata> cell;
    private final LedgerStore ledgers;
    private final LoopFutures futures;
    private ListSnapshot cached = new ListSnapshot(LogMetadata.getDefaultInstance(), 0);
    private @Nullable LogWriter writer;

    LogReader(MetadataCell<LogMetadata> cell, LedgerStore ledgers) {
        this.cell = cell;
        this.ledgers = ledgers;
        this.futures = cell.futures();
    }

    /** Caches a list that was read or written after every offset below {@code committedEnd} was committed. */
    void cacheList(LogMetadata metadata, long committedEnd) {
        cached = new ListSnapshot(metadata, committedEnd);
    }

    /** The entries that {@code latest} has acknowledged are then located without the metadata store. */
    void setWriter(LogWriter latest) {
        writer = latest;
    }

    CompletableFuture<List<ByteString>> readEntries(long fromOffset, long committedEnd, int maxBytes) {
        checkArgument(
                0 <= fromOffset && fromOffset < committedEnd,
                "fromOffset is %s; expected at least 0 and below committedEnd=%s",
                fromOffset,
                committedEnd);
        EntryRange range = findCachedRange(fromOffset, committedEnd);
        if (range == null && writer != null) {
            cached = writer.describeAcknowledged().orElse(cached);
            range = findCachedRange(fromOffset, committedEnd);
        }
        var located = range == null
                ? fetchRange(fromOffset, committedEnd, MAX_ROLLOVER_RETRIES)
                : CompletableFuture.completedFuture(range);
        return futures.chainStage(
                located,
                found -> futures.handleFailure(
                        readRange(found, maxBytes),
                        // The ledger may have been deleted; the current list tells truncation from an outage.
                        error -> futures.chainStage(
                                fetchRange(fromOffset, committedEnd, 0), _ -> CompletableFuture.failedFuture(error))));
    }

    private CompletableFuture<List<ByteString>> readRange(EntryRange range, int maxBytes) {
        return ledgers.read(range.ledgerId(), range.firstEntry(), range.entryCount(), maxBytes);
    }

    private CompletableFuture<EntryRange> fetchRange(long fromOffset, long committedEnd, int retryCount) {
        return futures.chainStage(cell.readLinearizable(), stored -> {
            cacheList(stored.value(), committedEnd);
            if (fromOffset < stored.value().getStartOffset()) {
                throw new LogTruncatedException(
                        cell.path(), fromOffset, stored.value().getStartOffset());
            }
            EntryRange range = findCachedRange(fromOffset, committedEnd);
            if (range != null) {
                return CompletableFuture.completedFuture(range);
            }
            if (retryCount == 0) {
                throw new TuvaluException(
                        ErrorCode.UNAVAILABLE,
                        "No ledger of %s is known to hold fromOffset=%d".formatted(cell.path(), fromOffset));
            }
            return futures.delayStage(ROLLOVER_RETRY_DELAY, () -> fetchRange(fromOffset, committedEnd, retryCount - 1));
        });
    }

    private @Nullable EntryRange findCachedRange(long fromOffset, long committedEnd) {
        LogMetadata metadata = cached.metadata();
        long firstOffset = metadata.getStartOffset();
        for (int index = 0; index < metadata.getLedgersCount() && fromOffset >= firstOffset; index++) {
            LogLedger ledger = metadata.getLedgers(index);
            boolean isOpen = LedgerLists.isOpen(ledger);
            long endOffset = isOpen && index == metadata.getLedgersCount() - 1
                    ? cached.committedEnd()
                    : firstOffset + ledger.getEntryCount();
            if (fromOffset < endOffset) {
                return new EntryRange(
                        ledger.getLedgerId(),
                        OpenLedger.HEADER_ENTRY_COUNT + fromOffset - firstOffset,
                        Ints.saturatedCast(Math.min(endOffset, committedEnd) - fromOffset));
            }
            if (isOpen) {
                break;
            }
            firstOffset = endOffset;
        }
        return null;
    }
}
