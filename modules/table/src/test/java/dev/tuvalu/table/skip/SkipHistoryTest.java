package dev.tuvalu.table.skip;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.cluster.SwipeTime;
import dev.tuvalu.core.data.SwipeKind;
import dev.tuvalu.core.proto.SkipChanges;
import dev.tuvalu.table.codec.Bytes;
import dev.tuvalu.table.memory.TableMemory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SkipHistoryTest {
    private static final long USER = 1;
    private static final long OWNER_TIME = (1L << 43) + 1000;

    private record Swipe(long time, SwipeKind kind, List<Long> tags) {}

    @ParameterizedTest
    @CsvSource({"12, 4, 1", "12, 4, 3", "3, 1, 1", "64, 32, 8"})
    void ordersExactTimesInAnyOrderOfArrivalWithGapsOfUpToAMonth(int window, int duration, int maxTagCount) {
        var rule = new SkipRule(window, duration);
        var random = new Random(window + maxTagCount);
        for (int trial = 0; trial < 50; trial++) {
            List<Swipe> swipes = drawSwipes(random, window, maxTagCount, SwipeKind.WEAK_APPROVAL);
            List<Long> expected = computeExpectedHistory(rule, swipes);

            assertThat(computeHistory(rule, swipes)).isEqualTo(expected);
            Collections.shuffle(swipes, random);
            assertThat(computeHistory(rule, swipes)).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource({"12, 4, 1", "12, 4, 3", "3, 1, 1", "64, 32, 8"})
    void approvalsCancelExactlyTheEarlierSkipsAcrossGapsOfUpToAMonth(int window, int duration, int maxTagCount) {
        var rule = new SkipRule(window, duration);
        var random = new Random(window + maxTagCount);
        for (int trial = 0; trial < 50; trial++) {
            List<Swipe> swipes = drawSwipes(random, window, maxTagCount, SwipeKind.APPROVAL);
            List<Long> expected = computeExpectedHistory(rule, swipes);

            assertThat(computeHistory(rule, swipes)).isEqualTo(expected);
            // A skip that arrives after its approval has left the history escapes it, as SkipStoreTest shows.
            Collections.shuffle(swipes, random);
            swipes.sort(Comparator.comparing(swipe -> swipe.kind() == SwipeKind.APPROVAL));
            assertThat(computeHistory(rule, swipes)).isEqualTo(expected);
        }
    }

    @Test
    void ordersSwipesOfClusterVersion1BeforeAllExactOnes() {
        var rule = new SkipRule(12, 4);
        long exactTime = SwipeTime.encodeExactTime(0);
        List<Long> times = List.of(1L << 43, (1L << 43) + 9, exactTime, exactTime + 1);
        List<Swipe> swipes = IntStream.range(0, times.size())
                .mapToObj(index -> new Swipe(times.get(index), SwipeKind.SKIP, List.of(index + 1L)))
                .toList();

        assertThat(computeHistory(rule, List.of(swipes.get(0), swipes.get(3), swipes.get(1), swipes.get(2))))
                .isEqualTo(computeExpectedHistory(rule, swipes));
    }

    @Test
    void ordersSwipesOfClusterVersion1ThatArriveAfterAnExactOne() {
        var rule = new SkipRule(12, 4);
        var first = new Swipe(1L << 43, SwipeKind.SKIP, List.of(1L));
        var second = new Swipe((1L << 43) + 9, SwipeKind.SKIP, List.of(2L));
        var exact = new Swipe(SwipeTime.encodeExactTime(0), SwipeKind.SKIP, List.of(3L));

        assertThat(computeHistory(rule, List.of(exact, second, first)))
                .isEqualTo(computeHistory(rule, List.of(exact, first, second)))
                .isEqualTo(computeHistory(rule, List.of(second, exact, first)))
                .isEqualTo(computeHistory(rule, List.of(first, exact, second)));
    }

    /** Returns swipes in the order of their times, of which a third have {@code approvalKind}. */
    private static List<Swipe> drawSwipes(Random random, int window, int maxTagCount, SwipeKind approvalKind) {
        var swipes = new ArrayList<Swipe>();
        long clockNanos = 0;
        for (int index = random.nextInt(1, 3 * window); index > 0; index--) {
            clockNanos += 5000 + (Duration.ofDays(30).toNanos() >> random.nextInt(50));
            swipes.add(new Swipe(
                    SwipeTime.encodeExactTime(clockNanos),
                    random.nextInt(3) > 0 ? SwipeKind.SKIP : approvalKind,
                    random.longs(random.nextInt(1, maxTagCount + 1), 1, 20)
                            .distinct()
                            .boxed()
                            .toList()));
        }
        return swipes;
    }

    /** Returns every bit of the entries that {@code swipes}, which are in the order of their times, leave in a snapshot. */
    private static List<Long> computeExpectedHistory(SkipRule rule, List<Swipe> swipes) {
        var entries = new ArrayList<Long>();
        var approvedTags = new HashSet<Long>();
        int swipeCount = 0;
        int olderSkipCount = 0;
        for (Swipe swipe : swipes.reversed()) {
            boolean isSkip = swipe.kind() == SwipeKind.SKIP;
            boolean isRetained = ++swipeCount <= rule.duration() || (isSkip && ++olderSkipCount < rule.window());
            for (int index = 0; isRetained && index < swipe.tags().size(); index++) {
                long tag = swipe.tags().get(index);
                long entry = SwipeEntry.createEntry(swipe.kind(), tag, index > 0);
                entries.add(approvedTags.contains(tag) ? SwipeEntry.cancelSkipOf(entry, tag) : entry);
            }
            if (swipe.kind() == SwipeKind.APPROVAL) {
                approvedTags.addAll(swipe.tags());
            }
        }
        entries.set(0, SwipeEntry.setGap(entries.getFirst(), rule.duration()));
        return entries;
    }

    /** Commits one step per swipe on an owner and its standby. */
    private static List<Long> computeHistory(SkipRule rule, List<Swipe> swipes) {
        try (var memory = new TableMemory()) {
            var owner = new SkipStore(1, true, memory);
            var standby = new SkipStore(1, true, memory);
            var encoder = new SkipEncoder(rule);
            long version = 0;
            for (Swipe swipe : swipes) {
                var list = new SwipeList();
                long[] tags = swipe.tags().stream().mapToLong(Long::longValue).toArray();
                list.addSwipe(USER, swipe.time(), swipe.kind(), tags, tags.length);
                SkipChanges changes =
                        encoder.encodeSwipes(owner, list, NewUsers.NONE, OWNER_TIME, SkipRetention.UNLIMITED);
                owner.applyChanges(++version, 0, changes, _ -> true);
                standby.applyChanges(version, 0, changes, _ -> true);
            }
            standby.importSegment(0, standby.exportSegment(0, true));
            assertThat(standby.digestHistories(0)).isEqualTo(owner.digestHistories(0));
            byte[] bytes = owner.encodeHistory(USER).toByteArray();
            return IntStream.range(0, bytes.length / Long.BYTES)
                    .mapToObj(index -> Bytes.getLong(bytes, index * Long.BYTES))
                    .toList();
        }
    }
}
