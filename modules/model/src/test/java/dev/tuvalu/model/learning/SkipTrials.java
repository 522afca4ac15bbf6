package dev.tuvalu.model.learning;

import static dev.tuvalu.workload.Population.AUTHOR;
import static dev.tuvalu.workload.Population.CATEGORY;
import static dev.tuvalu.workload.Population.CATEGORY_COUNT;
import static dev.tuvalu.workload.Population.CLIP;
import static dev.tuvalu.workload.Population.USER;

import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.workload.Population;
import dev.tuvalu.workload.PreferenceModel;
import dev.tuvalu.workload.TrafficGenerator;
import dev.tuvalu.workload.TrafficMix;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Lets users skip three new clips of one category during other traffic. The seed selects all IDs, tastes and events. */
final class SkipTrials {
    private static final int USER_COUNT = 200;

    /** Two users start at each rank but the last. The other 74 skip their favorite category. */
    private static final int RANK_SWEEP_USERS = 2 * (CATEGORY_COUNT - 1);

    private static final int STEP_EVENTS = 400;
    private static final int HISTORY_LENGTH = 5;
    private static final String LIST_SCHEMA = """
            model.features = [user, clip, author, category, hour, device, history, tags]
            model.objectives = [finish, like, share]
            features { hour.side = request, device.side = request, tags.max_ids = 3 }
            features.history { side = request, table = clip, max_ids = 5 }
            """;

    record Trial(int category, CategoryRanking before, CategoryRanking after) {
        long getInitialRank() {
            return before.computeRank(category);
        }

        boolean hasRankFallen() {
            return after.computeRank(category) > getInitialRank();
        }

        /** Returns how far the logit of a category fell against the mean of all. */
        double computeDrop(int index) {
            return before.computeAdvantage(index) - after.computeAdvantage(index);
        }
    }

    private final boolean hasLists;
    private final int otherSkipCount;
    private final SplittableRandom random;
    private final TrafficGenerator generator;
    private final long[] categories;
    private final EventBatch traffic = new EventBatch(4);
    private final Map<Long, long[]> histories = new HashMap<>();

    private SkipTrials(long seed, boolean hasLists, int otherSkipCount) {
        this.otherSkipCount = otherSkipCount;
        this.hasLists = hasLists;
        random = new SplittableRandom(seed);
        var population = new Population(20_000, random.nextLong());
        generator = new TrafficGenerator(population, TrafficMix.PEAK, random.nextLong());
        categories = IntStream.range(0, CATEGORY_COUNT)
                .mapToLong(index -> population.getId(CATEGORY, index))
                .toArray();
    }

    /**
     * @param hasLists selects a schema with eight features, two of which are lists, and three objectives
     * @param otherSkipCount the user's skips of other categories after each of the three
     */
    static List<Trial> runTrials(long seed, boolean hasLists, int historyEvents, int otherSkipCount) {
        var trials = new SkipTrials(seed, hasLists, otherSkipCount);
        long[] users = trials.random.longs(USER_COUNT).toArray();
        try (var trainer = new TestTrainer(hasLists ? LIST_SCHEMA : "", 2)) {
            trainer.trainSteps(500, events -> trials.addTraffic(events, STEP_EVENTS));
            trainer.trainSteps(historyEvents, events -> trials.addTraffic(events, USER_COUNT * 3 / 2, users));
            trainer.commitAllSteps();
            return IntStream.range(0, USER_COUNT)
                    .mapToObj(index -> trials.runTrial(
                            trainer, users[index], index < RANK_SWEEP_USERS ? index % (CATEGORY_COUNT - 1) : 0))
                    .toList();
        }
    }

    private Trial runTrial(TestTrainer trainer, long user, int initialRank) {
        CategoryRanking before = rankCategories(trainer, user);
        int category = before.findCategory(initialRank);
        for (int skip = 0; skip < 3; skip++) {
            trainSkip(trainer, user, category);
            for (int other = 0; other < otherSkipCount; other++) {
                trainSkip(trainer, user, (category + random.nextInt(1, CATEGORY_COUNT)) % CATEGORY_COUNT);
            }
        }
        trainer.commitAllSteps();
        return new Trial(category, before, rankCategories(trainer, user));
    }

    private void trainSkip(TestTrainer trainer, long user, int category) {
        // Steps that hold only skips would lower every prediction, and with it the gradient of later skips.
        trainer.trainSteps(1, events -> {
            addTraffic(events, STEP_EVENTS);
            addEvent(events, user, random.nextLong(), random.nextLong(), categories[category], 0);
        });
    }

    private CategoryRanking rankCategories(TestTrainer trainer, long user) {
        return new CategoryRanking(
                categories,
                category -> trainer.rankEvent(
                        listIds(user, CategoryRanking.ABSENT_ID, CategoryRanking.ABSENT_ID, category, 0)));
    }

    /** The first events belong to {@code users}, and the others to the population. */
    private void addTraffic(EventBatch events, int count, long... users) {
        traffic.clear();
        generator.addEvents(traffic, count);
        for (int event = 0; event < count; event++) {
            long user = event < users.length ? users[event] : traffic.getColumn(USER)[event];
            long clip = traffic.getColumn(CLIP)[event];
            long author = traffic.getColumn(AUTHOR)[event];
            long category = traffic.getColumn(CATEGORY)[event];
            int positiveMask = 0;
            // Each further objective needs the previous one, and another taste of the user.
            for (int objective = 0; objective < (hasLists ? 3 : 1); objective++) {
                long taste = objective == 0 ? user : KeyBatch.hashKey(objective, user);
                if (random.nextFloat() >= PreferenceModel.computeProbability(taste, clip, author, category)) {
                    break;
                }
                positiveMask |= 1 << objective;
            }
            addEvent(events, user, clip, author, category, positiveMask);
        }
    }

    private void addEvent(EventBatch events, long user, long clip, long author, long category, int positiveMask) {
        long[][] ids = listIds(user, clip, author, category, random.nextInt(24));
        for (int feature = 0; feature < ids.length; feature++) {
            for (long id : ids[feature]) {
                events.addId(feature, id);
            }
        }
        events.finishEvent(positiveMask, 0, 1);
        if (hasLists) {
            long[] previous = histories.getOrDefault(user, new long[0]);
            long[] history = Arrays.copyOfRange(previous, previous.length / HISTORY_LENGTH, previous.length + 1);
            history[history.length - 1] = clip;
            histories.put(user, history);
        }
    }

    private long[][] listIds(long user, long clip, long author, long category, long hour) {
        if (!hasLists) {
            return new long[][] {{user}, {clip}, {author}, {category}};
        }
        long[] history = histories.getOrDefault(user, new long[0]);
        return new long[][] {
            {user}, {clip}, {author}, {category}, {hour}, {user >>> 62}, history, {clip & 63, clip >>> 58}
        };
    }
}
