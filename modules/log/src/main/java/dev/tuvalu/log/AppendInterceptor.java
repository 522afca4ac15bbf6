package dev.tuvalu.log;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.storage.LedgerStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A ledger store that passes each append to its subclass, and every other call to another store. */
public abstract class AppendInterceptor implements LedgerStore {
    private final LedgerStore ledgers;

    protected AppendInterceptor(LedgerStore ledgers) {
        this.ledgers = ledgers;
    }

    /** Appends {@code entry} with {@code writer}, which belongs to the other store. */
    protected abstract CompletableFuture<Long> interceptAppend(
            LedgerLabel label, LedgerWriter writer, ByteString entry);

    @Override
    public CompletableFuture<LedgerWriter> create(LedgerLabel label) {
        return ledgers.create(label).thenApply(writer -> new InterceptedWriter(label, writer));
    }

    @Override
    public CompletableFuture<Long> recover(long ledgerId) {
        return ledgers.recover(ledgerId);
    }

    @Override
    public CompletableFuture<Boolean> isEndUnproven(long ledgerId) {
        return ledgers.isEndUnproven(ledgerId);
    }

    @Override
    public Duration getFenceMemory() {
        return ledgers.getFenceMemory();
    }

    @Override
    public CompletableFuture<Boolean> isOpen(long ledgerId) {
        return ledgers.isOpen(ledgerId);
    }

    @Override
    public CompletableFuture<List<ByteString>> read(long ledgerId, long firstEntry, int maxCount, int maxBytes) {
        return ledgers.read(ledgerId, firstEntry, maxCount, maxBytes);
    }

    @Override
    public CompletableFuture<Void> delete(long ledgerId) {
        return ledgers.delete(ledgerId);
    }

    @Override
    public CompletableFuture<List<LabeledLedger>> listLedgers() {
        return ledgers.listLedgers();
    }

    @Override
    public StorageStatus getStatus() {
        return ledgers.getStatus();
    }

    private final class InterceptedWriter implements LedgerWriter {
        private final LedgerLabel label;
        private final LedgerWriter writer;

        InterceptedWriter(LedgerLabel label, LedgerWriter writer) {
            this.label = label;
            this.writer = writer;
        }

        @Override
        public long getLedgerId() {
            return writer.getLedgerId();
        }

        @Override
        public CompletableFuture<Long> append(ByteString entry) {
            return interceptAppend(label, writer, entry);
        }

        @Override
        public boolean isDegraded() {
            return writer.isDegraded();
        }

        @Override
        public CompletableFuture<Void> close() {
            return writer.close();
        }
    }
}
