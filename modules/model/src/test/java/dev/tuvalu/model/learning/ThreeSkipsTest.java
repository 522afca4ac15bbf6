package dev.tuvalu.model.learning;

import static dev.tuvalu.workload.Population.AUTHOR;
import static dev.tuvalu.workload.Population.CATEGORY;
import static dev.tuvalu.workload.Population.CATEGORY_COUNT;
import static dev.tuvalu.workload.Population.CLIP;
import static dev.tuvalu.workload.Population.USER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.data.ActionKind;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.model.learning.SkipTrials.Trial;
import dev.tuvalu.workload.Population;
import dev.tuvalu.workload.PreferenceModel;
import dev.tuvalu.workload.TrafficGenerator;
import dev.tuvalu.workload.TrafficMix;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The reaction to three skips in a model that trains on other traffic. No user is an exception. */
class ThreeSkipsTest {
    private static final long SKIPPING_USER = 0x7A31_C9E4_58B2_0D6FL;
    private static final long CONTROL_USER = 0x19F0_4B7C_A3D5_E826L;
    private static final int INITIAL_RANK = 15;
    private static final long FIRST_SEED = 101;
    private static final int SAMPLE_USERS = 1000;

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

    @ParameterizedTest(name = "lists and three objectives: {0}, a history of {1} events, {2} other skips after each")
    @CsvSource({
        "false, 0, 0",
        "false, 3000, 0",
        "true, 0, 0",
        "true, 3000, 0",
        "false, 0, 1",
        "false, 3000, 1",
        "true, 0, 1"
    })
    void threeSkipsLowerRankForAllUsers(boolean hasLists, int historyEvents, int otherSkipCount) {
        List<Trial> trials = LongStream.range(0, 2)
                .parallel()
                .mapToObj(index -> SkipTrials.runTrials(FIRST_SEED + index, hasLists, historyEvents, otherSkipCount))
                .flatMap(List::stream)
                .toList();

        List<Long> failedRanks = trials.stream()
                .filter(trial -> !trial.hasRankFallen())
                .map(Trial::getInitialRank)
                .toList();
        List<Trial> favorites =
                trials.stream().filter(trial -> trial.getInitialRank() == 0).toList();
        double firstDrop = computeMeanDrop(favorites, 0);
        double secondDrop = computeMeanDrop(favorites, 1);
        assertThat(failedRanks).isEmpty();
        assertThat(firstDrop - secondDrop).isGreaterThan(0.7);
        // With lists, the skipped clips also enter the history, which changes every logit.
        if (!hasLists) {
            assertThat(trials)
                    .filteredOn(trial -> trial.getInitialRank() <= 40)
                    .allMatch(trial -> trial.computeDrop(trial.category()) > 0)
                    .allMatch(trial -> historyEvents > 0 || trial.hasRankFallen());
        }
    }

    @Test
    void threeSkipsLowerTheRankAmongAnySixCategoriesWithSeveralObjectives() {

        int failureCount = 0;
        for (Trial trial : SkipTrials.runTrials(FIRST_SEED, true, 1000, 0)) {
            for (int request = 0; request < 100; request++) {
                int[] others = random.ints(0, CATEGORY_COUNT)
                        .filter(category -> category != trial.category())
                        .distinct()
                        .limit(5)
                        .toArray();
                long initialRank = trial.before().computeRank(trial.category(), others);
                if (initialRank < others.length) {

                    failureCount += trial.after().computeRank(trial.category(), others) > initialRank ? 0 : 1;
                }
            }
        }
        assertThat(failureCount).isZero();
    }

    @Test
    void aSecondRunInTheSameStepKeepsTheFirstCategoryLow() {
        assertThat(countFirstRunFailures(true)).isZero();
    }

    @Test
    void aSecondRunInTheNextStepKeepsTheFirstCategoryLow() {
        assertThat(countFirstRunFailures(false)).isZero();
    }

    @Test
    void fourInterleavedRunsInOneStepKeepTheFirstCategoryLow() {
        trainer.trainSteps(300, events -> generator.addEvents(events, 500));
        int failureCount = countRankFailures(trainer, SAMPLE_USERS, 4, (user, category) -> {
            trainer.trainSteps(1, events -> {
                for (int round = 0; round < 3; round++) {
                    addSkips(events, user, category, 1);
                    IntStream.range(0, 3).forEach(other -> addSkips(events, user, categories[other], 1));
                }
            });
        });
        assertThat(failureCount).isZero();
    }

    @Test
    void aRunAmongFewOtherSkipsLowersTheRankAmongSixCategories() {
        assertThat(countInterleavedRunFailures(2)).isZero();
    }

    @Test
    void aRunAmongOtherSkipsLowersTheRankAmongSixCategories() {
        assertThat(countInterleavedRunFailures(4)).isZero();
    }

    /** The users have earlier skips, so the other categories can have runs too. */
    @Test
    void aRunAmongOtherSkipsLowersTheRankInAFeedOfFourCategories() {
        long[] feed = Arrays.copyOf(categories, 4);
        int failureCount = 0;
        for (int index = 0; index < SAMPLE_USERS; index++) {
            trainer.trainSteps(1, events -> {
                generator.addEvents(events, 300);
                for (int event = 0; event < events.getSize(); event++) {
                    events.getColumn(CATEGORY)[event] = feed[random.nextInt(feed.length)];
                    assignUser(events, event, events.getColumn(USER)[event]);
                }
            });
            trainer.commitAllSteps();
            long user = population.getId(USER, index);
            int initialRank = index % 3;
            int skipped = new CategoryRanking(trainer, user, feed).findCategory(initialRank);
            trainer.trainSteps(
                    1,
                    events -> IntStream.of(0, 1, 0, 2, 0)
                            .forEach(distance -> addSkips(events, user, feed[(skipped + distance) % feed.length], 1)));
            trainer.commitAllSteps();
            failureCount += new CategoryRanking(trainer, user, feed).computeRank(skipped) > initialRank ? 0 : 1;
        }
        assertThat(failureCount).isZero();
    }

    @Test
    void theFirstOfTwoTrainedClipsBecomesTheSecond() {
        assertThat(countTrainedClipFailures(generator::addEvents)).isZero();
    }

    @Test
    void theFirstOfTwoTrainedClipsBecomesTheSecondAmongThreeCategories() {
        int failureCount = countTrainedClipFailures((events, count) -> {
            generator.addEvents(events, count);
            for (int event = 0; event < count; event++) {
                events.getColumn(CATEGORY)[event] = categories[Math.floorMod(events.getColumn(CLIP)[event], 3)];
                assignUser(events, event, events.getColumn(USER)[event]);
            }
        });
        assertThat(failureCount).isZero();
    }

    @Test
    void eventsThatNameTheUserAsTheAuthorDoNotEndHerReaction() {
        try (var sharedTrainer = new TestTrainer("features.author.table = user", 2)) {
            sharedTrainer.trainSteps(300, events -> generator.addEvents(events, 500));
            int failureCount = countRankFailures(sharedTrainer, 200, 1, (user, category) -> {
                sharedTrainer.trainSteps(1, events -> addSkips(events, user, category, 3));
                sharedTrainer.trainSteps(
                        4,
                        events -> events.add(
                                new long[] {random.nextLong(), random.nextLong(), user, categories[0]}, true));
            });
            assertThat(failureCount).isZero();
        }
    }

    /** The demo's traffic and feed, for every category and many users. */
    @ParameterizedTest
    @ValueSource(longs = {FIRST_SEED, FIRST_SEED + 1})
    void theFavoriteOfSixCategoriesLosesTheFirstRank(long seed) {
        var users = new Population(20_000, seed);
        var traffic = new TrafficGenerator(users, TrafficMix.PEAK, seed);
        long[] feed = LongStream.range(0, 6)
                .map(index -> users.getId(CATEGORY, index))
                .toArray();
        trainer.trainSteps(400, events -> traffic.addEvents(events, 500));

        int failureCount = 0;
        for (int index = 0; index < 200; index++) {
            trainer.trainSteps(1, events -> traffic.addEvents(events, 500));
            trainer.commitAllSteps();
            long user = users.getId(USER, index);
            int favorite = new CategoryRanking(trainer, user, feed).findCategory(0);
            trainer.trainSteps(3, events -> addSkips(events, user, feed[favorite], 1));
            trainer.commitAllSteps();
            failureCount += new CategoryRanking(trainer, user, feed).computeRank(favorite) == 0 ? 1 : 0;
        }
        assertThat(failureCount).isZero();
    }

    /** A request may hold any of the categories, and a feed sends a view before each skip and shows other clips. */
    @ParameterizedTest
    @ValueSource(longs = {FIRST_SEED, FIRST_SEED + 1})
    void viewedAndSkippedClipsLowerTheRankAmongAnySixCategoriesUntilTheUserLikesThemAgain(long seed) {
        var traffic = new TrafficGenerator(population, TrafficMix.PEAK, seed);
        trainer.trainSteps(1000, events -> traffic.addEvents(events, 500));

        int failureCount = 0;
        int unrecoveredCount = 0;
        for (int index = 0; index < 200; index++) {
            trainer.trainSteps(1, events -> traffic.addEvents(events, 500));
            trainer.commitAllSteps();
            long user = population.getId(USER, index);
            long[] feed = random.ints(0, CATEGORY_COUNT)
                    .distinct()
                    .limit(6)
                    .mapToLong(category -> categories[category])
                    .toArray();
            int initialRank = index % 5;
            int skipped = new CategoryRanking(trainer, user, feed).findCategory(initialRank);
            for (int skip = 0; skip < 3; skip++) {
                trainView(traffic, user, categories[(skip + index) % CATEGORY_COUNT]);
                trainView(traffic, user, feed[skipped]);
                trainSwipe(traffic, user, feed[skipped], false);
            }
            failureCount += new CategoryRanking(trainer, user, feed).computeRank(skipped) > initialRank ? 0 : 1;
            for (int like = 0; like < 20; like++) {
                trainSwipe(traffic, user, feed[skipped], true);
            }
            unrecoveredCount += new CategoryRanking(trainer, user, feed).computeRank(skipped) < 5 ? 0 : 1;
        }
        assertThat(failureCount).isZero();
        assertThat(unrecoveredCount).isLessThanOrEqualTo(2);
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

    @ParameterizedTest
    @ValueSource(strings = {"", "model.objectives = [finish, like]"})
    void theSkipsGradientsLowerThePredictionOfEveryUser(String overrides) {
        try (var model = new TestTrainer(overrides, 2)) {
            model.trainSteps(600, events -> generator.addEvents(events, 500));
            model.commitAllSteps();
            for (int index = 0; index < SAMPLE_USERS; index++) {
                long user = population.getId(USER, index);
                long category = categories[index % CATEGORY_COUNT];
                model.trainSteps(1, events -> generator.addEvents(events, 100));
                model.commitAllSteps();
                float before = model.scoreEvent(user, CategoryRanking.ABSENT_ID, CategoryRanking.ABSENT_ID, category);

                model.trainSteps(3, events -> addSkips(events, user, category, 1));
                model.commitAllSteps();

                assertThat(model.scoreEvent(user, CategoryRanking.ABSENT_ID, CategoryRanking.ABSENT_ID, category))
                        .isLessThan(before);
            }
        }
    }

    private int countTrainedClipFailures(ObjIntConsumer<EventBatch> traffic) {
        trainer.trainSteps(1000, events -> traffic.accept(events, 500));
        var candidates = new EventBatch(TestTrainer.SCHEMA);
        int failureCount = 0;
        for (int index = 0; index < SAMPLE_USERS; index++) {
            trainer.trainSteps(1, events -> traffic.accept(events, 500));
            trainer.commitAllSteps();
            do {
                candidates.clear();
                traffic.accept(candidates, 2);
            } while (candidates.getColumn(CATEGORY)[0] == candidates.getColumn(CATEGORY)[1]);
            long user = population.getId(USER, index);
            int first = findFirstCandidate(user, candidates);
            trainer.trainSteps(3, events -> addSkips(events, user, candidates.getColumn(CATEGORY)[first], 1));
            trainer.commitAllSteps();
            failureCount += findFirstCandidate(user, candidates) == first ? 1 : 0;
        }
        return failureCount;
    }

    private int findFirstCandidate(long user, EventBatch candidates) {
        long[] indexes = LongStream.range(0, candidates.getSize()).toArray();
        return new CategoryRanking(
                        indexes,
                        index -> trainer.rankEvent(
                                user,
                                candidates.getColumn(CLIP)[(int) index],
                                candidates.getColumn(AUTHOR)[(int) index],
                                candidates.getColumn(CATEGORY)[(int) index]))
                .findCategory(0);
    }

    /** @param otherSkipCount the skips of other categories between each two of a run */
    private int countInterleavedRunFailures(int otherSkipCount) {
        trainer.trainSteps(300, events -> generator.addEvents(events, 500));
        return countRankFailures(trainer, SAMPLE_USERS, 0, (user, category) -> {
            long[] others = random.ints(0, CATEGORY_COUNT)
                    .distinct()
                    .mapToLong(index -> categories[index])
                    .filter(other -> other != category)
                    .limit(2L * otherSkipCount)
                    .toArray();
            trainer.trainSteps(1, events -> {
                for (int index = 0; index < others.length; index++) {
                    addSkips(events, user, category, index % otherSkipCount == 0 ? 1 : 0);
                    addSkips(events, user, others[index], 1);
                }
                addSkips(events, user, category, 1);
            });
        });
    }

    private int countFirstRunFailures(boolean isOneStep) {
        trainer.trainSteps(300, events -> generator.addEvents(events, 500));
        return countRankFailures(trainer, SAMPLE_USERS, 1, (user, category) -> {
            trainer.trainSteps(1, events -> {
                addSkips(events, user, category, 3);
                addSkips(events, user, categories[0], isOneStep ? 3 : 0);
            });
            trainer.trainSteps(isOneStep ? 0 : 1, events -> addSkips(events, user, categories[0], 3));
        });
    }

    /** Returns for how many users a category's rank does not fall among six, which exclude the first {@code excludedCount}. */
    private int countRankFailures(
            TestTrainer model, int userCount, int excludedCount, BiConsumer<Long, Long> trainSkips) {
        int failureCount = 0;
        for (int index = 0; index < userCount; index++) {
            model.trainSteps(1, events -> generator.addEvents(events, 500));
            model.commitAllSteps();
            long user = population.getId(USER, index);
            long[] feed = random.ints(excludedCount, CATEGORY_COUNT)
                    .distinct()
                    .limit(6)
                    .mapToLong(category -> categories[category])
                    .toArray();
            int initialRank = index % 5;
            int skipped = new CategoryRanking(model, user, feed).findCategory(initialRank);
            trainSkips.accept(user, feed[skipped]);
            model.commitAllSteps();
            failureCount += new CategoryRanking(model, user, feed).computeRank(skipped) > initialRank ? 0 : 1;
        }
        return failureCount;
    }

    private static double computeMeanDrop(List<Trial> trials, int initialRank) {
        return trials.stream()
                .mapToDouble(trial -> trial.computeDrop(trial.before().findCategory(initialRank)))
                .average()
                .orElseThrow();
    }

    private void trainView(TrafficGenerator traffic, long user, long category) {
        trainer.trainSteps(1, events -> {
            addOtherUsersEvents(events, traffic, user);
            addEvent(events, user, category, true);
            events.getEventLabels().setActionKind(events.getSize() - 1, ActionKind.NEUTRAL);
        });
        trainer.commitAllSteps();
    }

    private void trainSwipe(TrafficGenerator traffic, long user, long category, boolean positive) {
        trainer.trainSteps(1, events -> {
            addOtherUsersEvents(events, traffic, user);
            addEvent(events, user, category, positive);
        });
        trainer.commitAllSteps();
    }

    private void addOtherUsersEvents(EventBatch events, TrafficGenerator traffic, long user) {
        traffic.addEvents(events, 20);
        for (int event = 0; event < events.getSize(); event++) {
            if (events.getColumn(USER)[event] == user) {
                assignUser(events, event, CONTROL_USER);
            }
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
