package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Times one consumer, from its start to its last commit, on a filled topic. It runs only with {@code -Dit.test}. */
class ConsumeBenchmark {
    private static final int EVENT_COUNT = 12_800_000;
    private static final int CATEGORY_COUNT = 64;
    private static final int RUN_COUNT = 3;

    @ParameterizedTest
    @ValueSource(ints = {1, 16})
    void measureThroughput(int partitionCount, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        try (var broker = new KafkaBroker(directory.resolve("kafka"));
                var cluster = TestCluster.startCluster(directory.resolve("cluster"), "--replicas=1");
                var consumers = new ConsumerProcesses(cluster, broker, directory)) {
            broker.createTopic("events", partitionCount);
            produceEvents(broker);
            for (long run = 1; run <= RUN_COUNT; run++) {
                String group = "run-" + run;
                long startNanos = System.nanoTime();
                Process consumer = consumers.startConsumer("events", group);
                await().atMost(Duration.ofMinutes(5))
                        .failFast("The consumer has exited; its output is in " + directory, () -> !consumer.isAlive())
                        .until(() -> broker.sumCommittedOffsets(group), sum -> sum == EVENT_COUNT);
                System.out.printf(
                        "RESULT partitions=%d events_per_second=%.0f consumer_cpu_us_per_event=%.2f%n",
                        partitionCount,
                        EVENT_COUNT * 1e9 / (double) (System.nanoTime() - startNanos),
                        (double) consumer.info()
                                        .totalCpuDuration()
                                        .orElseThrow()
                                        .toNanos()
                                / 1e3
                                / EVENT_COUNT);
                consumers.stopConsumer(consumer).assertSuccess();

                List<Long> categories =
                        LongStream.range(0, CATEGORY_COUNT).boxed().toList();
                long expectedCount = run * EVENT_COUNT / CATEGORY_COUNT;
                await().atMost(Duration.ofMinutes(5))
                        .untilAsserted(() -> assertThat(cluster.readRows("trainer-0", "category", categories)
                                        .getEventCountsList())
                                .containsOnly(expectedCount));
            }
        }
    }

    private static void produceEvents(KafkaBroker broker) {
        var random = new SplittableRandom(1);
        try (var producer = broker.createProducer(Map.of("compression.type", "lz4"))) {
            for (int index = 0; index < EVENT_COUNT; index++) {
                // A log-uniform rank is Zipf with the exponent 1.
                long clip = (long) Math.pow(2_000_000, random.nextDouble());
                String event = "{\"user\": " + (1_000_000_000L + random.nextInt(500_000))
                        + ", \"clip\": " + (7_000_000_000_000_000_000L + clip)
                        + ", \"author\": " + (1_000_000_000L + clip % 200_000)
                        + ", \"category\": " + index % CATEGORY_COUNT
                        + ", \"action\": \"" + (random.nextBoolean() ? "view" : "skip")
                        + "\", \"timestamp_ms\": " + (1_700_000_000_000L + index) + "}";
                var _ = producer.send(new ProducerRecord<>("events", event));
            }
        }
    }
}
