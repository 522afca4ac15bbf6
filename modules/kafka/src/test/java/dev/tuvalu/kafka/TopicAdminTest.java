package dev.tuvalu.kafka;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class TopicAdminTest {
    @Test
    void refusesTheZeroIdThatOldBrokersGiveEveryTopic() {
        var description = new TopicDescription("events", false, List.of(), Set.of(), Uuid.ZERO_UUID);
        var result = new DescribeTopicsResult(null, Map.of("events", KafkaFuture.completedFuture(description))) {};
        var admin = new TopicAdmin(Reflection.newProxy(Admin.class, (_, _, _) -> result), "");

        assertThatThrownBy(() -> admin.fetchTopicId("events")).hasMessageContaining("Kafka 2.8");
    }
}
