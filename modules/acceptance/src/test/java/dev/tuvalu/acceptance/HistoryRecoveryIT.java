package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tuvalu.log.proto.CheckpointMetadata;
import dev.tuvalu.log.proto.LogLedger;
import dev.tuvalu.log.proto.LogMetadata;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** {@code tuvalu recover} for the entries, steps and checkpoints that only {@code log.retention} keeps. */
class HistoryRecoveryIT extends RecoveryFixture {
    HistoryRecoveryIT() {
        super(
                /* checkpointInterval= */ "1s",
                "--replicas=1",
                "--set=log.ledger_max_age=1s",
                "--set=node.max_warm_up=0s");
    }

    /** A repair's checkpoint is the first that the next owner retains. */
    @Test
    @Order(1)
    void retainedCheckpointReplacesALostOne() throws IOException {
        waitForCheckpointAfter("/checkpoints/shard-1", "/logs/deltas-1", /* ledgerCount= */ 1);
        waitForCheckpointAfter("/checkpoints/shard-2", "/logs/deltas-2", /* ledgerCount= */ 1);
        killWriters();
        deleteLastLedger("/checkpoints/shard-1");
        deleteLastLedger("/checkpoints/shard-2");
        assertThat(acceptLoss()).contains("Shard 1: Stored", "Shard 2: Stored").doesNotContain("LOST");
        startAllNodes();
        sendBatchAndCheckCounts();
        waitForCheckpointAfter("/checkpoints/shard-2", "/logs/deltas-2", /* ledgerCount= */ 2);
        killWriters();
        deleteLastLedger("/checkpoints/shard-2");

        assertThat(acceptLoss())
                .containsPattern("Shard 2: 1 of the 1 fragments .* The event logs retain what follows")
                .doesNotContain("LOST");

        startAllNodes();
        sendBatchAndCheckCounts();
    }

    @Test
    @Order(2)
    void lostHistoryIsDiscardedWithoutStoringAShardOrCopyingTheLaterEntries() throws IOException {
        waitForCheckpointAfter("/checkpoints/shard-0", "/logs/deltas-0", /* ledgerCount= */ 1);
        waitForCheckpointAfter("/checkpoints/fingerprints-0", "/logs/events-0", /* ledgerCount= */ 3);
        waitForCheckpointAfter("/checkpoints/shard-1", "/logs/deltas-1", /* ledgerCount= */ 2);
        long stepLedgerId = listLedgerIds("/logs/deltas-0").getFirst();
        List<Long> eventLedgerIds = listLedgerIds("/logs/events-0");
        long checkpointLedgerId = readCheckpoint("/checkpoints/shard-1")
                .getRetained(0)
                .getLedgers(0)
                .getLedgerId();
        deleteLedgers(List.of(stepLedgerId, eventLedgerIds.get(1), checkpointLedgerId));

        assertThat(acceptLoss())
                .containsPattern("Partition 0: .* only a rollback or a follower reads them")
                .containsPattern("Shard 0: .* only a rollback reads them")
                .containsPattern("Shard 1: .* only a rollback reads them")
                .doesNotContain("Partition 1", "Shard 2", "Stored", "LOST");

        sendBatchAndCheckCounts();
        assertThat(listLedgerIds("/logs/events-0")).startsWith(eventLedgerIds.get(2));
        await().atMost(TIMEOUT).until(() -> !listLedgerIds("/logs/deltas-0").contains(stepLedgerId));
        assertThat(readCheckpoint("/checkpoints/shard-1").getRetainedList())
                .noneMatch(retained -> retained.getLedgers(0).getLedgerId() == checkpointLedgerId);
        Instant to = Instant.now();
        sendBatch();
        cluster.runCommand("rollback", "--to", to).assertSuccess();
        assertThat(readEventCounts()).containsOnly(expectedEventCount - 1);
    }

    /** Waits until the committed checkpoint needs none of the log's first {@code ledgerCount} ledgers. */
    private void waitForCheckpointAfter(String checkpointPath, String logPath, int ledgerCount) {
        await().atMost(TIMEOUT).until(() -> {
            LogMetadata log = LogMetadata.parseFrom(readMetadata(logPath));
            long entryCount = log.getLedgersList().stream()
                    .limit(ledgerCount)
                    .mapToLong(LogLedger::getEntryCount)
                    .sum();
            return log.getLedgersCount() > ledgerCount + 1
                    && readCheckpoint(checkpointPath).getOldestVersion() > log.getStartOffset() + entryCount;
        });
    }

    private CheckpointMetadata readCheckpoint(String path) throws IOException {
        return CheckpointMetadata.parseFrom(readMetadata(path));
    }
}
