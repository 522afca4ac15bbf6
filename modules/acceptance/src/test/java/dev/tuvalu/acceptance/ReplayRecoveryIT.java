package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tuvalu.api.v1.Source;
import dev.tuvalu.log.proto.LogLedger;
import dev.tuvalu.storage.StorageClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replay with batches that are lost before any shard has trained them, while its later ones survive. */
class ReplayRecoveryIT extends RecoveryFixture {
    private static final int EVENT_COUNT = 75_000;
    private static final int STRIPE_COUNT = 3;

    ReplayRecoveryIT() {
        super(
                /* checkpointInterval= */ "1000d",
                "--replicas=1",
                "--set=log.ledger_max_age=1s",
                "--set=node.max_warm_up=0s");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void repetitionTrainsTheLostBatchesOnce(boolean keepsIngestNodes) throws Exception {
        Path events = writeEvents();
        String replayId = "--replay-id=" + keepsIngestNodes;
        List<String> earlierNames = listSources().stream().map(Source::getName).toList();
        try (StorageClient storage =
                StorageClient.connect(cluster.getLocalCluster().loadConfig())) {
            Process replay = CommandResult.prepareTuvalu(
                            "replay", events, replayId, "--event-rate=5000", "--dir", directory)
                    .start();
            List<Long> lostLedgerIds;
            try {
                // The command needs the trainers for the record of deletions, which it reads before its first event.
                waitForOffset(earlierNames, 2);
                TestCluster.sendSignal(replay.pid(), "STOP");
                cluster.killNode("trainer-0");
                cluster.killNode("trainer-1");
                List<Long> trainedLedgerIds = listLedgers(storage).stream()
                        .map(LogLedger::getLedgerId)
                        .toList();
                TestCluster.sendSignal(replay.pid(), "CONT");
                waitForOffset(earlierNames, EVENT_COUNT / 3);
                lostLedgerIds = listLedgers(storage).stream()
                        .filter(ledger -> ledger.getState() != LogLedger.State.OPEN)
                        .map(LogLedger::getLedgerId)
                        .filter(id -> !trainedLedgerIds.contains(id))
                        .toList();
                waitForOffset(earlierNames, EVENT_COUNT + 1);
            } finally {
                replay.destroyForcibly().waitFor();
            }
            if (!keepsIngestNodes) {
                cluster.killNode("ingest-0");
                cluster.killNode("ingest-1");
            }
            lostLedgerIds.forEach(
                    id -> storage.getStorage().ledgers().delete(id).join());
        }

        assertThat(acceptLoss()).contains("A repetition of that replay trains them");
        startAllNodes();
        cluster.runCommand("up").assertSuccess();

        CommandResult repetition = cluster.runCommand("replay", events, replayId);
        repetition.assertSuccess();
        assertThat(repetition.output()).doesNotStartWith("0 events");
        assertThat(cluster.runCommand("replay", events, replayId).output()).startsWith("0 events");
        expectedEventCount += EVENT_COUNT / USER_IDS.size();
        assertThat(readEventCounts()).containsOnly(expectedEventCount);
    }

    private Path writeEvents() throws IOException {
        return Files.writeString(
                directory.resolveSibling("events.csv"),
                IntStream.range(0, EVENT_COUNT)
                        .mapToObj(index -> index % USER_IDS.size() + ",1,1,1,1,like\n")
                        .collect(Collectors.joining("", "user,clip,author,category,history,action\n", "")));
    }

    private void waitForOffset(List<String> earlierNames, long offset) {
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> listSources().stream()
                                .filter(source ->
                                        !earlierNames.contains(source.getName()) && source.getOffset() >= offset)
                                .count()
                        == STRIPE_COUNT);
    }
}
