package dev.tuvalu.model.dense;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.DenseModel;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.model.TestModel;
import dev.tuvalu.model.learning.GradientAccumulator;
import dev.tuvalu.model.learning.TrainingBatch;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DenseModelsTest {
    private static final TestModel SOURCE = TestModel.DEFAULT;
    private static final TestModel REORDERED = TestModel.parseConfig("model.features = [user, clip, category, author]");
    private static final TestModel EXTENDED = TestModel.parseConfig("""
            model.features = [user, clip, author, topic, category]
            features.topic.initial_norm = 2
            """);

    private final Random random = new Random(1);
    private final DenseNetwork network = SOURCE.createRandomNetwork(random);

    @Test
    void aMovedFeatureDecaysTowardTheSameEmbedding() {
        short[] expected = computeInitialRow(SOURCE, network, "category");

        DenseNetwork reordered = convertNetwork(network, SOURCE, REORDERED);
        DenseNetwork extended = convertNetwork(reordered, REORDERED, EXTENDED);

        assertThat(computeInitialRow(REORDERED, reordered, "category")).isEqualTo(expected);
        assertThat(computeInitialRow(EXTENDED, extended, "category")).isEqualTo(expected);
        assertThat(computeInitialRow(EXTENDED, extended, "topic")).isNotEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"side = request, max_ids = 3", "side = candidate, max_ids = 3"})
    void aFurtherFeatureWithASharedTableChangesNoScore(String keys) {
        TestModel target = TestModel.parseConfig(
                "model.features = [user, history, clip, author, category], features.history { table = clip, %s }"
                        .formatted(keys));
        double[][] rows = TestModel.readRows(SOURCE.createRandomRows(7, random), 7);
        double expected =
                SOURCE.computeProbability(TestModel.readParameters(network), rows, new int[][] {{0}, {1}, {2}, {3}}, 0);

        double[] parameters = TestModel.readParameters(convertNetwork(network, SOURCE, target));

        assertThat(target.computeProbability(parameters, rows, new int[][] {{0}, {4, 5, 6}, {1}, {2}, {3}}, 0))
                .isCloseTo(expected, within(1e-9));
    }

    private static DenseNetwork convertNetwork(DenseNetwork network, TestModel source, TestModel target) {
        DenseModel converted = DenseModels.convertModel(
                DenseModel.newBuilder().setNetwork(network.encode()).build(),
                source.schema(),
                source.settings(),
                target.schema(),
                target.settings());
        return DenseNetwork.decode(target.schema(), target.settings(), converted.getNetwork());
    }

    /** Returns the row that a shard's owner derives for ID 7, after a push of a worker with the next step's network. */
    private static short[] computeInitialRow(TestModel model, DenseNetwork network, String featureName) {
        var ids = new long[model.schema().getFeatureCount()];
        Arrays.fill(ids, 7);
        var events = new EventBatch(model.schema());
        events.add(ids, true);
        var batch = new TrainingBatch(model.schema(), model.settings());
        batch.prepareEvents(events);
        batch.computeGradients(network);
        batch.computeGradients(new DenseOptimizer(model.schema(), model.settings())
                .applyGradients(network, ByteString.EMPTY, List.of(batch.encodeDenseGradient()))
                .network());
        var accumulator = new GradientAccumulator(model.schema(), model.settings());
        IntStream.range(0, model.schema().shardCount())
                .mapToObj(batch::encodeGradients)
                .forEach(accumulator::addGradients);
        int index = IntStream.range(0, accumulator.getRowCount())
                .filter(row ->
                        accumulator.getKeys().getFeature(row) == model.schema().findFeature(featureName))
                .findFirst()
                .orElseThrow();
        var weights = new short[model.schema().dimension() + 1];
        accumulator.initializeRow(index, weights, 0);
        return weights;
    }
}
