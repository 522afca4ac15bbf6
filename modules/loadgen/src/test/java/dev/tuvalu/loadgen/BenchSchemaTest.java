package dev.tuvalu.loadgen;

import static dev.tuvalu.workload.Population.CLIP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.primitives.Longs;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.loadgen.audit.AuditSample;
import dev.tuvalu.loadgen.load.BenchSchema;
import dev.tuvalu.loadgen.load.WorkloadRequests;
import dev.tuvalu.workload.Population;
import dev.tuvalu.workload.TrafficGenerator;
import dev.tuvalu.workload.TrafficMix;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BenchSchemaTest {
    private static final int EVENT_COUNT = 40_000;

    private final Population population = new Population(20_000, 1);
    private final EventBatch events = WorkloadRequests.createEventBatch();

    @Test
    void repeatsTheFeaturesInALateEventAndInTheAuditedColumns() {
        SendEventsRequest batch = createProductionBatch();

        int[] lateEvents = IntStream.range(0, EVENT_COUNT)
                .filter(event -> batch.getLate().byteAt(event) == 1)
                .toArray();
        // A quarter of 1.5% and three quarters of 0.15%.
        assertThat(lateEvents.length).isCloseTo(195, withinPercentage(25));
        List<Long> clips = batch.getColumns(CLIP).getIdsList();
        assertThat(clips).isEqualTo(Longs.asList(events.getColumn(CLIP)).subList(0, EVENT_COUNT));
        assertThat(Arrays.stream(lateEvents)).allMatch(event -> clips.get(event).equals(clips.get(event - 1)));
    }

    @Test
    void auditsTheOlderIdsOfHistoriesAsTrainedEverywhereOrNowhere() {
        SendEventsRequest batch = createProductionBatch();
        Column histories =
                batch.getColumns(BenchSchema.PRODUCTION.createSchema().findFeature("history"));
        var sample = new AuditSample(population, TrafficMix.PEAK, 1);
        var expected = new long[sample.getCounterCount()];
        sample.countEvents(events, expected);
        sample.countHistories(batch.getColumns(CLIP), histories, expected);
        int offset = expected.length / 2;
        long[] trainedGrowth = IntStream.range(0, offset)
                .mapToLong(counter -> expected[counter] + expected[offset + counter])
                .toArray();

        assertThat(sample.listMismatches(expected, Arrays.copyOf(expected, offset), List.of()))
                .isEmpty();
        assertThat(sample.listMismatches(expected, trainedGrowth, List.of())).isEmpty();
        trainedGrowth[1 + CLIP]--;
        assertThat(sample.listMismatches(expected, trainedGrowth, List.of()))
                .singleElement()
                .asString()
                .contains("all clip rows");
    }

    private SendEventsRequest createProductionBatch() {
        new TrafficGenerator(population, TrafficMix.PEAK, 1).addEvents(events, EVENT_COUNT);
        return BenchSchema.PRODUCTION
                .createFactory(population, 1, /* hasHistories= */ true)
                .createEventsRequest("batch", events);
    }
}
