package dev.tuvalu.snapshot.rollback;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/** A list of byte strings in an unlinked temporary file, which even a kill does not leave behind. Not thread-safe. */
final class RecordFile implements Closeable {
    private final FileChannel channel = FileChannel.open(
            Files.createTempFile("rollback-", ".tmp"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    private final List<Long> offsets = new ArrayList<>(List.of(0L));

    RecordFile() throws IOException {}

    int getCount() {
        return offsets.size() - 1;
    }

    void addRecord(ByteString record) throws IOException {
        record.writeTo(Channels.newOutputStream(channel.position(offsets.getLast())));
        offsets.add(channel.position());
    }

    ByteString readRecord(int index) throws IOException {
        long offset = offsets.get(index);
        var buffer = ByteBuffer.allocate(Math.toIntExact(offsets.get(index + 1) - offset));
        while (buffer.hasRemaining()) {
            if (channel.read(buffer, offset + buffer.position()) < 0) {
                throw new EOFException("A temporary file is truncated");
            }
        }
        return UnsafeByteOperations.unsafeWrap(buffer.array());
    }

    void clearRecords() {
        offsets.subList(1, offsets.size()).clear();
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
