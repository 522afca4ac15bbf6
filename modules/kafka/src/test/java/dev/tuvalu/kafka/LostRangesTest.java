package dev.tuvalu.kafka;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMap;
import com.google.common.reflect.Reflection;
import dev.tuvalu.api.ReplayGap;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.v1.Source;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class LostRangesTest {
    @Test
    void backfillOfTheFirstGapIsNotStoppedByTheOthers() {
        ReplayGap first = createGap(0, 200, 400);
        ReplayGap second = createGap(0, 400, 800);
        ReplayGap otherPartition = createGap(1, 300, 500);

        assertThatThrownBy(() -> checkNoGaps("end", second, otherPartition, first))
                .hasMessageContaining("offsets 200 to 399");
        assertThatCode(() -> checkNoGaps("0=400", second, otherPartition)).doesNotThrowAnyException();
        assertThatThrownBy(() -> checkNoGaps("0=401", second, otherPartition))
                .hasMessageContaining("offsets 400 to 799");
    }

    private static ReplayGap createGap(int partition, long startOffset, long endOffset) {
        return new ReplayGap(
                createTopic("end").formatSourceName(new TopicPartition("events", partition)),
                startOffset,
                endOffset,
                false);
    }

    private static void checkNoGaps(String stopPosition, ReplayGap... gaps) {
        var sources = Stream.of(gaps)
                .map(gap ->
                        Source.newBuilder().setName(gap.formatName(1, Set.of())).build())
                .toList();
        LostRanges.checkNoGaps(createTopic(stopPosition), new ClusterOffsets(SourceNames.indexSources(sources), false));
    }

    private static ConsumedTopic createTopic(String stopPosition) {
        var settings = new ConsumerSettings(
                "",
                "events",
                "feed",
                "invalid",
                ImmutableMap.of(),
                null,
                TopicPosition.parsePosition(stopPosition),
                false,
                false,
                UncertainDeadLetters.UNDECIDED);
        var admin = new TopicAdmin(
                Reflection.newProxy(Admin.class, (_, _, _) -> {
                    throw new UnsupportedOperationException();
                }),
                "");
        return new ConsumedTopic(settings, new Uuid(1, 2), "cluster", new MockConsumer<>("none"), admin);
    }
}
