package dev.tuvalu.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.security.SecretFiles;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.storage.bookkeeper.BookKeeperConfigurations;
import dev.tuvalu.storage.bookkeeper.BookieAuthentication;
import dev.tuvalu.storage.bookkeeper.MachineAwarePlacement;
import dev.tuvalu.storage.common.StorageSettings;
import dev.tuvalu.storage.zookeeper.FailoverZooKeeper;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.EnsemblePlacementPolicy;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;
import org.apache.zookeeper.ZooKeeper;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;

/** Coordinators and storage nodes as real processes on loopback, and clients in the test's own process. */
final class TestCluster implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofMinutes(2);
    static final String HOST = "127.0.0.1";
    static final String SECRET = "secret-of-every-test-cluster";

    private static final int FIRST_PORT = 21_000;
    private static final int PORTS_PER_CLUSTER = 20;
    private static final int PORT_BLOCK_COUNT = 50;

    private final Config config;
    private final List<NodeProcess> coordinators = new ArrayList<>();
    private final List<NodeProcess> storageNodes = new ArrayList<>();
    private final List<AutoCloseable> clients = new ArrayList<>();
    /** Bound to the block's last port, which keeps concurrent test runs from choosing the same block. */
    private final ServerSocket portReservation = reservePortBlock();

    private BookKeeper inspector;

    TestCluster(Path directory, int coordinatorCount, int storageNodeCount, String... settings) throws IOException {
        int basePort = portReservation.getLocalPort() + 1 - PORTS_PER_CLUSTER;
        Path secretFile = directory.resolve("secret");
        SecretFiles.writePrivateFile(secretFile, SECRET);
        config = ConfigFactory.parseString(String.join("\n", settings))
                .withFallback(ConfigFactory.parseMap(Map.of(
                        "security.secret_file",
                        secretFile.toString(),
                        "storage.min_free_space",
                        "16MiB",
                        "cluster.coordinators",
                        IntStream.range(0, coordinatorCount)
                                .mapToObj(index -> HOST + ":" + (basePort + 4 * index))
                                .toList())));
        for (int index = 0; index < coordinatorCount; index++) {
            coordinators.add(createNode(directory, "coordinator", index, basePort + 4 * index));
        }
        for (int index = 0; index < storageNodeCount; index++) {
            storageNodes.add(createNode(directory, "storage", index, basePort + 4 * coordinatorCount + index));
        }
    }

    static void waitUntil(ThrowingRunnable assertion) {
        Awaitility.await()
                .atMost(TIMEOUT)
                .pollInterval(Duration.ofMillis(50))
                .dontCatchUncaughtExceptions()
                .ignoreExceptions()
                .untilAsserted(assertion);
    }

    /** Repeats an idempotent call, as the stores' callers do while services start. */
    static <T> T retryUntilSuccess(Callable<CompletableFuture<T>> call) {
        List<T> results = new ArrayList<>();
        waitUntil(() -> results.add(call.call().get()));
        return results.getFirst();
    }

    /** Starts or resumes every node. It leaves {@code node.create_cluster} set, which must be harmless. */
    TestCluster startAll() throws IOException, InterruptedException {
        for (NodeProcess node : getAllNodes()) {
            if (node.isAlive()) {
                node.resume();
            } else {
                node.start();
            }
        }
        getAllNodes().forEach(NodeProcess::waitUntilReady);
        return this;
    }

    List<NodeProcess> startCoordinators() throws IOException {
        for (NodeProcess node : coordinators) {
            node.start();
        }
        coordinators.forEach(NodeProcess::waitUntilReady);
        return coordinators;
    }

    /** Returns the coordinator that led when it last joined a quorum. */
    NodeProcess findLeader() throws IOException {
        for (NodeProcess node : coordinators) {
            String log = node.readLog();
            if (log.lastIndexOf("quorum as leading") > log.lastIndexOf("quorum as following")) {
                return node;
            }
        }
        throw new AssertionError("No coordinator has joined the quorum as its leader");
    }

    /** Returns the first of this cluster's ports that no node uses. */
    int getSparePort() {
        return coordinators.getFirst().getPort() + 4 * coordinators.size() + storageNodes.size();
    }

    void killAll() throws InterruptedException {
        for (NodeProcess node : getAllNodes()) {
            node.kill();
        }
    }

    Config getConfig(String... overrides) {
        return ConfigFactory.load(
                ConfigFactory.parseString(String.join("\n", overrides)).withFallback(config));
    }

    Iterable<NodeProcess> getAllNodes() {
        return Iterables.concat(coordinators, storageNodes);
    }

    List<NodeProcess> getCoordinators() {
        return coordinators;
    }

    List<NodeProcess> getStorageNodes() {
        return storageNodes;
    }

    StorageClient connectClient(String... overrides) {
        StorageClient client = StorageClient.connect(getConfig(overrides));
        clients.add(client);
        return client;
    }

    /** Returns the stores of a new client, once it knows every running storage node. */
    Storage connect(String... overrides) {
        StorageClient client = connectClient(overrides);
        long runningCount = storageNodes.stream().filter(NodeProcess::isAlive).count();
        if (runningCount > 0) {
            waitUntil(() ->
                    assertThat(client.countWritableStorageNodes().get()).isGreaterThanOrEqualTo((int) runningCount));
        }
        return client.getStorage();
    }

    void closeClients() throws Exception {
        for (AutoCloseable client : clients.reversed()) {
            client.close();
        }
        clients.clear();
        inspector = null;
    }

    /** Returns a plain BookKeeper client, to examine the state below the stores. */
    private BookKeeper getInspector() throws Exception {
        if (inspector == null) {
            inspector = connectBookKeeper(MachineAwarePlacement.class);
        }
        return inspector;
    }

    BookKeeper connectBookKeeper(Class<? extends EnsemblePlacementPolicy> placement) throws Exception {
        StorageSettings settings = StorageSettings.fromConfig(getConfig());
        ZooKeeper zooKeeper = FailoverZooKeeper.open(settings);
        clients.add(zooKeeper);
        waitUntil(() -> zooKeeper.exists("/", false));
        var configuration = BookKeeperConfigurations.createClientConfiguration(settings);
        configuration.setEnsemblePlacementPolicy(placement);
        configuration.setProperty(
                BookieAuthentication.INSTANCE_ID_PROPERTY,
                new String(zooKeeper.getData(settings.ledgerRoot() + "/INSTANCEID", false, null), UTF_8));
        var client = new BookKeeper(configuration, zooKeeper);
        clients.add(client);
        return client;
    }

    /** Leaves an entry on three bookies that neither the metadata nor the ID generator knows, as a rollback does. */
    void createForgottenLedger(long ledgerId) throws Exception {
        BookKeeper client = getInspector();
        retryUntilSuccess(() -> CompletableFuture.completedFuture(
                        client.createLedgerAdv(ledgerId, 3, 3, 3, BookKeeper.DigestType.CRC32C, new byte[0], Map.of())))
                .addEntry(0, TestLedgers.createEntry(0).toByteArray());
        client.deleteLedger(ledgerId);
    }

    List<BookieId> readEnsembleIds(long ledgerId) throws Exception {
        return readLedgerMetadata(ledgerId).getEnsembleAt(0);
    }

    LedgerMetadata readLedgerMetadata(long ledgerId) throws Exception {
        BookKeeper client = getInspector();
        // The inspector's ZooKeeper server may not have applied the ledger's creation yet.
        return retryUntilSuccess(() -> client.getLedgerMetadata(ledgerId));
    }

    /** Returns the nodes that hold a ledger's first entries. */
    List<NodeProcess> readEnsemble(long ledgerId) throws Exception {
        return findNodes(readEnsembleIds(ledgerId));
    }

    /** Omits the bookies whose disk has been replaced. */
    List<NodeProcess> findNodes(List<BookieId> bookies) throws IOException {
        List<NodeProcess> nodes = new ArrayList<>();
        for (BookieId bookie : bookies) {
            for (NodeProcess node : storageNodes) {
                if (node.readDiskRecord().node().equals(bookie.getId())) {
                    nodes.add(node);
                }
            }
        }
        return nodes;
    }

    @Override
    public void close() throws Exception {
        try (portReservation) {
            closeClients();
        } finally {
            killAll();
        }
    }

    private NodeProcess createNode(Path directory, String role, int index, int port) {
        String name = role + "-" + index;
        return new NodeProcess(config.withFallback(ConfigFactory.parseMap(Map.of(
                "node.role",
                role,
                "node.name",
                name,
                "node.machine",
                name,
                "node.port",
                port,
                "node.create_cluster",
                true,
                "node.data_directory",
                directory.resolve(name).toString()))));
    }

    private static ServerSocket reservePortBlock() throws IOException {
        int firstBlock = ThreadLocalRandom.current().nextInt(PORT_BLOCK_COUNT);
        for (int attempt = 0; ; attempt++) {
            int firstPort = FIRST_PORT + (firstBlock + attempt) % PORT_BLOCK_COUNT * PORTS_PER_CLUSTER;
            int lastPort = firstPort + PORTS_PER_CLUSTER - 1;
            try {
                // The last port comes first, so that a reserved block is not probed while its nodes bind.
                for (int port = lastPort; port >= firstPort; port--) {
                    new ServerSocket(port, 1, InetAddress.ofLiteral(HOST)).close();
                }
                return new ServerSocket(lastPort, 1, InetAddress.ofLiteral(HOST));
            } catch (IOException e) {
                if (attempt == PORT_BLOCK_COUNT) {
                    throw e;
                }
            }
        }
    }
}
