package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestCluster.retryUntilSuccess;
import static dev.tuvalu.storage.TestLedgers.assertRecoversEntries;
import static dev.tuvalu.storage.TestLedgers.createEntry;
import static dev.tuvalu.storage.TestLedgers.createLedger;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.core.storage.Storage;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class RecreatedClusterIT {
    @Test
    void clientOfDeletedClusterCannotUseItsSuccessor(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        try (var cluster = new TestCluster(directory, 1, 3)) {
            Storage oldClient = cluster.startAll().connect();
            LedgerWriter oldWriter = createLedger(oldClient.ledgers(), 10);
            cluster.killAll();
            for (NodeProcess node : cluster.getAllNodes()) {
                node.wipeDisk();
            }
            Storage newClient = cluster.startAll().connect();
            long ledgerId = createLedger(newClient.ledgers(), 10).getLedgerId();

            var operations = List.of(
                    oldWriter.append(createEntry(10)),
                    oldClient.ledgers().delete(ledgerId),
                    oldClient.metadata().read("/value"),
                    oldClient.metadata().compareAndSet("/value", MetadataStore.ABSENT_VERSION, ByteString.EMPTY));

            assertThat(operations).allSatisfy(operation -> assertThat(operation).failsWithin(TestCluster.TIMEOUT));
            assertThat(retryUntilSuccess(() -> newClient.metadata().readLinearizable("/value"))
                            .version())
                    .isEqualTo(MetadataStore.ABSENT_VERSION);
            assertRecoversEntries(newClient.ledgers(), ledgerId, 10);
        }
    }
}
