package dev.tuvalu.storage.zookeeper;

import dev.tuvalu.storage.disk.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * ZooKeeper's files, with every snapshot synced and then renamed into place. By default a new disk's first snapshot is
 * not synced, and a new leader overwrites its latest one in place. A power loss can then leave transactions without a
 * snapshot, with which the server refuses to start.
 */
final class DurableSnapshotLog extends FileTxnSnapLog {
    /** Uses the directories of {@code files}, which has not been read or written. */
    DurableSnapshotLog(FileTxnSnapLog files) throws IOException {
        super(files.getDataLogDir().getParentFile(), files.getSnapDir().getParentFile());
    }

    @Override
    public File save(DataTree dataTree, ConcurrentHashMap<Long, Integer> sessionTimeouts, boolean syncSnap)
            throws IOException {
        File snapshot = super.save(dataTree, sessionTimeouts, /* syncSnap= */ true);
        // ZooKeeper does not sync the rename.
        DurableFiles.syncPath(getSnapDir().toPath());
        return snapshot;
    }
}
