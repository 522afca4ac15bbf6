package dev.tuvalu.storage.zookeeper;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.typesafe.config.ConfigException;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.storage.common.StorageSettings;
import dev.tuvalu.testkit.TestCertificate;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ZooKeeperSecurityTest {
    @Test
    void refusesATrustStoreWithoutATrustedCertificate(@TempDir Path directory) throws IOException {
        var certificate = TestCertificate.createCertificate(directory, "node");
        var settings = StorageSettings.fromConfig(
                ConfigFactory.parseString("""
                        cluster.coordinators = ["127.0.0.1:7000"], storage.zookeeper_servers = ["127.0.0.1:2181"]
                        security.tls { enabled = true, key_store = "%s", password_file = "%s" }
                        """.formatted(certificate.keyStore(), certificate.passwordFile()))
                        .withFallback(ConfigFactory.defaultReference()));

        assertThatThrownBy(() -> ZooKeeperSecurity.configureProcess(settings))
                .isInstanceOf(ConfigException.BadValue.class)
                .hasMessageContainingAll("security.tls.trust_store", "keytool -importcert");
    }
}
