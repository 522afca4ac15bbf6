package dev.tuvalu.storage.bookkeeper;

import com.google.common.base.Stopwatch;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.storage.disk.GuardedLedgerStorage;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.net.BookieId;
import org.apache.zookeeper.ZooKeeper;

/**
 * The background work that keeps three copies of every entry. BookKeeper's auto-recovery is not used, because it fences
 * open ledgers whose writers cannot create others. Confined to the thread of one {@code PeriodicTask}.
 */
public final class BookieMaintenance {
    public static final Duration INTERVAL = Duration.ofSeconds(5);

    public static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    public static final String READ_ONLY_REASON = "This storage node is read-only, because of a full disk or a drain";

    /** For this long after a registration, the audit is repeated at every poll until it finds nothing. */
    private static final Duration QUICK_AUDIT_PERIOD = Duration.ofSeconds(20);

    private final Bookie bookie;
    private final BookKeeperConnection bookKeeper;
    private final StorageMembership membership;
    private final ReplicationAudit audit;
    private volatile Stopwatch sinceRegistration = Stopwatch.createStarted();

    /** The first delay leaves the processors to the other nodes of a cluster that is starting. */
    private final Stopwatch sinceFullRound = Stopwatch.createStarted();

    public BookieMaintenance(
            ServerConfiguration configuration,
            Duration repairDelay,
            BookKeeperConnection bookKeeper,
            ZooKeeper zooKeeper,
            Bookie bookie,
            StorageMembership membership,
            String cluster,
            OrphanSelector orphanSelector) {
        this.bookie = bookie;
        this.bookKeeper = bookKeeper;
        this.membership = membership;
        BookieId bookieId = BookieId.parse(configuration.getBookieId());
        var copies = new CopyRepair(bookKeeper, (GuardedLedgerStorage) bookie.getLedgerStorage(), configuration);
        var ledgers = new BookKeeperLedgerStore(
                CompletableFuture.completedFuture(bookKeeper),
                zooKeeper,
                cluster,
                membership,
                /* usesBundledBookies= */ true,
                StorageStatus::getDefaultInstance);
        var placementRepair = new PlacementRepair(
                bookKeeper.client().getLedgerManager(),
                ledgers,
                copies,
                bookieId,
                repairDelay,
                bookKeeper.placement()::canPlaceLedger);
        audit = new ReplicationAudit(
                bookKeeper, membership, copies, placementRepair, bookieId, cluster, orphanSelector, repairDelay);
    }

    /** Must precede a registration, because the bookie may have been absent or read-only. Thread-safe. */
    public void invalidateAudit() throws Exception {
        audit.invalidateReport();
        sinceRegistration = Stopwatch.createStarted();
    }

    /** Returns why another storage node may not stop yet because of this one, or the empty string. Thread-safe. */
    public String getUnreadyReason() {
        return bookie.isReadOnly() ? READ_ONLY_REASON : audit.getUnreadyReason();
    }

    /** Must be called every {@link #POLL_INTERVAL}. */
    public void runMaintenance() throws Exception {
        bookKeeper.reloadZones(membership);
        if (sinceFullRound.elapsed().compareTo(INTERVAL) >= 0) {
            try {
                audit.auditLedgers(!bookie.isReadOnly(), /* verifiesEntries= */ true);
            } finally {
                sinceFullRound.reset().start();
            }
        } else if (!audit.isFullyReplicated() && sinceRegistration.elapsed().compareTo(QUICK_AUDIT_PERIOD) < 0) {
            audit.auditLedgers(!bookie.isReadOnly(), /* verifiesEntries= */ false);
        }
    }
}
