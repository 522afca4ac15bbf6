package dev.tuvalu.storage;

import static dev.tuvalu.storage.common.BlockingCalls.await;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import com.typesafe.config.Config;
import dev.tuvalu.api.Backoff;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.storage.bookkeeper.BookKeeperConfigurations;
import dev.tuvalu.storage.bookkeeper.BookKeeperConnection;
import dev.tuvalu.storage.bookkeeper.BookKeeperLedgerStore;
import dev.tuvalu.storage.bookkeeper.BookieAuthentication;
import dev.tuvalu.storage.bookkeeper.DrainRequests;
import dev.tuvalu.storage.bookkeeper.LedgerSalvage;
import dev.tuvalu.storage.bookkeeper.RegistrationWatches;
import dev.tuvalu.storage.bookkeeper.StorageDrain;
import dev.tuvalu.storage.bookkeeper.StorageMembership;
import dev.tuvalu.storage.bookkeeper.StorageMonitor;
import dev.tuvalu.storage.bookkeeper.StorageVersions;
import dev.tuvalu.storage.common.BlockingCalls;
import dev.tuvalu.storage.common.StorageSettings;
import dev.tuvalu.storage.disk.MetadataRollbacks;
import dev.tuvalu.storage.zookeeper.FailoverZooKeeper;
import dev.tuvalu.storage.zookeeper.ZooKeeperMetadataStore;
import dev.tuvalu.storage.zookeeper.ZooKeeperSecurity;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.util.BookKeeperConstants;
import org.apache.zookeeper.KeeperException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A process's connection to the stores. It connects and reconnects in the background. A call waits up to 10 seconds for
 * the services, and then fails with {@code UNAVAILABLE}.
 *
 * <p>A paused storage node can hold 96 MiB of this process's direct memory until it resumes or disconnects.
 */
public final class StorageClient implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(StorageClient.class);

    private final FailoverZooKeeper zooKeeper;
    private final ClientConfiguration configuration;
    private final CompletableFuture<BookKeeperConnection> connection = new CompletableFuture<>();
    private final ZooKeeperMetadataStore metadata;
    private final StorageMonitor monitor;
    private final Storage storage;

    private StorageClient(FailoverZooKeeper zooKeeper, StorageSettings settings, ClientConfiguration configuration) {
        this.zooKeeper = zooKeeper;
        this.configuration = configuration;
        metadata = new ZooKeeperMetadataStore(zooKeeper, settings.metadataRoot());
        var membership = new StorageMembership(metadata);
        monitor = new StorageMonitor(connection, zooKeeper, settings, membership, new MetadataRollbacks(metadata));
        storage = new Storage(
                metadata,
                new BookKeeperLedgerStore(
                        connection,
                        zooKeeper,
                        settings.metadataRoot(),
                        membership,
                        settings.usesBundledZooKeeper(),
                        monitor::getStatus));
    }

    /** Validates the configuration and returns without waiting for the services. */
    public static StorageClient connect(Config config) {
        StorageSettings settings = StorageSettings.fromConfig(config);
        ZooKeeperSecurity.configureProcess(settings);
        ClientConfiguration configuration = BookKeeperConfigurations.createClientConfiguration(settings);
        StorageClient client;
        try {
            client = new StorageClient(FailoverZooKeeper.open(settings), settings, configuration);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot create a ZooKeeper client for " + settings.getConnectString(), e);
        }
        Thread.ofPlatform()
                .name("bookkeeper-connector")
                .daemon()
                .start(() -> client.connectToBookKeeper(settings.ledgerRoot()));
        return client;
    }

    public Storage getStorage() {
        return storage;
    }

    /** Avoids the bundled ZooKeeper servers of the coordinators with these {@code addresses}, while another server works. */
    public void setSlowCoordinators(List<String> addresses) {
        zooKeeper.setSlowServers(addresses.stream()
                .map(address -> StorageSettings.formatAddress(
                        HostAndPort.fromString(address), StorageSettings.CLIENT_PORT_OFFSET))
                .toList());
    }

    /** Returns the number of registered storage nodes that accept writes. */
    public CompletableFuture<Integer> countWritableStorageNodes() {
        return BlockingCalls.startCall(
                "list the storage nodes",
                () -> await(connection).placement().getWritableBookies().size());
    }

    /** Registers the gauges of this client's view of the storage nodes. They are NaN until it has connected. */
    public void registerMeters(MeterRegistry registry) {
        monitor.registerMeters(registry);
    }

    /**
     * Blocks until the storage node at {@code address} is read-only or absent, and every ledger has all of its copies
     * elsewhere. The cluster then no longer expects the node.
     */
    public void drainStorageNode(HostAndPort address, Duration timeout) throws Exception {
        checkClusterVersion();
        BookKeeperConnection bookKeeper = awaitConnection();
        var membership = new StorageMembership(storage.metadata());
        new StorageDrain(
                        bookKeeper,
                        storage.ledgers(),
                        configuration,
                        new DrainRequests(storage.metadata()),
                        membership,
                        address)
                .drainNode(timeout);
        membership.removeMember(address);
    }

    /** Throws {@code UnsupportedVersionException} unless this release may change the cluster's data. Must precede a command's writes. */
    public void checkClusterVersion() throws Exception {
        new StorageVersions(storage.metadata()).checkPlacementAndDisks();
    }

    /** Blocks until this client has connected. */
    public LedgerSalvage createSalvage() throws Exception {
        return new LedgerSalvage(awaitConnection(), storage.ledgers());
    }

    @Override
    public void close() {
        monitor.close();
        try {
            if (!connection.cancel(false)) {
                connection.resultNow().close();
            }
            zooKeeper.close();
        } catch (BKException e) {
            LOGGER.warn("Cannot close the BookKeeper client", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private BookKeeperConnection awaitConnection() throws Exception {
        return await(BlockingCalls.startCall("connect to the coordinators", () -> await(connection)));
    }

    /** Returns an empty ID for external bookies whose metadata has none. */
    private String readInstanceId(String ledgerRoot) throws InterruptedException, KeeperException {
        try {
            return new String(zooKeeper.getData(ledgerRoot + "/" + BookKeeperConstants.INSTANCEID, false, null), UTF_8);
        } catch (KeeperException.NoNodeException e) {
            return "";
        }
    }

    private void connectToBookKeeper(String ledgerRoot) {
        var backoff = new Backoff(Duration.ofMillis(50), Duration.ofMillis(200), ThreadLocalRandom.current());
        try {
            while (!connection.isDone()) {
                try {
                    // The first storage node creates this znode last.
                    if (zooKeeper.exists(ledgerRoot + "/" + BookKeeperConstants.LAYOUT_ZNODE, false) != null) {
                        metadata.restrictAccess();
                        // External bookies must read and repair the ledgers, so these are as open as their root.
                        configuration.setZkEnableSecurity(!ZooKeeperSecurity.isOpenToAnyone(zooKeeper, ledgerRoot));
                        configuration.setProperty(
                                BookieAuthentication.INSTANCE_ID_PROPERTY, readInstanceId(ledgerRoot));
                        BookKeeperConnection opened = BookKeeperConnection.open(configuration, zooKeeper);
                        RegistrationWatches.resetVersionsOnConnection(opened.client(), zooKeeper);
                        if (!connection.complete(opened)) {
                            opened.close();
                        }
                    }
                } catch (BKException | IOException | KeeperException | IllegalArgumentException e) {
                    LOGGER.info("Waiting for ZooKeeper: {}", e.toString());
                }
                Thread.sleep(backoff.nextDelay());
            }
        } catch (InterruptedException | RuntimeException e) {
            connection.completeExceptionally(e);
        }
    }
}
