package dev.tuvalu.storage.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tuvalu.core.security.TlsSettings;
import dev.tuvalu.storage.common.ClusterKey;
import dev.tuvalu.storage.common.StorageSettings;
import io.netty.handler.ssl.OpenSsl;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import javax.security.auth.login.AppConfigurationEntry;
import javax.security.auth.login.AppConfigurationEntry.LoginModuleControlFlag;
import javax.security.auth.login.Configuration;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.auth.DigestLoginModule;
import org.jspecify.annotations.Nullable;

/**
 * Configures SASL and TLS for every ZooKeeper client and server of this process. The settings are global because
 * BookKeeper opens ZooKeeper connections that accept no others. The password stays in memory; system properties hold
 * only paths.
 */
public final class ZooKeeperSecurity {
    private static final String USER = "tuvalu";

    private ZooKeeperSecurity() {}

    /** With an existing ensemble, authentication is left to the JVM's own JAAS file. */
    public static void configureProcess(StorageSettings settings) {
        // FIPS mode disables the DIGEST mechanism.
        System.setProperty("zookeeper.fips-mode", "false");
        if (settings.usesBundledZooKeeper()) {
            configureSasl(new ClusterKey(settings.security().readClusterSecret()));
        }
        settings.security().tls().ifPresent(ZooKeeperSecurity::configureTls);
    }

    /**
     * Returns the step that prepares a new session for the creator-only ACL of the cluster's metadata. An existing
     * ensemble may lack SASL, or give each node another principal, so sessions share a digest identity there.
     */
    static Consumer<ZooKeeper> createAuthenticator(StorageSettings settings) {
        if (settings.usesBundledZooKeeper()) {
            return _ -> {};
        }
        var key = new ClusterKey(settings.security().readClusterSecret());
        byte[] credentials = (USER + ":" + key.sign("zookeeper-acl", new byte[0])).getBytes(UTF_8);
        return session -> session.addAuthInfo("digest", credentials);
    }

    /** Returns whether any client may change the children of {@code path}. */
    public static boolean isOpenToAnyone(ZooKeeper zooKeeper, String path)
            throws InterruptedException, KeeperException {
        return zooKeeper.getACL(path, new Stat()).containsAll(ZooDefs.Ids.OPEN_ACL_UNSAFE);
    }

    private static void configureSasl(ClusterKey key) {
        String password = key.sign("zookeeper", new byte[0]).toString();
        Configuration.setConfiguration(new Configuration() {
            @Override
            public AppConfigurationEntry @Nullable [] getAppConfigurationEntry(String section) {
                return switch (section) {
                    case "Client", "QuorumLearner" -> createLogin(Map.of("username", USER, "password", password));
                    case "Server", "QuorumServer" -> createLogin(Map.of("user_" + USER, password));
                    default -> null;
                };
            }
        });
        // Without a fixed principal, each connection begins with a reverse DNS lookup.
        System.setProperty("zookeeper.server.principal", "zookeeper/" + USER);
    }

    private static AppConfigurationEntry[] createLogin(Map<String, String> options) {
        return new AppConfigurationEntry[] {
            new AppConfigurationEntry(DigestLoginModule.class.getName(), LoginModuleControlFlag.REQUIRED, options)
        };
    }

    private static void configureTls(TlsSettings tls) {
        // ZooKeeper would report an unreadable store only as a failed connection.
        tls.createKeyManagerFactory();
        tls.requireTrustedCertificate();
        System.setProperty("zookeeper.client.secure", "true");
        System.setProperty("zookeeper.clientCnxnSocket", ClientCnxnSocketNetty.class.getName());
        // Without a named provider, a server decrypts both stores again for every connection. See journal/two-cores.md.
        System.setProperty("zookeeper.ssl.authProvider", "x509");
        // The JDK's handshakes are slow without the optimizing compiler, which coordinators do not run.
        System.setProperty("zookeeper.ssl.sslProvider", OpenSsl.isAvailable() ? "OPENSSL" : "JDK");
        for (String prefix : List.of("zookeeper.ssl.", "zookeeper.ssl.quorum.")) {
            Map.of("keyStore", tls.keyStore(), "trustStore", tls.trustStore()).forEach((store, file) -> {
                System.setProperty(prefix + store + ".location", file.toString());
                System.setProperty(prefix + store + ".type", TlsSettings.STORE_TYPE);
                System.setProperty(
                        prefix + store + ".passwordPath", tls.passwordFile().toString());
            });
            // ZooKeeper's own check relies on reverse DNS. Netty still verifies the server's name for clients.
            System.setProperty(prefix + "hostnameVerification", "false");
        }
    }
}
