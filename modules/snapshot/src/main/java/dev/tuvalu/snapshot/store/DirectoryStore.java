package dev.tuvalu.snapshot.store;

import static dev.tuvalu.dataset.FileSync.syncPath;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** A snapshot in a directory that only its owner can read. A writer locks the marker file, and renames it last. */
public record DirectoryStore(Path directory) implements SnapshotStore {
    private record DirectoryDraft(Path directory, FileChannel marker) implements Draft {
        @Override
        public void writeFile(String name, Content content) throws IOException {
            try (FileChannel channel = openPrivateFile(directory.resolve(name))) {
                content.writeTo(Channels.newOutputStream(channel.truncate(0)));
                channel.force(true);
            }
        }

        @Override
        public Spool createSpool() throws IOException {
            return createLocalSpool();
        }

        @Override
        public Spool createLocalSpool() throws IOException {
            return new LocalSpool(directory);
        }

        @Override
        public void commitSnapshot(byte[] checksums) throws IOException {
            Channels.newOutputStream(marker.truncate(0)).write(checksums);
            marker.force(true);
            syncPath(directory);
            Files.move(
                    directory.resolve(PARTIAL_MARKER_FILE),
                    directory.resolve(CHECKSUM_FILE),
                    StandardCopyOption.ATOMIC_MOVE);
            syncPath(directory);
        }

        @Override
        public void close() throws IOException {
            marker.close();
        }
    }

    @Override
    public InputStream openFile(String name) throws IOException {
        if (!Files.exists(directory)) {
            throw new NoSuchFileException(directory.toString());
        }
        return Files.newInputStream(directory.resolve(name));
    }

    @Override
    public Draft beginSnapshot() throws IOException {
        Path markerFile = Files.createDirectories(directory, createPermissions("rwx------"))
                .resolve(PARTIAL_MARKER_FILE);
        if (!Files.exists(markerFile) && !MoreFiles.listFiles(directory).isEmpty()) {
            throw new IOException(directory + " is not empty; expected a new directory for each snapshot");
        }
        FileChannel marker = openPrivateFile(markerFile);
        if (marker.tryLock() == null) {
            marker.close();
            throw new IOException("Another process is writing a snapshot to " + directory);
        }
        return new DirectoryDraft(directory, marker);
    }

    @Override
    public String toString() {
        return directory.toString();
    }

    private static FileChannel openPrivateFile(Path file) throws IOException {
        return FileChannel.open(
                file, Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE), createPermissions("rw-------"));
    }

    private static FileAttribute<?> createPermissions(String permissions) {
        return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions));
    }
}
