package dev.tuvalu.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import com.typesafe.config.ConfigValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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
    void refusesAFileWhoseLinesEndWithCarriageReturns(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("tuvalu.conf"), "# Comment\rcluster.shards = 2\r");

        assertThatThrownBy(() -> Configuration.loadConfig(file, List.of())).hasMessageContaining("carriage return");
    }

    private static Map<String, ConfigValue> listValues(Config config) {
        return config.entrySet().stream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }
}
