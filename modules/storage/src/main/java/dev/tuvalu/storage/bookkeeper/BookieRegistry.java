package dev.tuvalu.storage.bookkeeper;

import static dev.tuvalu.storage.common.BlockingCalls.await;

import com.google.common.net.HostAndPort;
import dev.tuvalu.storage.zookeeper.ZooKeeperMetadataStore;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.Cookie;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.discover.BookieServiceInfo;
import org.apache.bookkeeper.discover.RegistrationManager;
import org.apache.bookkeeper.discover.ZKRegistrationClient;
import org.apache.bookkeeper.discover.ZKRegistrationManager;
import org.apache.bookkeeper.meta.LedgerIdGenerator;
import org.apache.bookkeeper.meta.exceptions.MetadataException;
import org.apache.bookkeeper.meta.zk.ZKMetadataBookieDriver;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.GenericCallbackFuture;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.versioning.Version;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A bookie's ZooKeeper session, and its view of the cluster's metadata. Calls block while ZooKeeper is down. */
public final class BookieRegistry extends ZKMetadataBookieDriver {
    private static final Logger LOGGER = LoggerFactory.getLogger(BookieRegistry.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private final ServerConfiguration configuration;
    private final String machine;
    private volatile Callable<?> beforeRegistration = () -> true;

    private BookieRegistry(ServerConfiguration configuration, String machine) {
        this.configuration = configuration;
        this.machine = machine;
    }

    public static BookieRegistry connect(ServerConfiguration configuration, String machine)
            throws InterruptedException {
        while (true) {
            BookieRegistry registry = new BookieRegistry(configuration, machine);
            try {
                registry.initialize(configuration, NullStatsLogger.INSTANCE);
                return registry;
            } catch (MetadataException e) {
                LOGGER.info("Waiting for ZooKeeper: {}", e.getMessage());
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    public ZooKeeper getZooKeeper() {
        return zk;
    }

    /** {@code listener} precedes each later registration: in a new session, or as read-only or writable. */
    public void setRegistrationListener(Callable<?> listener) {
        beforeRegistration = listener;
    }

    /** Returns empty until a storage node has created the cluster's metadata. */
    Optional<String> readClusterId() throws BookieException, InterruptedException, KeeperException {
        ZooKeeperMetadataStore.awaitCompletedWrites(zk);
        return zk.exists(ledgersRootPath, false) == null
                ? Optional.empty()
                : Optional.ofNullable(createRegistrationManager().getClusterInstanceId());
    }

    /** Returns the cluster's ID. The creation is one transaction, so concurrent callers agree. */
    String createClusterIfAbsent() throws Exception {
        try {
            if (readClusterId().isEmpty()) {
                createRegistrationManager().initNewCluster();
            }
        } catch (KeeperException.NodeExistsException e) {
            LOGGER.debug("Another storage node created the cluster's metadata first", e);
        }
        return readClusterId()
                .orElseThrow(() -> new IOException(
                        "storage.ledger_root=" + ledgersRootPath + " exists but is not BookKeeper's metadata"));
    }

    void writeCookie(ServerConfiguration bookie, Cookie cookie) throws BookieException {
        RegistrationManager manager = createRegistrationManager();
        Version version;
        try {
            version = manager.readCookie(BookieId.parse(bookie.getBookieId())).getVersion();
        } catch (BookieException.CookieNotFoundException e) {
            version = Version.NEW;
        }
        cookie.writeToRegistrationManager(manager, bookie, version);
    }

    boolean isRegistered(String bookieId) throws BookieException {
        return createRegistrationManager().isBookieRegistered(BookieId.parse(bookieId));
    }

    /** Returns an ID that no ledger will get. It is above that of every existing ledger, and below all later ones. */
    long generateLedgerId() throws Exception {
        var ledgerId = new GenericCallbackFuture<Long>();
        try (LedgerIdGenerator generator = getLedgerManagerFactory().newLedgerIdGenerator()) {
            generator.generateLedgerId(ledgerId);
            return await(ledgerId);
        }
    }

    /** Returns an ID as {@link #generateLedgerId} does, above {@code highestStoredId}. Metadata that was rolled back would give a new ledger the ID, and with it the entries, of one that it forgot. */
    public long skipLedgerIds(long highestStoredId) throws Exception {
        long ledgerId = generateLedgerId();
        while (ledgerId <= highestStoredId) {
            ledgerId = generateLedgerId();
        }
        return ledgerId;
    }

    /** Clients would otherwise send a former ID's requests to this bookie, and conclude that its entries are absent. */
    public void waitUntilAddressIsFree(String bookieId, HostAndPort address) throws Exception {
        for (int attempt = 0; readOtherAddresses(bookieId).containsValue(address); attempt++) {
            if (attempt == 0) {
                LOGGER.info("Waiting until another bookie's registration at {} expires", address);
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /**
     * The returned manager removes this bookie's registration of an earlier session at once. BookKeeper's waits one
     * session timeout, and stops the bookie when an outage of ZooKeeper has prolonged that session. The
     * registration also publishes {@code node.machine}, which can change while the bookie's ID cannot.
     */
    @Override
    public synchronized RegistrationManager createRegistrationManager() {
        return new ZKRegistrationManager(configuration, zk) {
            @Override
            public void registerBookie(BookieId bookie, boolean readOnly, BookieServiceInfo info)
                    throws BookieException {
                try {
                    beforeRegistration.call();
                } catch (Exception e) {
                    throw new BookieException.MetadataStoreException(e);
                }
                BookieServiceInfo infoWithMachine = MachineAwarePlacement.addMachine(info, machine);
                try {
                    super.registerBookie(bookie, readOnly, infoWithMachine);
                } catch (BookieException e) {
                    if (!(e.getCause() instanceof KeeperException.NodeExistsException)) {
                        throw e;
                    }
                    // The client has repeated a creation whose response was lost. This call finds that znode.
                    super.registerBookie(bookie, readOnly, infoWithMachine);
                }
            }

            @Override
            protected boolean checkRegNodeAndWaitExpired(String path) throws IOException {
                try {
                    Stat stat = getZooKeeper().exists(path, false);
                    if (stat != null
                            && stat.getEphemeralOwner() == getZooKeeper().getSessionId()) {
                        return true;
                    }
                    getZooKeeper().delete(path, -1);
                } catch (KeeperException.NoNodeException e) {
                    LOGGER.debug("There is no earlier registration at {}", path, e);
                } catch (KeeperException | InterruptedException e) {
                    throw new IOException("Cannot remove the earlier registration " + path, e);
                }
                return false;
            }
        };
    }

    private Map<BookieId, HostAndPort> readOtherAddresses(String bookieId) throws Exception {
        // The scheduler is used only for watches.
        try (ZKRegistrationClient client = new ZKRegistrationClient(zk, ledgersRootPath, null, false)) {
            Map<BookieId, HostAndPort> addresses = new HashMap<>();
            addAddresses(client, await(client.getWritableBookies()).getValue(), addresses);
            addAddresses(client, await(client.getReadOnlyBookies()).getValue(), addresses);
            addresses.remove(BookieId.parse(bookieId));
            return addresses;
        }
    }

    private static void addAddresses(
            ZKRegistrationClient client, Set<BookieId> bookies, Map<BookieId, HostAndPort> addresses) throws Exception {
        for (BookieId bookie : bookies) {
            try {
                await(client.getBookieServiceInfo(bookie)).getValue().getEndpoints().stream()
                        .findFirst()
                        .ifPresent(endpoint ->
                                addresses.put(bookie, HostAndPort.fromParts(endpoint.getHost(), endpoint.getPort())));
            } catch (BKException.BKBookieHandleNotAvailableException e) {
                LOGGER.debug("The registration of {} has just expired", bookie, e);
            }
        }
    }
}
