package dev.tuvalu.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.data.Schema;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DormantWorkloadTest {
    @ParameterizedTest
    @ValueSource(strings = {"", "cluster.shards=1, model.features=[item], model.dimension=3", "model.dimension=256"})
    void findsDormantRowsInEveryRound(String schemaOverrides) {
        Config config = ConfigFactory.parseString(schemaOverrides)
                .withFallback(ConfigFactory.parseString("table.segments=4"))
                .withFallback(ConfigFactory.load());

        try (var workload = new DormantWorkload(Schema.fromConfig(config), config)) {
            for (int round = 0; round < 5; round++) {
                assertThat(workload.runRound()).isGreaterThan(20);
            }
        }
    }
}
