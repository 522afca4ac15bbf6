package dev.tuvalu.storage.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;

/** File operations that survive a power loss once they return, and the lock of a data directory. */
public final class DurableFiles {
    static final String LOCK_FILE_NAME = "lock";

    private DurableFiles() {}

    public interface ContentWriter {
        void writeContent(Path emptyFile) throws IOException;
    }

    /** Atomically replaces {@code file} with a new file. A lack of space leaves it unchanged; see {@link DurableWrites}. */
    public static void replaceFile(Path file, ContentWriter writer) throws IOException {
        Path temporary = file.resolveSibling(file.getFileName() + ".tmp");
        DurableWrites.runTemporaryWrite(() -> {
            Files.deleteIfExists(temporary);
            writer.writeContent(Files.createFile(temporary));
            syncPath(temporary);
        });
        renamePath(temporary, file);
    }

    public static void renamePath(Path source, Path target) throws IOException {
        DurableWrites.runTemporaryWrite(() -> Files.move(source, target, StandardCopyOption.ATOMIC_MOVE));
        DurableWrites.runWrite(() -> syncPath(getParent(target)));
    }

    /** Creates {@code directory} and its missing parents, accessible only to their owner. */
    public static void createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            createDirectories(getParent(directory));
            Files.createDirectories(
                    directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            syncPath(getParent(directory));
        }
    }

    /** Creates {@code directory} if needed and locks it until the returned channel closes or the process ends. */
    static FileChannel lockDirectory(Path directory) throws IOException {
        createDirectories(directory);
        FileChannel channel = FileChannel.open(
                directory.resolve(LOCK_FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            throw new IOException("node.data_directory=" + directory + " is in use by another process");
        }
        return channel;
    }

    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    private static Path getParent(Path path) {
        return Objects.requireNonNull(path.toAbsolutePath().getParent());
    }
}
