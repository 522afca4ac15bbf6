package dev.tuvalu.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import org.junit.jupiter.api.Test;

class SnapshotSourceTest {
    /** The cluster's shared values set these keys for every feature while the trainers' feature_defaults differ. */
    @Test
    void modelConfigHasNoTableKeyForAFeatureThatUsesAnotherTable() {
        Config live = ConfigFactory.load(ConfigFactory.parseString("""
                model.features = [user, clip, category, history]
                features.clip.ttl = 1h
                features.history { table = clip, side = request, ttl = 1h, initial_norm = 1, responsive = true }
                """));

        Config features = ConfigFactory.parseString(SnapshotSource.renderModelConfig(live))
                .getConfig("features");

        assertThat(features.getObject("history")).containsOnlyKeys("table", "side", "responsive");
        assertThat(features.getString("clip.ttl")).isEqualTo("1h");
    }
}
