package dev.tuvalu.core.security;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The locations of a cluster's credentials. It holds no secret, so it is safe to log.
 *
 * @param secretFile the cluster secret, which authenticates every connection between nodes
 * @param apiTokenFile the bearer tokens of the public interface, one per line
 * @param tls present when every connection uses TLS
 */
public record SecuritySettings(Optional<Path> secretFile, Optional<Path> apiTokenFile, Optional<TlsSettings> tls) {
    private static final String SECRET_FILE_KEY = "security.secret_file";
    private static final String API_TOKEN_FILE_KEY = "security.api_token_file";

    public static SecuritySettings fromConfig(Config config) {
        return new SecuritySettings(
                getOptionalPath(config, SECRET_FILE_KEY),
                getOptionalPath(config, API_TOKEN_FILE_KEY),
                config.getBoolean("security.tls.enabled")
                        ? Optional.of(TlsSettings.fromConfig(config))
                        : Optional.empty());
    }

    /** Reads the cluster secret; fails when its file is not configured or not private. */
    public String readClusterSecret() {
        return SecretFiles.readSecret(requirePath(secretFile, SECRET_FILE_KEY));
    }

    /** Fails when the file is not configured. */
    public Path requireApiTokenFile() {
        return requirePath(apiTokenFile, API_TOKEN_FILE_KEY);
    }

    /** Reads the API token that commands use, which is the first. */
    public String readApiToken() {
        return ApiTokenFile.readFirstToken(requireApiTokenFile());
    }

    static Optional<Path> getOptionalPath(Config config, String key) {
        String value = config.getString(key);
        return value.isEmpty() ? Optional.empty() : Optional.of(Path.of(value).toAbsolutePath());
    }

    static Path requirePath(Optional<Path> path, String key) {
        return path.orElseThrow(
                () -> new ConfigException.BadValue(key, "expected the path of a file, but it is empty"));
    }
}
