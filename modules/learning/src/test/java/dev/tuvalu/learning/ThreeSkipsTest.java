package dev.tuvalu.learning;

import static dev.tuvalu.workload.Population.AUTHOR;
import static dev.tuvalu.workload.Population.CATEGORY;
import static dev.tuvalu.workload.Population.CATEGORY_COUNT;
import static dev.tuvalu.workload.Population.CLIP;
import static dev.tuvalu.workload.Population.USER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.workload.Population;
import dev.tuvalu.workload.PreferenceModel;
import dev.tuvalu.workload.TrafficGenerator;
import dev.tuvalu.workload.TrafficMix;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The scored clips and authors are absent, so only the category's interaction with the user can change a rank. */
class ThreeSkipsTest {
    private static final long SKIPPING_USER = 0x7A31_C9E4_58B2_0D6FL;
    private static final long CONTROL_USER = 0x19F0_4B7C_A3D5_E826L;
    private static final long ABSENT_ID = -1;
    private static final int INITIAL_RANK = 15;

    private final Population population = new Population(20_000, 1);
    private final TrafficGenerator generator = new TrafficGenerator(population, TrafficMix.PEAK, 2);
    private final Random random = new Random(3);
    private final TestTrainer trainer = new TestTrainer(2);
    private long nextClipId;

    static Stream<Arguments> listScenarios() {
        return Stream.of(0, 10, 600)
                .flatMap(trafficSteps -> Stream.of(1, 3)
                        .flatMap(skipSteps -> Stream.of(
                                Arguments.of(trafficSteps, 0, 0, skipSteps),
                                Arguments.of(trafficSteps, 3000, 1, skipSteps),
                                Arguments.of(trafficSteps, 2, 2500, skipSteps))));
    }

    @AfterEach
    void closeTrainer() {
        trainer.close();
    }

    @ParameterizedTest(name = "{0} steps of traffic, a history of {1} steps of {2} events, skips in {3} steps")
    @MethodSource("listScenarios")
    void threeSkipsLowerCategoryRankAgainstControlUser(
            int trafficSteps, int historySteps, int historyStepEvents, int skipSteps) {
        trainer.trainSteps(trafficSteps, events -> generator.addEvents(events, 500));
        trainer.trainSteps(historySteps, events -> addHistory(events, historyStepEvents));
        trainer.commitAllSteps();
        double[] before = computeLogits(SKIPPING_USER);
        double[] controlBefore = computeLogits(CONTROL_USER);
        int category = IntStream.range(0, CATEGORY_COUNT)
                .filter(index -> computeRank(before, index) == INITIAL_RANK)
                .findFirst()
                .orElse(0);

        trainer.trainSteps(skipSteps, events -> addSkips(events, category, 3 / skipSteps));
        trainer.commitAllSteps();

        double[] after = computeLogits(SKIPPING_USER);
        double[] controlAfter = computeLogits(CONTROL_USER);
        double drop = computeAdvantage(before, category) - computeAdvantage(after, category);
        double controlDrop = computeAdvantage(controlBefore, category) - computeAdvantage(controlAfter, category);
        assertThat(computeRank(after, category)).isGreaterThan(computeRank(before, category));
        assertThat(drop - controlDrop).isGreaterThan(0.15);
    }

    private void addHistory(EventBatch events, int count) {
        generator.addEvents(events, count);
        for (int event = 0; event < count; event++) {
            events.getColumn(USER)[event] = SKIPPING_USER;
            float probability = PreferenceModel.computeProbability(
                    SKIPPING_USER,
                    events.getColumn(CLIP)[event],
                    events.getColumn(AUTHOR)[event],
                    events.getColumn(CATEGORY)[event]);
            events.getLabels()[event] = (byte) (random.nextFloat() < probability ? 1 : 0);
        }
    }

    private void addSkips(EventBatch events, int category, int count) {
        for (int event = 0; event < count; event++, nextClipId++) {
            events.add(new long[] {SKIPPING_USER, nextClipId, nextClipId, population.getId(CATEGORY, category)}, false);
        }
    }

    private double[] computeLogits(long user) {
        return IntStream.range(0, CATEGORY_COUNT)
                .mapToDouble(index -> trainer.scoreEvent(user, ABSENT_ID, ABSENT_ID, population.getId(CATEGORY, index)))
                .map(score -> Math.log(score / (1 - score)))
                .toArray();
    }

    private static long computeRank(double[] logits, int category) {
        return Arrays.stream(logits).filter(logit -> logit > logits[category]).count();
    }

    private static double computeAdvantage(double[] logits, int category) {
        return logits[category] - Arrays.stream(logits).average().orElseThrow();
    }
}
