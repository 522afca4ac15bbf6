package dev.tuvalu.model.learning;

import dev.tuvalu.core.data.KeyBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Generates events whose labels follow a known model. */
final class SyntheticFeeds {
    private static final int EVENTS_PER_MILLI = 10;
    private static final int USER_COUNT = 2_000;
    private static final int CLIP_COUNT = 1_600;
    private static final int AUTHOR_COUNT = 397;
    private static final int CATEGORY_COUNT = 16;

    private final SplittableRandom random;
    private final long seed;

    SyntheticFeeds(long seed) {
        this.seed = seed;
        random = new SplittableRandom(seed);
    }

    /**
     * A category's appeal depends on the hour, each tag has an effect, and a user favors the category from which most of
     * the history comes. The objectives {@code finish} and {@code like} have some effects in common.
     */
    List<NamedEvent> generateFeed(int eventCount) {
        var events = new ArrayList<NamedEvent>();
        for (int index = 0; index < eventCount; index++) {
            long user = random.nextInt(USER_COUNT);
            long clip = drawSkewedId(CLIP_COUNT);
            long category = clip % CATEGORY_COUNT;
            long hour = random.nextInt(24);
            long[] tags = random.longs(random.nextInt(4), 0, 50).toArray();
            long interest = random.nextInt(4) == 0 ? category : random.nextInt(CATEGORY_COUNT);
            var history = new long[random.nextInt(11)];
            Arrays.setAll(
                    history,
                    _ -> drawSkewedId(CLIP_COUNT / CATEGORY_COUNT) * CATEGORY_COUNT
                            + (random.nextInt(4) == 0 ? random.nextInt(CATEGORY_COUNT) : interest));
            double commonLogit = 0.5 * getEffect(0, user * CATEGORY_COUNT + category)
                    + 0.5 * getEffect(1, hour * CATEGORY_COUNT + category)
                    + 0.7
                            * Arrays.stream(tags)
                                    .mapToDouble(tag -> getEffect(2, tag))
                                    .average()
                                    .orElse(0)
                    + (history.length > 0 && interest == category ? 1.2 : 0);
            var positives = new HashSet<>(
                    drawLabel("finish", commonLogit - 0.5 + 0.6 * getEffect(3, user) + 0.5 * getEffect(4, clip)));
            positives.addAll(drawLabel(
                    "like",
                    0.6 * commonLogit
                            - 2.5
                            + 0.8 * getEffect(5, user)
                            + 0.5 * getEffect(6, clip)
                            + 0.5 * getEffect(7, user * CATEGORY_COUNT + category)));
            events.add(new NamedEvent(
                    index / EVENTS_PER_MILLI,
                    Map.of(
                            "user",
                            new long[] {user},
                            "clip",
                            new long[] {clip},
                            "author",
                            new long[] {clip % AUTHOR_COUNT},
                            "category",
                            new long[] {category},
                            "hour",
                            new long[] {hour},
                            "tags",
                            tags,
                            "history",
                            history),
                    positives));
        }
        return events;
    }

    /** Each objective has its own rank-2 interaction of users and categories, and they have nothing in common. */
    List<NamedEvent> generateIndependentObjectives(int eventCount) {
        var events = new ArrayList<NamedEvent>();
        for (int index = 0; index < eventCount; index++) {
            long user = random.nextInt(USER_COUNT);
            long clip = drawSkewedId(CLIP_COUNT);
            long category = clip % CATEGORY_COUNT;
            var logits = new double[2];
            Arrays.setAll(
                    logits,
                    objective -> 0.5 * (getEffect(objective, user) + getEffect(2 + objective, clip))
                            + 0.8 * getEffect(4 + objective, user) * getEffect(6 + objective, category)
                            + 0.8 * getEffect(8 + objective, user) * getEffect(10 + objective, category));
            NamedEvent event = createEvent(index, logits[0] - 0.5, user, clip, clip % AUTHOR_COUNT, category);
            var positives = new HashSet<>(event.positives());
            positives.addAll(drawLabel("like", logits[1] - 2));
            events.add(new NamedEvent(event.timestampMillis(), event.ids(), positives));
        }
        return events;
    }

    /** The objectives {@code finish}, {@code like} and {@code follow} have rates of about 0.4, 0.015 and 0.002. */
    List<NamedEvent> generateRareObjectives(int eventCount) {
        var events = new ArrayList<NamedEvent>();
        for (int index = 0; index < eventCount; index++) {
            long user = drawSkewedId(USER_COUNT);
            long clip = drawSkewedId(CLIP_COUNT);
            long category = clip % CATEGORY_COUNT;
            double logit = 0.6 * getEffect(0, user) + 0.5 * getEffect(1, clip);
            NamedEvent event = createEvent(index, logit - 0.5, user, clip, clip % AUTHOR_COUNT, category);
            var positives = new HashSet<>(event.positives());
            positives.addAll(drawLabel("like", 0.5 * logit - 4.5 + 0.8 * getEffect(2, user)));
            positives.addAll(drawLabel("follow", 0.5 * logit - 7 + getEffect(3, user) + 0.7 * getEffect(4, category)));
            events.add(new NamedEvent(event.timestampMillis(), event.ids(), positives));
        }
        return events;
    }

    /** The logit is the sum of a user's bias and a clip's, which have the given variances. */
    Iterator<NamedEvent> generateBiasedEvents(int eventCount, double userVariance, double clipVariance) {
        return IntStream.range(0, eventCount)
                .mapToObj(index -> {
                    long user = drawSkewedId(2 * USER_COUNT);
                    long clip = drawSkewedId(2 * CLIP_COUNT);
                    double logit =
                            Math.sqrt(userVariance) * getEffect(0, user) + Math.sqrt(clipVariance) * getEffect(1, clip);
                    return createEvent(index, logit - 0.5, user, clip, clip % AUTHOR_COUNT, clip % CATEGORY_COUNT);
                })
                .iterator();
    }

    /** The logit's sign is the parity of three IDs, so no feature and no pair of features predicts it. */
    List<NamedEvent> generateParityEvents(int eventCount) {
        var events = new ArrayList<NamedEvent>();
        for (int index = 0; index < eventCount; index++) {
            long[] ids = random.longs(4, 0, 4).toArray();
            events.add(createEvent(index, (ids[0] + ids[2] + ids[3]) % 2 == 0 ? 2 : -2, ids));
        }
        return events;
    }

    private NamedEvent createEvent(int index, double logit, long... ids) {
        return new NamedEvent(
                index / EVENTS_PER_MILLI,
                Map.of(
                        "user",
                        new long[] {ids[0]},
                        "clip",
                        new long[] {ids[1]},
                        "author",
                        new long[] {ids[2]},
                        "category",
                        new long[] {ids[3]}),
                drawLabel("finish", logit));
    }

    private long drawSkewedId(int count) {
        return (long) (count * Math.pow(random.nextDouble(), 2));
    }

    /** Returns a standard normal value that is constant for the arguments. */
    private double getEffect(int kind, long id) {
        return new SplittableRandom(KeyBatch.hashKey(kind, id) + seed).nextGaussian();
    }

    private Set<String> drawLabel(String objective, double logit) {
        return random.nextDouble() < 1 / (1 + Math.exp(-logit)) ? Set.of(objective) : Set.of();
    }
}
