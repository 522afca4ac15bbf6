package dev.tuvalu.cli.local;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigRenderOptions;
import com.typesafe.config.ConfigResolveOptions;
import com.typesafe.config.ConfigValueFactory;
import dev.tuvalu.core.security.SecretFiles;
import dev.tuvalu.node.Configuration;
import dev.tuvalu.node.StoredSchema;
import dev.tuvalu.node.disk.DiskLimits;
import dev.tuvalu.node.disk.LocalDisk;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * The configuration that all nodes of a local cluster share: the keys that the user has set, and those that are fixed
 * at creation, so that a release with other defaults still opens the cluster.
 */
final class StoredConfig {
    private static final ImmutableList<String> PER_NODE_KEYS = ImmutableList.of(
            "node.role",
            "node.name",
            "node.host",
            "node.port",
            "node.public_url",
            "node.machine",
            "node.zone",
            "node.data_directory",
            "node.create_cluster",
            "cluster.coordinators");
    private static final ImmutableList<String> PATH_KEYS = ImmutableList.of(
            "security.secret_file",
            "security.api_token_file",
            "security.tls.key_store",
            "security.tls.trust_store",
            "security.tls.password_file");

    private StoredConfig() {}

    /** Returns the configuration that the nodes run with, apart from their own addresses. */
    static Config loadConfig(ClusterDirectory directory) {
        return completeConfig(directory, parseStoredKeys(directory));
    }

    /**
     * Adds the configuration of {@code options} to the stored one, or refuses it by the names of its keys.
     *
     * @param existing whether the cluster has been created
     * @param running whether any node is running, which would keep the old values
     */
    static void updateConfig(
            ClusterDirectory directory, LocalClusterOptions options, boolean existing, boolean running) {
        Config supplied = Configuration.parseConfig(options.configFile(), options.overrides());
        Config stored = existing
                ? parseStoredKeys(directory)
                : MachineDefaults.selectDefaults(Runtime.getRuntime().availableProcessors());
        Config merged = supplied.withFallback(stored);
        merged = makePathsAbsolute(
                merged.resolveWith(completeConfig(directory, merged), ConfigResolveOptions.defaults()));
        for (String key : PER_NODE_KEYS) {
            checkArgument(!merged.hasPath(key), "%s cannot be set: \"tuvalu up\" chooses it for each node", key);
        }
        Config updated = completeConfig(directory, merged);
        if (existing) {
            checkChanges(completeConfig(directory, stored), updated, running);
            checkDiskLimit(directory, updated);
        }
        for (String key : StoredSchema.listFixedValues(updated).keySet()) {
            if (updated.hasPath(key)) {
                merged = merged.withValue(key, updated.getValue(key));
            }
        }
        SecretFiles.writePrivateFile(
                directory.getConfigFile(),
                merged.root()
                        .render(ConfigRenderOptions.concise().setFormatted(true).setJson(false)));
    }

    private static void checkChanges(Config current, Config updated, boolean running) {
        Maps.difference(StoredSchema.listFixedValues(current), StoredSchema.listFixedValues(updated))
                .entriesDiffering()
                .forEach((key, values) -> {
                    throw new IllegalArgumentException("%s cannot be changed to %s: the cluster was created with %s"
                            .formatted(key, values.rightValue(), values.leftValue()));
                });
        Map<String, String> currentValues = renderValues(current);
        Map<String, String> updatedValues = renderValues(updated);
        List<String> changedKeys = Sets.union(currentValues.keySet(), updatedValues.keySet()).stream()
                .filter(key -> !currentValues.getOrDefault(key, "").equals(updatedValues.get(key)))
                .sorted()
                .toList();
        checkArgument(
                !running || changedKeys.isEmpty(),
                "%s cannot be changed while nodes are running; run \"tuvalu down\" first",
                String.join(", ", changedKeys));
    }

    private static void checkDiskLimit(ClusterDirectory directory, Config config) {
        if (!config.getString(LocalDisk.MAX_DISK_KEY).equals(LocalDisk.AUTOMATIC)) {
            File[] dataDirectories = directory.getDataDirectory().toFile().listFiles();
            for (File dataDirectory : dataDirectories == null ? new File[0] : dataDirectories) {
                DiskLimits.checkLimit(dataDirectory.toPath(), config.getBytes(LocalDisk.MAX_DISK_KEY));
            }
        }
    }

    private static Map<String, String> renderValues(Config config) {
        return config.entrySet().stream()
                .collect(ImmutableMap.toImmutableMap(
                        Map.Entry::getKey,
                        entry -> String.valueOf(entry.getValue().unwrapped())));
    }

    /** Nodes run in the cluster's directory, where a path relative to the user's would name another file. */
    private static Config makePathsAbsolute(Config config) {
        Config result = config;
        for (String key : PATH_KEYS) {
            if (config.hasPath(key) && !config.getString(key).isEmpty()) {
                String path = Path.of(config.getString(key)).toAbsolutePath().toString();
                result = result.withValue(key, ConfigValueFactory.fromAnyRef(path));
            }
        }
        return result;
    }

    private static Config parseStoredKeys(ClusterDirectory directory) {
        return Configuration.parseConfig(directory.getConfigFile(), List.of());
    }

    private static Config completeConfig(ClusterDirectory directory, Config keys) {
        return Configuration.completeConfig(keys.withFallback(new CredentialFiles(directory.root()).toConfig()));
    }
}
