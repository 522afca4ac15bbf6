package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestLedgers.LABEL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.LedgerStore.LabeledLedger;
import dev.tuvalu.storage.common.StorageSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class LedgerListingIT {
    private static final int LEDGER_COUNT = Integer.getInteger("ledgers", 1_500);

    /** One read after another would take longer than the timeout of a call. */
    private static final Duration ROUND_TRIP = Duration.ofMillis(10);

    @Test
    void listsMoreLedgersThanRoundTripsFitInATimeout(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        try (var cluster = new TestCluster(directory, 1, 3);
                var proxy = new DelayingProxy(
                        0, cluster.getCoordinators().getFirst().getPort() + StorageSettings.CLIENT_PORT_OFFSET)) {
            LedgerStore ledgers = cluster.startAll().connect().ledgers();
            // A creation needs responses of the storage nodes, whose first handshakes can be slow.
            TestLedgers.createLedger(ledgers, 1);
            ledgers.listLedgers()
                    .join()
                    .forEach(ledger -> ledgers.delete(ledger.ledgerId()).join());
            List<LabeledLedger> created = IntStream.range(0, LEDGER_COUNT)
                    .boxed()
                    .gather(Gatherers.mapConcurrent(
                            32,
                            _ -> new LabeledLedger(ledgers.create(LABEL).join().getLedgerId(), LABEL)))
                    .toList();
            LedgerStore distantLedgers = cluster.connect("cluster.coordinators = [\"%s:%d\"]"
                            .formatted(TestCluster.HOST, proxy.getPort() - StorageSettings.CLIENT_PORT_OFFSET))
                    .ledgers();
            proxy.setDelay(ROUND_TRIP);

            assertThat(Set.copyOf(distantLedgers.listLedgers().join())).isEqualTo(Set.copyOf(created));
        }
    }
}
