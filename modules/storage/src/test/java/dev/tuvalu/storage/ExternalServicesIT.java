package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestCluster.HOST;
import static dev.tuvalu.storage.TestCluster.waitUntil;
import static dev.tuvalu.storage.TestLedgers.LABEL;
import static dev.tuvalu.storage.TestLedgers.appendEntries;
import static dev.tuvalu.storage.TestLedgers.assertHasEntries;
import static dev.tuvalu.storage.TestLedgers.assertRecoversEntries;
import static dev.tuvalu.storage.TestLedgers.createEntry;
import static dev.tuvalu.storage.TestLedgers.createLedger;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.storage.bookkeeper.BookKeeperConfigurations;
import dev.tuvalu.storage.bookkeeper.BookKeeperConnection;
import dev.tuvalu.storage.bookkeeper.BookKeeperLedgerStore;
import dev.tuvalu.storage.bookkeeper.StorageMembership;
import dev.tuvalu.storage.common.StorageSettings;
import dev.tuvalu.storage.zookeeper.FailoverZooKeeper;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import javax.security.auth.login.Configuration;
import org.apache.bookkeeper.auth.AuthCallbacks.GenericCallback;
import org.apache.bookkeeper.auth.AuthProviderFactoryFactory;
import org.apache.bookkeeper.auth.AuthToken;
import org.apache.bookkeeper.auth.BookieAuthProvider;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.SortedLedgerStorage;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.BookKeeperAdmin;
import org.apache.bookkeeper.client.DefaultEnsemblePlacementPolicy;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.proto.BookieConnectionPeer;
import org.apache.bookkeeper.server.EmbeddedServer;
import org.apache.bookkeeper.server.conf.BookieConfiguration;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException.NoAuthException;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Stock bookies, and a stock ZooKeeper server, in the test's process. Neither authenticates its clients. */
class ExternalServicesIT {
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private Class<?> storageClass = SortedLedgerStorage.class;
    private long maxBatchReadBytes = 1;
    private int bookieCount = LedgerStore.COPY_COUNT;
    private ServerCnxnFactory zooKeeperListener;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
        Configuration.setConfiguration(null);
    }

    @Test
    void writerOutlivesTheHandshakeTimeoutOnExternalBookies() throws Exception {
        String zooKeeper = startZooKeeper();
        TestCluster cluster = createCluster("storage.zookeeper_servers = [\"" + zooKeeper + "\"]");
        startBookies(cluster, zooKeeper);
        LedgerStore ledgers = cluster.connect().ledgers();
        LedgerWriter writer = createLedger(ledgers, 0);
        ConnectionCounter.CLOSED_COUNT.set(0);
        int entryCount = 0;
        for (long endNanos = System.nanoTime() + Duration.ofSeconds(7).toNanos(); System.nanoTime() - endNanos < 0; ) {
            appendEntries(writer, entryCount, ++entryCount);
        }
        // A closed connection fails the writer only if it interrupts one append on two bookies.
        assertThat(ConnectionCounter.CLOSED_COUNT).hasValue(0);
        assertRecoversEntries(ledgers, writer.getLedgerId(), entryCount);
    }

    /** Bookies before release 4.17 close the connection on a batch read. These return one entry for it. */
    @Test
    void sendsNoBatchReadToExternalBookies() throws Exception {
        String zooKeeper = startZooKeeper();
        TestCluster cluster = createCluster("storage.zookeeper_servers = [\"" + zooKeeper + "\"]");
        startBookies(cluster, zooKeeper);
        LedgerStore ledgers = cluster.connect().ledgers();
        LedgerWriter writer = createLedger(ledgers, 10);

        assertThat(ledgers.read(writer.getLedgerId(), 0, 10, 1 << 20).join()).hasSize(10);
    }

    @Test
    void readFromSlowExternalBookiesReturnsItsFirstEntries() throws Exception {
        String zooKeeper = startZooKeeper();
        TestCluster cluster = createCluster("storage.zookeeper_servers = [\"" + zooKeeper + "\"]");
        storageClass = SlowLedgerStorage.class;
        startBookies(cluster, zooKeeper);
        LedgerStore ledgers = cluster.connect().ledgers();
        LedgerWriter writer = createLedger(ledgers, 0);
        for (int entry = 0; entry < 1000; entry += 100) {
            appendEntries(writer, entry, entry + 100);
        }

        assertThat(ledgers.read(writer.getLedgerId(), 0, 1000, 1 << 20).join()).startsWith(createEntry(0));
    }

    @Test
    void entryThatTakesOverFiveSecondsIsRead() throws Exception {
        String zooKeeper = startZooKeeper();
        TestCluster cluster = createCluster("storage.zookeeper_servers = [\"" + zooKeeper + "\"]");
        storageClass = SlowLinkStorage.class;
        startBookies(cluster, zooKeeper);
        resources.push(SlowLinkStorage.TEST_END::countDown);
        LedgerStore ledgers = cluster.connect().ledgers();
        LedgerWriter writer = createLedger(ledgers, 1);

        assertThat(ledgers.read(writer.getLedgerId(), 0, 1, 1 << 20))
                .succeedsWithin(TestCluster.TIMEOUT)
                .isEqualTo(List.of(createEntry(0)));
    }

    /** A storage node that is slow only for stored entries responds last, and is not suspected. */
    @Test
    void newLedgerAfterAMetadataOutageNeverHasTheEntriesOfItsSlowestBookie() throws Exception {
        String zooKeeper = startZooKeeper();
        TestCluster cluster = createCluster("storage.zookeeper_servers = [\"" + zooKeeper + "\"]");
        storageClass = SlowDiskStorage.class;
        bookieCount = LedgerStore.COPY_COUNT + 1;
        startBookies(cluster, zooKeeper);
        LedgerStore ledgers = cluster.connect().ledgers();
        long latestId = createLedger(ledgers, 1).getLedgerId();
        BookKeeper client = cluster.connectBookKeeper(DefaultEnsemblePlacementPolicy.class);
        List<Long> forgottenIds =
                LongStream.rangeClosed(latestId + 1, latestId + 10).boxed().toList();
        for (long ledgerId : forgottenIds) {
            // Every new ensemble has at least one of these two bookies, and half of them have only one.
            client.createLedgerAdv(ledgerId, 2, 2, 2, BookKeeper.DigestType.CRC32C, new byte[0], Map.of())
                    .addEntry(0, createEntry(0).toByteArray());
            client.deleteLedger(ledgerId);
        }

        int port = zooKeeperListener.getLocalPort();
        zooKeeperListener.shutdown();
        Thread.sleep(Duration.ofSeconds(3));
        startZooKeeper(port);

        assertThat(createLedger(ledgers, 0).getLedgerId()).isGreaterThan(forgottenIds.getLast());
    }

    @Test
    void readsCreatedAndRecoveredLedgersWithoutZooKeeper() throws Exception {
        String zooKeeper = startZooKeeper();
        TestCluster cluster = createCluster("storage.zookeeper_servers = [\"" + zooKeeper + "\"]");
        startBookies(cluster, zooKeeper);
        LedgerStore ledgers = cluster.connect().ledgers();
        long recoveredId = createLedger(cluster.connect().ledgers(), 10).getLedgerId();
        TestCluster.retryUntilSuccess(() -> ledgers.recover(recoveredId));
        LedgerWriter closed = createLedger(ledgers, 10);
        closed.close().join();
        LedgerWriter open = createLedger(ledgers, 5);

        int port = zooKeeperListener.getLocalPort();
        zooKeeperListener.shutdown();
        try {
            appendEntries(open, 5, 10);
            for (long ledgerId : List.of(recoveredId, closed.getLedgerId(), open.getLedgerId())) {
                assertHasEntries(ledgers, ledgerId, 10);
            }
            appendEntries(open, 10, 15);
        } finally {
            // A bookie's shutdown waits for ZooKeeper.
            startZooKeeper(port);
        }
    }

    @Test
    @ExpectedToFail(
            value = "A process has no handle of a ledger that it has not created, recovered or read",
            withExceptions = AssertionError.class)
    void readsAnEarlierWritersClosedLedgerWithoutZooKeeper() throws Exception {
        String zooKeeper = startZooKeeper();
        TestCluster cluster = createCluster("storage.zookeeper_servers = [\"" + zooKeeper + "\"]");
        startBookies(cluster, zooKeeper);
        LedgerStore ledgers = cluster.connect().ledgers();
        createLedger(ledgers, 1);
        LedgerWriter earlier = createLedger(cluster.connect().ledgers(), 1);
        earlier.close().join();

        int port = zooKeeperListener.getLocalPort();
        zooKeeperListener.shutdown();
        try {
            assertThat(ledgers.read(earlier.getLedgerId(), 0, 1, 1 << 20)).succeedsWithin(Duration.ofMinutes(1));
        } finally {
            startZooKeeper(port);
        }
    }

    /** The client reads as it does from Tuvalu's own storage nodes, which a test cannot slow down in proportion to a read's size. */
    @Test
    void slowBatchReadReturnsItsFirstEntries() throws Exception {
        String zooKeeper = startZooKeeper();
        TestCluster cluster = createCluster("storage.zookeeper_servers = [\"" + zooKeeper + "\"]");
        storageClass = SlowLedgerStorage.class;
        maxBatchReadBytes = 1 << 20;
        startBookies(cluster, zooKeeper);
        Storage storage = cluster.connect();
        LedgerWriter writer = createLedger(storage.ledgers(), 0);
        for (int entry = 0; entry < 400; entry += 100) {
            appendEntries(writer, entry, entry + 100);
        }
        StorageSettings settings = StorageSettings.fromConfig(cluster.getConfig());
        var session = FailoverZooKeeper.open(settings);
        resources.push(session);
        var connection =
                BookKeeperConnection.open(BookKeeperConfigurations.createClientConfiguration(settings), session);
        resources.push(connection::close);
        var ledgers = new BookKeeperLedgerStore(
                CompletableFuture.completedFuture(connection),
                session,
                settings.metadataRoot(),
                new StorageMembership(storage.metadata()),
                /* usesBundledBookies= */ true,
                storage.ledgers()::getStatus);

        assertThat(ledgers.read(writer.getLedgerId(), 0, 400, 1 << 20)).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void clientOfBundledStorageSendsNothingToABookieWithoutTheSecret() throws Exception {
        TestCluster cluster = createCluster();
        int clientPort = cluster.startCoordinators().getFirst().getPort() + StorageSettings.CLIENT_PORT_OFFSET;
        // The client's SASL login is global, so it also admits the bookies to the coordinator.
        LedgerStore ledgers = cluster.connect().ledgers();
        startBookies(cluster, HOST + ":" + clientPort);
        // Every attempt must fail. Those before the bookies' registration have another message.
        await().atMost(TestCluster.TIMEOUT).dontCatchUncaughtExceptions().until(() -> {
            Throwable error = catchThrowable(() -> ledgers.create(LABEL).join());
            assertThat(error).hasMessageContaining("Cannot create");
            return error.getMessage().contains("fewer than 2 of its storage nodes");
        });
    }

    @Test
    void otherClientsOfASharedZooKeeperCannotAccessNewOrExistingMetadata() throws Exception {
        String zooKeeper = startZooKeeper();
        TestCluster cluster = createCluster("storage.zookeeper_servers = [\"" + zooKeeper + "\"]");
        startBookies(cluster, zooKeeper);
        var otherClient = new ZooKeeper(zooKeeper, 30_000, _ -> {});
        resources.push(otherClient);

        MetadataStore created =
                cluster.connect("storage.metadata_root = /shared/new").metadata();
        created.compareAndSet("a", MetadataStore.ABSENT_VERSION, createEntry(0)).join();
        assertRestricted(otherClient, "/shared/new");

        otherClient.create("/shared/old", new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
        otherClient.create(
                "/shared/old/a", createEntry(1).toByteArray(), ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
        cluster.connect("storage.metadata_root = /shared/old");
        waitUntil(() -> assertThatThrownBy(() -> otherClient.getChildren("/shared/old", false))
                .isInstanceOf(NoAuthException.class));
        assertRestricted(otherClient, "/shared/old");
        MetadataStore existing =
                cluster.connect("storage.metadata_root = /shared/old").metadata();
        assertThat(existing.read("a").join().value()).isEqualTo(createEntry(1));
    }

    private static void assertRestricted(ZooKeeper otherClient, String root) {
        assertThatThrownBy(() -> otherClient.setData(root + "/a", new byte[0], -1))
                .isInstanceOf(NoAuthException.class);
        assertThatThrownBy(() -> otherClient.delete(root + "/a", -1)).isInstanceOf(NoAuthException.class);
    }

    private TestCluster createCluster(String... settings) throws Exception {
        var cluster = new TestCluster(directory, 1, 0, settings);
        resources.push(cluster);
        return cluster;
    }

    private String startZooKeeper() throws Exception {
        resources.push(() -> zooKeeperListener.shutdown());
        return startZooKeeper(/* port= */ 0);
    }

    private String startZooKeeper(int port) throws Exception {
        zooKeeperListener =
                ServerCnxnFactory.createFactory(new InetSocketAddress(InetAddress.ofLiteral(HOST), port), 0);
        zooKeeperListener.startup(new ZooKeeperServer(directory.toFile(), directory.toFile(), 1_000));
        return HOST + ":" + zooKeeperListener.getLocalPort();
    }

    private void startBookies(TestCluster cluster, String zooKeeper) throws Exception {
        for (int index = 0; index < bookieCount; index++) {
            String[] directories = {directory.resolve("bookie-" + index).toString()};
            var configuration = new ServerConfiguration();
            configuration
                    .setBookieId("bookie-" + index)
                    .setBookiePort(cluster.getSparePort() + index)
                    .setAdvertisedAddress(HOST)
                    .setListeningInterface("default")
                    .setAllowLoopback(true)
                    .setMaxBatchReadSize(maxBatchReadBytes)
                    .setLedgerStorageClass(storageClass.getName())
                    .setJournalDirsName(directories)
                    .setLedgerDirNames(directories)
                    .setDiskUsageThreshold(0.9999f)
                    .setDiskUsageWarnThreshold(0.9999f)
                    .setMetadataServiceUri("zk://" + zooKeeper + "/ledgers");
            configuration.setBookieAuthProviderFactoryClass(ConnectionCounter.class.getName());
            if (index == 0) {
                BookKeeperAdmin.initNewCluster(configuration);
            }
            var components = EmbeddedServer.builder(new BookieConfiguration(configuration))
                    .build()
                    .getLifecycleComponentStack();
            resources.push(components);
            components.start();
        }
    }

    /** Three such bookies take longer than the operation timeout for 1,000 entries. BookKeeper instantiates it by reflection. */
    public static final class SlowLedgerStorage extends SortedLedgerStorage {
        @Override
        public ByteBuf getEntry(long ledgerId, long entryId) throws IOException, BookieException {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(35));
            return super.getEntry(ledgerId, entryId);
        }
    }

    /** Delays only the reads that find an entry. BookKeeper instantiates it by reflection. */
    public static final class SlowDiskStorage extends SortedLedgerStorage {
        @Override
        public ByteBuf getEntry(long ledgerId, long entryId) throws IOException, BookieException {
            ByteBuf entry = super.getEntry(ledgerId, entryId);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
            return entry;
        }
    }

    /** Delays a ledger's first entry as a link of 1 Mbit/s delays one of 4 MiB. BookKeeper instantiates it by reflection. */
    public static final class SlowLinkStorage extends SortedLedgerStorage {
        static final CountDownLatch TEST_END = new CountDownLatch(1);

        @Override
        public ByteBuf getEntry(long ledgerId, long entryId) throws IOException, BookieException {
            var _ = Uninterruptibles.awaitUninterruptibly(TEST_END, Duration.ofSeconds(entryId == 0 ? 34 : 0));
            return super.getEntry(ledgerId, entryId);
        }
    }

    /** Admits every connection, as a bookie without authentication does. BookKeeper instantiates it by reflection. */
    public static final class ConnectionCounter implements BookieAuthProvider.Factory {
        static final AtomicInteger CLOSED_COUNT = new AtomicInteger();

        @Override
        public void init(ServerConfiguration configuration) {}

        @Override
        public String getPluginName() {
            return AuthProviderFactoryFactory.AUTHENTICATION_DISABLED_PLUGIN_NAME;
        }

        @Override
        public BookieAuthProvider newProvider(BookieConnectionPeer peer, GenericCallback<Void> completion) {
            completion.operationComplete(BKException.Code.OK, null);
            return new BookieAuthProvider() {
                @Override
                public void process(AuthToken token, GenericCallback<AuthToken> response) {}

                @Override
                public void close() {
                    CLOSED_COUNT.incrementAndGet();
                }
            };
        }
    }
}
