package dev.tuvalu.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.data.Schema;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrainerWorkloadTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "cluster.shards=1, model.features=[item], model.dimension=3",
                "model { features = [user, clip, history], objectives = [like, share] },"
                        + " features.history { side = request, table = clip, max_ids = 2 }"
            })
    void learnsFromPulledRows(String schemaOverrides) {
        Config config = ConfigFactory.parseString(schemaOverrides)
                .withFallback(ConfigFactory.parseString("table.segments=4"))
                .withFallback(ConfigFactory.load());

        try (var workload = new TrainerWorkload(Schema.fromConfig(config), config)) {
            workload.trainMediumBatch();
            for (int round = 0; round < TrainerWorkload.ROUNDS_PER_WORKER; round++) {
                workload.trainVariedBatches();
            }

            // An untrained model has a log loss of 0.693, and the labels' entropy is 0.637.
            assertThat(workload.getQuality().logLoss()).isBetween(0.5, 0.68);
        }
    }
}
