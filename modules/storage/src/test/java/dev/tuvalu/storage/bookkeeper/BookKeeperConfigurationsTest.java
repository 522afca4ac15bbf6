package dev.tuvalu.storage.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.security.SecretFiles;
import dev.tuvalu.storage.common.StorageSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BookKeeperConfigurationsTest {
    @Test
    void recoveryOnExternalBookiesReadsNoEntryBeforeItHasFoundThePreviousOne(@TempDir Path directory)
            throws IOException {
        Path secretFile = directory.resolve("secret");
        SecretFiles.writePrivateFile(secretFile, "secret-of-this-test-cluster");
        var settings = StorageSettings.fromConfig(ConfigFactory.load(ConfigFactory.parseMap(Map.of(
                "storage.zookeeper_servers",
                List.of("127.0.0.1:2181"),
                "security.secret_file",
                secretFile.toString()))));

        assertThat(BookKeeperConfigurations.createClientConfiguration(settings).getRecoveryReadBatchSize())
                .isOne();
    }
}
