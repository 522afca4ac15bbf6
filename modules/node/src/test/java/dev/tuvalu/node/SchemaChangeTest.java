package dev.tuvalu.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.controller.membership.AppliedSchemas;
import dev.tuvalu.controller.membership.SharedSettings;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.AppliedSchema;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.runtime.LiveConfig;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.node.proto.FixedSettings;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaChangeTest {
    private static final String CREATED = "model.dimension = 8, features.clip.ttl = 1h\n";
    private static final String ADDITIONS = """
        model.features = [user, clip, author, category, tags, seen]
        model.objectives = [finish, dwell]
        features.tags { optional = true, id_type = string, memory_events = 64, ttl = 2h }
        features.seen { optional = true, side = request, table = tags, max_ids = 4, enabled = false }
        objectives.dwell { max_value = 30.5, skip_below = 2 }
        """;

    @Test
    void oldAndNewFilesGetTheSameModelAndKeepTheRowWidth() {
        Config expected = loadConfig(CREATED + ADDITIONS + "model.bias_count = 1");

        for (String file : new String[] {CREATED, CREATED + ADDITIONS}) {
            StoredSchema.checkConfig(createStoredSettings(), loadConfig(file));
            var config = new LiveConfig(loadConfig(file));
            AppliedSchemas.updateConfig(
                    config,
                    Role.TRAINER,
                    SharedSettings.listValues(loadConfig(CREATED)),
                    computeSchema(ADDITIONS).orElseThrow());

            assertThat(config.getSchema()).isEqualTo(Schema.fromConfig(expected));
            assertThat(ModelSettings.fromConfig(config.getConfig())).isEqualTo(ModelSettings.fromConfig(expected));
        }
    }

    @Test
    void findsNoChangeInTheCurrentSchema() {
        assertThat(computeSchema(CREATED)).isEmpty();
        assertThat(computeSchema("")).isEmpty();
        assertThat(computeSchema("features.clip.enabled = false")).isPresent();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "model.features = [user, author, clip, category, tags, seen] | model.features is",
                "model.features = [user, clip, category, tags, seen] | model.features is",
                "model.features = [user, clip, author, category, tags, seen, weight], features.weight.optional = true | model.features appends",
                "features.tags.optional = false | features.tags.optional is false",
                "features.author.optional = true | features.author.optional is true",
                "features.clip.ttl = 2h | features.clip.ttl is 2h",
                "feature_defaults.trained_ids = 3 | features.author.trained_ids is 3",
                "objectives.finish.max_value = 3 | objectives.finish.max_value is set",
                "model.dimension = 16 | model.dimension is 16",
                "model.bias_count = 2 | model.bias_count is 2",
                "model.dense_variance = 0.123 | model.dense_variance is 0.123",
                "cluster.shards = 3 | cluster.shards is 3",
                "actions.buy = true | actions.buy is true",
                "features.tags.bias_variance = 99 | features.tags.bias_variance is 99"
            })
    void refusesAnyOtherDifferenceByItsKey(String difference, String message) {
        assertThatThrownBy(() -> computeSchema(ADDITIONS + difference)).hasMessageStartingWith(message);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "features.tags.max_ids = 2 | features.tags.max_ids is 2",
                "objectives.dwell.max_value = 60 | objectives.dwell.max_value is 60",
                "model.objectives = [like, dwell] | model.objectives is",
                "model.bias_count = 2 | model.bias_count is 2",
                "model.features = [user, clip, author, category, tags, seen, more] | model.features is"
            })
    void refusesANodeWhoseFileHasOtherAdditions(String difference, String message) {
        assertThatThrownBy(() ->
                        StoredSchema.checkConfig(createStoredSettings(), loadConfig(CREATED + ADDITIONS + difference)))
                .hasMessageStartingWith(message);
    }

    private static FixedSettings createStoredSettings() {
        return FixedSettings.newBuilder()
                .setFormatVersion(StoredSchema.FORMAT_VERSION)
                .putAllValues(StoredSchema.listFixedValues(loadConfig(CREATED)))
                .setAppliedSchema(computeSchema(ADDITIONS).orElseThrow())
                .build();
    }

    private static Optional<AppliedSchema> computeSchema(String file) {
        Config current = loadConfig(CREATED);
        return new SchemaChange(current, SharedSettings.listValues(current), ConfigFactory.parseString(file))
                .computeSchema(0);
    }

    private static Config loadConfig(String text) {
        return Configuration.completeConfig(ConfigFactory.parseString(text));
    }
}
