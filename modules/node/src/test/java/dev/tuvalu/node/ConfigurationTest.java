package dev.tuvalu.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import com.typesafe.config.ConfigValue;
import dev.tuvalu.api.Limits;
import dev.tuvalu.core.storage.LedgerStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigurationTest {
    private static final Pattern DOCUMENTED_KEY = Pattern.compile("(?m)^\\| `([a-z_.]+)` \\| `([^`]+)` \\| \\S.* \\|$");

    @Test
    void theDocumentationListsEveryKeyWithItsDefault() throws IOException {
        String page = Files.readString(Path.of("../../docs/configuration.md"));
        Config documented = ConfigFactory.parseString(DOCUMENTED_KEY
                .matcher(page)
                .results()
                .map(row -> row.group(1) + " = " + row.group(2))
                .collect(Collectors.joining("\n")));

        assertThat(listValues(documented))
                .containsExactlyInAnyOrderEntriesOf(listValues(Configuration.loadConfig(null, List.of())));
    }

    @Test
    void refusesADenseNetworkThatExceedsALogEntry() {
        assertThat(loadWideModel(59).getStringList("model.features")).hasSize(59);
        assertThatThrownBy(() -> loadWideModel(60)).hasMessageContaining("Lower model.hidden_units");
        assertThat(Limits.MAX_OPERATION_REQUEST_BYTES).isLessThan(LedgerStore.MAX_ENTRY_BYTES);
    }

    private static Config loadWideModel(int featureCount) {
        String features = IntStream.range(2, featureCount)
                .mapToObj(index -> "f" + index)
                .collect(Collectors.joining(",", "model.features=[user,category,", "]"));
        return Configuration.loadConfig(null, List.of(features, "model.dimension=256", "model.hidden_units=1024"));
    }

    @Test
    void refusesAFileWhoseLinesEndWithCarriageReturns(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("tuvalu.conf"), "# Comment\rcluster.shards = 2\r");

        assertThatThrownBy(() -> Configuration.loadConfig(file, List.of())).hasMessageContaining("carriage return");
    }

    private static Map<String, ConfigValue> listValues(Config config) {
        return config.entrySet().stream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }
}
