package dev.tuvalu.storage.disk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.apache.bookkeeper.bookie.DefaultEntryLogger;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.bookie.storage.EntryLogScanner;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.stats.NullStatsLogger;

/** BookKeeper's entry logs, from which no entry is read or compacted unless it matches its checksum. */
final class VerifyingEntryLogger extends DefaultEntryLogger {
    private static final int HEADER_BYTES = 1024;

    private final Path directory;

    VerifyingEntryLogger(ServerConfiguration configuration, LedgerDirsManager directories, ByteBufAllocator allocator)
            throws IOException {
        super(configuration, directories, null, NullStatsLogger.INSTANCE, allocator);
        this.directory = directories.getAllLedgerDirs().getFirst().toPath();
    }

    @Override
    public ByteBuf readEntry(long ledgerId, long entryId, long location) throws IOException {
        ByteBuf entry = super.readEntry(ledgerId, entryId, location);
        if (!StoredEntries.isIntact(entry.nioBuffer())) {
            entry.release();
            throw new IOException("Entry %d of ledger %d fails its checksum".formatted(entryId, ledgerId));
        }
        return entry;
    }

    /**
     * Compaction points the index to every entry that it scans. It would therefore replace an intact entry with the torn
     * copy that a power loss left at the end of an older file, or with the corrupt copy that a repair has superseded.
     */
    @Override
    public void scanEntryLog(long entryLogId, EntryLogScanner scanner) throws IOException {
        try (MappedFile file = MappedFile.mapFile(directory.resolve(Long.toHexString(entryLogId) + ".log"))) {
            for (int position = HEADER_BYTES; file.hasBytes(position, Integer.BYTES); ) {
                int sizeBytes = file.content().getInt(position);
                if (sizeBytes < Long.BYTES || !file.hasBytes(position + Integer.BYTES, sizeBytes)) {
                    return;
                }
                ByteBuffer entry = file.content().slice(position + Integer.BYTES, sizeBytes);
                // The file's own list of ledgers has a negative ID.
                if (entry.getLong(0) >= 0 && scanner.accept(entry.getLong(0)) && StoredEntries.isIntact(entry)) {
                    scanner.process(entry.getLong(0), position, Unpooled.wrappedBuffer(entry));
                }
                position += Integer.BYTES + sizeBytes;
            }
        }
    }
}
