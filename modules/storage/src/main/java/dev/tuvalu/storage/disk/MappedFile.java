package dev.tuvalu.storage.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A file below 2 GiB that is mapped for reading, by one thread. Unmapping it at once lets a deletion free its space. */
record MappedFile(Arena arena, ByteBuffer content) implements AutoCloseable {
    @SuppressWarnings("MustBeClosedChecker") // The result closes the arena.
    static MappedFile mapFile(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            Arena arena = Arena.ofConfined();
            return new MappedFile(
                    arena,
                    channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena)
                            .asByteBuffer());
        }
    }

    /** Returns whether {@code sizeBytes} is not negative, and the file has that many bytes at {@code position}. */
    boolean hasBytes(int position, int sizeBytes) {
        return sizeBytes >= 0 && sizeBytes <= content.limit() - position;
    }

    /** Both services preallocate their logs, so zeros are what follows the last write. */
    boolean hasOnlyZerosFrom(int position) {
        for (int index = position; index < content.limit(); index++) {
            if (content.get(index) != 0) {
                return false;
            }
        }
        return true;
    }

    @Override
    public void close() {
        arena.close();
    }
}
