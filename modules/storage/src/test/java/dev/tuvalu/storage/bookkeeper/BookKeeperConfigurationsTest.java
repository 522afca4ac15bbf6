package dev.tuvalu.storage.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.security.SecretFiles;
import dev.tuvalu.storage.common.ServerSettings;
import dev.tuvalu.storage.common.StorageSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BookKeeperConfigurationsTest {
    @TempDir
    private Path directory;

    @Test
    void recoveryOnExternalBookiesReadsNoEntryBeforeItHasFoundThePreviousOne() throws IOException {
        assertThat(createClientConfiguration().getRecoveryReadBatchSize()).isOne();
    }

    @Test
    void connectionWithUnacknowledgedDataClosesWhenItsAppendsTimeOut() throws IOException {
        ClientConfiguration client = createClientConfiguration();

        assertThat(client.getInt("clientTcpUserTimeoutMillis", 0)).isEqualTo(1_000 * client.getAddEntryTimeout());
    }

    @Test
    void bookieNeverCollectsALedgerWhoseEnsemblesLackIt() throws IOException {
        Config config = createConfig();

        assertThat(BookKeeperConfigurations.createBookieConfiguration(
                                StorageSettings.fromConfig(config), ServerSettings.fromConfig(config))
                        .getGcOverreplicatedLedgerWaitTimeMillis())
                .isZero();
    }

    private ClientConfiguration createClientConfiguration() throws IOException {
        return BookKeeperConfigurations.createClientConfiguration(StorageSettings.fromConfig(createConfig()));
    }

    private Config createConfig() throws IOException {
        Path secretFile = directory.resolve("secret");
        SecretFiles.writePrivateFile(secretFile, "secret-of-this-test-cluster");
        return ConfigFactory.load(ConfigFactory.parseMap(Map.of(
                "storage.zookeeper_servers",
                List.of("127.0.0.1:2181"),
                "security.secret_file",
                secretFile.toString(),
                "node.role",
                "storage",
                "node.port",
                3181,
                "node.data_directory",
                directory.toString())));
    }
}
