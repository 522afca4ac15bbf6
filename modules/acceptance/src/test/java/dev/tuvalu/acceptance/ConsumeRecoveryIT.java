package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tuvalu.api.v1.Source;
import dev.tuvalu.log.proto.LogLedger;
import dev.tuvalu.storage.StorageClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Kafka records whose batch is lost before any shard has trained it, while a later batch survives. */
class ConsumeRecoveryIT extends RecoveryFixture {
    @AutoClose
    private KafkaBroker broker;

    @AutoClose
    private ConsumerProcesses consumers;

    ConsumeRecoveryIT() {
        super(
                /* checkpointInterval= */ "1000d",
                "--replicas=1",
                "--set=log.ledger_max_age=1s",
                "--set=node.max_warm_up=0s");
    }

    @Test
    void failsUntilTheLostRecordsAreDecidedAbout() throws Exception {
        broker = new KafkaBroker(directory.resolveSibling("kafka"));
        broker.createTopic("events", 1);
        consumers = new ConsumerProcesses(cluster, broker, directory.getParent());
        Process consumer = consumers.startConsumer("events", "feed");
        produceEventsUntilSaved(200);
        assertThat(readEventCounts()).containsOnly(2L);
        cluster.killNode("trainer-0");
        cluster.killNode("trainer-1");
        try (StorageClient storage =
                StorageClient.connect(cluster.getLocalCluster().loadConfig())) {
            List<Long> trainedLedgerIds = waitForClosedLedgers(storage);
            produceEventsUntilSaved(400);
            List<Long> ledgerIds = waitForClosedLedgers(storage);
            produceEventsUntilSaved(600);
            consumers.stopConsumer(consumer).assertSuccess();
            ledgerIds.stream()
                    .filter(id -> !trainedLedgerIds.contains(id))
                    .forEach(id -> storage.getStorage().ledgers().delete(id).join());
        }
        assertThat(acceptLoss()).contains("from offset 200 to offset 399");
        startAllNodes();
        cluster.runCommand("up").assertSuccess();
        assertThat(readEventCounts()).containsOnly(3L);

        CommandResult failure = consumeUntil("end");

        List<String> names = listSources().stream().map(Source::getName).toList();
        failure.assertFailure(
                "offsets 200 to 399 of events-0",
                "--set %s=200 --remove %s".formatted(names.getFirst(), names.getLast()),
                "--stop-at 0=400",
                "--set %s=600".formatted(names.getFirst()));
        cluster.runCommand("sources", "--set", names.getFirst() + "=200", "--remove", names.getLast())
                .assertSuccess();
        consumeUntil("0=400").assertSuccess();
        cluster.runCommand("sources", "--set", names.getFirst() + "=600").assertSuccess();
        consumeUntil("end").assertSuccess();
        assertThat(readEventCounts()).containsOnly(4L);
    }

    private CommandResult consumeUntil(String position) throws IOException {
        return consumers.awaitExit(consumers.startConsumer("events", "feed", "--stop-at=" + position));
    }

    /** Produces one event per user, which end at {@code endOffset}. */
    private void produceEventsUntilSaved(long endOffset) {
        try (var producer = broker.createProducer(Map.of())) {
            for (long user : USER_IDS) {
                var _ = producer.send(new ProducerRecord<>(
                        "events", ConsumeIT.formatEvent(user).replace("}", ", \"history\": [1]}")));
            }
        }
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> listSources().stream().anyMatch(source -> source.getOffset() == endOffset));
    }

    /** Returns the IDs of the event logs' present ledgers, once none of those is open. */
    private static List<Long> waitForClosedLedgers(StorageClient storage) throws IOException {
        List<Long> ids =
                listLedgers(storage).stream().map(LogLedger::getLedgerId).toList();
        await().atMost(TIMEOUT)
                .until(() -> listLedgers(storage).stream()
                        .noneMatch(ledger ->
                                ledger.getState() == LogLedger.State.OPEN && ids.contains(ledger.getLedgerId())));
        return ids;
    }
}
