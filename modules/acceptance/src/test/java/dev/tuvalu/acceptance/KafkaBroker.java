package dev.tuvalu.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tuvalu.cli.local.PortRanges;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A real Kafka broker on loopback, in a process of its own, from the jars on this class path. */
final class KafkaBroker implements AutoCloseable {
    private final Path directory;
    private final String address;
    private final Admin admin;
    private volatile Process process;

    KafkaBroker(Path directory) throws IOException {
        this.directory = Files.createDirectories(directory);
        int port = PortRanges.reserveBasePort();
        address = "127.0.0.1:" + port;
        Files.writeString(directory.resolve("server.properties"), """
                process.roles=broker,controller
                node.id=1
                controller.quorum.voters=1@127.0.0.1:%2$d
                controller.listener.names=CONTROLLER
                listeners=PLAINTEXT://%1$s,CONTROLLER://127.0.0.1:%2$d
                log.dirs=data
                broker.heartbeat.interval.ms=500
                broker.session.timeout.ms=5000
                log.cleaner.backoff.ms=200
                log.cleaner.dedupe.buffer.size=2097152
                group.initial.rebalance.delay.ms=0
                group.min.session.timeout.ms=1000
                offsets.topic.num.partitions=1
                offsets.topic.replication.factor=1
                transaction.state.log.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                """.formatted(address, port + 1));
        CommandResult.runProcess(prepareJava(
                        "kafka.tools.StorageTool",
                        "format",
                        "--cluster-id=" + Uuid.randomUuid(),
                        "--config=server.properties"))
                .assertSuccess();
        process = startProcess();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> process.destroyForcibly()));
        admin = Admin.create(Map.of("bootstrap.servers", address, "default.api.timeout.ms", 180_000));
    }

    static String readHeader(ConsumerRecord<?, ?> record, String name) {
        return new String(record.headers().lastHeader(name).value(), UTF_8);
    }

    String getAddress() {
        return address;
    }

    Admin getAdmin() {
        return admin;
    }

    void createTopic(String topic, int partitionCount) throws ExecutionException, InterruptedException {
        var newTopic = new NewTopic(topic, partitionCount, (short) 1).configs(Map.of("max.message.bytes", "4000000"));
        admin.createTopics(List.of(newTopic)).all().get();
    }

    Path getLogFile(String topic) {
        return directory.resolve("data", topic + "-0", "%020d.log".formatted(0));
    }

    /** Restarts the broker without the end of the first partition's log, as after a power loss. */
    void truncateLog(String topic, long sizeBytes) throws IOException {
        process.destroyForcibly().onExit().join();
        try (var log = FileChannel.open(getLogFile(topic), StandardOpenOption.WRITE)) {
            log.truncate(sizeBytes);
        }
        process = startProcess();
    }

    KafkaProducer<String, String> createProducer(Map<String, Object> overrides) {
        var config = new HashMap<>(overrides);
        config.put("bootstrap.servers", address);
        // A new partition may refuse the first request and accept the second, after which it never accepts the first.
        config.put("max.in.flight.requests.per.connection", 1);
        // The broker would otherwise abort a transaction that a test keeps open for a minute.
        config.put("transaction.timeout.ms", 900_000);
        return new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
    }

    long sumCommittedOffsets(String group) throws ExecutionException, InterruptedException {
        return admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get().values().stream()
                .mapToLong(OffsetAndMetadata::offset)
                .sum();
    }

    long countAssignedMembers(String group) throws ExecutionException, InterruptedException {
        return admin.describeConsumerGroups(List.of(group)).all().get().get(group).members().stream()
                .filter(member -> !member.assignment().topicPartitions().isEmpty())
                .count();
    }

    List<ConsumerRecord<String, String>> readFirstPartition(String topic) {
        var partition = new TopicPartition(topic, 0);
        try (var consumer = new KafkaConsumer<>(
                Map.of("bootstrap.servers", address), new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(partition));
            consumer.seekToBeginning(List.of(partition));
            long endOffset = consumer.endOffsets(List.of(partition)).get(partition);
            var records = new ArrayList<ConsumerRecord<String, String>>();
            while (consumer.position(partition) < endOffset) {
                consumer.poll(Duration.ofSeconds(1)).forEach(records::add);
            }
            return records;
        }
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
        process.destroyForcibly().onExit().join();
    }

    private Process startProcess() throws IOException {
        return prepareJava("kafka.Kafka", "server.properties")
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve("broker.log").toFile()))
                .start();
    }

    private final ProcessBuilder prepareJava(String... arguments) {
        var command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "--class-path=" + System.getProperty("java.class.path")));
        command.addAll(List.of(arguments));
        return new ProcessBuilder(command).directory(directory.toFile());
    }
}
