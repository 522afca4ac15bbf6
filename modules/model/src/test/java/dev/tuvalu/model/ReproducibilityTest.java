package dev.tuvalu.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.data.RowBatch;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scores one request in JVMs with other vector widths and compilers, and compares the bits with a constant. */
class ReproducibilityTest {
    private static final int EXPECTED_HASH = -1852558631;
    private static final int CANDIDATE_COUNT = 70;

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
        assertThat(output).contains("hashes=[" + EXPECTED_HASH + "]");
    }

    /** Prints the distinct results of enough repetitions to pass through every JIT tier. */
    static final class ScoringLoop {
        private ScoringLoop() {}

        static void main() {
            var random = new Random(5);
            TestModel model = TestModel.parseConfig("model.dimension = 21");
            DenseNetwork network = model.createRandomNetwork(random);
            RowBatch rows = model.createRandomRows(1 + 3 * CANDIDATE_COUNT, random);
            int[] rowIndexes = IntStream.range(0, 1 + 3 * CANDIDATE_COUNT).toArray();
            var scorer = new Scorer(model.schema(), model.settings());
            var scores = new float[CANDIDATE_COUNT];
            var hashes = new TreeSet<Integer>();
            for (int repetition = 0; repetition < 500; repetition++) {
                scorer.scoreCandidates(network, rows, rowIndexes, CANDIDATE_COUNT, scores);
                hashes.add(Arrays.hashCode(scores));
            }
            System.out.println("hashes=" + hashes);
        }
    }
}
