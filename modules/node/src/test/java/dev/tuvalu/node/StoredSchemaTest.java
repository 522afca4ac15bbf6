package dev.tuvalu.node;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.node.proto.FixedSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoredSchemaTest {
    /** What release 0.1.0 stored for its default configuration. */
    private static final FixedSettings VERSION_1 = FixedSettings.newBuilder()
            .setFormatVersion(1)
            .putValues("cluster.shards", "16")
            .putValues("cluster.partitions", "4")
            .putValues("model.features", "[user,clip,author,category]")
            .putValues("model.dimension", "16")
            .putValues("model.hidden_units", "32")
            .putValues("table.segments", "1024")
            .putValues("features.user.side", "request")
            .putValues("features.clip.side", "candidate")
            .putValues("features.author.side", "candidate")
            .putValues("features.category.side", "candidate")
            .build();

    private static final FixedSettings CURRENT_VERSION = FixedSettings.newBuilder()
            .setFormatVersion(StoredSchema.FORMAT_VERSION)
            .putAllValues(StoredSchema.listFixedValues(loadConfig()))
            .build();

    @Test
    void acceptsChangedLearningSettingsInEveryVersion() {
        for (FixedSettings stored : List.of(VERSION_1, CURRENT_VERSION)) {
            assertThatCode(() -> StoredSchema.checkConfig(stored, loadConfig("features.clip.bias_variance=1")))
                    .doesNotThrowAnyException();
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "model.features | [clip,user,author,category] | [user,clip,author,category]",
                "model.objectives | [finish,like] | []",
                "features.author.optional | true | false",
                "features.author.max_ids | 3 | 0",
                "features.author.table | clip | author",
                "features.author.id_type | string | integer",
                "features.author.type | number | id",
                "features.author.side | request | candidate"
            })
    void refusesChangedDefinitionInEveryVersion(String key, String value, String storedValue) {
        for (FixedSettings stored : List.of(VERSION_1, CURRENT_VERSION)) {
            assertThatThrownBy(() -> StoredSchema.checkConfig(stored, loadConfig(key + "=" + value)))
                    .hasMessageStartingWith("%s is %s, but the cluster was created with %s", key, value, storedValue);
        }
    }

    @Test
    void refusesAMaxValueThatAnEarlierReleaseHasNotStored() {
        FixedSettings stored = CURRENT_VERSION.toBuilder()
                .putValues("model.objectives", "[watch]")
                .build();

        StoredSchema.checkConfig(stored, loadConfig("model.objectives=[watch]", "objectives.watch.skip_below=0.1"));
        assertThatThrownBy(() -> StoredSchema.checkConfig(
                        stored, loadConfig("model.objectives=[watch]", "objectives.watch.max_value=300")))
                .hasMessageStartingWith("objectives.watch.max_value is 300.0, but the cluster was created with unset");
    }

    @Test
    void refusesNewerVersion() {
        assertThatThrownBy(() -> StoredSchema.checkConfig(
                        CURRENT_VERSION.toBuilder().setFormatVersion(3).build(), loadConfig()))
                .hasMessageContaining("format version 3");
    }

    private static Config loadConfig(String... overrides) {
        return Configuration.parseConfig(null, List.of(overrides)).withFallback(ConfigFactory.defaultReference());
    }
}
