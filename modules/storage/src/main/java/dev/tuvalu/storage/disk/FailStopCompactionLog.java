package dev.tuvalu.storage.disk;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.bookkeeper.bookie.storage.CompactionEntryLog;
import org.apache.bookkeeper.bookie.storage.EntryLogScanner;

/** A compaction's output in {@code directory}. A lack of space aborts the compaction until the output is complete; see {@link DurableWrites}. */
record FailStopCompactionLog(CompactionEntryLog delegate, Path directory) implements CompactionEntryLog {
    @Override
    public long addEntry(long ledgerId, ByteBuf entry) throws IOException {
        return DurableWrites.callTemporaryWrite(() -> delegate.addEntry(ledgerId, entry));
    }

    @Override
    public void flush() throws IOException {
        DurableWrites.runTemporaryWrite(delegate::flush);
    }

    /** After a failure BookKeeper would keep the output's locations, and put them into the index with those of the next compaction. */
    @Override
    public void markCompacted() throws IOException {
        DurableWrites.runWrite(delegate::markCompacted);
    }

    /** The file's name must be durable before the index refers to it. */
    @Override
    public void makeAvailable() throws IOException {
        DurableWrites.runWrite(() -> {
            delegate.makeAvailable();
            DurableFiles.syncPath(directory);
        });
    }

    @Override
    public void scan(EntryLogScanner scanner) throws IOException {
        delegate.scan(scanner);
    }

    @Override
    public void abort() {
        delegate.abort();
    }

    @Override
    public void finalizeAndCleanup() {
        delegate.finalizeAndCleanup();
    }

    @Override
    public long getDstLogId() {
        return delegate.getDstLogId();
    }

    @Override
    public long getSrcLogId() {
        return delegate.getSrcLogId();
    }
}
