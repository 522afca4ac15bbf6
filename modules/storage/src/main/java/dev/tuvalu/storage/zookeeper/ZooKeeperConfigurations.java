package dev.tuvalu.storage.zookeeper;

import com.google.common.net.HostAndPort;
import dev.tuvalu.storage.common.PendingHandshakes;
import dev.tuvalu.storage.common.ServerSettings;
import dev.tuvalu.storage.common.StorageSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.auth.SASLAuthenticationProvider;
import org.apache.zookeeper.server.command.FourLetterCommands;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;

/** Builds the configuration of a coordinator's ZooKeeper server. */
final class ZooKeeperConfigurations {
    private static final int TICK_MILLIS = 100;
    private static final int SYNCHRONIZATION_TIMEOUT_MILLIS = 5_000;

    private ZooKeeperConfigurations() {}

    /** Also sets the system properties that ZooKeeper's classes read when they load. */
    static QuorumPeerConfig createServerConfiguration(
            StorageSettings storage, ServerSettings server, int serverId, Path directory) throws IOException {
        configureProcess();
        Files.writeString(directory.resolve("myid"), Integer.toString(serverId));
        long electionTimeoutMillis = server.electionTimeout().toMillis();
        Properties properties = new Properties();
        Map.of(
                        "dataDir",
                        directory,
                        "tickTime",
                        TICK_MILLIS,
                        "syncLimit",
                        electionTimeoutMillis / TICK_MILLIS,
                        "initLimit",
                        (SYNCHRONIZATION_TIMEOUT_MILLIS + electionTimeoutMillis) / TICK_MILLIS,
                        "maxSessionTimeout",
                        60_000,
                        "maxClientCnxns",
                        0,
                        "standaloneEnabled",
                        false,
                        "quorum.auth.enableSasl",
                        true,
                        "quorum.auth.learnerRequireSasl",
                        true,
                        "quorum.auth.serverRequireSasl",
                        true)
                .forEach((key, value) -> properties.setProperty(key, value.toString()));
        for (int id = 0; id < storage.coordinators().size(); id++) {
            HostAndPort peer = storage.coordinators().get(id);
            properties.setProperty(
                    "server." + id,
                    StorageSettings.formatAddress(peer, StorageSettings.QUORUM_PORT_OFFSET) + ":"
                            + (peer.getPort() + StorageSettings.ELECTION_PORT_OFFSET));
        }
        boolean usesTls = storage.security().tls().isPresent();
        String portKey = usesTls ? "secureClientPort" : "clientPort";
        properties.setProperty(
                portKey, Integer.toString(server.address().getPort() + StorageSettings.CLIENT_PORT_OFFSET));
        properties.setProperty(
                portKey + "Address",
                server.listensOnAllAddresses() ? "0.0.0.0" : server.address().getHost());
        properties.setProperty("quorumListenOnAllIPs", Boolean.toString(server.listensOnAllAddresses()));
        if (usesTls) {
            properties.setProperty("sslQuorum", "true");
            properties.setProperty("serverCnxnFactory", NettyServerCnxnFactory.class.getName());
            properties.setProperty(
                    "netty.server.outstandingHandshake.limit", Integer.toString(PendingHandshakes.MAX_CONNECTIONS));
        } else {
            properties.setProperty("serverCnxnFactory", BoundedConnectionFactory.class.getName());
        }
        QuorumPeerConfig configuration = new QuorumPeerConfig();
        try {
            configuration.parseProperties(properties);
        } catch (QuorumPeerConfig.ConfigException e) {
            throw new IOException("ZooKeeper refuses cluster.coordinators=" + storage.coordinators(), e);
        }
        return configuration;
    }

    private static void configureProcess() {
        // A peer that has yet to notice the leader's loss ignores a vote, and the election waits for its repetition.
        System.setProperty("zookeeper.fastleader.minNotificationInterval", "25");
        Map.of(
                        "authProvider.sasl",
                        SASLAuthenticationProvider.class.getName(),
                        "sessionRequireClientSASLAuth",
                        "true",
                        "admin.enableServer",
                        "false",
                        "jmx.log4j.disable",
                        "true",
                        "preAllocSize",
                        "1024",
                        // The default backs off to one minute, which a returning peer would have to wait for.
                        "fastleader.maxNotificationInterval",
                        "400",
                        // A server that has received a snapshot has a gap in its log, so no peer may catch up from that
                        // log.
                        "snapshotSizeFactor",
                        "-1",
                        "nio.numSelectorThreads",
                        "1",
                        // A request takes less time than the wake-up of a worker.
                        "nio.numWorkerThreads",
                        "0",
                        "commitProcessor.numWorkerThreads",
                        "0")
                .forEach((key, value) -> System.setProperty("zookeeper." + key, value));
        disableFourLetterCommands();
    }

    /** No setting disables {@code srvr}, which responds without authentication. */
    private static void disableFourLetterCommands() {
        if (FourLetterCommands.isEnabled("srvr")) {
            try {
                ((Set<?>) FieldUtils.readDeclaredStaticField(FourLetterCommands.class, "whiteListedCommands", true))
                        .clear();
            } catch (IllegalAccessException e) {
                throw new LinkageError("ZooKeeper has no accessible field whiteListedCommands", e);
            }
        }
    }
}
