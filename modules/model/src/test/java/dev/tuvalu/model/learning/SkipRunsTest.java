package dev.tuvalu.model.learning;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.data.ActionKind;
import dev.tuvalu.core.data.EventBatch;
import java.util.Comparator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * In a sequence, a lower-case letter is one user's skip of that category, and an upper-case letter her view of it. Before a letter, "!" makes it
 * a like and "?" an event with only a label of the second objective. A space separates steps. A result lists the demoted categories, lowest first.
 */
class SkipRunsTest {
    private static final long USER = 1;

    @ParameterizedTest
    @CsvSource({
        // Any steps.
        "B aaa, a",
        "B a a a, a",
        "BaaaA, a",
        "B AAaaa, a",
        "b b a aa, a",
        "aaa, a",
        // Views.
        "B A a A a A a, a",
        "B a B a B a, a",
        "B a AAA a AAA a, a",
        "B aAA A a A a A a, a",
        "B aaa AAAA a, a",
        // Too few skips.
        "B aa, ''",
        "B AAA, ''",
        "B a b c, ''",
        "B AAAa, ''",
        // Other skips, up to the window.
        "B a b a c d a, a",
        "B A a B b A a C c A a, a",
        "B ab ac adB, a",
        "B a bcdef a ghij a, a",
        "B a bcdef a ghijk a, ''",
        "a bcdef a ghij a klm, a",
        "a a bcdefghij a k a, a",
        // The duration.
        "aaa BBB, a",
        "aaa BBBB, ''",
        "aaa bcd, a",
        "aaa bcde, ''",
        "aaa BBB a BBB, a",
        // The order.
        "ababab, ba",
        "abababa, ab",
        "aaa bbb, ba",
        "abcd abcd abcd, dcba",
        "abcd abcd abcd B, dcb",
        // Likes.
        "aaa !a, ''",
        "aaa !b, a",
        "ababab !b, a",
        "aaa !a a, a",
        "a !a a !a a, a",
        "a !a a !a a !a, ''",
        "aa !a aaa, a",
        "B a !a b c d a e f a, a",
        // Events that are no swipes.
        "aaa ?B ?C ?D ?E, a",
        "aaa ?A, a",
        "aa ?a, ''"
    })
    void demotesAsTheRuleStates(String sequence, String expected) {
        assertThat(listDemotions("model.objectives = [finish, like]", sequence)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 8, 40})
    void worksAtAnyDimension(int dimension) {
        assertThat(listDemotions("model.dimension = " + dimension, "abcd abcd abcd"))
                .isEqualTo("dcba");
    }

    @ParameterizedTest
    @CsvSource({
        "model.skip_window = 13, a bcdef a ghijk a, a",
        "model.skip_window = 3, a b a a, ''",
        "model.skip_duration = 1, aaa B, ''",
        "model.skip_duration = 6, aaa BBBBB, a",
        "'model { skip_window = 27, skip_duration = 9 }', abcdefghi abcdefghi abcdefghi, ihgfedcba",
        "features.user.embedding_variance = 0, aaa, a",
        "features.category.responsive = false, aaa, ''",
        "features.user.responsive = false, aaa, ''"
    })
    void followsTheSettings(String overrides, String sequence, String expected) {
        assertThat(listDemotions(overrides, sequence)).isEqualTo(expected);
    }

    @Test
    void detectsARunAtTheEndOfALargeStep() {
        assertThat(listDemotions("", "bcdB".repeat(2000) + "BBBBaaa")).isEqualTo("a");
    }

    @Test
    void anObjectiveNamedViewDoesNotEndTheReaction() {
        try (var trainer = new TestTrainer("model.objectives = [view, like]", 0)) {
            trainer.trainSteps(3, events -> {
                addEvent(events, 1, 0, 'a');
                addEvent(events, 0, 0, 'a');
            });
            assertThat(listDemotions(trainer)).isEqualTo("a");
        }
    }

    @Test
    void eachCategoryOfAListCountsAndACandidateHasTheLowestRankOfItsCategories() {
        try (var trainer = new TestTrainer("features.category.max_ids = 3", 0)) {
            trainer.trainSteps(1, events -> {
                addEvent(events, 0, 0, 'a', 'b', 'b');
                addEvent(events, 0, 0, 'c', 'a', 'c');
                addEvent(events, 0, 0, 'b', 'a', 'c');
                addEvent(events, 0, 0, 'c');
            });
            assertThat(listDemotions(trainer)).isEqualTo("ca");
            assertThat(rankCategories(trainer, 'b', 'c')).isLessThan(rankCategories(trainer, 'a'));
            assertThat(rankCategories(trainer, 'a', 'b')).isLessThan(rankCategories(trainer, 'b') * 1e-6f);

            trainer.trainSteps(1, events -> addEvent(events, 1, 0, 'z', 'c'));
            assertThat(listDemotions(trainer)).isEqualTo("a");
        }
    }

    @Test
    void aSwipeWithoutACategoryCountsTowardTheDurationAndOneWithoutAUserForNobody() {
        try (var trainer = new TestTrainer("features { category.optional = true, user.optional = true }", 0)) {
            trainer.trainSteps(3, events -> addEvent(events, 0, 0, 'a'));
            trainer.trainSteps(3, events -> addEvent(events, 0, 0));
            trainer.trainSteps(3, events -> {
                IntStream.range(1, 4).forEach(feature -> events.addId(feature, 'b'));
                events.finishEvent(0, 0, 1);
            });
            assertThat(listDemotions(trainer)).isEqualTo("a");
            long[][] anonymous = {{}, {2}, {3}, {'b'}};
            assertThat(trainer.rankEvent(anonymous)).isEqualTo(trainer.scoreEvent(anonymous));

            trainer.trainSteps(1, events -> addEvent(events, 0, 0));
            assertThat(listDemotions(trainer)).isEmpty();
        }
    }

    @Test
    void demotesNoOtherCategoryAmongManyWithEqualLowerBits() {
        try (var trainer = new TestTrainer(0)) {
            trainer.trainSteps(3, events -> addEvent(events, 0, 0, 7));

            for (int shift : new int[] {14, 32, 40, 48}) {
                for (long upperBits = 1; upperBits < 5000; upperBits++) {
                    assertThat(isDemoted(trainer, 7 + (upperBits << shift))).isFalse();
                }
            }
            assertThat(isDemoted(trainer, 7)).isTrue();
        }
    }

    private static String listDemotions(String overrides, String sequence) {
        try (var trainer = new TestTrainer(overrides, 0)) {
            for (String step : sequence.split(" ", -1)) {
                trainer.trainSteps(1, events -> addEvents(events, step));
            }
            return listDemotions(trainer);
        }
    }

    private static String listDemotions(TestTrainer trainer) {
        return IntStream.rangeClosed('a', 'z')
                .filter(category -> isDemoted(trainer, category))
                .boxed()
                .sorted(Comparator.comparingDouble(category -> rankCategories(trainer, category)))
                .map(Character::toString)
                .collect(Collectors.joining());
    }

    private static boolean isDemoted(TestTrainer trainer, long category) {
        return rankCategories(trainer, category) != trainer.scoreEvent(USER, 2, 3, category);
    }

    private static float rankCategories(TestTrainer trainer, long... categories) {
        return trainer.rankEvent(new long[][] {{USER}, {2}, {3}, categories});
    }

    private static void addEvents(EventBatch events, String step) {
        for (int index = 0; index < step.length(); index++) {
            char prefix = Character.isLetter(step.charAt(index)) ? ' ' : step.charAt(index++);
            char category = Character.toLowerCase(step.charAt(index));
            boolean isPositive = Character.isUpperCase(step.charAt(index));
            if (prefix == '?') {
                addEvent(events, isPositive ? 2 : 0, 1, category);
            } else {
                addEvent(events, prefix == '!' ? 2 : isPositive ? 1 : 0, prefix == '!' ? 1 : 0, category);
                events.getEventLabels()
                        .setActionKind(events.getSize() - 1, prefix == '!' ? ActionKind.FEEDBACK : ActionKind.NEUTRAL);
            }
        }
    }

    private static void addEvent(EventBatch events, int positiveMask, int omittedMask, long... categories) {
        events.addId(0, USER);
        events.addId(1, 2);
        events.addId(2, 3);
        for (long category : categories) {
            events.addId(3, category);
        }
        events.finishEvent(positiveMask, omittedMask, 1);
    }
}
