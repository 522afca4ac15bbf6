package dev.tuvalu.storage;

import java.time.Duration;
import java.util.stream.Collectors;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.replication.AutoRecoveryMain;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;

/** The background work that keeps three copies of every entry. Confined to the thread of one {@link PeriodicTask}. */
final class BookieMaintenance {
    static final Duration INTERVAL = Duration.ofSeconds(5);

    private final ServerConfiguration configuration;
    private final ZooKeeper zooKeeper;
    private final Bookie bookie;
    private final BookieDisk disk;
    private @Nullable AutoRecoveryMain autoRecovery;
    private @Nullable BookKeeperConnection connection;
    private @Nullable CopyRepair repair;

    BookieMaintenance(ServerConfiguration configuration, ZooKeeper zooKeeper, Bookie bookie, BookieDisk disk) {
        this.configuration = configuration;
        this.zooKeeper = zooKeeper;
        this.bookie = bookie;
        this.disk = disk;
    }

    void runMaintenance() throws Exception {
        // Auto-recovery stops when its session expires. As a component of the bookie, it would stop the bookie too.
        if (autoRecovery == null || !autoRecovery.isAutoRecoveryRunning()) {
            autoRecovery = new AutoRecoveryMain(configuration);
            autoRecovery.start();
        }
        if (connection == null || repair == null) {
            connection = BookKeeperConnection.open(new ClientConfiguration(configuration), zooKeeper);
            repair = new CopyRepair(connection, bookie.getLedgerStorage(), configuration);
        }
        if (!bookie.isReadOnly()) {
            repair.repairClosedLedgers();
        }
        if (disk.hasRetiredFiles()) {
            disk.deleteRetiredFiles(connection.readHeldLedgers().keySet().stream()
                    .map(BookieId::getId)
                    .collect(Collectors.toSet()));
        }
    }
}
