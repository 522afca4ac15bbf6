package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestCluster.waitUntil;
import static dev.tuvalu.storage.TestLedgers.LABEL;
import static dev.tuvalu.storage.TestLedgers.assertRecoversEntries;
import static dev.tuvalu.storage.TestLedgers.createEntry;
import static dev.tuvalu.storage.TestLedgers.createLedger;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Another program takes every free block of the nodes' file system. Skipped where the user may not mount one. */
class FullDiskIT {
    private static final ByteString ONE_MIB = ByteString.copyFrom(new byte[1 << 20]);

    @Test
    void nodesResumeWithTheirEntriesOnceSpaceReturns(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        Path disk = Files.createDirectory(directory.resolve("disk"));
        assumeTrue(new ProcessBuilder("mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", disk.toString())
                        .start()
                        .waitFor()
                == 0);
        try (var cluster = new TestCluster(directory, 3, 3)) {
            for (NodeProcess node : cluster.getAllNodes()) {
                Path dataDirectory = node.getDataDirectory();
                Files.createSymbolicLink(
                        dataDirectory, Files.createDirectory(disk.resolve(dataDirectory.getFileName())));
            }
            LedgerStore ledgers = cluster.startAll().connect().ledgers();
            long ledgerId = createLedger(ledgers, 100).getLedgerId();
            LedgerWriter failingWriter = createLedger(ledgers, 1);

            Path filler = disk.resolve("filler");
            waitUntil(() -> {
                // A node fails only if it has accepted an entry that needs new blocks before it turns read-only.
                var _ = failingWriter.append(ONE_MIB);
                assertThatIOException().isThrownBy(() -> fillDisk(filler));
                var _ = failingWriter.append(ONE_MIB);
                assertThat(cluster.getStorageNodes())
                        .anySatisfy(node -> assertThat(node.readLog()).contains("Restarting once"));
                assertThat(cluster.getCoordinators())
                        .anySatisfy(node -> assertThat(node.readLog()).contains("Restarting once"));
            });
            Files.delete(filler);

            waitUntil(() -> assertThat(
                            ledgers.create(LABEL).join().append(createEntry(0)).join())
                    .isZero());
            assertRecoversEntries(ledgers, ledgerId, 100);
            assertThat(cluster.getAllNodes()).allMatch(NodeProcess::isAlive);
        } finally {
            NodeProcess.runCommand("umount", disk.toString());
        }
    }

    private static void fillDisk(Path file) throws IOException {
        byte[] block = new byte[1 << 20];
        while (true) {
            Files.write(file, block, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        }
    }
}
