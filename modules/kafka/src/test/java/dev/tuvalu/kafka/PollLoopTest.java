package dev.tuvalu.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMap;
import com.google.common.reflect.Reflection;
import dev.tuvalu.api.ReplayGap;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.client.ClientSettings;
import dev.tuvalu.client.TuvaluClient;
import dev.tuvalu.core.data.DeletionSet;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Consumes a topic with one partition. */
class PollLoopTest {
    private static final Uuid TOPIC_ID = new Uuid(1, 2);
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);
    private static final String EVENT =
            "{\"user\": 1, \"clip\": 2, \"author\": 3, \"category\": 4, \"action\": \"like\"}";
    private static final ConsumerSettings SETTINGS = new ConsumerSettings(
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

    private final FakeClientRuntime cluster = new FakeClientRuntime();
    private final MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("none");
    private final ConsumedTopic topic = new ConsumedTopic(SETTINGS, TOPIC_ID, "cluster", consumer, createAdmin());
    private final AtomicLong nowSeconds = new AtomicLong();
    private final ConsumerMetrics metrics = new ConsumerMetrics(() -> TimeUnit.SECONDS.toNanos(nowSeconds.get()));
    private Executor executor = Runnable::run;
    private long highWatermark;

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

    @Test
    void failsForAGapThatARepairHasStored() {
        PollLoop loop = startLoop();

        storeGap(topic.formatSourceName(PARTITION), 0);

        assertThatThrownBy(loop::synchronizeOffsets).hasMessageContaining("lost offsets 10 to 19 of events-0");
        assertThatThrownBy(this::createLoop).hasMessageContaining("lost offsets 10 to 19 of events-0");
    }

    @ParameterizedTest
    @CsvSource({"-other-group, 0", "'', 20"})
    void ignoresAFinishedGapAndThatOfAnotherGroup(String groupSuffix, long gapOffset) {
        storeGap(topic.formatSourceName(PARTITION) + groupSuffix, gapOffset);

        startLoop().synchronizeOffsets();

        assertThat(consumer.position(PARTITION)).isZero();
    }

    @Test
    void reportsAStallAndNoLagUntilItJoinsItsGroup() throws IOException {
        PollLoop loop = createLoop();

        assertStalledWithoutLag(loop);
        loop.onPartitionsAssigned(List.of());
        loop.synchronizeOffsets();

        assertThat(metrics.getStallSeconds()).isZero();
        assertThat(ConsumerMetricsTest.scrapeLag(metrics)).containsExactly("tuvalu_consumer_lag_offsets 0.0");
    }

    @Test
    void reportsAStallAndNoLagDuringARebalance() throws IOException {
        PollLoop loop = startLoop();

        loop.onPartitionsRevoked(List.of(PARTITION));

        assertStalledWithoutLag(loop);
    }

    @Test
    void lagIncludesTheOffsetsAfterTheLastStableOffset() throws IOException {
        PollLoop loop = startLoop();
        consumer.updateEndOffsets(Map.of(PARTITION, 0L));
        highWatermark = 20;

        loop.synchronizeOffsets();
        assertThat(ConsumerMetricsTest.scrapeLag(metrics)).isEmpty();
        loop.synchronizeOffsets();
        assertThat(ConsumerMetricsTest.scrapeLag(metrics)).containsExactly("tuvalu_consumer_lag_offsets 20.0");

        // A fetch can be more recent than the probe.
        consumer.updateEndOffsets(Map.of(PARTITION, 30L));
        loop.synchronizeOffsets();
        assertThat(ConsumerMetricsTest.scrapeLag(metrics)).containsExactly("tuvalu_consumer_lag_offsets 30.0");
    }

    private void assertStalledWithoutLag(PollLoop loop) throws IOException {
        for (long seconds : List.of(1L, 61L)) {
            nowSeconds.set(seconds);
            loop.synchronizeOffsets();
            assertThat(metrics.getStallSeconds()).isEqualTo((double) seconds);
            assertThat(ConsumerMetricsTest.scrapeLag(metrics)).isEmpty();
        }
    }

    private void storeGap(String parentName, long gapOffset) {
        cluster.sources = cluster.sources.toBuilder()
                .addSources(Source.newBuilder()
                        .setName(new ReplayGap(parentName, 10, 20, false).formatName(1, Set.of()))
                        .setOffset(gapOffset))
                .build();
    }

    private PollLoop startLoop() {
        PollLoop loop = createLoop();
        loop.onPartitionsAssigned(List.of(PARTITION));
        return loop;
    }

    private PollLoop createLoop() {
        TuvaluClient client = TuvaluClient.connectAsync(
                        List.of(FakeClientRuntime.URL),
                        ClientSettings.newBuilder("token").build(),
                        cluster)
                .join();
        var batches = new BatchExecutor(
                (range, records) -> DecodedRecords.decodeRecords(
                        client.getTopology(), client::getTopology, DeletionSet.EMPTY, SETTINGS, range, records),
                _ -> {},
                new RecordSink(
                        client::sendEvents,
                        () -> ClusterOffsets.fetchOffsets(client),
                        () -> ClusterIncarnation.fromTopology(client.getTopology()),
                        new DeadLetterWriter(new MockProducer<>(), SETTINGS),
                        _ -> List.of(),
                        SETTINGS,
                        metrics),
                task -> executor.execute(task));
        return new PollLoop(
                topic, new PollBudget(), new ConsumedRanges(topic, client, batches, metrics), client, metrics);
    }

    private TopicAdmin createAdmin() {
        var description = new TopicDescription(
                "events", false, List.of(new TopicPartitionInfo(0, null, List.of(), List.of())), Set.of(), TOPIC_ID);
        return new TopicAdmin(
                Reflection.newProxy(
                        Admin.class,
                        (_, method, _) -> method.getName().equals("listOffsets")
                                ? new ListOffsetsResult(Map.of(
                                        PARTITION,
                                        KafkaFuture.completedFuture(
                                                new ListOffsetsResultInfo(highWatermark, 0, Optional.empty()))))
                                : new DescribeTopicsResult(
                                        null, Map.of("events", KafkaFuture.completedFuture(description))) {}),
                "");
    }
}
