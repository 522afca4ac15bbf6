package dev.tuvalu.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Floats;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.model.row.RowIndexes;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.BiFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scores requests in JVMs with other vector widths and compilers, and compares the bits with a constant. */
class ReproducibilityTest {
    /** With one objective and up to 16 dimensions, the kernels have the order of operations of release 0.1.0. */
    private static final int EXPECTED_NARROW_HASH = -1400790098;

    private static final int EXPECTED_WIDE_HASH = -485157274;

    private static final int EXPECTED_LIST_HASH = 1045704053;
    private static final int CANDIDATE_COUNT = 70;
    private static final int ROW_COUNT = 1 + 3 * CANDIDATE_COUNT;

    @ParameterizedTest
    @ValueSource(
            strings = {"-XX:MaxVectorSize=64", "-XX:MaxVectorSize=32", "-XX:MaxVectorSize=16", "-XX:TieredStopAtLevel=1"
            })
    void scoresAreBitIdenticalUnderJvmOption(String option) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--add-modules=jdk.incubator.vector",
                        "-Xbatch",
                        option,
                        "-cp",
                        System.getProperty("java.class.path"),
                        ScoringLoop.class.getName())
                .redirectErrorStream(true)
                .start();

        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
        assertThat(output)
                .contains(
                        "hashes=[" + EXPECTED_NARROW_HASH + "]",
                        "hashes=[" + EXPECTED_WIDE_HASH + "]",
                        "hashes=[" + EXPECTED_LIST_HASH + "]");
    }

    /** Prints the distinct results of enough repetitions to pass through every JIT tier. */
    static final class ScoringLoop {
        private ScoringLoop() {}

        static void main() {
            var random = new Random(5);
            for (int dimension : new int[] {13, 21}) {
                TestModel model = TestModel.parseConfig("model.dimension = " + dimension);
                int scaleOffset = new ModelShape(model.schema(), model.settings()).getBiasScaleOffset(0);
                DenseNetwork network = model.createRandomNetwork(random, scaleOffset);
                RowBatch rows = model.createRandomRows(ROW_COUNT, random);
                printHashes(model, network, rows, (candidate, feature) ->
                        new int[] {feature == 0 ? 0 : 1 + (feature - 1) * CANDIDATE_COUNT + candidate});
            }

            TestModel listModel = TestModel.parseConfig(
                    TestModel.LIST_OVERRIDES + "model.dimension = 21, model.objectives = [finish, like]");
            printHashes(
                    listModel,
                    listModel.createRandomNetwork(random),
                    listModel.createRandomRows(ROW_COUNT, random),
                    (_, feature) -> listModel.drawRows(feature, ROW_COUNT, random));
        }

        private static void printHashes(
                TestModel model, DenseNetwork network, RowBatch rows, BiFunction<Integer, Integer, int[]> selectRows) {
            var eventRows = new int[CANDIDATE_COUNT][model.schema().getFeatureCount()][];
            for (int candidate = 0; candidate < CANDIDATE_COUNT; candidate++) {
                for (int feature = 0; feature < eventRows[candidate].length; feature++) {
                    eventRows[candidate][feature] = selectRows.apply(candidate, feature);
                }
            }
            RowIndexes rowIndexes = model.createRowIndexes(eventRows);
            var scorer = new Scorer(model.schema(), model.settings());
            var hashes = new TreeSet<Integer>();
            for (int repetition = 0; repetition < 500; repetition++) {
                hashes.add(Arrays.hashCode(Floats.concat(
                        scorer.scoreCandidates(network, new KeyBatch(), rows, rowIndexes, CANDIDATE_COUNT))));
            }
            System.out.println("hashes=" + hashes);
        }
    }
}
