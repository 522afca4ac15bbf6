package dev.tuvalu.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMap;
import com.google.common.reflect.Reflection;
import dev.tuvalu.api.v1.Topology;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ConsumedTopicTest {
    private static final Uuid TOPIC_ID = new Uuid(1, 2);

    private final TopicAdmin admin = new TopicAdmin(Reflection.newProxy(Admin.class, (_, _, _) -> describeTopic()), "");
    private int absentResponseCount;
    private int responseCount;

    @Test
    void waitsForARestartedBrokerToLearnTheTopic() {
        absentResponseCount = 1;

        createTopic("cluster").checkId();

        assertThat(responseCount).isEqualTo(2);
    }

    @Test
    void failsForATopicThatStaysAbsent() {
        absentResponseCount = Integer.MAX_VALUE;

        assertThatThrownBy(() -> KafkaCalls.retryCall(() -> admin.fetchTopicId("events"), Duration.ZERO))
                .hasMessageContaining("The topic \"events\" does not exist");
        assertThat(responseCount).isEqualTo(KafkaCalls.MAX_ABSENT_TOPIC_RESPONSES);
    }

    @Test
    @ExpectedToFail(value = "A copy has its original's cluster ID", withExceptions = AssertionError.class)
    void copyDoesNotTakeTheCommitOfItsOriginalForItsOwn() {
        var partition = new TopicPartition("events", 0);
        Topology original = Topology.newBuilder()
                .setClusterId("cluster")
                .setIncarnation("1-0")
                .build();
        Topology copy = original.toBuilder().setIncarnation("2-0").build();

        OffsetAndMetadata commit =
                createCommits(original).prepareCommits(Map.of(partition, 100L)).get(partition);

        GroupCommits commits = createCommits(copy);
        assertThat(commits.selectOwnCommit(commit).metadata()).isNotEqualTo(commits.marker());
    }

    private GroupCommits createCommits(Topology topology) {
        return createTopic(topology.getClusterId()).getCommits();
    }

    private ConsumedTopic createTopic(String clusterId) {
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
        return new ConsumedTopic(settings, TOPIC_ID, clusterId, new MockConsumer<>("none"), admin);
    }

    private DescribeTopicsResult describeTopic() {
        boolean isAbsent = responseCount++ < absentResponseCount;
        KafkaFuture<TopicDescription> description = KafkaFuture.completedFuture(
                        new TopicDescription("events", false, List.of(), Set.of(), TOPIC_ID))
                .thenApply(present -> {
                    if (isAbsent) {
                        throw new UnknownTopicOrPartitionException();
                    }
                    return present;
                });
        return new DescribeTopicsResult(null, Map.of("events", description)) {};
    }
}
