package dev.tuvalu.model.dense;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.DenseModel;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.model.ModelShape;
import dev.tuvalu.model.Scorer;
import dev.tuvalu.model.TestModel;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A network and its gradients under a schema with one more feature on each side and one more objective. */
class SchemaGrowthTest {
    private static final int ROW_COUNT = 50;
    private static final int CANDIDATE_COUNT = 70;

    private final Random random = new Random(1);

    static Stream<String> listVariants() {
        return TestModel.listVariants().filter(overrides -> !overrides.contains("g, h]"));
    }

    @ParameterizedTest
    @MethodSource("listVariants")
    void scoresKeepTheirBitsUnderEitherSchema(String overrides) {
        TestModel before = TestModel.parseConfig(overrides);
        TestModel after = appendFields(overrides, before);
        DenseNetwork network = before.createRandomNetwork(random);
        DenseNetwork converted = DenseNetwork.decode(
                after.schema(),
                after.settings(),
                DenseModels.convertModel(
                                DenseModel.newBuilder()
                                        .setNetwork(network.encode())
                                        .build(),
                                after.schema(),
                                after.settings(),
                                after.schema(),
                                after.settings())
                        .getNetwork());
        RowBatch rows = before.createRandomRows(ROW_COUNT, random);
        var rowsByCandidate = new int[CANDIDATE_COUNT][after.schema().getFeatureCount()][0];
        for (int[][] candidate : rowsByCandidate) {
            for (int feature = 0; feature < before.schema().getFeatureCount(); feature++) {
                candidate[feature] = before.drawRows(feature, ROW_COUNT, random);
            }
        }

        float[][] expected = scoreCandidates(before, network, rows, rowsByCandidate);

        assertThat(scoreCandidates(before, converted, rows, rowsByCandidate)).isDeepEqualTo(expected);
        DenseNetwork trained = after.createRandomNetwork(random);
        assertThat(scoreCandidates(before, trained, rows, rowsByCandidate)[0])
                .isEqualTo(scoreCandidates(after, trained, rows, rowsByCandidate)[0]);
        for (DenseNetwork candidate : List.of(network, converted)) {
            assertThat(Arrays.copyOf(scoreCandidates(after, candidate, rows, rowsByCandidate), expected.length))
                    .isDeepEqualTo(expected);
        }
    }

    @ParameterizedTest
    @MethodSource("listVariants")
    void earlierGradientChangesTheSameParameters(String overrides) {
        TestModel before = TestModel.parseConfig(overrides);
        TestModel after = appendFields(overrides, before);
        DenseNetwork network = before.createRandomNetwork(random);
        var gradient = new DenseGradient(before.schema(), before.settings());
        gradient.addEvents(100, 100);
        for (int index = 0; index < gradient.getValues().length; index++) {
            gradient.getValues()[index] = (float) random.nextGaussian();
        }
        // The padding of the inputs has no gradient.
        ModelShape shape = network.getShape();
        Arrays.fill(
                gradient.getValues(),
                shape.featureCount() * shape.getPaddedDimension() * shape.hiddenUnitCount(),
                shape.getHiddenBiasOffset(),
                0);
        for (int group = 0; group < shape.getGroupCount(); group++) {
            gradient.addCurvatures(group, random.nextFloat(10, 20), random.nextFloat(10, 20));
        }

        DenseNetwork expected = applyGradient(before, network, gradient);
        DenseNetwork actual =
                applyGradient(after, network.resizeTo(new ModelShape(after.schema(), after.settings())), gradient);

        assertThat(actual.resizeTo(shape).getParameters())
                .isEqualTo(expected.getParameters())
                .isNotEqualTo(network.getParameters());
    }

    private static DenseNetwork applyGradient(TestModel model, DenseNetwork network, DenseGradient gradient) {
        return new DenseOptimizer(model.schema(), model.settings())
                .applyGradients(network, ByteString.EMPTY, List.of(gradient.encode()))
                .network();
    }

    private static float[][] scoreCandidates(
            TestModel model, DenseNetwork network, RowBatch rows, int[][][] rowsByCandidate) {
        return new Scorer(model.schema(), model.settings())
                .scoreCandidates(
                        network.resizeTo(new ModelShape(model.schema(), model.settings())),
                        new KeyBatch(),
                        rows,
                        model.createRowIndexes(rowsByCandidate),
                        CANDIDATE_COUNT);
    }

    private static TestModel appendFields(String overrides, TestModel before) {
        List<String> features = before.schema().features().stream()
                .map(feature -> feature.name())
                .toList();
        List<String> objectives = before.schema().objectives().isEmpty()
                ? List.of("first")
                : before.schema().objectives();
        return TestModel.parseConfig(overrides + """

        model { features = %s [hour, mood], objectives = %s [added], bias_count = %d }
        features { hour { optional = true, side = request }, mood.optional = true }
        """.formatted(features, objectives, objectives.size()));
    }
}
