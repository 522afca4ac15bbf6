package dev.tuvalu.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMap;
import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.junit.jupiter.api.Test;

class ConsumedTopicTest {
    private static final Uuid TOPIC_ID = new Uuid(1, 2);

    private final TopicAdmin admin = new TopicAdmin(Reflection.newProxy(Admin.class, (_, _, _) -> describeTopic()), "");
    private int absentResponseCount;
    private int responseCount;

    @Test
    void waitsForARestartedBrokerToLearnTheTopic() {
        absentResponseCount = 1;
        var settings =
                new ConsumerSettings("", "events", "feed", "invalid", ImmutableMap.of(), null, null, false, false);

        new ConsumedTopic(settings, TOPIC_ID, "cluster", new MockConsumer<>("none"), admin).checkId();

        assertThat(responseCount).isEqualTo(2);
    }

    @Test
    void failsForATopicThatStaysAbsent() {
        absentResponseCount = Integer.MAX_VALUE;

        assertThatThrownBy(() -> KafkaCalls.retryCall(() -> admin.fetchTopicId("events"), Duration.ZERO))
                .hasMessageContaining("The topic \"events\" does not exist");
        assertThat(responseCount).isEqualTo(KafkaCalls.MAX_ABSENT_TOPIC_RESPONSES);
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
