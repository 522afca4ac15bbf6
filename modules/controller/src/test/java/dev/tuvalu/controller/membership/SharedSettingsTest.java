package dev.tuvalu.controller.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.Role;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SharedSettingsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            feature_defaults.ttl = 720h | features.clip.ttl = 30d
            ingest.retry_horizon = 60m | ingest.retry_horizon = 3600000
            model.rate = 0.50 | model.rate = "5e-1"
            actions.like = yes | actions.buy = null
            node.port = 1, table.max_memory = 1G | node.port = 2
            """)
    void equivalentConfigurationsHaveEqualValues(String first, String second) {
        assertThat(SharedSettings.listValues(parseConfig(first)))
                .isEqualTo(SharedSettings.listValues(parseConfig(second)));
    }

    @Test
    void clusterValuesReplaceOnlyTheKeysThatTheRoleUses() {
        Config own = parseConfig(
                "feature_defaults.ttl = 2s, features.clip.rate = 3, model.later = 1, serving.copies = 7, serving.max_lag = 1h");
        Map<String, String> clusterValues =
                SharedSettings.listValues(parseConfig("features.user.rate = 0.25, model.objectives = [a, \"b_c\"]"));

        Config config = SharedSettings.applyValues(own, Role.TRAINER, clusterValues);

        assertThat(Schema.fromConfig(config).features())
                .allMatch(feature -> feature.ttl().equals(Duration.ofDays(30)));
        assertThat(config.getDouble("features.user.rate")).isEqualTo(0.25);
        assertThat(config.getStringList("model.objectives")).containsExactly("a", "b_c");
        assertThat(config.hasPath("features.clip.rate")).isFalse();
        assertThat(config.getInt("model.later")).isEqualTo(1);
        assertThat(config.getInt("serving.copies")).isEqualTo(7);
        assertThat(config.getString("serving.max_lag")).isEqualTo("30s");
        assertThat(SharedSettings.applyValues(own, Role.REPLICA, clusterValues).getString("serving.max_lag"))
                .isEqualTo("30s");
        Config ingestConfig = SharedSettings.applyValues(own, Role.INGEST, clusterValues);
        assertThat(ingestConfig.getString("serving.max_lag")).isEqualTo("30s");
        assertThat(ingestConfig.getInt("serving.copies")).isEqualTo(7);
        assertThat(ingestConfig.hasPath("features.clip.rate")).isTrue();
    }

    @Test
    void replicaUsesTheClustersValuesThatSelectTheFeaturesOfTheReactionToSkips() {
        Config own = parseConfig("features.category.responsive = false, features.clip.responsive = true");
        Config shared = parseConfig("features.category.responsive = true");

        Config config = SharedSettings.applyValues(own, Role.REPLICA, SharedSettings.listValues(shared));

        assertThat(config.getBoolean("features.category.responsive")).isTrue();
        assertThat(config.hasPath("features.clip.responsive")).isFalse();
    }

    private static Config parseConfig(String overrides) {
        return ConfigFactory.parseString(overrides).withFallback(ConfigFactory.load());
    }
}
