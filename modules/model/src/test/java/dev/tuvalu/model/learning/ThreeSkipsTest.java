package dev.tuvalu.model.learning;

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
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The scored clips and authors are absent, so only the category's interaction with the user can change a rank. */
class ThreeSkipsTest {
    private static final long SKIPPING_USER = 0x7A31_C9E4_58B2_0D6FL;
    private static final long CONTROL_USER = 0x19F0_4B7C_A3D5_E826L;
    private static final int INITIAL_RANK = 15;
    private static final int[] INITIAL_RANKS = {0, 5, 15, 40};
    private static final int USERS_PER_RANK = 50;

    private final Population population = new Population(20_000, 1);
    private final TrafficGenerator generator = new TrafficGenerator(population, TrafficMix.PEAK, 2);
    private final Random random = new Random(3);
    private final TestTrainer trainer = new TestTrainer(2);
    private final long[] categories = IntStream.range(0, CATEGORY_COUNT)
            .mapToLong(index -> population.getId(CATEGORY, index))
            .toArray();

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
        var before = new CategoryRanking(trainer, SKIPPING_USER, categories);
        var controlBefore = new CategoryRanking(trainer, CONTROL_USER, categories);
        int category = before.findCategory(INITIAL_RANK);

        trainer.trainSteps(skipSteps, events -> addSkips(events, SKIPPING_USER, categories[category], 3 / skipSteps));
        trainer.commitAllSteps();

        var after = new CategoryRanking(trainer, SKIPPING_USER, categories);
        var controlAfter = new CategoryRanking(trainer, CONTROL_USER, categories);
        double drop = before.computeAdvantage(category) - after.computeAdvantage(category);
        double controlDrop = controlBefore.computeAdvantage(category) - controlAfter.computeAdvantage(category);
        assertThat(after.computeRank(category)).isGreaterThan(before.computeRank(category));
        assertThat(drop - controlDrop).isGreaterThan(0.15);
    }

    @ParameterizedTest(name = "a history of {0} events")
    @CsvSource({"0, 0", "3000, 12"})
    void threeSkipsLowerRankForNearlyAllUsers(int historyEvents, int maxFailureCount) {
        long[] users =
                random.longs((long) USERS_PER_RANK * INITIAL_RANKS.length).toArray();
        trainer.trainSteps(2000, events -> generator.addEvents(events, 400));
        trainer.trainSteps(historyEvents, events -> addTrafficWithUsers(events, users));
        trainer.commitAllSteps();

        int failureCount = 0;
        for (int trial = 0; trial < users.length; trial++) {
            long user = users[trial];
            var before = new CategoryRanking(trainer, user, categories);
            int initialRank = INITIAL_RANKS[trial % INITIAL_RANKS.length];
            int category = before.findCategory(initialRank);

            // Steps that hold only skips would lower every prediction, and with it the gradient of later skips.
            trainer.trainSteps(3, events -> {
                generator.addEvents(events, 400);
                addEvent(events, user, categories[category], false);
            });
            trainer.commitAllSteps();

            var after = new CategoryRanking(trainer, user, categories);
            assertThat(after.computeAdvantage(category)).isLessThan(before.computeAdvantage(category));
            failureCount += after.computeRank(category) > before.computeRank(category) ? 0 : 1;
        }
        assertThat(failureCount).isLessThanOrEqualTo(maxFailureCount);
    }

    @ParameterizedTest(name = "{0} categories, {1} events a step, skips in {2} steps")
    @CsvSource({"2, 3000, 1", "3, 3000, 3", "4, 500, 1", "5, 500, 3", "6, 20, 1", "8, 1, 3"})
    void threeSkipsLowerRankAfterOnlyPositiveEvents(int categoryCount, int stepEvents, int skipSteps) {
        long user = random.nextLong();
        long controlUser = random.nextLong();
        long[] likedCategories = random.longs(categoryCount).toArray();
        for (int start = 0; start < 3000; start += stepEvents) {
            int firstEvent = start;
            trainer.trainSteps(1, events -> {
                for (int event = firstEvent; event < firstEvent + stepEvents; event++) {
                    addEvent(events, user, likedCategories[event % categoryCount], true);
                    addEvent(events, controlUser, likedCategories[event % categoryCount], true);
                }
            });
        }
        trainer.commitAllSteps();
        int category = new CategoryRanking(trainer, user, likedCategories).findCategory(0);

        trainer.trainSteps(skipSteps, events -> addSkips(events, user, likedCategories[category], 3 / skipSteps));
        trainer.commitAllSteps();

        var ranking = new CategoryRanking(trainer, user, likedCategories);
        var controlRanking = new CategoryRanking(trainer, controlUser, likedCategories);
        assertThat(ranking.computeRank(category)).isPositive();
        assertThat(ranking.computeAdvantage(category)).isLessThan(controlRanking.computeAdvantage(category) - 0.1);
    }

    /** Adds one event of each of {@code users}, and half as many of the population. */
    private void addTrafficWithUsers(EventBatch events, long[] users) {
        generator.addEvents(events, users.length * 3 / 2);
        for (int event = 0; event < users.length; event++) {
            assignUser(events, event, users[event]);
        }
    }

    private void assignUser(EventBatch events, int event, long user) {
        events.getColumn(USER)[event] = user;
        float probability = PreferenceModel.computeProbability(
                user,
                events.getColumn(CLIP)[event],
                events.getColumn(AUTHOR)[event],
                events.getColumn(CATEGORY)[event]);
        events.getLabels()[event] = (byte) (random.nextFloat() < probability ? 1 : 0);
    }

    /** The event's clip and author are new. */
    private void addEvent(EventBatch events, long user, long category, boolean positive) {
        events.add(new long[] {user, random.nextLong(), random.nextLong(), category}, positive);
    }

    private void addHistory(EventBatch events, int count) {
        generator.addEvents(events, count);
        for (int event = 0; event < count; event++) {
            assignUser(events, event, SKIPPING_USER);
        }
    }

    private void addSkips(EventBatch events, long user, long category, int count) {
        for (int skip = 0; skip < count; skip++) {
            addEvent(events, user, category, false);
        }
    }
}
