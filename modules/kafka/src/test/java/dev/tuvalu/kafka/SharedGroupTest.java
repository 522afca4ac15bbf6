package dev.tuvalu.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Several clusters consume with one Kafka group. */
class SharedGroupTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    private final MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("none");

    @BeforeEach
    void assignPartition() {
        consumer.assign(List.of(PARTITION));
    }

    @Test
    void commitsKeepTheLatestOffsetOfEveryCluster() {
        commitOffset("a/topic", 5);
        assertThat(readCommit()).isEqualTo(new OffsetAndMetadata(5, "a/topic"));
        commitOffset("b/topic", 2);
        commitOffset("a/topic", 8);
        commitOffset("c/topic", 1);
        commitOffset("c/topic", 3);

        assertThat(List.of("a/topic", "b/topic", "c/topic", "d/topic"))
                .map(marker -> new GroupCommits(consumer, marker).selectOwnCommit(readCommit()))
                .containsExactly(
                        new OffsetAndMetadata(8, "a/topic"),
                        new OffsetAndMetadata(2, "b/topic"),
                        new OffsetAndMetadata(3, "c/topic"),
                        readCommit());
    }

    @Test
    void dropsTheMetadataOfOtherProgramsAndTopics() {
        consumer.commitSync(Map.of(PARTITION, new OffsetAndMetadata(4, "tool;a/deleted=3;b/topic=x")));

        commitOffset("a/topic", 5);

        assertThat(readCommit().metadata()).isEqualTo("a/topic");
    }

    @Test
    void metadataOfManyClustersFitsTheDefaultLimit() {
        for (int index = 0; index < 100; index++) {
            commitOffset(new UUID(0, index) + "/" + new Uuid(1, 2), Long.MAX_VALUE);
        }

        assertThat(readCommit().metadata())
                .hasSizeLessThan(4096)
                .contains(new UUID(0, 99 - GroupCommits.MAX_OTHER_CLUSTERS).toString());
    }

    @Test
    void consumerOfADeadClusterDelaysARebalanceByAtMost15Seconds() {
        var settings = new ConsumerSettings(
                "",
                "events",
                "feed",
                "invalid",
                ImmutableMap.of(),
                null,
                null,
                false,
                false,
                UncertainDeadLetters.UNDECIDED);

        assertThat(settings.createConsumerConfig(() -> "a")).containsEntry("max.poll.interval.ms", "15000");
    }

    private void commitOffset(String marker, long offset) {
        consumer.commitSync(new GroupCommits(consumer, marker).prepareCommits(Map.of(PARTITION, offset)));
    }

    private OffsetAndMetadata readCommit() {
        return consumer.committed(Set.of(PARTITION)).get(PARTITION);
    }
}
