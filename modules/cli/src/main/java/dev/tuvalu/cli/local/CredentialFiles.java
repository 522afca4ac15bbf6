package dev.tuvalu.cli.local;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.security.SecretFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/** The private files with a cluster's secret and API token. */
public record CredentialFiles(Path directory) {
    /** Generates the files that do not exist, and keeps the others. */
    public void createFiles() throws IOException {
        ClusterDirectory.createPrivateDirectory(directory);
        SecretFiles.createSecretIfAbsent(getSecretFile());
        SecretFiles.createSecretIfAbsent(getApiTokenFile());
    }

    /** Returns the configuration keys that name these files. */
    public Config toConfig() {
        return ConfigFactory.parseMap(Map.of(
                "security.secret_file", getSecretFile().toString(),
                "security.api_token_file", getApiTokenFile().toString()));
    }

    Path getSecretFile() {
        return directory.resolve("cluster-secret");
    }

    private Path getApiTokenFile() {
        return directory.resolve("api-token");
    }
}
