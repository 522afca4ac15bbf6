package dev.tuvalu.cli.local;

import static com.google.common.base.Preconditions.checkArgument;

import com.typesafe.config.Config;
import dev.tuvalu.core.security.SecuritySettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Separates a copy of a cluster's directory from its original. The copy's metadata has the original's identity and
 * addresses, so only another cluster secret keeps its nodes from reading and writing the original's.
 */
final class DirectoryCopies {
    private DirectoryCopies() {}

    /** Must precede the start of a node. Does nothing in the directory in which the last node was started. */
    static void isolateCopy(ClusterDirectory directory) throws IOException {
        if (!Files.exists(directory.getClusterFile())) {
            return;
        }
        ClusterFile file = ClusterFile.readFile(directory);
        var original = new ClusterDirectory(Path.of(file.directory()));
        if (original.equals(directory)) {
            return;
        }
        checkArgument(
                file.nodes().stream().noneMatch(LocalNode::isRunning),
                "The running nodes of %s were started when its path was %s, which they still use; run \"tuvalu down\" first",
                directory.root(),
                original.root());
        Config config = StoredConfig.loadConfig(directory);
        // On external servers, a copy is the same cluster, whose metadata only the same secret opens.
        if (!config.getStringList("storage.zookeeper_servers").isEmpty()) {
            return;
        }
        var credentials = new CredentialFiles(directory.root());
        var security = SecuritySettings.fromConfig(config);
        if (security.secretFile().equals(Optional.of(credentials.getSecretFile()))) {
            Files.deleteIfExists(credentials.getSecretFile());
            credentials.createFiles();
        } else if (Files.exists(original.getClusterFile())) {
            checkArgument(
                    !security.readClusterSecret()
                            .equals(SecuritySettings.fromConfig(StoredConfig.loadConfig(original))
                                    .readClusterSecret()),
                    "%s is a copy of %s with the same cluster secret, so it would write to that cluster's nodes; pass --set security.secret_file=FILE with another secret",
                    directory.root(),
                    original.root());
        }
    }
}
