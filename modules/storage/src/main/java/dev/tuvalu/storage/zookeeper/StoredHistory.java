package dev.tuvalu.storage.zookeeper;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.jute.Record;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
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
 */
final class StoredHistory {
    private final DataTree tree = new DataTree();
    private long lastZxid;
    private boolean isDigestUnverified;

    private StoredHistory() {}

    /** Describes the first defect in the data of a server that has been part of a quorum. Changes no file. */
    static Optional<String> findDamage(Path dataDirectory) throws IOException {
        var files = new FileTxnSnapLog(dataDirectory.toFile(), dataDirectory.toFile());
        try {
            new StoredHistory().replayFiles(files);
            return Optional.empty();
        } catch (IOException | RuntimeException e) {
            return Optional.of(Optional.ofNullable(e.getMessage()).orElseGet(e::toString));
        } finally {
            files.close();
        }
    }

    private void replayFiles(FileTxnSnapLog files) throws IOException {
        List<File> snapshots = files.findNRecentSnapshots(1);
        if (snapshots.isEmpty()) {
            throw new IOException("It has no snapshot");
        }
        String newestName = snapshots.getFirst().getName();
        Map<Long, Integer> sessionTimeouts = new HashMap<>();
        lastZxid = new FileSnap(files.getSnapDir()).deserialize(tree, sessionTimeouts);
        if (lastZxid != Util.getZxidFromName(newestName, FileSnap.SNAPSHOT_FILE_PREFIX)) {
            throw new IOException(newestName + " is corrupt");
        }
        files.fastForwardFromEdits(tree, sessionTimeouts, this::verifyTransaction);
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
