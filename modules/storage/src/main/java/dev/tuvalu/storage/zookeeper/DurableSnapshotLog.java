package dev.tuvalu.storage.zookeeper;

import dev.tuvalu.storage.disk.DurableFiles;
import dev.tuvalu.storage.disk.DurableWrites;
import dev.tuvalu.storage.disk.ProcessRestart;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.common.AtomicFileOutputStream;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.Util;

/**
 * ZooKeeper's files, in which a snapshot gets its name only once it is complete and synced. By default a new disk's first
 * snapshot is not synced, and a new leader overwrites its latest one in place. ZooKeeper's own atomic write does not suffice:
 * its temporary file's name parses as a snapshot's, and it renames that file after a failed write too.
 *
 * <p>A failed write to the transaction log ends the process's run. ZooKeeper would rejoin its quorum, and append behind the damage.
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
    public boolean append(Request request) throws IOException {
        return DurableWrites.callWrite(() -> super.append(request));
    }

    @Override
    public void commit() throws IOException {
        DurableWrites.runWrite(super::commit);
    }

    @Override
    public void rollLog() throws IOException {
        DurableWrites.runWrite(super::rollLog);
    }

    /** Writes the log's buffer. */
    @Override
    public void close() throws IOException {
        DurableWrites.runWrite(super::close);
    }

    /** ZooKeeper does not sync the truncation, so a power loss could put the discarded transactions before later ones. */
    @Override
    public boolean truncateLog(long zxid) {
        try {
            if (!super.truncateLog(zxid)) {
                throw new IOException("Cannot truncate the transaction log at zxid 0x%x".formatted(zxid));
            }
            for (File log : getSnapshotLogs(zxid)) {
                DurableFiles.syncPath(log.toPath());
            }
            DurableFiles.syncPath(getDataLogDir().toPath());
            return true;
        } catch (IOException e) {
            throw ProcessRestart.restartProcess(e);
        }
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
