package dev.tuvalu.model.learning;

import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Extends the four default features by features without signal, alternately on each side. */
final class WideSchemas {
    private static final int DEFAULT_FEATURE_COUNT = 4;
    private static final int[] ID_COUNTS = {3, 12, 60, 400, 30_000};

    private WideSchemas() {}

    static String formatOverrides(int featureCount) {
        return IntStream.range(DEFAULT_FEATURE_COUNT, featureCount)
                        .mapToObj(feature -> "features.noise%d.side = %s\n"
                                .formatted(feature, feature % 2 == 0 ? "request" : "candidate"))
                        .collect(Collectors.joining())
                + IntStream.range(DEFAULT_FEATURE_COUNT, featureCount)
                        .mapToObj(feature -> ", noise" + feature)
                        .collect(Collectors.joining("", "model.features = [user, clip, author, category", "]\n"));
    }

    /** Returns an ID from a skewed distribution. */
    static long drawNoiseId(int feature, SplittableRandom random) {
        return (long) StrictMath.pow(ID_COUNTS[feature % ID_COUNTS.length] + 1, random.nextDouble());
    }

    /** Adds the further features lazily, with the same IDs in every iteration. */
    static Iterable<NamedEvent> addNoiseFeatures(List<NamedEvent> events, int featureCount, int stepEvents) {
        List<String> names = IntStream.range(0, featureCount)
                .mapToObj(feature -> "noise" + feature)
                .toList();
        return () -> {
            var random = new SplittableRandom(7);
            return IntStream.range(0, events.size())
                    .mapToObj(index -> {
                        var ids = new HashMap<>(events.get(index).ids());
                        for (int feature = DEFAULT_FEATURE_COUNT; feature < featureCount; feature++) {
                            ids.put(names.get(feature), new long[] {drawNoiseId(feature, random)});
                        }
                        return new NamedEvent(
                                index / stepEvents * 10L, ids, events.get(index).positives());
                    })
                    .iterator();
        };
    }
}
