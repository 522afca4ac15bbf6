package dev.tuvalu.storage.common;

import com.google.common.net.HostAndPort;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigException;
import dev.tuvalu.core.cluster.MonitoringAddress;
import dev.tuvalu.core.cluster.Zones;
import java.nio.file.Path;
import java.time.Duration;

/** What a coordinator or a storage node needs besides {@link StorageSettings}; reference.conf describes each value. */
public record ServerSettings(
        String name,
        HostAndPort address,
        boolean listensOnAllAddresses,
        String monitoringUrl,
        String machine,
        String zone,
        Path dataDirectory,
        boolean createCluster,
        long minFreeBytes,
        long writeCacheBytes,
        Duration repairDelay,
        Duration electionTimeout) {
    /** The size limit of a message to or from a bookie. */
    public static final int MAX_FRAME_BYTES = 64 << 20;

    private static final long MIN_WRITE_CACHE_BYTES = 2L * MAX_FRAME_BYTES;

    public static ServerSettings fromConfig(Config config) {
        String host = config.getString("node.host");
        String machine = config.getString("node.machine");
        String dataDirectory = config.getString("node.data_directory");
        if (dataDirectory.isEmpty()) {
            throw new ConfigException.BadValue("node.data_directory", "coordinators and storage nodes require it");
        }
        return new ServerSettings(
                config.getString("node.name"),
                HostAndPort.fromParts(host, config.getInt("node.port")),
                config.getBoolean("node.listen_on_all_addresses"),
                MonitoringAddress.fromConfig(config).url(),
                machine.isEmpty() ? host : machine,
                Zones.readZone(config),
                Path.of(dataDirectory).toAbsolutePath(),
                config.getBoolean("node.create_cluster"),
                getBytes(config, "storage.min_free_space", 1 << 20),
                getBytes(config, "storage.write_cache", MIN_WRITE_CACHE_BYTES),
                getDuration(config, "storage.repair_delay", Duration.ofSeconds(1)),
                getDuration(config, "storage.election_timeout", Duration.ofMillis(200)));
    }

    private static long getBytes(Config config, String key, long minBytes) {
        long bytes = config.getBytes(key);
        if (bytes < minBytes) {
            throw new ConfigException.BadValue(key, "%d bytes is below the minimum of %d".formatted(bytes, minBytes));
        }
        return bytes;
    }

    private static Duration getDuration(Config config, String key, Duration minimum) {
        Duration duration = config.getDuration(key);
        if (duration.compareTo(minimum) < 0) {
            throw new ConfigException.BadValue(
                    key, "%d ms is below the minimum of %d ms".formatted(duration.toMillis(), minimum.toMillis()));
        }
        return duration;
    }
}
