package dev.tuvalu.model.learning;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.EvictingQueue;
import com.google.common.primitives.Longs;
import dev.tuvalu.api.NumericValues;
import dev.tuvalu.core.data.KeyBatch;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Predict-then-learn quality of the default settings under other schemas and label distributions. */
class FeatureQualityTest {
    private static final String DEFINITIONS = """
     features { hour.side = request, device.side = request, country.side = request, tags.max_ids = 3 }
     features.history { side = request, table = clip, max_ids = 10 }
     """;

    private final SyntheticFeeds feeds = new SyntheticFeeds(4);

    @Test
    void contextTagsAndHistoryEachGainAuc() {
        List<NamedEvent> events = feeds.generateFeed(200_000);
        double baseline = NamedEvent.computeAuc("", events);

        for (String feature : List.of("hour", "tags", "history")) {
            assertThat(NamedEvent.computeAuc(addFeatures(feature), events))
                    .as(feature)
                    .isGreaterThan(baseline + 0.01);
        }
    }

    @Test
    void trainingTheEndOfAHistoryKeepsItsGain() {
        List<NamedEvent> events = feeds.generateFeed(200_000);
        String overrides = addFeatures("history");

        assertThat(NamedEvent.computeAuc(overrides + "\nfeatures.history.trained_ids = 4", events))
                .isGreaterThan(NamedEvent.computeAuc(overrides, events) - 0.002);
    }

    @Test
    void relatedObjectivesAreCloseToSeparateModels() {
        assertCloseToSeparateModels(addFeatures("hour, tags, history"), feeds.generateFeed(200_000));
    }

    @Test
    void unrelatedObjectivesAreCloseToSeparateModels() {
        assertCloseToSeparateModels("", feeds.generateIndependentObjectives(200_000));
    }

    @Test
    void theDenseNetworkLearnsTheParityOfThreeFeatures() {
        // The hidden model has an AUC of 0.88.
        assertThat(NamedEvent.computeAuc("", feeds.generateParityEvents(200_000)))
                .isGreaterThan(0.8);
    }

    /** The logit is a wave over the logarithm of a number of either sign. The hidden model has an AUC of about 0.83. */
    @ParameterizedTest
    @CsvSource({"request, 1", "candidate, 1000"})
    void aNumberWithoutRepeatedValuesIsLearnedInAnyUnit(String side, double unit) {
        var random = new Random(1);
        List<NamedEvent> events = IntStream.range(0, 20_000)
                .mapToObj(index -> {
                    double position = random.nextDouble(-10, 10);
                    double number = unit * Math.copySign(Math.pow(2, Math.abs(position)), position);
                    return new NamedEvent(
                            index,
                            Map.of("clip", new long[] {random.nextInt(500)}, "amount", new long[] {
                                NumericValues.encodeNumber(number)
                            }),
                            random.nextDouble() < 1 / (1 + Math.exp(2 * Math.sin(position)))
                                    ? Set.of("finish")
                                    : Set.of());
                })
                .toList();

        assertThat(NamedEvent.computeAuc(
                        "model.features = [clip, amount], features.amount { type = number, side = %s }".formatted(side),
                        events))
                .isGreaterThan(0.8);
    }

    @ParameterizedTest
    @CsvSource({"0.1, 0.1", "0.1, 3", "3, 0.1", "3, 3"})
    void theDefaultPriorsAreCloseToTheTrueVariances(double userVariance, double clipVariance) {
        String truePriors = "model { request.bias_variance = %s, candidate.bias_variance = %s }"
                .formatted(userVariance, clipVariance);
        Iterable<NamedEvent> events =
                () -> new SyntheticFeeds(4).generateBiasedEvents(1_000_000, userVariance, clipVariance);

        assertThat(NamedEvent.computeAuc("", events)).isGreaterThan(NamedEvent.computeAuc(truePriors, events) - 0.001);
    }

    @Test
    @EnabledIfEnvironmentVariable(named = "TUVALU_KUAIRAND_FILE", matches = ".+")
    void featuresWithoutSignalCostLittleOnKuaiRand() throws IOException {
        List<NamedEvent> events = readKuaiRand();
        double baseline = NamedEvent.computeAuc("", events);

        for (String features : List.of("hour", "hour, device, country", "noise", "hour, device, country, history")) {
            assertThat(NamedEvent.computeAuc(addFeatures(features), events))
                    .as(features)
                    .isGreaterThan(baseline - 0.002);
        }
    }

    private static void assertCloseToSeparateModels(String overrides, List<NamedEvent> events) {
        double[] aucs = NamedEvent.computeAucs(overrides + "model.objectives = [finish, like]", events);

        assertThat(aucs[0])
                .isGreaterThan(NamedEvent.computeAuc(overrides + "model.objectives = [finish]", events) - 0.005);
        assertThat(aucs[1])
                .isGreaterThan(NamedEvent.computeAuc(overrides + "model.objectives = [like]", events) - 0.005);
    }

    private static String addFeatures(String names) {
        return DEFINITIONS + "model.features = [user, clip, author, category, " + names + "]\n";
    }

    /** The file has no device and country, so they are pseudorandom functions of the user. */
    private static List<NamedEvent> readKuaiRand() throws IOException {
        var random = new Random(1);
        var histories = new HashMap<Long, Queue<Long>>();
        try (var reader = new BufferedReader(new InputStreamReader(
                new GZIPInputStream(Files.newInputStream(Path.of(System.getenv("TUVALU_KUAIRAND_FILE")))), UTF_8))) {
            List<String> header = Splitter.on(',').splitToList(reader.readLine());
            return reader.lines()
                    .map(Splitter.on(',')::splitToList)
                    .map(fields -> {
                        long timestampMillis = Long.parseLong(fields.getFirst());
                        long user = Long.parseLong(fields.get(1));
                        var ids = new HashMap<String, long[]>();
                        for (int column = 1; column < 5; column++) {
                            ids.put(header.get(column), new long[] {Long.parseLong(fields.get(column))});
                        }
                        ids.put("hour", new long[] {timestampMillis / 3_600_000 % 24});
                        ids.put("device", new long[] {Math.floorMod(KeyBatch.hashKey(1, user), 4)});
                        ids.put("country", new long[] {Math.floorMod(KeyBatch.hashKey(2, user), 30)});
                        ids.put("noise", new long[] {random.nextInt(1000)});
                        Queue<Long> history = histories.computeIfAbsent(user, _ -> EvictingQueue.create(10));
                        ids.put("history", Longs.toArray(history));
                        history.add(Long.parseLong(fields.get(2)));
                        return new NamedEvent(
                                timestampMillis,
                                Map.copyOf(ids),
                                fields.get(5).equals("skip") ? Set.of() : Set.of("finish"));
                    })
                    .toList();
        }
    }
}
