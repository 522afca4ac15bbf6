package dev.tuvalu.model.learning;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.base.Splitter;
import com.typesafe.config.Config;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.SkipPenalizer;
import dev.tuvalu.model.SkipRuns;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.model.row.RowIndexes;
import dev.tuvalu.model.row.RowOptimizer;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * In a sequence of one user's events, a lowercase letter is a skip of that category and an uppercase letter a positive
 * event. A plus sign separates the pushes of a step, and a space separates steps. Steps are 1 s apart, or an hour after a
 * period and 50 ms after a comma. An at sign is another user's event that has this one as its author.
 */
class SkipRunsTest {
    /** Leaves runs as the only cause of a noticeable change of the user's embedding. */
    private static final String NEGLIGIBLE_GRADIENTS = "cluster.shards = 1, model.request.embedding_variance = 1e-6\n";

    private static final float NOTICEABLE_CHANGE = 0.01f;

    /** The noticeable effect of one step on the user's embedding. */
    private enum Effect {
        NONE,
        /** The logit of one of the step's categories fell. */
        LOWERED_CATEGORY,
        OTHER_CHANGE
    }

    @ParameterizedTest
    @ValueSource(strings = {"B aaa", "B a a a", "B a+a+a", "B a a+aB", "BaaaA", "B AAaaa", "b b a aa"})
    void detectsARunInAnyBatchesAndSteps(String sequence) {
        assertThat(computeLastEffect("", sequence)).isEqualTo(Effect.LOWERED_CATEGORY);
    }

    @ParameterizedTest
    @ValueSource(strings = {"B A a A a A a", "B a B a B a", "B aa+B+a", "B a AAA a a", "B aAA A a A a A a", "B BaBaBa"})
    void detectsARunAmongPositiveEventsInAnyOrder(String sequence) {
        assertThat(computeLastEffect("", sequence)).isEqualTo(Effect.LOWERED_CATEGORY);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B aa",
                "B aaAAAAa",
                "B AAA",
                "B a b c",
                "B AAAa",
                "B a AAA a AAA a",
                "B aaa AAAA a",
                "aaa",
                "B a b AAAA a c a",
                "B a b a c .a"
            })
    void ignoresFewerSkipsSkipsAmongManyPositiveEventsAndTheOnlyCategory(String sequence) {
        assertThat(computeLastEffect("", sequence)).isEqualTo(Effect.NONE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B a b a c d a",
                "B a b c a d e a",
                "B a a b a",
                "B A a B b A a C c A a",
                "B ab+ac+adB",
                "B a b a b a"
            })
    void detectsARunAmongSkipsOfOtherCategories(String sequence) {
        assertThat(computeLastEffect("", sequence)).isEqualTo(Effect.LOWERED_CATEGORY);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"B a b c d a e f a", "B a bcdef a ghij a", "B A a B bcd A a C cde A a", "B a b c d Aa e f Aa"})
    void detectsARunAmongManySkipsOfOtherCategories(String sequence) {
        assertThat(computeLastEffect("", sequence)).isEqualTo(Effect.LOWERED_CATEGORY);
    }

    @ParameterizedTest
    @ValueSource(strings = {"B a A b c d a e f a", "B a b c d a e f A B a", "B a b c d A A a e f a"})
    void ignoresSkipsAmongManyOthersIfTheUserLikesTheirCategoryInBetween(String sequence) {
        assertThat(computeLastEffect("", sequence)).isEqualTo(Effect.NONE);
    }

    @Test
    @ExpectedToFail(value = "A run lies within 12 skips", withExceptions = AssertionError.class)
    void detectsARunAmongAnyNumberOfOtherSkips() {
        assertThat(computeLastEffect("", "B a bcdef a ghijk a")).isEqualTo(Effect.LOWERED_CATEGORY);
    }

    @Test
    void keepsTheChangeForACategoryThatHasLeftTheCache() {
        var user = new TrainedUser("", 1);
        user.trainSteps("B a b a a");
        double logit = user.computeLogit(user.weights, 'a');
        assertThat(logit).isLessThan(-NOTICEABLE_CHANGE);

        user.cacheOtherCategories(600);
        user.trainSteps("B");

        assertThat(user.computeLogit(user.weights, 'a')).isCloseTo(logit, within(1e-2));
    }

    @Test
    @ExpectedToFail(value = "A user's latest skips are only on the owner's heap", withExceptions = AssertionError.class)
    void detectsARunAmongOtherSkipsAcrossAChangeOfOwner() {
        var user = new TrainedUser("", 1);
        user.trainSteps("B a b a");
        user.replaceOwner();
        assertThat(user.trainSteps("a")).isEqualTo(Effect.LOWERED_CATEGORY);
    }

    @Test
    @ExpectedToFail(value = "A row holds only the sum of both changes", withExceptions = AssertionError.class)
    void undoesATemporaryChangeAfterAChangeOfOwner() {
        var user = new TrainedUser("", 1);
        user.trainSteps("B a b a a");
        user.replaceOwner();
        user.trainSteps("B B B B");
        assertThat(user.getMagnitude()).isLessThan(NOTICEABLE_CHANGE);
    }

    @Test
    void aPenaltyOutlastsAChangeOfOwnerAndThenExpires() {
        var user = new TrainedUser("", 1);
        user.cacheOtherCategories(60);
        user.trainSteps("B a b a a");
        user.replaceOwner();
        user.cacheOtherCategories(60);

        user.trainSteps("B B B");
        assertThat(user.findPenalty('a')).isPositive();
        user.trainSteps("B");

        assertThat(user.findPenalty('a')).isZero();
        assertThat(user.getMagnitude()).isLessThan(NOTICEABLE_CHANGE);
    }

    @ParameterizedTest
    @CsvSource({"aaa, true", "aa, false", "aaa BBB, true", "aaa BBBB, false", "aaa .B, false", "aaa @ @ @ @, true"})
    void aPenaltyLastsFromARunUntilTheUsersFourthEventOrNextSession(String sequence, boolean hasPenalty) {
        var user = new TrainedUser("features.author.table = user", 1);
        user.cacheOtherCategories(60);
        user.trainSteps(sequence);
        assertThat(user.findPenalty('a') > 0).isEqualTo(hasPenalty);
        assertThat(user.findPenalty('b')).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "Aa", "Ba"})
    void aFurtherSkipAfterAChangeOfOwnerKeepsThePenalty(String step) {
        var user = new TrainedUser("", 1);
        user.cacheOtherCategories(60);
        user.trainSteps("aaa");
        float penalty = user.findPenalty('a');
        user.replaceOwner();

        user.trainSteps(step);

        assertThat(user.findPenalty('a')).isPositive().isGreaterThanOrEqualTo(penalty);
    }

    @Test
    void aListOfCategoriesHasTheMeanOfTheirPenalties() {
        var user = new TrainedUser("", 1);
        user.cacheOtherCategories(60);
        user.trainSteps("aaa");
        var keys = new KeyBatch();
        keys.add(0, 1);
        keys.add(3, 'b');
        keys.add(3, 'a');
        var rowIndexes = new RowIndexes(4, 4);
        int[] idCounts = {1, 0, 0, 2};
        for (int feature = 0, row = 0; feature < idCounts.length; feature++) {
            int offset = rowIndexes.addFeature(feature, idCounts[feature], new int[] {0, idCounts[feature]});
            for (int index = 0; index < idCounts[feature]; index++) {
                rowIndexes.getIndexes()[offset + index] = row++;
            }
        }

        assertThat(user.findPenalty(keys, rowIndexes)).isPositive().isEqualTo(user.findPenalty('a') / 2);
    }

    @Test
    void aRowWithAPenaltyAccumulatesSmallUpdatesFromOtherUsersEvents() {
        var user = new TrainedUser("", 1);
        user.cacheOtherCategories(60);
        user.trainSteps("aaa");
        short[] weights = user.weights;
        float penalty = user.findPenalty('a');
        int initialWeight = weights[0];
        var runs = new SkipRuns(user.schema, user.settings, 1);
        runs.growTo(1);
        int state = 0;

        for (int step = 0; step < 1000; step++) {
            var update = new float[weights.length];
            update[0] = RowBatch.WEIGHT_UNIT;
            state = runs.detectRuns(0, 1, step, 1, 10, state, 0);
            runs.applyRuns(weights, 0, update);
            weights[0] = (short) (weights[0] + Math.round(update[0] / RowBatch.WEIGHT_UNIT));
        }

        assertThat(weights[0] - initialWeight).isCloseTo(1000, within(8));
        assertThat(user.findPenalty('a')).isPositive().isEqualTo(penalty);
    }

    /** A run among other skips has no permanent change, so each changed row is a call of the solver. */
    @Test
    @ExpectedToFail(value = "Runs without a penalty ignore the solver's budget", withExceptions = AssertionError.class)
    void aStepSolvesAtMost256RunsAmong512CategoriesAtDimension4() {
        var owner = new TrainedUser("model.dimension = 4", 1);
        owner.cacheOtherCategories(600);
        var events = new EventBatch(owner.schema);
        IntStream.range(100, 700)
                .forEach(user -> "abaa".chars().forEach(letter -> events.add(new long[] {user, 2, 3, letter}, false)));
        owner.pushEvents(events);

        int changedRowCount = 0;
        for (int row = 0; row < owner.accumulator.getRowCount(); row++) {
            if (owner.accumulator.getKeys().getFeature(row) == 0) {
                var update = new float[owner.weights.length];
                owner.accumulator.computeUpdate(row, owner.weights, 0, 0, 1_000, 0, update);
                changedRowCount += Math.abs(update[0]) + Math.abs(update[1]) > NOTICEABLE_CHANGE ? 1 : 0;
            }
        }

        assertThat(changedRowCount).isLessThanOrEqualTo(256);
    }

    @Test
    void eachOfEightRunsInOneStepHasAPenalty() {
        assertEachRunHasAPenalty("abcdefgh");
    }

    @Test
    @ExpectedToFail(value = "A user has at most eight active runs", withExceptions = AssertionError.class)
    void eachOfNineRunsInOneStepHasAPenalty() {
        assertEachRunHasAPenalty("abcdefghi");
    }

    @ParameterizedTest
    @CsvSource({"BC a a a, 1.25", "BC a a a B, 0.5", "BC a a a b a, 0.5", "BC a b a c a, 0.2"})
    void theMarginIsLargestDirectlyAfterSuccessiveSkips(String sequence, double margin) {
        var user = new TrainedUser("", 1);
        user.trainSteps(sequence);
        double lowestOtherLogit = Math.min(user.computeLogit(user.weights, 'b'), user.computeLogit(user.weights, 'c'));
        assertThat(lowestOtherLogit - user.computeLogit(user.weights, 'a')).isGreaterThan(margin - 0.08);
    }

    @Test
    void aRunChangesEachWeightByAtMostOne() {
        assertRunChangesEachWeightByAtMostOne("");
    }

    @Test
    @ExpectedToFail(value = "The row has no capacity for eight penalties", withExceptions = AssertionError.class)
    void aRunChangesEachWeightByAtMostOneAtDimension8() {
        assertRunChangesEachWeightByAtMostOne("model.dimension = 8");
    }

    @Test
    void eachOfFiveRunsInOneStepLowersItsCategory() {
        var user = new TrainedUser("", 1);
        user.trainSteps("FGHIJ aaabbbcccdddeee");
        for (char skipped : "abcde".toCharArray()) {
            for (char other : "fghij".toCharArray()) {
                assertThat(user.computeLogit(user.weights, skipped))
                        .as("%s below %s", skipped, other)
                        .isLessThan(user.computeLogit(user.weights, other) - 0.3);
            }
        }
    }

    @Test
    void eventsThatNameTheUserAsTheAuthorDoNotExtendHerSession() {
        String sharedTable = "features.author.table = user";
        assertThat(computeLastEffect(sharedTable, "B a b a c @ a")).isEqualTo(Effect.LOWERED_CATEGORY);
        assertThat(computeLastEffect(sharedTable, "B a b a c .@ a")).isEqualTo(Effect.NONE);
        assertThat(computeLastEffect(sharedTable, "B a b a c" + " @".repeat(300) + " a"))
                .isEqualTo(Effect.NONE);
    }

    @Test
    void detectsARunInALargeStepThatCloselyFollowsAnother() {
        assertThat(computeLastEffect("", "B ,BBBBBBBBBaaa")).isEqualTo(Effect.LOWERED_CATEGORY);
    }

    @Test
    void ignoresRunsInALongBurstUntilItEnds() {
        String burst = "B" + (" ," + "B".repeat(20)).repeat(20);
        assertThat(computeLastEffect("", burst + " ,BBBBBBBBBaaa")).isEqualTo(Effect.NONE);
        assertThat(computeLastEffect("", burst + " BBBBBBBBBaaa")).isEqualTo(Effect.LOWERED_CATEGORY);
        assertThat(computeLastEffect("", burst + " ,aaa")).isEqualTo(Effect.LOWERED_CATEGORY);
    }

    @ParameterizedTest
    @CsvSource({"B a b a a, 3", "B a b a c a, 2", "B a b c a d e a, 1"})
    void undoesTheChangeForARunAmongOtherSkipsAfterLaterEvents(String sequence, int duration) {
        var user = new TrainedUser("", 1);
        user.trainSteps(sequence + " B".repeat(duration - 1));
        assertThat(user.getMagnitude()).isGreaterThan(NOTICEABLE_CHANGE);
        user.trainSteps("B");
        assertThat(user.getMagnitude()).isLessThan(NOTICEABLE_CHANGE);
    }

    @Test
    void keepsAChangeForSuccessiveSkips() {
        var user = new TrainedUser("", 1);
        user.trainSteps("B a a a" + " B".repeat(20));
        assertThat(user.getMagnitude()).isGreaterThan(NOTICEABLE_CHANGE);
    }

    @Test
    void aReplacedRowInheritsNeitherSkipsNorTheEmbedding() {
        var user = new TrainedUser("", 1);
        user.trainSteps("B a a a b");
        user.deleteRow();
        assertThat(user.trainSteps("a")).isEqualTo(Effect.NONE);
        assertThat(user.trainSteps("BBBBB")).isEqualTo(Effect.NONE);
    }

    @Test
    void aWrittenRowWithAnEqualEventCountAndStateKeepsItsEmbedding() {
        var user = new TrainedUser("", 1);
        user.trainSteps("B a a a BBBBB");
        Arrays.fill(user.weights, (short) 0);
        user.accumulator.removeSkipHistory(0, 1);

        user.trainSteps("B");

        assertThat(user.getMagnitude()).isLessThan(NOTICEABLE_CHANGE);
    }

    @Test
    void detectsOnlySuccessiveSkipsAfterTheEvictionOfAHistory() {
        assertThat(new TrainedUser("", 0).trainSteps("B a a a")).isEqualTo(Effect.LOWERED_CATEGORY);
        assertThat(new TrainedUser("", 0).trainSteps("B a b a a")).isEqualTo(Effect.NONE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"B a x a", "B x x a", "B x .x .a"})
    void distinguishesCategoriesWithEqualTagsInTheStoredCounter(String sequence) {
        int hash = computeCategoryHash('a');
        // These ideographs are letters without case, and so stand for skips.
        int collidingLetter = IntStream.range(0x4E00, 0x9F00)
                .filter(letter ->
                        computeCategoryHash(letter) != hash && (computeCategoryHash(letter) - hash) % 511 == 0)
                .findFirst()
                .orElseThrow();

        assertThat(computeLastEffect("", sequence.replace('x', (char) collidingLetter)))
                .isEqualTo(Effect.NONE);
    }

    @Test
    void detectsARunInASmallOrLaterStep() {
        assertThat(computeLastEffect("", "B ,BBBBBBaaa")).isEqualTo(Effect.LOWERED_CATEGORY);
        assertThat(computeLastEffect("", "B BBBBBBBBBaaa")).isEqualTo(Effect.LOWERED_CATEGORY);
    }

    @Test
    void detectsARunAfterAnyNumberOfEarlierOnes() {
        assertThat(computeLastEffect("", "aaabbb ".repeat(10) + "ccc")).isEqualTo(Effect.LOWERED_CATEGORY);
    }

    @Test
    void countsOnlyUninterruptedSkipsAcrossSessions() {
        assertThat(computeLastEffect("", "B a .a .a")).isEqualTo(Effect.LOWERED_CATEGORY);
        assertThat(computeLastEffect("", "B a A a .a")).isEqualTo(Effect.NONE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "features.category.responsive = false",
                "features.user.responsive = false",
                "features.user.embedding_variance = 0"
            })
    void needsAResponsivePairWhoseUserEmbeddingLearns(String overrides) {
        assertThat(computeLastEffect(overrides, "B aaa")).isEqualTo(Effect.NONE);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 40})
    void worksAtOtherDimensions(int dimension) {
        assertThat(computeLastEffect("model.dimension = " + dimension, "B aaa")).isEqualTo(Effect.LOWERED_CATEGORY);
    }

    private static void assertRunChangesEachWeightByAtMostOne(String overrides) {
        var user = new TrainedUser(overrides, 1);
        new RowOptimizer(user.schema, user.settings).initializeRow(3, 'a', user.weights, 0);
        for (int column = 0; column < user.schema.dimension(); column++) {
            user.weights[column] = (short) (4 * user.weights[column]);
        }
        user.trainSteps("B a a");
        short[] previous = user.weights.clone();

        user.trainSteps("a");

        for (int column = 0; column < user.schema.dimension(); column++) {
            assertThat(Math.abs(user.weights[column] - previous[column]) * RowBatch.WEIGHT_UNIT)
                    .isLessThanOrEqualTo(1);
        }
    }

    private static void assertEachRunHasAPenalty(String letters) {
        var user = new TrainedUser("", 1);
        user.cacheOtherCategories(60);
        user.trainSteps(letters.replaceAll("[a-z]", "$0$0$0"));
        assertThat(letters.chars()).allMatch(letter -> user.findPenalty(letter) >= 4);
    }

    private static int computeCategoryHash(int letter) {
        return (int) KeyBatch.hashKey(3, letter) & ((1 << 14) - 1);
    }

    private static Effect computeLastEffect(String overrides, String sequence) {
        return new TrainedUser(overrides, 1).trainSteps(sequence);
    }

    /** One user's row and its owner. All other rows keep their initial values. */
    private static final class TrainedUser {
        private final Schema schema;
        private final ModelSettings settings;
        private final short[] weights;
        private GradientAccumulator accumulator;
        private int state;
        private long eventCount;

        TrainedUser(String overrides, int maxSkipHistoryCount) {
            Config config = TestTrainer.parseConfig(NEGLIGIBLE_GRADIENTS + overrides);
            schema = Schema.fromConfig(config);
            settings = ModelSettings.fromConfig(config);
            accumulator = new GradientAccumulator(schema, settings, maxSkipHistoryCount);
            weights = new short[schema.dimension() + 1];
        }

        /** Returns the effect of the last step. */
        Effect trainSteps(String sequence) {
            Effect effect = Effect.NONE;
            for (String step : Splitter.on(' ').split(sequence)) {
                short[] previous = weights.clone();
                trainStep(step);
                effect = classifyChange(step, previous);
            }
            return effect;
        }

        float getMagnitude() {
            return RowBatch.WEIGHT_UNIT
                    * (float) Math.sqrt(IntStream.range(0, schema.dimension())
                            .mapToDouble(column -> weights[column] * weights[column])
                            .sum());
        }

        float findPenalty(int letter) {
            var events = new EventBatch(schema);
            events.add(new long[] {1, 2, 3, letter}, true);
            var batch = new TrainingBatch(schema, settings);
            batch.prepareEvents(events);
            return findPenalty(batch.getKeys(), batch.getRowIndexes());
        }

        float findPenalty(KeyBatch keys, RowIndexes rowIndexes) {
            var rows = new RowBatch(schema);
            rows.reserveRows(keys.getSize());
            int row = rowIndexes.getIndexes()[rowIndexes.getStart(0, 0)];
            System.arraycopy(weights, 0, rows.getWeights(), row * weights.length, weights.length);
            var penalizer = new SkipPenalizer(schema, settings);
            return penalizer.readPenalties(rows, rowIndexes, 0)
                    ? penalizer.findPenalty(DenseNetwork.createInitial(schema, settings), keys, rowIndexes, 0)
                    : 0;
        }

        void replaceOwner() {
            accumulator = new GradientAccumulator(schema, settings);
        }

        /** Passes another user's events of {@code count} new categories to the owner. */
        void cacheOtherCategories(int count) {
            var events = new EventBatch(schema);
            IntStream.range(0, count).forEach(index -> events.add(new long[] {4, 2, 3, -1 - index}, true));
            pushEvents(events);
        }

        void deleteRow() {
            Arrays.fill(weights, (short) 0);
            state = 0;
            eventCount = 0;
        }

        private Effect classifyChange(String step, short[] previous) {
            if (step.chars()
                    .filter(Character::isLetter)
                    .anyMatch(letter ->
                            computeLogit(weights, letter) < computeLogit(previous, letter) - NOTICEABLE_CHANGE)) {
                return Effect.LOWERED_CATEGORY;
            }
            boolean hasChanged = IntStream.range(0, schema.dimension())
                    .anyMatch(column ->
                            Math.abs(weights[column] - previous[column]) * RowBatch.WEIGHT_UNIT > NOTICEABLE_CHANGE);
            return hasChanged ? Effect.OTHER_CHANGE : Effect.NONE;
        }

        private double computeLogit(short[] userRow, int letter) {
            var categoryRow = new short[userRow.length];
            new RowOptimizer(schema, settings).initializeRow(3, Character.toLowerCase(letter), categoryRow, 0);
            return IntStream.range(0, schema.dimension())
                    .mapToDouble(column ->
                            userRow[column] * RowBatch.WEIGHT_UNIT * categoryRow[column] * RowBatch.WEIGHT_UNIT)
                    .sum();
        }

        private void pushEvents(EventBatch events) {
            var batch = new TrainingBatch(schema, settings);
            batch.prepareEvents(events);
            batch.computeGradients(DenseNetwork.createInitial(schema, settings));
            accumulator.addGradients(batch.encodeGradients(0));
        }

        private void trainStep(String step) {
            accumulator.clear();
            for (String push : Splitter.on('+').split(step.replaceAll("[.,]", ""))) {
                var events = new EventBatch(schema);
                push.chars()
                        .forEach(letter -> events.add(
                                letter == '@'
                                        ? new long[] {4, 2, 1, 'b'}
                                        : new long[] {1, 2, 3, Character.toLowerCase(letter)},
                                Character.isUpperCase(letter)));
                pushEvents(events);
            }
            int user = IntStream.range(0, accumulator.getRowCount())
                    .filter(row -> accumulator.getKeys().getFeature(row) == 0
                            && accumulator.getKeys().getId(row) == 1)
                    .findFirst()
                    .orElseThrow();
            long idleMillis = step.startsWith(".") ? 3_600_000 : step.startsWith(",") ? 50 : 1_000;
            var update = new float[weights.length];
            state = accumulator.computeUpdate(user, weights, 0, eventCount, idleMillis, state, update);
            eventCount += accumulator.getEventCount(user);
            for (int column = 0; column < schema.dimension(); column++) {
                weights[column] = (short) (weights[column] + Math.round(update[column] / RowBatch.WEIGHT_UNIT));
            }
        }
    }
}
