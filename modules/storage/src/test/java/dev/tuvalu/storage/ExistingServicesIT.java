package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestCluster.retryUntilSuccess;
import static dev.tuvalu.storage.TestLedgers.assertRecoversEntries;
import static dev.tuvalu.storage.TestLedgers.createLedger;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.core.storage.Storage;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.bookkeeper.client.BookKeeperAdmin;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.server.EmbeddedServer;
import org.apache.bookkeeper.server.conf.BookieConfiguration;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A client of a stock ZooKeeper server and stock bookies, which run in the test's process without authentication. */
class ExistingServicesIT {
    @Test
    void storesLedgersAndMetadataUnderTheConfiguredRoots(@TempDir Path directory) throws Exception {
        ServerCnxnFactory zooKeeper =
                ServerCnxnFactory.createFactory(new InetSocketAddress(InetAddress.ofLiteral(TestCluster.HOST), 0), 0);
        zooKeeper.startup(new ZooKeeperServer(directory.toFile(), directory.toFile(), 1_000));
        String address = TestCluster.HOST + ":" + zooKeeper.getLocalPort();
        List<EmbeddedServer> bookies = new ArrayList<>();
        try (TestCluster cluster = new TestCluster(directory, 0, 3)) {
            for (NodeProcess node : cluster.getStorageNodes()) {
                bookies.add(startBookie(address, node, bookies.isEmpty()));
            }
            Storage storage = cluster.connect(
                    "storage.zookeeper_servers = [\"" + address + "\"]",
                    "storage.ledger_root = /shared-ledgers",
                    "storage.metadata_root = /applications/tuvalu");
            assertRecoversEntries(
                    storage.ledgers(), createLedger(storage.ledgers(), 10).getLedgerId(), 10);
            assertThat(retryUntilSuccess(() ->
                            storage.metadata().compareAndSet("/a", MetadataStore.ABSENT_VERSION, ByteString.EMPTY)))
                    .isZero();
        } finally {
            bookies.forEach(bookie -> bookie.getLifecycleComponentStack().close());
            zooKeeper.shutdown();
        }
    }

    private static EmbeddedServer startBookie(String zooKeeperAddress, NodeProcess node, boolean isFirst)
            throws Exception {
        String[] directories = {node.getDataDirectory().toString()};
        ServerConfiguration configuration = new ServerConfiguration()
                .setBookieId("bookie-" + node.getPort())
                .setBookiePort(node.getPort())
                .setAdvertisedAddress(TestCluster.HOST)
                .setListeningInterface("default")
                .setAllowLoopback(true)
                .setJournalDirsName(directories)
                .setLedgerDirNames(directories)
                .setDiskUsageThreshold(0.9999f)
                .setDiskUsageWarnThreshold(0.9999f)
                .setMetadataServiceUri("zk://" + zooKeeperAddress + "/shared-ledgers");
        if (isFirst) {
            BookKeeperAdmin.initNewCluster(configuration);
        }
        EmbeddedServer bookie =
                EmbeddedServer.builder(new BookieConfiguration(configuration)).build();
        bookie.getLifecycleComponentStack().start();
        return bookie;
    }
}
