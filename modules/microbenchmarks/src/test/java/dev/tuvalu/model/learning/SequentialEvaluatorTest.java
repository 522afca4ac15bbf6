package dev.tuvalu.model.learning;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.workload.Population;
import dev.tuvalu.workload.TrafficGenerator;
import dev.tuvalu.workload.TrafficMix;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SequentialEvaluatorTest {
    @ParameterizedTest
    @ValueSource(strings = {"absolute", "int8", "int4"})
    void steppedTrainingStaysCloseToTheSequentialReference(String encoding) {
        assertCloseToReference("table.update_encoding = " + encoding);
    }

    @Test
    void steppedTrainingWithInt2StaysCloseToTheSequentialReference() {
        assertCloseToReference("table.update_encoding = int2");
    }

    private static void assertCloseToReference(String overrides) {
        Config config = ConfigFactory.parseString(overrides).withFallback(ConfigFactory.defaultReference());
        Schema schema = Schema.fromConfig(config);
        var events = new EventBatch(schema);
        new TrafficGenerator(new Population(10_000, 1), TrafficMix.PEAK, 2).addEvents(events, 150_000);
        var sequential = new SequentialEvaluator(schema, ModelSettings.fromConfig(config));
        var ids = new long[schema.getFeatureCount()];

        try (var stepped = new Evaluator(schema, config, Duration.ofMillis(10))) {
            for (int event = 0; event < events.getSize(); event++) {
                for (int feature = 0; feature < ids.length; feature++) {
                    ids[feature] = events.getColumn(feature)[event];
                }
                sequential.addEvent(ids, events.getLabels()[event] == 1);
                stepped.addEvent(ids, events.getLabels()[event] == 1, event / 10);
            }

            assertThat(stepped.finish().getFirst().auc())
                    .isCloseTo(sequential.getQuality().auc(), within(0.005));
        }
    }
}
