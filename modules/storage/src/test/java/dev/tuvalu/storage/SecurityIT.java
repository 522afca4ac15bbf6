package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestLedgers.assertRecoversEntries;
import static dev.tuvalu.storage.TestLedgers.createLedger;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.core.security.SecretFiles;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.storage.bookkeeper.BookKeeperConfigurations;
import dev.tuvalu.storage.bookkeeper.BookieAuthentication;
import dev.tuvalu.storage.common.StorageSettings;
import dev.tuvalu.testkit.TestCertificate;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.BookKeeper.DigestType;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Every listener of a cluster that this test starts refuses a peer without the cluster's credentials. */
class SecurityIT {
    private final Properties originalProperties =
            (Properties) System.getProperties().clone();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private TestCluster cluster;

    @AfterEach
    void stopCluster() throws Exception {
        cluster.close();
        // The TLS settings of ZooKeeper's client are system properties.
        System.setProperties(originalProperties);
    }

    @Test
    void refusesClientsWithoutTheSecret() throws Exception {
        cluster = new TestCluster(directory, 1, 3);
        long ledgerId = createLedger(cluster.startAll().connect().ledgers(), 1).getLedgerId();
        int clientPort = cluster.getCoordinators().getFirst().getPort() + StorageSettings.CLIENT_PORT_OFFSET;

        readWithPlainClient(ledgerId, _ -> {});
        assertBookiesRefuse(ledgerId, client -> client.setClientAuthProviderFactoryClass(""));
        assertBookiesRefuse(ledgerId, this::useAnotherSecret);
        assertBookiesRefuse(
                ledgerId, client -> client.setProperty(BookieAuthentication.INSTANCE_ID_PROPERTY, "another-cluster"));

        assertBookieRefusesAnotherId(ledgerId);

        ZKClientConfig withoutSasl = new ZKClientConfig();
        withoutSasl.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false");
        try (ZooKeeper anonymous = new ZooKeeper(TestCluster.HOST + ":" + clientPort, 30_000, _ -> {}, withoutSasl)) {
            assertThatThrownBy(() -> anonymous.getChildren("/", false))
                    .isInstanceOf(KeeperException.SessionClosedRequireAuthException.class);
        }
        try (Socket socket = new Socket(InetAddress.ofLiteral(TestCluster.HOST), clientPort)) {
            socket.getOutputStream().write("srvr".getBytes(US_ASCII));
            assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII))
                    .contains("is not executed");
        }

        // A listener on every interface would also accept this second loopback address.
        InetAddress otherAddress = InetAddress.ofLiteral("127.0.0.2");
        for (int port :
                new int[] {clientPort, cluster.getStorageNodes().getFirst().getPort()}) {
            assertThatThrownBy(() -> new Socket(otherAddress, port).close()).isInstanceOf(ConnectException.class);
        }
        for (NodeProcess node : cluster.getAllNodes()) {
            assertThat(node.readLog()).doesNotContain(TestCluster.SECRET);
        }
    }

    @Test
    void coordinatorWithAnotherSecretCannotJoin() throws Exception {
        cluster = new TestCluster(directory, 3, 0).startAll();
        NodeProcess unauthorized = cluster.getCoordinators().getLast();
        unauthorized.kill();
        unauthorized.start("security.secret_file = \"" + createAnotherSecret() + "\"");
        cluster.getCoordinators().getFirst().waitForLog("Failed to authenticate using SASL");
        assertThat(unauthorized.isReady()).isFalse();
    }

    @Test
    void encryptsEveryConnectionAndStillRequiresTheSecret() throws Exception {
        cluster = new TestCluster(directory, 3, 3, createTlsSettings());
        LedgerStore ledgers = cluster.startAll().connect().ledgers();
        long ledgerId = createLedger(ledgers, 100).getLedgerId();
        assertRecoversEntries(ledgers, ledgerId, 100);
        assertThat(ledgers.read(
                                ledgerId,
                                0,
                                100,
                                10 * TestLedgers.createEntry(0).size())
                        .join())
                .hasSize(10);

        readWithPlainClient(ledgerId, _ -> {});
        assertBookiesRefuse(ledgerId, client -> client.setTLSProviderFactoryClass(null));
        assertBookiesRefuse(ledgerId, this::useAnotherSecret);
        int port = cluster.getCoordinators().getFirst().getPort();
        completeTlsHandshake(port + StorageSettings.CLIENT_PORT_OFFSET);
        completeTlsHandshake(port + StorageSettings.ELECTION_PORT_OFFSET);
    }

    private void assertBookiesRefuse(long ledgerId, Consumer<ClientConfiguration> change) {
        assertThatThrownBy(() -> readWithPlainClient(ledgerId, change)).isInstanceOf(BKException.class);
    }

    /** An ID in the form of an address resolves to that address, like the cached ID of a node that was replaced there. */
    private void assertBookieRefusesAnotherId(long ledgerId) throws Exception {
        BookieId otherId = BookieId.parse(
                TestCluster.HOST + ":" + cluster.getStorageNodes().getFirst().getPort());
        try (BookKeeper client = new BookKeeper(createClientConfiguration().setBookieAddressResolverEnabled(false))) {
            var resultCode = new CompletableFuture<Integer>();
            client.getClientCtx()
                    .getBookieClient()
                    .readEntry(
                            otherId,
                            ledgerId,
                            99,
                            (code, _, _, _, _) -> resultCode.complete(code),
                            null,
                            BookieProtocol.FLAG_NONE);
            assertThat(resultCode.join()).isEqualTo(BKException.Code.BookieHandleNotAvailableException);
        }
    }

    private ClientConfiguration createClientConfiguration() throws Exception {
        ClientConfiguration configuration =
                BookKeeperConfigurations.createClientConfiguration(StorageSettings.fromConfig(cluster.getConfig()));
        configuration.setProperty(
                BookieAuthentication.INSTANCE_ID_PROPERTY,
                cluster.getStorageNodes().getFirst().readDiskRecord().cluster());
        return configuration;
    }

    private void readWithPlainClient(long ledgerId, Consumer<ClientConfiguration> change) throws Exception {
        ClientConfiguration configuration = createClientConfiguration();
        change.accept(configuration);
        try (BookKeeper client = new BookKeeper(configuration);
                var ledger = client.openLedgerNoRecovery(ledgerId, DigestType.CRC32C, new byte[0])) {
            ledger.readUnconfirmed(0, 0).close();
        }
    }

    private void useAnotherSecret(ClientConfiguration client) {
        client.setProperty(
                BookieAuthentication.SECRET_FILE_PROPERTY, createAnotherSecret().toString());
    }

    private Path createAnotherSecret() {
        Path file = directory.resolve("another-secret");
        SecretFiles.createSecretIfAbsent(file);
        return file;
    }

    private void completeTlsHandshake(int port) throws Exception {
        var tls =
                StorageSettings.fromConfig(cluster.getConfig()).security().tls().orElseThrow();
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(
                tls.createKeyManagerFactory().getKeyManagers(),
                tls.createTrustManagerFactory().getTrustManagers(),
                null);
        try (SSLSocket socket = (SSLSocket) context.getSocketFactory().createSocket(TestCluster.HOST, port)) {
            socket.startHandshake();
        }
    }

    private String[] createTlsSettings() throws IOException {
        var certificate = TestCertificate.createCertificate(directory, "cluster");
        certificate.addTrustedEntry(certificate.keyStore());
        return new String[] {
            "security.tls.enabled = true",
            "security.tls.key_store = \"" + certificate.keyStore() + "\"",
            "security.tls.password_file = \"" + certificate.passwordFile() + "\""
        };
    }
}
