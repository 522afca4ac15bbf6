package dev.tuvalu.storage.zookeeper;

import com.google.common.util.concurrent.RateLimiter;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ties a client to the first metadata that it sees, identified by the creation time of the root znode. A new cluster
 * reuses the paths and ledger IDs of a deleted one, so a client of the latter could fence or delete its ledgers.
 * Thread-safe.
 */
final class MetadataIdentity {
    private static final Logger LOGGER = LoggerFactory.getLogger(MetadataIdentity.class);
    private static final long ABSENT = -1;

    private final String root;
    private final RateLimiter errorsPerSecond = RateLimiter.create(0.1);
    private volatile long expectedCreationMillis = ABSENT;

    MetadataIdentity(String root) {
        this.root = root;
    }

    /** Returns whether {@code session} may be used. Blocks for one read. */
    boolean verifySession(ZooKeeper session) throws InterruptedException, KeeperException {
        // Taken before the read, which may precede the creation that a concurrent call then sees.
        long expectedMillis = expectedCreationMillis;
        Stat stat = session.exists(root, false);
        long creationMillis = stat == null ? ABSENT : stat.getCtime();
        if (expectedMillis == ABSENT) {
            if (stat != null) {
                expectedCreationMillis = creationMillis;
            }
            return true;
        }
        if (creationMillis != expectedMillis && errorsPerSecond.tryAcquire()) {
            LOGGER.error(
                    "ZooKeeper no longer has this process's cluster: storage.metadata_root={} has creationMillis={},"
                            + " expected {}. Restore the coordinators' data, or restart this process",
                    root,
                    creationMillis,
                    expectedMillis);
        }
        return creationMillis == expectedMillis;
    }
}
