package dev.tuvalu.workload;

import static dev.tuvalu.workload.Population.AUTHOR;
import static dev.tuvalu.workload.Population.CATEGORY;
import static dev.tuvalu.workload.Population.CLIP;
import static dev.tuvalu.workload.Population.USER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.workload.TrafficMix.Popularity;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TrafficGeneratorTest {
    private static final int EVENT_COUNT = 500_000;

    private final Population population = new Population(20_000, 1);

    @Test
    void repeatsEventsForEqualSeeds() {
        EventBatch first = generateEvents(new TrafficGenerator(population, TrafficMix.PEAK, 7));
        EventBatch second = generateEvents(new TrafficGenerator(population, TrafficMix.PEAK, 7));

        assertThat(Arrays.equals(first.getColumn(CLIP), second.getColumn(CLIP))).isTrue();
        assertThat(Arrays.equals(first.getLabels(), second.getLabels())).isTrue();
    }

    @Test
    void preloadTouchesEveryRow() {
        EventBatch preload = generatePreload();

        assertThat(IntStream.range(0, 4)
                        .map(feature -> countIds(preload, feature).elementSet().size()))
                .containsExactly(4_000, 14_000, 2_000, 64);
    }

    @Test
    void followsZipfOverClips() {
        var generator = new TrafficGenerator(population, new TrafficMix(Popularity.ZIPF, 0, 0), 7);
        Multiset<Long> clips = countIds(generateEvents(generator), CLIP);
        double totalWeight = IntStream.rangeClosed(1, 14_000)
                .mapToDouble(rank -> Math.pow(rank, -0.93))
                .sum();

        for (int rank : new int[] {1, 2, 10, 30}) {
            assertThat((double) clips.count(population.getId(CLIP, rank - 1)))
                    .isCloseTo(EVENT_COUNT * Math.pow(rank, -0.93) / totalWeight, withinPercentage(8));
        }
    }

    @Test
    void sendsConfiguredSharesToViralClipAndNewIds() {
        var generator = new TrafficGenerator(population, new TrafficMix(Popularity.UNIFORM, 0.1, 0.02), 7);
        EventBatch events = generateEvents(generator);
        EventBatch preload = generatePreload();

        int newIdCount = IntStream.range(0, 4)
                .map(feature -> Sets.difference(
                                countIds(events, feature).elementSet(),
                                countIds(preload, feature).elementSet())
                        .size())
                .sum();
        assertThat(newIdCount).isCloseTo(10_000, withinPercentage(5));
        assertThat(countIds(events, CLIP).count(generator.getViralClipId())).isCloseTo(50_000, withinPercentage(3));
    }

    @Test
    void drawsAllButTheUniformShareFromTheRowsOfTheActivationEvents() {
        var generator = new TrafficGenerator(population, new TrafficMix(Popularity.ACTIVE_SET, 0, 0, 0.05), 7);
        var activation = new EventBatch(Population.FEATURES.size());
        generator.addOrderedEvents(activation, 0, population.getActiveSetCount(CLIP));
        EventBatch events = generateEvents(generator);

        for (int feature = 0; feature < Population.CATEGORY; feature++) {
            Set<Long> activeIds = countIds(activation, feature).elementSet();
            Multiset<Long> dormantIds = countIds(events, feature);
            dormantIds.removeAll(activeIds);
            assertThat((long) activeIds.size()).isEqualTo(population.getCount(feature) / 10);
            assertThat((double) dormantIds.size()).isCloseTo(EVENT_COUNT * 0.05 * 0.9, withinPercentage(3));
        }
    }

    @Test
    void activatesHalfOfUsers() {
        var generator = new TrafficGenerator(population, new TrafficMix(Popularity.ZIPF, 0, 0), 7);

        assertThat(countIds(generateEvents(generator), USER).elementSet()).hasSize(2_000);
    }

    @Test
    void keepsAuthorAndCategoryOfEachClip() {
        EventBatch events = generatePreload();
        new TrafficGenerator(population, TrafficMix.PEAK, 7).addEvents(events, 50_000);

        var attributes = new HashMap<Long, List<Long>>();
        for (int index = 0; index < events.getSize(); index++) {
            var actual = List.of(events.getColumn(AUTHOR)[index], events.getColumn(CATEGORY)[index]);
            assertThat(attributes.computeIfAbsent(events.getColumn(CLIP)[index], _ -> actual))
                    .isEqualTo(actual);
        }
    }

    @Test
    void movesViralClipUnderShiftingPopularity() {
        var generator = new TrafficGenerator(population, new TrafficMix(Popularity.SHIFTING, 0.1, 0), 7);
        long firstViralClipId = generator.getViralClipId();

        generator.setElapsedSeconds(9);
        assertThat(generator.getViralClipId()).isEqualTo(firstViralClipId);
        generator.setElapsedSeconds(10);
        assertThat(generator.getViralClipId()).isNotEqualTo(firstViralClipId);
    }

    private EventBatch generatePreload() {
        var batch = new EventBatch(4);
        new TrafficGenerator(population, TrafficMix.PEAK, 3)
                .addPreloadEvents(batch, 0, population.getPreloadEventCount());
        return batch;
    }

    private static EventBatch generateEvents(TrafficGenerator generator) {
        var batch = new EventBatch(4);
        generator.addEvents(batch, EVENT_COUNT);
        return batch;
    }

    private static Multiset<Long> countIds(EventBatch batch, int feature) {
        Multiset<Long> counts = HashMultiset.create();
        Arrays.stream(batch.getColumn(feature), 0, batch.getSize()).forEach(counts::add);
        return counts;
    }
}
