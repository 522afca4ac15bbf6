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
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.core.storage.Storage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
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
        assumeTrue(new ProcessBuilder("mount", "-t", "tmpfs", "-o", "size=700m", "tmpfs", disk.toString())
                        .start()
                        .waitFor()
                == 0);
        try (var cluster = new TestCluster(directory, 3, 3)) {
            for (NodeProcess node : cluster.getAllNodes()) {
                Path dataDirectory = node.getDataDirectory();
                Files.createSymbolicLink(
                        dataDirectory, Files.createDirectory(disk.resolve(dataDirectory.getFileName())));
            }
            Storage storage = cluster.startAll().connect();
            LedgerStore ledgers = storage.ledgers();
            long ledgerId = createLedger(ledgers, 100).getLedgerId();

            Path filler = disk.resolve("filler");
            NodeProcess failingNode = cluster.getStorageNodes().getFirst();
            // A write fails only if it precedes the disk check that makes the node read-only, so the fault is repeated.
            waitUntil(() -> {
                Files.deleteIfExists(filler);
                LedgerWriter writer = createLedger(ledgers, 1);
                assertThat(cluster.readEnsemble(writer.getLedgerId())).contains(failingNode);
                assertThatIOException().isThrownBy(() -> fillDisk(filler));
                writer.append(ONE_MIB).handle((_, _) -> true).join();
                assertThat(failingNode.readLog()).contains("Restarting once");
            });
            waitUntil(() -> {
                assertThatIOException().isThrownBy(() -> fillDisk(filler));
                var _ = storage.metadata()
                        .compareAndSet(
                                "/test/" + UUID.randomUUID(), MetadataStore.ABSENT_VERSION, ONE_MIB.substring(0, 8192));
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
