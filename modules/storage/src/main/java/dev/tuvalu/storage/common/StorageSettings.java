package dev.tuvalu.storage.common;

import com.google.common.net.HostAndPort;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigException;
import dev.tuvalu.core.security.SecuritySettings;
import java.util.List;

/**
 * What every node needs to reach the stores.
 *
 * @param coordinators each coordinator's first port; empty when an existing ZooKeeper ensemble is used
 * @param zooKeeperServers ZooKeeper's client addresses
 */
public record StorageSettings(
        List<HostAndPort> coordinators,
        List<String> zooKeeperServers,
        String ledgerRoot,
        String metadataRoot,
        SecuritySettings security) {
    public static final int CLIENT_PORT_OFFSET = 1;
    public static final int QUORUM_PORT_OFFSET = 2;
    public static final int ELECTION_PORT_OFFSET = 3;

    public static StorageSettings fromConfig(Config config) {
        List<HostAndPort> existingServers = getAddresses(config, "storage.zookeeper_servers");
        List<HostAndPort> coordinators =
                existingServers.isEmpty() ? getAddresses(config, "cluster.coordinators") : List.of();
        if (existingServers.isEmpty() && coordinators.isEmpty()) {
            throw new ConfigException.BadValue("cluster.coordinators", "expected at least one host:port");
        }
        return new StorageSettings(
                coordinators,
                existingServers.isEmpty()
                        ? formatAddresses(coordinators, CLIENT_PORT_OFFSET)
                        : formatAddresses(existingServers, 0),
                getZnodePath(config, "storage.ledger_root"),
                getZnodePath(config, "storage.metadata_root"),
                SecuritySettings.fromConfig(config));
    }

    public boolean usesBundledZooKeeper() {
        return !coordinators.isEmpty();
    }

    public String getConnectString() {
        return String.join(",", zooKeeperServers);
    }

    public static String formatAddress(HostAndPort address, int portOffset) {
        return HostAndPort.fromParts(address.getHost(), address.getPort() + portOffset)
                .toString();
    }

    private static List<String> formatAddresses(List<HostAndPort> addresses, int portOffset) {
        return addresses.stream()
                .map(address -> formatAddress(address, portOffset))
                .toList();
    }

    private static List<HostAndPort> getAddresses(Config config, String key) {
        return config.getStringList(key).stream()
                .map(value -> {
                    if (!value.matches(".+:\\d{1,5}")) {
                        throw new ConfigException.BadValue(key, "expected host:port, but found \"" + value + "\"");
                    }
                    return HostAndPort.fromString(value);
                })
                .toList();
    }

    private static String getZnodePath(Config config, String key) {
        String path = config.getString(key);
        if (!path.matches("(/[\\w.-]+)+")) {
            throw new ConfigException.BadValue(key, "expected a path such as /tuvalu, but found \"" + path + "\"");
        }
        return path;
    }
}
