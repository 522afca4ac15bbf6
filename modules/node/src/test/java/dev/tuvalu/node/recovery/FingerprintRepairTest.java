package dev.tuvalu.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.log.CheckpointStore;
import dev.tuvalu.storage.disk.MetadataRollbacks;
import dev.tuvalu.testkit.SimulatedProcess;
import dev.tuvalu.testkit.Simulator;
import dev.tuvalu.transport.ThreadEventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class FingerprintRepairTest {
    @Test
    void refusesRetriesOfLostBatchesThatAShardHasTrained() throws Exception {
        assertThat(listLosses(/* trainedOffset= */ 20)).contains(Loss.FINGERPRINTS);
    }

    @Test
    void refusesRetriesAfterARollbackThatNoTrainerSurvived() throws Exception {
        try (var loop = new ThreadEventLoop("control")) {
            RecoveryContext context = createContext(loop);
            var rollbacks = new MetadataRollbacks(context.storage().metadata());
            rollbacks.reportRollback("bookie-0", Duration.ofMinutes(1));
            rollbacks.acceptRollbacks();

            var repair = new ClusterRepair(context, /* replacesEverything= */ true);

            assertThat(repair.describeDamage()).anyMatch(line -> line.losses().contains(Loss.FINGERPRINTS));
        }
    }

    @Test
    void acceptsBatchesAfterAnInterruptedRepairThatFollowsARepairedRollback() throws Exception {
        try (var loop = new ThreadEventLoop("control")) {
            RecoveryContext context = createContext(loop);
            var rollbacks = new MetadataRollbacks(context.storage().metadata());
            rollbacks.reportRollback("bookie-0", Duration.ofMinutes(1));
            rollbacks.acceptRollbacks();
            rollbacks.recordRepair(1);

            var repair = new ClusterRepair(context, /* replacesEverything= */ true);

            assertThat(repair.describeDamage()).isEmpty();
        }
    }

    /** Describes the loss of the first 20 entries. The stores list no ledger, so the scans need no salvage. */
    private static List<Loss> listLosses(long trainedOffset) throws Exception {
        try (var loop = new ThreadEventLoop("control")) {
            RecoveryContext context = createContext(loop);
            CheckpointStore store = context.openCheckpoints("partition-0");
            var repair = new FingerprintRepair(
                    context,
                    store,
                    new CheckpointScan(context, store),
                    new LogScan(context, context.openLog("events-0")),
                    0,
                    Optional.empty(),
                    /* mayLackLedgers= */ false);
            return repair
                    .listFindings(
                            ImmutableRangeSet.of(Range.closedOpen(0L, 20L)),
                            trainedOffset,
                            /* untrainedOffset= */ trainedOffset)
                    .stream()
                    .flatMap(finding -> finding.losses().stream())
                    .toList();
        }
    }

    private static RecoveryContext createContext(ThreadEventLoop loop) {
        SimulatedProcess process = new Simulator(1).startProcess("recover", ConfigFactory.load(), 0, _ -> {});
        NodeContext node = process.getContext();
        return new RecoveryContext(
                new NodeContext(node.name(), node.liveConfig(), loop, List.of(loop), node.transport(), node.metrics()),
                new Storage(new InMemoryMetadataStore(), process.getStorage().ledgers()),
                /* salvage= */ null);
    }
}
