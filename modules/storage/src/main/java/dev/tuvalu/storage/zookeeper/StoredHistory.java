package dev.tuvalu.storage.zookeeper;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.jute.Record;
import org.apache.zookeeper.common.AtomicFileOutputStream;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.SnapStream;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.jspecify.annotations.Nullable;

/**
 * Replays the files of a stopped ZooKeeper server, to verify that they hold one history without a gap. ZooKeeper itself
 * falls back to an older snapshot and skips the unreadable end of any log file. Its data then lacks transactions although
 * its last zxid is current, so it could win an election.
 *
 * <p>Zxids are consecutive within an epoch. They do not show where an epoch ends, so the data is compared with the digest
 * that the next epoch's leader stored with its first transaction.
 *
 * <p>Earlier releases left a truncated snapshot after a kill or a failed write. ZooKeeper skips such a file, which loses
 * nothing if an older snapshot and the logs reach its zxid.
 */
final class StoredHistory {
    private final DataTree tree = new DataTree();
    private long lastZxid;
    private boolean isDigestUnverified;

    private StoredHistory() {}

    /** Describes the first defect in the data of a server that has been part of a quorum. Changes no file. */
    static Optional<String> findDamage(Path dataDirectory) {
        try {
            readLastZxid(dataDirectory);
            return Optional.empty();
        } catch (IOException | RuntimeException e) {
            return Optional.of(Optional.ofNullable(e.getMessage()).orElseGet(e::toString));
        }
    }

    /** Returns the zxid at which the history ends. Fails if {@link #findDamage} finds a defect. */
    static long readLastZxid(Path dataDirectory) throws IOException {
        var files = new FileTxnSnapLog(dataDirectory.toFile(), dataDirectory.toFile());
        try {
            var history = new StoredHistory();
            history.replayFiles(files);
            return history.lastZxid;
        } finally {
            files.close();
        }
    }

    private void replayFiles(FileTxnSnapLog files) throws IOException {
        List<File> truncated = new ArrayList<>();
        for (File snapshot : files.findNRecentSnapshots(Integer.MAX_VALUE)) {
            if (SnapStream.isValidSnapshot(snapshot)) {
                if (truncated.isEmpty()) {
                    replayFrom(files, snapshot);
                } else {
                    replayInsteadOf(files, snapshot, truncated.getFirst());
                }
                return;
            }
            // Nothing was acknowledged on the strength of a snapshot that had not been renamed.
            if (!snapshot.getName().endsWith(AtomicFileOutputStream.TMP_EXTENSION)) {
                truncated.add(snapshot);
            }
        }
        throw new IOException(truncated.isEmpty() ? "It has no snapshot" : describeCorruption(truncated.getFirst()));
    }

    private void replayInsteadOf(FileTxnSnapLog files, File snapshot, File truncated) throws IOException {
        try {
            replayFrom(files, snapshot);
        } catch (IOException | RuntimeException e) {
            throw new IOException(describeCorruption(truncated) + ". " + e.getMessage(), e);
        }
        if (lastZxid < getZxid(truncated) || isDigestUnverified) {
            throw new IOException(describeCorruption(truncated));
        }
    }

    private void replayFrom(FileTxnSnapLog files, File snapshot) throws IOException {
        Map<Long, Integer> sessionTimeouts = new HashMap<>();
        lastZxid = new FileSnap(files.getSnapDir()).deserialize(tree, sessionTimeouts);
        if (lastZxid != getZxid(snapshot)) {
            throw new IOException(describeCorruption(snapshot));
        }
        files.fastForwardFromEdits(tree, sessionTimeouts, this::verifyTransaction);
    }

    private static long getZxid(File snapshot) {
        return Util.getZxidFromName(snapshot.getName(), FileSnap.SNAPSHOT_FILE_PREFIX);
    }

    private static String describeCorruption(File snapshot) {
        return snapshot.getName() + " is corrupt";
    }

    /** Runs after the transaction has been applied to {@link #tree}. */
    private void verifyTransaction(TxnHeader header, Record transaction, @Nullable TxnDigest digest) {
        long zxid = header.getZxid();
        long epoch = ZxidUtils.getEpochFromZxid(zxid);
        boolean startsEpoch = epoch > ZxidUtils.getEpochFromZxid(lastZxid);
        if (zxid > (startsEpoch ? ZxidUtils.makeZxid(epoch, 0) : lastZxid) + 1) {
            throw new IllegalStateException(
                    "The transactions between zxids 0x%x and 0x%x are missing".formatted(lastZxid, zxid));
        }
        isDigestUnverified |= startsEpoch;
        if (isDigestUnverified && digest != null) {
            if (!tree.compareDigest(header, transaction, digest)) {
                throw new IllegalStateException(
                        "The data at zxid 0x%x differs from the leader's digest".formatted(zxid));
            }
            isDigestUnverified = false;
        }
        lastZxid = Math.max(lastZxid, zxid);
    }
}
