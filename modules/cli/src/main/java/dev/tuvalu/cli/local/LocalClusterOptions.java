package dev.tuvalu.cli.local;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The requested form of a local cluster. A null value selects the default for a new cluster, and the stored value for
 * an existing one.
 *
 * @param overrides configuration in {@code KEY=VALUE} form, which takes precedence over {@code configFile}
 */
public record LocalClusterOptions(
        @Nullable Integer basePort,
        @Nullable Integer trainerCount,
        @Nullable Integer replicaCount,
        @Nullable Integer zoneCount,
        @Nullable Path configFile,
        List<String> overrides) {

    /** Creates options that leave the number of zones as it is. */
    public LocalClusterOptions(
            @Nullable Integer basePort,
            @Nullable Integer trainerCount,
            @Nullable Integer replicaCount,
            @Nullable Path configFile,
            List<String> overrides) {
        this(basePort, trainerCount, replicaCount, null, configFile, overrides);
    }
}
