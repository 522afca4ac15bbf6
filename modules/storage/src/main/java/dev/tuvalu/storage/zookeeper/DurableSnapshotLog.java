package dev.tuvalu.storage.zookeeper;

import dev.tuvalu.storage.disk.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.common.AtomicFileOutputStream;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.Util;

/**
 * ZooKeeper's files, in which a snapshot gets its name only once it is complete and synced. By default a new disk's first
 * snapshot is not synced, and a new leader overwrites its latest one in place. ZooKeeper's own atomic write does not suffice:
 * its temporary file's name parses as a snapshot's, and it renames that file after a failed write too.
 */
final class DurableSnapshotLog extends FileTxnSnapLog {
    private static final String INCOMPLETE_FILE_NAME = "incomplete-snapshot";

    /** Uses the directories of {@code files}, which has not been read or written. */
    DurableSnapshotLog(FileTxnSnapLog files) throws IOException {
        super(files.getDataLogDir().getParentFile(), files.getSnapDir().getParentFile());
    }

    /** Frees the space of a snapshot that a killed process was writing in {@code snapshotDirectory}. */
    static void deleteIncompleteSnapshot(Path snapshotDirectory) throws IOException {
        Files.deleteIfExists(snapshotDirectory.resolve(INCOMPLETE_FILE_NAME));
        Files.deleteIfExists(snapshotDirectory.resolve(INCOMPLETE_FILE_NAME + AtomicFileOutputStream.TMP_EXTENSION));
    }

    @Override
    public synchronized File save(DataTree dataTree, ConcurrentHashMap<Long, Integer> sessionTimeouts, boolean syncSnap)
            throws IOException {
        Path directory = getSnapDir().toPath();
        Path incomplete = directory.resolve(INCOMPLETE_FILE_NAME);
        Path snapshot = directory.resolve(Util.makeSnapshotName(dataTree.lastProcessedZxid));
        try {
            new FileSnap(getSnapDir()).serialize(dataTree, sessionTimeouts, incomplete.toFile(), /* fsync= */ true);
            DurableFiles.renamePath(incomplete, snapshot);
        } finally {
            deleteIncompleteSnapshot(directory);
        }
        return snapshot.toFile();
    }
}
