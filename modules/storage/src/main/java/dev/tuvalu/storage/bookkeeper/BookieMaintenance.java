package dev.tuvalu.storage.bookkeeper;

import dev.tuvalu.storage.disk.GuardedLedgerStorage;
import java.time.Duration;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.replication.AutoRecoveryMain;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;

/** The background work that keeps three copies of every entry. Confined to the thread of one {@code PeriodicTask}. */
public final class BookieMaintenance {
    public static final Duration INTERVAL = Duration.ofSeconds(5);

    private final ServerConfiguration configuration;
    private final ZooKeeper zooKeeper;
    private final Bookie bookie;
    private @Nullable AutoRecoveryMain autoRecovery;
    private @Nullable CopyRepair repair;

    public BookieMaintenance(ServerConfiguration configuration, ZooKeeper zooKeeper, Bookie bookie) {
        this.configuration = configuration;
        this.zooKeeper = zooKeeper;
        this.bookie = bookie;
    }

    public void runMaintenance() throws Exception {
        // Auto-recovery stops when its session expires. As a component of the bookie, it would stop the bookie too.
        if (autoRecovery == null || !autoRecovery.isAutoRecoveryRunning()) {
            autoRecovery = new AutoRecoveryMain(configuration);
            autoRecovery.start();
        }
        if (repair == null) {
            repair = new CopyRepair(
                    BookKeeperConnection.open(new ClientConfiguration(configuration), zooKeeper),
                    (GuardedLedgerStorage) bookie.getLedgerStorage(),
                    configuration);
        }
        if (!bookie.isReadOnly()) {
            repair.repairClosedLedgers();
        }
    }
}
