package dev.tuvalu.core.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.typesafe.config.ConfigFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretFilesTest {
    @TempDir
    Path directory;

    @Test
    void generatesAPrivateSecretOnlyOnce() throws IOException {
        Path file = directory.resolve("secrets/cluster");
        String secret = SecretFiles.createSecretIfAbsent(file);
        assertThat(SecretFiles.createSecretIfAbsent(file)).isEqualTo(secret);
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void refusesAWorldReadableSecretWithoutShowingIt() throws IOException {
        Path file = directory.resolve("secret");
        String secret = SecretFiles.createSecretIfAbsent(file);
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
        assertThatThrownBy(() -> SecretFiles.readSecret(file))
                .hasMessageContaining("chmod 600")
                .hasMessageNotContaining(secret);
    }

    @Test
    void refusesAShortSecret() {
        Path file = directory.resolve("secret");
        SecretFiles.writePrivateFile(file, "short\n");
        assertThatThrownBy(() -> SecretFiles.readSecret(file)).hasMessageContaining("5 characters");
    }

    @Test
    void namesTheKeyOfAMissingSecretFile() {
        SecuritySettings settings = SecuritySettings.fromConfig(ConfigFactory.defaultReference());
        assertThatThrownBy(settings::readClusterSecret).hasMessageContaining("security.secret_file");
    }
}
