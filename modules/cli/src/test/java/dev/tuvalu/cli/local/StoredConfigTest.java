package dev.tuvalu.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.typesafe.config.Config;
import dev.tuvalu.core.data.Schema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredConfigTest {
    private ClusterDirectory directory;

    @BeforeEach
    void createCluster(@TempDir Path root) throws IOException {
        directory = new ClusterDirectory(root);
        Path file = Files.writeString(
                root.resolve("supplied.conf"), "features.clip.ttl = 20s\nactions.share = null\ncluster.shards = 2");
        StoredConfig.updateConfig(
                directory,
                new LocalClusterOptions(
                        null, null, null, file, List.of("cluster.shards=4", "features.user.ttl=${features.clip.ttl}")),
                false,
                false);
        Files.delete(file);
    }

    @Test
    void keepsTheFileAndOverridesOfTheCreation() {
        Config config = StoredConfig.loadConfig(directory);

        assertThat(config.getInt("cluster.shards")).isEqualTo(4);
        assertThat(config.getDuration("features.user.ttl")).isEqualTo(Duration.ofSeconds(20));
        assertThat(Schema.fromConfig(config).actionLabels()).doesNotContainKey("share");
        assertThat(directory.getConfigFile()).content().contains("dimension");
    }

    @Test
    void appliesAChangeWhileTheClusterIsStopped() {
        updateConfig(false, "features.clip.ttl=40s");

        assertThat(StoredConfig.loadConfig(directory).getDuration("features.clip.ttl"))
                .hasSeconds(40);
    }

    @Test
    void refusesAChangeByNameWhileNodesAreRunning() {
        assertThatThrownBy(() -> updateConfig(true, "features.author.ttl=40s"))
                .hasMessageContaining("features.author.ttl cannot be changed while nodes are running");
        assertThat(StoredConfig.loadConfig(directory).hasPath("features.author.ttl"))
                .isFalse();
    }

    @Test
    void acceptsUnchangedValuesWhileNodesAreRunning() {
        updateConfig(true, "features.clip.ttl=20s", "cluster.shards=4", "model.dimension=16");
    }

    @Test
    void refusesToChangeAKeyThatIsFixedAtCreation() {
        assertThatThrownBy(() -> updateConfig(false, "model.dimension=8"))
                .hasMessage("model.dimension cannot be changed to 8: the cluster was created with 16");
    }

    @Test
    void refusesAKeyThatDiffersPerNode() {
        assertThatThrownBy(() -> updateConfig(false, "node.create_cluster=true"))
                .hasMessageContaining("node.create_cluster cannot be set");
    }

    @Test
    void storesRelativePathsAsAbsoluteOnes() {
        updateConfig(false, "security.api_token_file=token");

        assertThat(StoredConfig.loadConfig(directory).getString("security.api_token_file"))
                .isEqualTo(Path.of("token").toAbsolutePath().toString());
    }

    private void updateConfig(boolean running, String... overrides) {
        StoredConfig.updateConfig(
                directory, new LocalClusterOptions(null, null, null, null, List.of(overrides)), true, running);
    }
}
