package dev.tuvalu.cli.local;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/** The files of a local cluster. */
record ClusterDirectory(Path root) {
    interface LockedAction<T> {
        T runAction() throws IOException;
    }

    /** Creates {@code path} and its missing parents, accessible to their owner only, and returns its real path. */
    static Path createPrivateDirectory(Path path) throws IOException {
        return Files.createDirectories(
                        path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")))
                .toRealPath();
    }

    Path getClusterFile() {
        return root.resolve("cluster.json");
    }

    /** Returns the empty file that exists from a cluster's first start until it has been ready. */
    Path getCreationMarker() {
        return root.resolve("creating");
    }

    Path getConfigFile() {
        return root.resolve("tuvalu.conf");
    }

    Path getDataDirectory() {
        return root.resolve("data");
    }

    Path getTemporaryDirectory(String nodeName) {
        return root.resolve("tmp").resolve(nodeName);
    }

    Path getLogDirectory() {
        return root.resolve("logs");
    }

    Path getLogFile(String nodeName) {
        return getLogDirectory().resolve(nodeName + ".log");
    }

    /** Returns the file of a node's standard output and error: start-up errors and the JVM's own messages. */
    Path getOutputFile(String nodeName) {
        return getLogDirectory().resolve(nodeName + ".out");
    }

    /** Runs {@code action} while no other command changes this cluster. */
    <T> T runLocked(LockedAction<T> action) throws IOException {
        // A file lock excludes other processes, but fails instead of waiting for another thread.
        synchronized (ClusterDirectory.class) {
            try (var channel = FileChannel.open(
                    root.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                channel.lock();
                return action.runAction();
            }
        }
    }
}
