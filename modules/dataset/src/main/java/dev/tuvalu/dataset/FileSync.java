package dev.tuvalu.dataset;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Makes the files of a command survive a power loss. */
public final class FileSync {
    private FileSync() {}

    /** Syncs a file or a directory. This releases the POSIX locks that the process has on {@code path}. */
    public static void syncPath(Path path) throws IOException {
        try (var channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
