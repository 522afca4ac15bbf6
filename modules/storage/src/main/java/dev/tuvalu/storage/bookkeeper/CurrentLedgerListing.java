package dev.tuvalu.storage.bookkeeper;

import com.google.common.reflect.Reflection;
import dev.tuvalu.storage.zookeeper.ZooKeeperMetadataStore;
import java.lang.reflect.InvocationTargetException;
import org.apache.bookkeeper.meta.CleanupLedgerManager;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.meta.LedgerManagerFactory;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;

/**
 * A ledger manager whose listing includes every ledger that was created before it began. A bookie's collector deletes
 * the local ledgers that the listing omits, and BookKeeper's own listing reads a ZooKeeper follower that may lag.
 */
public final class CurrentLedgerListing extends CleanupLedgerManager {
    private final ZooKeeper zooKeeper;

    private CurrentLedgerListing(LedgerManager manager, ZooKeeper zooKeeper) {
        super(manager);
        this.zooKeeper = zooKeeper;
    }

    /** {@code zooKeeper} must be the handle that {@code factory} uses. */
    public static LedgerManagerFactory wrapFactory(LedgerManagerFactory factory, ZooKeeper zooKeeper) {
        return Reflection.newProxy(LedgerManagerFactory.class, (_, method, arguments) -> {
            try {
                Object result = method.invoke(factory, arguments);
                return result instanceof LedgerManager manager ? new CurrentLedgerListing(manager, zooKeeper) : result;
            } catch (InvocationTargetException e) {
                throw e.getTargetException();
            }
        });
    }

    @Override
    public LedgerRangeIterator getLedgerRanges(long timeoutMillis) {
        try {
            ZooKeeperMetadataStore.awaitCompletedWrites(zooKeeper);
        } catch (KeeperException | InterruptedException e) {
            throw new IllegalStateException("Cannot list the ledgers without a quorum of coordinators", e);
        }
        return super.getLedgerRanges(timeoutMillis);
    }
}
