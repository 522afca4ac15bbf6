package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestCluster.waitUntil;
import static dev.tuvalu.storage.TestLedgers.appendEntries;
import static dev.tuvalu.storage.TestLedgers.assertRecoversEntries;
import static dev.tuvalu.storage.TestLedgers.createLedger;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The entries of a deleted ledger leave every file, also without a further write. */
class ErasureIT {
    private static final ByteString DELETED_ENTRY = ByteString.copyFromUtf8("an entry with a deleted ID");

    @Test
    void idleNodesEraseADeletedLedgerThatSharesItsFilesWithALargerOne(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        try (var cluster = new TestCluster(directory, 1, 3, NodeMain.ROLLOVER_KEY + " = 2s")) {
            LedgerStore ledgers = cluster.startAll().connect().ledgers();
            LedgerWriter deleted = createLedger(ledgers, 0);
            LedgerWriter retained = createLedger(ledgers, 500);
            deleted.append(DELETED_ENTRY).join();
            appendEntries(retained, 500, 1000);
            for (NodeProcess node : cluster.getStorageNodes()) {
                waitUntil(() -> assertThat(findFiles(node))
                        .anyMatch(file -> file.toString().endsWith(".log")));
            }

            ledgers.delete(deleted.getLedgerId()).join();

            for (NodeProcess node : cluster.getStorageNodes()) {
                waitUntil(() -> assertThat(findFiles(node)).isEmpty());
            }
            cluster.killAll();
            assertRecoversEntries(cluster.startAll().connect().ledgers(), retained.getLedgerId(), 1000);
        }
    }

    private static List<Path> findFiles(NodeProcess node) throws IOException {
        List<Path> found = new ArrayList<>();
        try (Stream<Path> files = Files.walk(node.getDataDirectory())) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                if (Bytes.indexOf(Files.readAllBytes(file), DELETED_ENTRY.toByteArray()) >= 0) {
                    found.add(file);
                }
            }
        }
        return found;
    }
}
