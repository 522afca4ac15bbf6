package dev.tuvalu.log;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.LedgerStore.LedgerLabel;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import dev.tuvalu.log.proto.LogLedger;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A log's ledger that this process created, with the totals of its committed entries. */
final class OpenLedger {
    static final int HEADER_ENTRY_COUNT = 1;

    private static final int MAX_APPENDS_IN_FLIGHT = 500;

    /** A storage node can forget the fence of an empty ledger when it restarts, so no listed ledger is empty. */
    private static final ByteString HEADER = ByteString.copyFromUtf8("tuvalu-log-1");

    private final LedgerWriter writer;
    private final long createdAtNanos;
    private long entryCount;
    private long byteCount;

    private OpenLedger(LedgerWriter writer, long createdAtNanos) {
        this.writer = writer;
        this.createdAtNanos = createdAtNanos;
    }

    static CompletableFuture<OpenLedger> create(LedgerStore ledgers, LedgerLabel label, LoopFutures futures) {
        return futures.chainStage(ledgers.create(label), writer -> {
            var ledger = new OpenLedger(writer, futures.loop().getNanos());
            return futures.mapValue(writer.append(HEADER), _ -> ledger);
        });
    }

    LedgerWriter getWriter() {
        return writer;
    }

    long getLedgerId() {
        return writer.getLedgerId();
    }

    /** Returns a time before the ledger was listed, and therefore before any fence. */
    long getCreatedAtNanos() {
        return createdAtNanos;
    }

    long getByteCount() {
        return byteCount;
    }

    /** Appends before the ledger is listed, a few entries at a time, so that a slow disk does not make one time out. */
    CompletableFuture<OpenLedger> appendEntries(List<ByteString> entries, LoopFutures futures) {
        CompletableFuture<Long> lastAppend = CompletableFuture.completedFuture(0L);
        for (List<ByteString> window : Lists.partition(entries, MAX_APPENDS_IN_FLIGHT)) {
            window.forEach(entry -> recordCommit(entry.size()));
            // Appends complete in order, and fail together.
            lastAppend = futures.chainStage(
                    lastAppend,
                    _ -> window.stream().map(writer::append).toList().getLast());
        }
        return futures.mapValue(lastAppend, _ -> this);
    }

    void recordCommit(int entryBytes) {
        entryCount++;
        byteCount += entryBytes;
    }

    LogLedger describeAs(LogLedger.State state) {
        return LogLedger.newBuilder()
                .setLedgerId(getLedgerId())
                .setState(state)
                .setEntryCount(entryCount)
                .setByteCount(byteCount)
                .build();
    }
}
