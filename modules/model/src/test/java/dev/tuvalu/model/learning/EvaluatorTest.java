package dev.tuvalu.model.learning;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.base.Splitter;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.workload.Population;
import dev.tuvalu.workload.TrafficGenerator;
import dev.tuvalu.workload.TrafficMix;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.function.Supplier;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EvaluatorTest {
    private static final String EMBEDDINGS_DISABLED = """
            model { request.embedding_variance = 0, candidate.embedding_variance = 0 }
            feature_defaults.initial_norm = 0
            features.category.initial_norm = 0
            """;
    private static final int EVENTS_PER_MILLI = 10;

    @Test
    void learnsPreferenceModelBetterThanWithEmbeddingsDisabled() {
        EventBatch events = generatePreferenceEvents(200_000);

        double auc = evaluateEvents("", events, 4).auc();

        assertThat(auc)
                .isGreaterThan(evaluateEvents(EMBEDDINGS_DISABLED, events, 4).auc() + 0.08);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "model.features = [viewer, topic], features.viewer.side = request, model.dimension = 13",
                "model.features = [viewer, topic], model.dimension = 8",
                "model.features = [topic, user], model.dimension = 40, model.hidden_units = 64"
            })
    void learnsInteractionWithOtherFeaturesAndDimensions(String overrides) {
        var random = new Random(1);
        var events = new EventBatch(2);
        for (int event = 0; event < 60_000; event++) {
            long[] ids = {random.nextInt(30), random.nextInt(30)};
            boolean liked = KeyBatch.hashKey((int) ids[0], ids[1]) < 0;
            events.add(ids, random.nextDouble() < (liked ? 0.9 : 0.1));
        }

        assertThat(evaluateEvents(overrides, events, 2).auc()).isGreaterThan(0.8);
    }

    @Test
    void eventBecomesVisibleThreeStepsLater() {
        assertThat(computeMeanPrediction(29)).isEqualTo(0.5);
        assertThat(computeMeanPrediction(-1000)).isEqualTo(0.5);
        assertThat(computeMeanPrediction(30)).isGreaterThan(0.5);
    }

    @ParameterizedTest
    @ValueSource(doubles = {100, 1_000_000})
    void expectedRateChangesOnlyTheRounding(double eventsPerSecond) {
        EventBatch events = generatePreferenceEvents(40_000);
        Supplier<Evaluator> createEvaluator =
                () -> Evaluator.createForRate(ConfigFactory.defaultReference(), Duration.ofMillis(10), eventsPerSecond);

        Quality quality = evaluateEvents(createEvaluator.get(), events, 4);

        assertThat(quality.logLoss()).isCloseTo(evaluateEvents("", events, 4).logLoss(), within(0.001));
        assertThat(evaluateEvents(createEvaluator.get(), events, 4).logLoss()).isEqualTo(quality.logLoss());
    }

    @Test
    @EnabledIfEnvironmentVariable(named = "TUVALU_KUAIRAND_FILE", matches = ".+")
    void beatsPeersOnKuaiRand() throws IOException {
        Path file = Path.of(System.getenv("TUVALU_KUAIRAND_FILE"));
        try (var evaluator = TestTrainer.createEvaluator("");
                var reader = new BufferedReader(
                        new InputStreamReader(new GZIPInputStream(Files.newInputStream(file)), UTF_8))) {
            assertThat(reader.readLine()).isEqualTo("timestamp_ms,user,clip,author,category,action");
            reader.lines().map(Splitter.on(',')::splitToList).forEach(fields -> {
                long[] ids = fields.subList(1, 5).stream()
                        .mapToLong(Long::parseUnsignedLong)
                        .toArray();
                evaluator.addEvent(ids, !fields.get(5).equals("skip"), Long.parseLong(fields.get(0)));
            });

            Quality quality = evaluator.finish().getFirst();
            assertThat(quality.auc()).isGreaterThan(0.6985);
            assertThat(quality.logLoss()).isLessThan(0.5745);
        }
    }

    private static double computeMeanPrediction(long secondTimestampMillis) {
        try (var evaluator = TestTrainer.createEvaluator("")) {
            evaluator.addEvent(new long[4], true, 0);
            evaluator.addEvent(new long[4], true, secondTimestampMillis);
            return evaluator.finish().getFirst().meanPrediction();
        }
    }

    private static EventBatch generatePreferenceEvents(int count) {
        var events = new EventBatch(4);
        new TrafficGenerator(new Population(10_000, 1), TrafficMix.PEAK, 2).addEvents(events, count);
        return events;
    }

    private static Quality evaluateEvents(String overrides, EventBatch events, int featureCount) {
        return evaluateEvents(TestTrainer.createEvaluator(overrides), events, featureCount);
    }

    private static Quality evaluateEvents(Evaluator evaluator, EventBatch events, int featureCount) {
        try (evaluator) {
            for (int event = 0; event < events.getSize(); event++) {
                evaluator.addEvent(
                        readIds(events, event, featureCount), events.getLabels()[event] == 1, event / EVENTS_PER_MILLI);
            }
            return evaluator.finish().getFirst();
        }
    }

    private static long[] readIds(EventBatch events, int event, int featureCount) {
        var ids = new long[featureCount];
        Arrays.setAll(ids, feature -> events.getColumn(feature)[event]);
        return ids;
    }
}
