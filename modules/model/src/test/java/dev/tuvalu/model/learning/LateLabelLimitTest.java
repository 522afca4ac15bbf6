package dev.tuvalu.model.learning;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.math.StatsAccumulator;
import com.google.protobuf.ByteString;
import com.typesafe.config.Config;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.table.TableSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Trains synthetic swipes whose positive labels arrive without accompanying swipes. */
class LateLabelLimitTest {
    private static final Config CONFIG =
            TestTrainer.parseConfig("cluster.shards = 1, model.objectives = [finish, like]");
    private static final Schema SCHEMA = Schema.fromConfig(CONFIG);
    private static final ModelSettings SETTINGS = ModelSettings.fromConfig(CONFIG);
    private static final int FINISH = 0;
    private static final int LIKE = 1;
    private static final int VIRAL_CLIP = 900_000;

    private record Event(int user, int clip, int positiveMask, int omittedMask, float weight) {
        boolean isPositive(int objective) {
            return (positiveMask >> objective & 1) == 1;
        }
    }

    private SplittableRandom random = new SplittableRandom(1);
    private LocalModel model = createModel();
    private final EventBatch batch = new EventBatch(SCHEMA);
    private TrainingBatch[] workers = createWorkers(1);
    private float weight = 1;
    private double viralRate = 0.1;

    @AfterEach
    void closeModel() {
        model.close();
    }

    @ParameterizedTest(name = "{0} events a step, {1} workers, failover {2}, weight {3}")
    @CsvSource({"20, 1, false, 1", "2000, 1, false, 1", "500, 4, false, 1", "500, 1, true, 1", "500, 1, false, 300"})
    void aViralClipHasItsRateAfterItsLateLikes(
            int stepEvents, int workerCount, boolean hasFailover, float eventWeight) {
        workers = createWorkers(workerCount);
        weight = eventWeight;
        trainEvents(drawSwipes(20_000), 500);
        List<Event> viralSwipes =
                Stream.generate(this::drawViralSwipe).limit(15_000).toList();
        trainEvents(mixEvents(removeLabels(viralSwipes, LIKE), drawSwipes(5_000)), stepEvents);
        trainEvents(drawSwipes(10_000), stepEvents);
        if (hasFailover) {
            workers = createWorkers(workerCount);
        }

        trainEvents(mixEvents(listLateEvents(viralSwipes, LIKE), drawSwipes(10_000)), stepEvents);

        assertThat(measureCalibration(viralSwipes, LIKE)).isBetween(0.5, 2.0);
    }

    @Test
    @ExpectedToFail(
            value = "After ten large steps of zeros, the clip is still predicted at its rate before any like",
            withExceptions = AssertionError.class)
    void aViralClipBelowTheMeanHasItsRateAfterItsLateLikes() {
        viralRate = 0.002;

        aViralClipHasItsRateAfterItsLateLikes(2000, 1, /* hasFailover= */ false, 1);
    }

    @Test
    void aViralClipHasItsRateAfterThePredictionsOfAllClipsHaveRecovered() {
        viralRate = 0.01;
        trainEvents(drawSwipes(40_000), 500);
        List<Event> viralSwipes =
                Stream.generate(this::drawViralSwipe).limit(20_000).toList();
        trainEvents(mixEvents(removeLabels(viralSwipes, LIKE), drawSwipes(20_000)), 200);

        List<Event> swipesWithFewLikes = mixEvents(removeLabels(drawSwipes(20_000), LIKE), drawSwipes(10_000));
        trainEvents(mixEvents(listLateEvents(viralSwipes, LIKE), swipesWithFewLikes), 200);
        trainEvents(drawSwipes(20_000), 200);

        assertThat(measureCalibration(viralSwipes, LIKE)).isBetween(0.5, 2.0);
    }

    @ParameterizedTest(name = "{0} events a step, {1} workers, {2} swipes in the burst")
    @CsvSource({"20, 1, 0", "250, 1, 0", "250, 4, 0", "500, 1, 4000"})
    void aBurstOfLateLabelsRestoresThePredictions(int stepEvents, int workerCount, int swipeCount) {
        workers = createWorkers(workerCount);
        List<Event> lateEvents = trainOutage(stepEvents);

        trainEvents(mixEvents(lateEvents, drawSwipes(swipeCount)), stepEvents);

        assertCalibratedAfterBurst();
    }

    @Test
    void aBurstAfterAFailoverRaisesNoPredictionAboveItsRate() {
        trainBurstAfterFailover(0);

        assertThat(measureCalibration(drawSwipes(10_000), FINISH)).isLessThan(1.5);
    }

    @Test
    void aBurstAfterAFailoverRestoresThePredictions() {
        trainBurstAfterFailover(150_000);

        assertCalibratedAfterBurst();
    }

    @Test
    void lateLabelsOfAnObjectiveThatHadOnlyZerosReachTheirRate() {
        trainEvents(removeLabels(drawSwipes(20_000), FINISH), 500);

        for (int step = 0; step < 300; step++) {
            List<Event> swipes = drawSwipes(200);
            trainEvents(mixEvents(removeLabels(swipes, FINISH), listLateEvents(swipes, FINISH)), 1000);
        }

        assertThat(measureCalibration(drawSwipes(10_000), FINISH)).isBetween(0.85, 1.15);
    }

    @Test
    void oneWeightOfAMillionLeavesOtherPredictionsCalibrated() {
        assertCalibratedAfterWeightOfAMillion(2_000);
    }

    @Test
    void predictionsAreCalibrated20000EventsAfterOneWeightOfAMillion() {
        assertCalibratedAfterWeightOfAMillion(20_000);
    }

    @Test
    void oneWeightOfAMillionAmongTheFirstLikesLeavesOtherPredictionsCalibrated() {
        trainEvents(drawSwipes(60), 20);

        trainEvents(List.of(new Event(7_000_000, 7_000_000, 1 << LIKE, 0, 1e6f)), 20);
        trainEvents(drawSwipes(20_000), 20);

        assertThat(measureCalibration(drawSwipes(20_000), LIKE)).isBetween(0.8, 1.25);
    }

    @Test
    void aClipWhoseNegativesAreSampledAtOneIn200HasItsRate() {
        assertSampledClipHasItsRate();
    }

    @Test
    @ExpectedToFail(value = "A heavy event's curvature shortens its own step", withExceptions = AssertionError.class)
    void aClipWhoseNegativesAreSampledAtOneIn200HasItsRateInEverySeed() {
        for (int seed = 1; seed <= 6; seed++) {
            random = new SplittableRandom(seed);
            model.close();
            model = createModel();
            workers = createWorkers(1);

            assertSampledClipHasItsRate();
        }
    }

    private void assertSampledClipHasItsRate() {
        viralRate = 0.005;
        trainEvents(drawSwipes(20_000), 500);
        List<Event> viralSwipes =
                Stream.generate(this::drawViralSwipe).limit(100_000).toList();
        List<Event> samples = viralSwipes.stream()
                .filter(swipe -> swipe.isPositive(LIKE) || random.nextInt(200) == 0)
                .map(swipe ->
                        new Event(swipe.user, swipe.clip, swipe.positiveMask, 0, swipe.isPositive(LIKE) ? 1 : 200))
                .toList();

        List<Event> events = mixEvents(samples, drawSwipes(200_000));
        trainEvents(events.subList(0, 50_000), 500);

        // Each sampled event moves the clip, so a single measurement varies by a factor of 10.
        List<Event> probes = IntStream.range(0, 2000)
                .mapToObj(user -> new Event(user, VIRAL_CLIP, user % 200 == 0 ? 1 << LIKE : 0, 0, 1))
                .toList();
        var calibrations = new StatsAccumulator();
        for (List<Event> part : Lists.partition(events.subList(50_000, events.size()), 2500)) {
            trainEvents(part, 500);
            calibrations.add(measureCalibration(probes, LIKE));
        }

        assertThat(calibrations.mean()).isBetween(0.5, 2.0);
    }

    @Test
    @ExpectedToFail(value = "A heavy event's curvature shortens its own step", withExceptions = AssertionError.class)
    void aCategoryWhoseNegativesAreSampledAtOneIn100HasItsRate() {
        List<Event> samples = Stream.generate(() -> drawUniformSwipe(random.nextBoolean() ? 0 : random.nextInt(1, 10)))
                .filter(swipe -> swipe.weight == 1 || random.nextInt(100) == 0)
                .limit(60_000)
                .toList();

        trainEvents(samples, 200);

        List<Event> probes = Stream.generate(() -> drawUniformSwipe(0))
                .map(swipe -> new Event(swipe.user, swipe.clip, swipe.positiveMask, 0, 1))
                .limit(10_000)
                .toList();
        assertThat(measureCalibration(probes, FINISH)).isBetween(0.8, 1.25);
    }

    @Test
    void aClipWithLateLikesFollowsARiseOfItsRate() {
        assertRiseIsFollowed(400);
    }

    @Test
    @ExpectedToFail(
            value = "A rise counts only after an eighth of the row's impressions",
            withExceptions = AssertionError.class)
    void anOldClipWithLateLikesFollowsARiseOfItsRate() {
        assertRiseIsFollowed(1200);
    }

    @Test
    void aBurstOfLateLikesDuringFurtherImpressionsIsNoRiseOfTheRate() {
        trainEvents(drawSwipes(20_000), 500);
        List<Event> viralSwipes =
                Stream.generate(this::drawViralSwipe).limit(16_500).toList();
        List<Event> impressions = removeLabels(viralSwipes, LIKE);
        trainEvents(mixEvents(impressions.subList(0, 15_000), drawSwipes(15_000)), 500);

        List<Event> burst = mixEvents(listLateEvents(viralSwipes, LIKE), impressions.subList(15_000, 16_500));
        trainEvents(mixEvents(burst, drawSwipes(10_000)), 500);

        // The burst has 11 times the clip's rate.
        assertThat(measureCalibration(viralSwipes, LIKE)).isBetween(1 / 1.5, 1.5);
    }

    /** A step has 100 impressions of the clip. */
    private void assertRiseIsFollowed(int earlierStepCount) {
        for (int step = 0; step < earlierStepCount + 100; step++) {
            viralRate = step < earlierStepCount ? 0.02 : 0.2;
            List<Event> swipes =
                    mixEvents(Stream.generate(this::drawViralSwipe).limit(100).toList(), drawSwipes(300));
            trainEvents(mixEvents(removeLabels(swipes, LIKE), listLateEvents(swipes, LIKE)), 1000);
        }

        assertThat(measureCalibration(
                        Stream.generate(this::drawViralSwipe).limit(10_000).toList(), LIKE))
                .isBetween(1 / 1.5, 1.5);
    }

    private void assertCalibratedAfterWeightOfAMillion(int laterSwipeCount) {
        trainEvents(drawSwipes(30_000), 500);

        trainEvents(mixEvents(List.of(new Event(7_000_000, 7_000_000, 1 << LIKE, 0, 1e6f)), drawSwipes(499)), 500);
        trainEvents(drawSwipes(laterSwipeCount), 500);

        List<Event> probes = drawSwipes(20_000);
        assertThat(measureCalibration(probes, FINISH)).isBetween(0.8, 1.25);
        assertThat(measureCalibration(probes, LIKE)).isBetween(0.8, 1.25);
    }

    private void trainBurstAfterFailover(int earlierSwipeCount) {
        trainEvents(drawSwipes(earlierSwipeCount), 500);
        List<Event> lateEvents = trainOutage(250);
        workers = createWorkers(1);
        trainEvents(lateEvents, 250);
    }

    /** Returns the late events that the outage has held back. */
    private List<Event> trainOutage(int stepEvents) {
        trainEvents(drawSwipes(40_000), 500);
        List<Event> swipes = drawSwipes(15_000);
        trainEvents(removeLabels(swipes, FINISH), stepEvents);
        return listLateEvents(swipes, FINISH);
    }

    private void assertCalibratedAfterBurst() {
        List<Event> probes = drawSwipes(20_000);
        assertThat(measureCalibration(probes, FINISH)).isBetween(1 / 1.5, 1.5);
        assertThat(measureCalibration(probes, LIKE)).isBetween(1 / 1.2, 1.2);
    }

    private static LocalModel createModel() {
        return new LocalModel(SCHEMA, SETTINGS, TableSettings.fromConfig(CONFIG));
    }

    private static TrainingBatch[] createWorkers(int count) {
        var created = new TrainingBatch[count];
        Arrays.setAll(created, _ -> new TrainingBatch(SCHEMA, SETTINGS));
        return created;
    }

    private List<Event> drawSwipes(int count) {
        return Stream.generate(() -> {
                    int user = random.nextInt(1 + random.nextInt(3000));
                    int clip = random.nextInt(1 + random.nextInt(2000));
                    double logit = 0.6 * new SplittableRandom(user).nextGaussian()
                            + 0.6 * new SplittableRandom(~clip).nextGaussian();
                    return new Event(user, clip, drawLabel(logit - 0.8) | drawLabel(logit - 3.5) << LIKE, 0, weight);
                })
                .limit(count)
                .toList();
    }

    private Event drawViralSwipe() {
        int like = random.nextDouble() < viralRate ? 1 : 0;
        return new Event(random.nextInt(3000), VIRAL_CLIP, drawLabel(-0.8) | like << LIKE, 0, weight);
    }

    /** All categories have one rate. A negative of category 0 has the weight 100. */
    private Event drawUniformSwipe(int category) {
        int positiveMask = 0b11 * drawLabel(-1.5);
        float swipeWeight = category == 0 && positiveMask == 0 ? 100 : 1;
        return new Event(random.nextInt(1000), category + 16 * random.nextInt(20), positiveMask, 0, swipeWeight);
    }

    private int drawLabel(double logit) {
        return random.nextDouble() < 1 / (1 + Math.exp(-logit)) ? 1 : 0;
    }

    private static List<Event> removeLabels(List<Event> swipes, int objective) {
        return swipes.stream()
                .map(swipe ->
                        new Event(swipe.user, swipe.clip, swipe.positiveMask & ~(1 << objective), 0, swipe.weight))
                .toList();
    }

    private static List<Event> listLateEvents(List<Event> swipes, int objective) {
        return swipes.stream()
                .filter(swipe -> swipe.isPositive(objective))
                .map(swipe -> new Event(swipe.user, swipe.clip, 1 << objective, 0b11 & ~(1 << objective), swipe.weight))
                .toList();
    }

    private List<Event> mixEvents(List<Event> first, List<Event> second) {
        var events = new ArrayList<>(first);
        events.addAll(second);
        Collections.shuffle(events, random);
        return events;
    }

    private void trainEvents(List<Event> events, int stepEvents) {
        for (List<Event> step : Lists.partition(events, stepEvents)) {
            TrainingBatch worker = workers[random.nextInt(workers.length)];
            computeGradients(worker, step);
            ByteString denseGradient = worker.encodeDenseGradient();
            model.commitRowStep(0, List.of(worker.encodeGradients(0)));
            model.commitDenseStep(List.of(denseGradient));
        }
    }

    /** Returns the mean prediction over the mean label. */
    private double measureCalibration(List<Event> swipes, int objective) {
        var probe = new TrainingBatch(SCHEMA, SETTINGS);
        var monitor = new QualityMonitor(SCHEMA.getObjectiveCount());
        computeGradients(probe, swipes);
        probe.recordPredictions(monitor);
        Quality quality = monitor.getQuality(objective);
        return quality.meanPrediction() / quality.positiveRate();
    }

    /** Only late events omit a label. */
    private void computeGradients(TrainingBatch worker, List<Event> events) {
        batch.clear();
        for (Event event : events) {
            long[] ids = {
                event.user, event.clip, event.clip == VIRAL_CLIP ? VIRAL_CLIP : event.clip % 397, event.clip % 16
            };
            for (int feature = 0; feature < ids.length; feature++) {
                batch.addId(feature, ids[feature]);
            }
            batch.finishEvent(event.positiveMask, event.omittedMask, event.weight);
            if (event.omittedMask != 0) {
                batch.getEventLabels().markAsLate(batch.getSize() - 1);
            }
        }
        worker.prepareEvents(batch);
        model.readRows(worker.getKeys(), worker.getRows(), worker.needsEventCounts());
        worker.computeGradients(model.getNetwork());
    }
}
