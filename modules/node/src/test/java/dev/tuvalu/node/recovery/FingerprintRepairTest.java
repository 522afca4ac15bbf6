package dev.tuvalu.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.log.CheckpointStore;
import dev.tuvalu.testkit.SimulatedProcess;
import dev.tuvalu.testkit.Simulator;
import dev.tuvalu.transport.ThreadEventLoop;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class FingerprintRepairTest {
    @Test
    void refusesRetriesOfLostBatchesThatAShardHasTrained() throws Exception {
        assertThat(listLosses(/* trainedOffset= */ 20)).contains(Loss.FINGERPRINTS);
    }

    @Test
    @ExpectedToFail(
            value = "The repair takes the restored ends of the logs for the latest",
            withExceptions = AssertionError.class)
    void refusesRetriesAfterARollbackThatNoTrainerSurvived() throws Exception {
        try (var loop = new ThreadEventLoop("control")) {
            var repair = new ClusterRepair(createContext(loop), /* replacesEverything= */ true);

            assertThat(repair.describeDamage()).anyMatch(line -> line.losses().contains(Loss.FINGERPRINTS));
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
                    Optional.empty());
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
