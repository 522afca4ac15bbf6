package dev.tuvalu.storage.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StorageSettingsTest {
    private static final String BASE = "cluster.coordinators = [\"a:7000\", \"[::1]:7010\"], node.data_directory = d";

    @Test
    void derivesZooKeepersAddressesFromTheCoordinatorsUnlessAnEnsembleExists() {
        assertThat(StorageSettings.fromConfig(parseConfig("")).getConnectString())
                .isEqualTo("a:7001,[::1]:7011");
        StorageSettings existing = StorageSettings.fromConfig(parseConfig("storage.zookeeper_servers = [\"z:2181\"]"));
        assertThat(existing.getConnectString()).isEqualTo("z:2181");
        assertThat(existing.usesBundledZooKeeper()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cluster.coordinators = []",
                "cluster.coordinators = [host]",
                "storage.metadata_root = tuvalu",
                "storage.write_cache = 64MiB",
                "storage.election_timeout = 10ms",
                "node.data_directory = \"\""
            })
    void namesTheKeyOfAnInvalidValue(String setting) {
        Config config = parseConfig(setting);
        assertThatThrownBy(() -> {
                    StorageSettings.fromConfig(config);
                    ServerSettings.fromConfig(config);
                })
                .hasMessageContaining(setting.substring(0, setting.indexOf(' ')));
    }

    private static Config parseConfig(String setting) {
        return ConfigFactory.load(ConfigFactory.parseString(BASE + "\n" + setting));
    }
}
