package dev.tuvalu.cli.local;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a client needs to reach a cluster.
 *
 * @param caCertificateFile PEM certificates to trust for https URLs; null selects the JDK's
 */
public record ClusterEndpoint(
        List<String> seedUrls, String apiToken, @Nullable Path caCertificateFile) {
    @Override
    public String toString() {
        return "ClusterEndpoint" + seedUrls;
    }
}
