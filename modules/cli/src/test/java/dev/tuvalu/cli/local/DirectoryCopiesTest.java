package dev.tuvalu.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import dev.tuvalu.core.security.SecretFiles;
import dev.tuvalu.core.security.SecuritySettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryCopiesTest {
    @TempDir
    Path root;

    private ClusterDirectory original;
    private ClusterDirectory copy;

    @BeforeEach
    void createDirectories() throws IOException {
        original = new ClusterDirectory(Files.createDirectory(root.resolve("original")));
        copy = new ClusterDirectory(Files.createDirectory(root.resolve("copy")));
    }

    @Test
    void onlyTheCopyGetsANewSecret() throws IOException {
        createAndCopyCluster();
        String secret = readSecurity(original).readClusterSecret();
        // A command that stores a rotated API token must leave the copy recognizable.
        ClusterFile.readFile(copy).withApiToken("rotated").writeFile(copy);

        DirectoryCopies.isolateCopy(original);
        DirectoryCopies.isolateCopy(copy);

        assertThat(readSecurity(original).readClusterSecret()).isEqualTo(secret);
        assertThat(readSecurity(copy).readClusterSecret()).isNotEqualTo(secret);
        assertThat(readSecurity(copy).readApiToken())
                .isEqualTo(readSecurity(original).readApiToken());
    }

    @Test
    void copyOnExternalServersKeepsTheSecret() throws IOException {
        createAndCopyCluster("storage.zookeeper_servers=[\"127.0.0.1:2181\"]");

        DirectoryCopies.isolateCopy(copy);

        assertThat(readSecurity(copy).readClusterSecret())
                .isEqualTo(readSecurity(original).readClusterSecret());
    }

    @Test
    void upRefusesACopyWithTheSecretFileOfAnOriginalThatExists() throws IOException {
        Path secretFile = root.resolve("own-secret");
        SecretFiles.createSecretIfAbsent(secretFile);
        createAndCopyCluster("security.secret_file=\"%s\"".formatted(secretFile));

        assertThatThrownBy(() -> new ClusterStarter(copy).startMissingNodes(createOptions()))
                .hasMessageContainingAll("is a copy of " + original.root(), "security.secret_file");

        Files.delete(original.getClusterFile());
        DirectoryCopies.isolateCopy(copy);
        assertThat(readSecurity(copy).secretFile()).contains(secretFile);
    }

    @Test
    void renamedDirectoryKeepsItsSecretAndItsRunningNodes() throws IOException {
        createAndCopyCluster();
        String secret = readSecurity(original).readClusterSecret();
        Process process = new ProcessBuilder("sleep", "600")
                .directory(original.root().toFile())
                .start();
        try {
            var node = new LocalNode(
                    "replica-0",
                    NodeRole.REPLICA,
                    process.pid(),
                    Processes.readProcessStart(process.pid()),
                    7480,
                    null,
                    null,
                    null,
                    null);
            ClusterFile.readFile(original).withNode(node).writeFile(original);
            var renamed = new ClusterDirectory(Files.move(original.root(), root.resolve("renamed")));

            assertThatThrownBy(() -> DirectoryCopies.isolateCopy(renamed))
                    .hasMessageContainingAll("its path was " + original.root(), "tuvalu down");

            assertThat(readSecurity(renamed).readClusterSecret()).isEqualTo(secret);
            assertThat(LocalCluster.openCluster(renamed.root()).stopCluster().nodeCount())
                    .isOne();
            assertThat(node.isRunning()).isFalse();
            DirectoryCopies.isolateCopy(renamed);
        } finally {
            process.destroyForcibly();
        }
    }

    private void createAndCopyCluster(String... overrides) throws IOException {
        StoredConfig.updateConfig(original, createOptions(overrides), false, false);
        new CredentialFiles(original.root()).createFiles();
        new ClusterFile(ClusterFile.FORMAT_VERSION, original.root().toString(), 7400, null, "token", List.of())
                .writeFile(original);
        for (Path file : MoreFiles.listFiles(original.root())) {
            Files.copy(file, copy.root().resolve(file.getFileName()), StandardCopyOption.COPY_ATTRIBUTES);
        }
    }

    private static LocalClusterOptions createOptions(String... overrides) {
        return new LocalClusterOptions(null, null, null, null, List.of(overrides));
    }

    private static SecuritySettings readSecurity(ClusterDirectory directory) {
        return SecuritySettings.fromConfig(StoredConfig.loadConfig(directory));
    }
}
