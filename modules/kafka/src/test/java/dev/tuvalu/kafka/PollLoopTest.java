package dev.tuvalu.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMap;
import com.google.common.reflect.Reflection;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.client.ClientSettings;
import dev.tuvalu.client.TuvaluClient;
import dev.tuvalu.core.data.DeletionSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Consumes a topic with one partition. */
class PollLoopTest {
    private static final Uuid TOPIC_ID = new Uuid(1, 2);
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);
    private static final String EVENT =
            "{\"user\": 1, \"clip\": 2, \"author\": 3, \"category\": 4, \"action\": \"like\"}";
    private static final ConsumerSettings SETTINGS =
            new ConsumerSettings("", "events", "feed", "invalid", ImmutableMap.of(), null, null, false, false);

    private final FakeClientRuntime cluster = new FakeClientRuntime();
    private final MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("none");
    private final ConsumedTopic topic = new ConsumedTopic(SETTINGS, TOPIC_ID, "cluster", consumer, createAdmin());
    private Executor executor = Runnable::run;

    @BeforeEach
    void assignPartition() {
        consumer.assign(List.of(PARTITION));
    }

    @Test
    void reassignedPartitionContinuesAfterThePendingBatchOfItsLostAssignment() throws InterruptedException {
        PollLoop loop = startLoop();
        var tasks = new ConcurrentLinkedQueue<Runnable>();
        executor = tasks::add;
        consumer.addRecord(new ConsumerRecord<>("events", 0, 0, null, EVENT.getBytes(UTF_8)));
        loop.pollRecords();

        Thread rebalance = Thread.ofPlatform().start(() -> {
            loop.onPartitionsLost(List.of(PARTITION));
            loop.onPartitionsAssigned(List.of(PARTITION));
        });
        while (rebalance.isAlive() && rebalance.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
        }
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        rebalance.join();

        assertThat(consumer.position(PARTITION)).isEqualTo(1);
    }

    @Test
    void copyThatHasRemovedNoSourceIgnoresTheCommitOfItsOriginal() {
        cluster.sources = SourceList.newBuilder().setExhaustive(true).build();
        consumer.commitSync(topic.getCommits().prepareCommits(Map.of(PARTITION, 100L)));

        startLoop();

        assertThat(consumer.position(PARTITION)).isZero();
    }

    @Test
    void failsForACommitWhoseOffsetMayHaveBeenRemoved() {
        consumer.commitSync(topic.getCommits().prepareCommits(Map.of(PARTITION, 100L)));

        assertThatThrownBy(this::startLoop).hasMessageContaining("removed or lost");
    }

    private PollLoop startLoop() {
        TuvaluClient client = TuvaluClient.connectAsync(
                        List.of(FakeClientRuntime.URL),
                        ClientSettings.newBuilder("token").build(),
                        cluster)
                .join();
        var metrics = new ConsumerMetrics();
        var batches = new BatchExecutor(
                (range, records) -> DecodedRecords.decodeRecords(
                        client.getTopology(), client::getTopology, DeletionSet.EMPTY, SETTINGS, range, records),
                _ -> {},
                new RecordSink(
                        client::sendEvents,
                        () -> ClusterOffsets.fetchOffsets(client),
                        new DeadLetterWriter(new MockProducer<>(), SETTINGS),
                        SETTINGS,
                        metrics),
                task -> executor.execute(task));
        var loop = new PollLoop(
                topic, new PollBudget(), new ConsumedRanges(topic, client, batches, metrics), client, metrics);
        loop.onPartitionsAssigned(List.of(PARTITION));
        return loop;
    }

    private static TopicAdmin createAdmin() {
        var description = new TopicDescription(
                "events", false, List.of(new TopicPartitionInfo(0, null, List.of(), List.of())), Set.of(), TOPIC_ID);
        var offset = new ListOffsetsResultInfo(0, 0, Optional.empty());
        return new TopicAdmin(
                Reflection.newProxy(
                        Admin.class,
                        (_, method, _) -> method.getName().equals("listOffsets")
                                ? new ListOffsetsResult(Map.of(PARTITION, KafkaFuture.completedFuture(offset)))
                                : new DescribeTopicsResult(
                                        null, Map.of("events", KafkaFuture.completedFuture(description))) {}),
                "");
    }
}
