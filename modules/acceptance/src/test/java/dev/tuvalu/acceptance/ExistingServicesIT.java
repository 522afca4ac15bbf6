package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tuvalu.cli.local.PortRanges;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.apache.bookkeeper.client.BookKeeperAdmin;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.server.EmbeddedServer;
import org.apache.bookkeeper.server.conf.BookieConfiguration;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Nodes started one by one, as in a deployment, on a stock ZooKeeper server and stock bookies in the test's process.
 */
@Timeout(600)
class ExistingServicesIT {
    private static final String HOST = "127.0.0.1";
    private static final List<String> ROLES = List.of("coordinator", "ingest", "trainer", "replica");
    private static final int PORTS_PER_NODE = 4;
    private static final int BOOKIE_COUNT = 3;

    private final Deque<AutoCloseable> resources = new ArrayDeque<>();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @AfterEach
    void stopProcesses() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    @Test
    void anEventReachesAReplicaAndTheMetadataStaysUnderTheConfiguredRoots() throws Exception {
        int basePort = PortRanges.reserveBasePort();
        ZooKeeperServer zooKeeper = startZooKeeper();
        String zooKeeperAddress = HOST + ":" + zooKeeper.getClientPort();
        for (int index = 0; index < BOOKIE_COUNT; index++) {
            startBookie(zooKeeperAddress, basePort + PORTS_PER_NODE * ROLES.size() + index, index == 0);
        }
        CommandResult.runTuvalu("init", "--dir", directory).assertSuccess();
        Files.writeString(directory.resolve("tuvalu.conf"), """
                cluster { coordinators = ["%s:%d"], shards = 2 }
                storage { zookeeper_servers = ["%s"], ledger_root = /shared-ledgers, metadata_root = /applications/feed }
                security { secret_file = cluster-secret, api_token_file = api-token }
                """.formatted(HOST, basePort, zooKeeperAddress));
        for (String role : ROLES) {
            startNode(role, basePort + PORTS_PER_NODE * ROLES.indexOf(role));
        }
        String url = "--url=http://%s:%d".formatted(HOST, basePort + PORTS_PER_NODE + 1);
        String apiToken = "--api-token-file=" + directory.resolve("api-token");
        await().atMost(Duration.ofMinutes(5))
                .until(() -> CommandResult.runTuvalu("status", url, apiToken)
                        .output()
                        .startsWith("4 of 4 nodes"));
        Path events =
                Files.writeString(directory.resolve("events.csv"), "user,clip,author,category,action\n1,2,3,4,like\n");

        CommandResult.runTuvalu("replay", events, url, apiToken).assertSuccess();
        CommandResult.runTuvalu("export", directory.resolve("clips.csv"), "--feature=clip", url, apiToken)
                .assertSuccess();

        assertThat(directory.resolve("clips.csv")).content().hasLineCount(2).contains("\n2,");
        assertThat(zooKeeper.getZKDatabase().getChildren("/", null, null))
                .containsExactlyInAnyOrder("zookeeper", "shared-ledgers", "applications");
    }

    private ZooKeeperServer startZooKeeper() throws IOException, InterruptedException {
        ServerCnxnFactory listener =
                ServerCnxnFactory.createFactory(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0), 0);
        resources.push(listener::shutdown);
        var server = new ZooKeeperServer(directory.toFile(), directory.toFile(), 1_000);
        listener.startup(server);
        return server;
    }

    private void startBookie(String zooKeeperAddress, int port, boolean isFirst) throws Exception {
        String[] directories = {directory.resolve("bookie-" + port).toString()};
        ServerConfiguration configuration = new ServerConfiguration()
                .setBookieId("bookie-" + port)
                .setBookiePort(port)
                .setAdvertisedAddress(HOST)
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
        var components = EmbeddedServer.builder(new BookieConfiguration(configuration))
                .build()
                .getLifecycleComponentStack();
        resources.push(components);
        components.start();
    }

    private void startNode(String role, int port) throws IOException {
        Process node = CommandResult.prepareTuvalu(
                        "node", "--role", role, "--port", port, "--config=tuvalu.conf", "--data-directory=data")
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve(role + ".log").toFile())
                .start();
        resources.push(() -> node.destroyForcibly().waitFor());
    }
}
