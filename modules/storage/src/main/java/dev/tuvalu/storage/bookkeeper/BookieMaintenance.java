package dev.tuvalu.storage.bookkeeper;

import com.google.common.base.Stopwatch;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.storage.disk.GuardedLedgerStorage;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.replication.AutoRecoveryMain;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;

/** The background work that keeps three copies of every entry. Confined to the thread of one {@code PeriodicTask}. */
public final class BookieMaintenance {
    public static final Duration INTERVAL = Duration.ofSeconds(5);

    public static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    public static final String READ_ONLY_REASON = "This storage node is read-only, because of a full disk or a drain";

    /** For this long after a registration, the audit is repeated at every poll until it finds nothing. */
    private static final Duration QUICK_AUDIT_PERIOD = Duration.ofSeconds(20);

    private final ServerConfiguration configuration;
    private final Bookie bookie;
    private final BookKeeperConnection bookKeeper;
    private final StorageMembership membership;
    private final ReplicationAudit audit;
    private volatile Stopwatch sinceRegistration = Stopwatch.createStarted();

    /** The first delay leaves the processors to the other nodes of a cluster that is starting. */
    private final Stopwatch sinceFullRound = Stopwatch.createStarted();

    private @Nullable AutoRecoveryMain autoRecovery;

    public BookieMaintenance(
            ServerConfiguration configuration,
            BookKeeperConnection bookKeeper,
            ZooKeeper zooKeeper,
            Bookie bookie,
            StorageMembership membership,
            String cluster,
            OrphanSelector orphanSelector) {
        this.configuration = bookKeeper.placement().shareZones(configuration);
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
        Duration repairDelay = Duration.ofMillis(configuration.getOpenLedgerRereplicationGracePeriod());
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
        // Auto-recovery fences the open ledgers of a missing node, although their writers could not create others.
        boolean canPlaceLedger = bookKeeper.placement().canPlaceLedger();
        if (!canPlaceLedger && autoRecovery != null) {
            // The worker fences, so it stops first. The auditor can take 30 s, for which no audit may wait.
            AutoRecoveryMain stopped = autoRecovery;
            Thread.ofPlatform().name("auto-recovery-stop").daemon().start(() -> {
                stopped.getReplicationWorker().shutdown();
                stopped.shutdown();
            });
            autoRecovery = null;
        }
        if (sinceFullRound.elapsed().compareTo(INTERVAL) >= 0) {
            try {
                // Auto-recovery stops when its session expires. As a component of the bookie, it would stop the bookie
                // too.
                if (canPlaceLedger && (autoRecovery == null || !autoRecovery.isAutoRecoveryRunning())) {
                    autoRecovery = new AutoRecoveryMain(configuration);
                    autoRecovery.start();
                }
                audit.auditLedgers(!bookie.isReadOnly(), /* verifiesEntries= */ true);
            } finally {
                sinceFullRound.reset().start();
            }
        } else if (!audit.isFullyReplicated() && sinceRegistration.elapsed().compareTo(QUICK_AUDIT_PERIOD) < 0) {
            audit.auditLedgers(!bookie.isReadOnly(), /* verifiesEntries= */ false);
        }
    }
}
