package dev.tuvalu.model.learning;

import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.Config;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.dense.DenseNetwork;
import org.junit.jupiter.api.Test;

class GradientAccumulatorTest {
    @Test
    void listsANewUserWhoseFeatureSharesATable() {
        Config config = TestTrainer.parseConfig("""
                cluster.shards = 1
                model.features = [viewer, author, category]
                features.viewer { side = request, responsive = true, table = author }
                """);
        Schema schema = Schema.fromConfig(config);
        ModelSettings settings = ModelSettings.fromConfig(config);
        var events = new EventBatch(schema);
        for (int feature = 0; feature < schema.getFeatureCount(); feature++) {
            events.addId(feature, 7);
        }
        events.finishEvent(0, 0, 1);
        var batch = new TrainingBatch(schema, settings);
        batch.prepareEvents(events);
        batch.computeGradients(DenseNetwork.createInitial(schema, settings));
        var accumulator = new GradientAccumulator(schema, settings);
        accumulator.addGradients(batch.encodeGradients(0));

        for (int row = 0; row < accumulator.getRowCount(); row++) {
            accumulator.initializeRow(row, new short[batch.getRows().getRowLength()], 0);
        }

        assertThat(accumulator.listNewUsers(0).keyHashes())
                .containsExactly(KeyBatch.hashKey(schema.findTable("author"), 7));
    }
}
