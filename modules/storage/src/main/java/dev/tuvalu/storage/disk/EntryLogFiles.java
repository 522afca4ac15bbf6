package dev.tuvalu.storage.disk;

import dev.tuvalu.storage.common.ServerSettings;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;

/**
 * BookKeeper's entry logs in {@code directory}, big-endian. A {@linkplain JournalLinks linked journal file} has the journal's header
 * and records instead, and the same trailer. A location is a file's ID in the upper 32 bits, and the position of an entry.
 *
 * <pre>
 * header    int32 magic, int32 version, int64 position of the trailer or 0, int32 ledgerCount, zeros up to 1,024 bytes
 * record    int32 size, {@linkplain StoredEntries entry}
 * trailer   int32 size, int64 -1, int64 -2, int32 ledgerCount, and per ledger int64 ledgerId, int64 bytes of its records
 * </pre>
 */
record EntryLogFiles(Path directory) {
    static final int HEADER_BYTES = 1024;

    private static final int TRAILER_POSITION_OFFSET = 8;
    private static final long TRAILER_LEDGER_ID = -1;
    private static final long TRAILER_ENTRY_ID = -2;
    private static final int ID_BYTES = 2 * Long.BYTES;

    static long createLocation(long logId, int position) {
        return (logId << Integer.SIZE) + position;
    }

    static long getLogId(long location) {
        return location >> Integer.SIZE;
    }

    static boolean isTrailer(JournalRecord record) {
        return !record.isPadding()
                && record.body().getLong(0) == TRAILER_LEDGER_ID
                && record.body().getLong(StoredEntries.ENTRY_ID_OFFSET) == TRAILER_ENTRY_ID;
    }

    Path getFile(long logId) {
        return directory.resolve(Long.toHexString(logId) + ".log");
    }

    /** Returns a verified entry. BookKeeper's reader would buffer the zeros that follow the end of a growing journal file. */
    ByteBuf readEntry(long ledgerId, long entryId, long location, ByteBufAllocator allocator) throws IOException {
        int position = (int) location;
        try (FileChannel channel = FileChannel.open(getFile(getLogId(location)))) {
            ByteBuffer header = ByteBuffer.allocate(Integer.BYTES + ID_BYTES);
            readFully(channel, header, position - Integer.BYTES);
            int sizeBytes = header.flip().getInt();
            if (sizeBytes < ID_BYTES
                    || sizeBytes > ServerSettings.MAX_FRAME_BYTES
                    || header.getLong() != ledgerId
                    || header.getLong() != entryId) {
                throw new IOException("Entry %d of ledger %d has a corrupt header".formatted(entryId, ledgerId));
            }
            ByteBuf entry = allocator.buffer(sizeBytes, sizeBytes).writerIndex(sizeBytes);
            try {
                readFully(channel, entry.nioBuffer(), position);
                if (!StoredEntries.isIntact(entry.nioBuffer())) {
                    throw new IOException("Entry %d of ledger %d fails its checksum".formatted(entryId, ledgerId));
                }
                return entry.retain();
            } finally {
                entry.release();
            }
        }
    }

    /** Ends a file whose records end at {@code position}. The header refers to the trailer only once that is durable. */
    void writeTrailer(long logId, int position, Map<Long, Long> bytesByLedgerId) throws IOException {
        int sizeBytes = ID_BYTES + Integer.BYTES + bytesByLedgerId.size() * 2 * Long.BYTES;
        ByteBuffer trailer = ByteBuffer.allocate(Integer.BYTES + sizeBytes)
                .putInt(sizeBytes)
                .putLong(TRAILER_LEDGER_ID)
                .putLong(TRAILER_ENTRY_ID)
                .putInt(bytesByLedgerId.size());
        bytesByLedgerId.forEach((ledgerId, bytes) -> trailer.putLong(ledgerId).putLong(bytes));
        ByteBuffer reference = ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
                .putLong(position)
                .putInt(bytesByLedgerId.size());
        try (FileChannel channel = FileChannel.open(getFile(logId), StandardOpenOption.WRITE)) {
            channel.truncate(position);
            writeFully(channel, trailer.flip(), position);
            channel.force(false);
            writeFully(channel, reference.flip(), TRAILER_POSITION_OFFSET);
        }
    }

    private static void readFully(FileChannel channel, ByteBuffer target, long position) throws IOException {
        while (target.hasRemaining()) {
            if (channel.read(target, position + target.position()) < 0) {
                throw new EOFException("The entry log ends within the record at position=" + position);
            }
        }
    }

    private static void writeFully(FileChannel channel, ByteBuffer source, long position) throws IOException {
        while (source.hasRemaining()) {
            channel.write(source, position + source.position());
        }
    }
}
