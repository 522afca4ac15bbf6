package dev.tuvalu.node;

import static org.assertj.core.api.Assertions.assertThat;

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

class ConfigurationTest {
    private static final long GIB = 1L << 30;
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
    void theDefaultMemoryLimitLeavesRoomForTheHeapAndAReserve() {
        assertThat(Configuration.computeMemoryLimit(20 * GIB, 4 * GIB)).isEqualTo(15 * GIB);
        assertThat(Configuration.computeMemoryLimit(4 * GIB, GIB)).isEqualTo(3 * GIB - (384 << 20));
        assertThat(Configuration.computeMemoryLimit(20 * GIB, 32 * GIB)).isEqualTo(2 * GIB);
    }

    @Test
    void onlyAnUnsetMemoryLimitIsDerivedFromTheMachine() {
        assertThat(resolveMemoryLimit("table.max_memory=0")).isPositive();
        assertThat(resolveMemoryLimit("table.max_memory=1GiB")).isEqualTo(GIB);
    }

    private static long resolveMemoryLimit(String override) {
        return Configuration.resolveMemoryLimit(Configuration.loadConfig(null, List.of(override)))
                .getBytes("table.max_memory");
    }

    private static Map<String, ConfigValue> listValues(Config config) {
        return config.entrySet().stream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }
}
