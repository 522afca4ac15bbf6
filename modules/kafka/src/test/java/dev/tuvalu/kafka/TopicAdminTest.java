package dev.tuvalu.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsResult;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.junit.jupiter.api.Test;

class TopicAdminTest {
    @Test
    void createsTheDeadLetterTopicWithoutCompaction() {
        var partition = new TopicPartitionInfo(0, Node.noNode(), List.of(Node.noNode()), List.of());
        var source = KafkaFuture.completedFuture(new TopicDescription("events", false, List.of(partition)));
        KafkaFuture<TopicDescription> absent = source.thenApply(_ -> {
            throw new UnknownTopicOrPartitionException();
        });
        var createdTopics = new ArrayList<NewTopic>();
        Admin broker = Reflection.newProxy(Admin.class, (_, _, arguments) -> {
            Object topic = ((List<?>) arguments[0]).getFirst();
            if (topic instanceof NewTopic created) {
                createdTopics.add(created);
                return new CreateTopicsResult(Map.of()) {};
            }
            return new DescribeTopicsResult(null, Map.of((String) topic, topic.equals("events") ? source : absent)) {};
        });

        new TopicAdmin(broker, "").createTopicIfAbsent("invalid", "events");

        assertThat(createdTopics).extracting(NewTopic::configs).containsExactly(Map.of("cleanup.policy", "delete"));
    }

    @Test
    void refusesTheZeroIdThatOldBrokersGiveEveryTopic() {
        var description = new TopicDescription("events", false, List.of(), Set.of(), Uuid.ZERO_UUID);
        var result = new DescribeTopicsResult(null, Map.of("events", KafkaFuture.completedFuture(description))) {};
        var admin = new TopicAdmin(Reflection.newProxy(Admin.class, (_, _, _) -> result), "");

        assertThatThrownBy(() -> admin.fetchTopicId("events")).hasMessageContaining("Kafka 2.8");
    }
}
