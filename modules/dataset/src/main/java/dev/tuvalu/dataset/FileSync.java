package dev.tuvalu.dataset;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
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

    /** Creates {@code directory} and its missing parents, syncs their entries, and returns {@code directory}. */
    public static Path createDirectories(Path directory) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectories(parent);
            Files.createDirectories(directory);
            syncPath(parent);
        }
        return directory;
    }
}
