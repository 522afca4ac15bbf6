package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestCluster.waitUntil;
import static dev.tuvalu.storage.TestLedgers.appendEntries;
import static dev.tuvalu.storage.TestLedgers.assertHasEntries;
import static dev.tuvalu.storage.TestLedgers.assertRecoversEntries;
import static dev.tuvalu.storage.TestLedgers.createLedger;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.core.runtime.FatalErrors;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import dev.tuvalu.storage.bookkeeper.BookieMaintenance;
import java.io.File;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.CompletionException;
import org.apache.bookkeeper.net.BookieId;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Storage nodes that return with an empty, old, copied or foreign disk. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StorageDiskGuardIT extends StorageNodeFixture {
    enum Damage {
        EMPTY_DISK,
        OLD_SNAPSHOT,
        COPY_WITH_CURRENT_COUNTER
    }

    StorageDiskGuardIT() {
        super(/* repairDelay= */ "1s");
    }

    /** Entries 100 to 199 are on two nodes. One is damaged and the other is down, so two running nodes lack them. */
    @ParameterizedTest
    @EnumSource
    void damagedDiskCannotShortenALedger(Damage damage) throws Exception {
        LedgerWriter writer = createLedger(ledgers, 100);
        long ledgerId = writer.getLedgerId();
        List<NodeProcess> ensemble = cluster.readEnsemble(ledgerId);
        NodeProcess lagging = ensemble.get(0);
        NodeProcess damaged = ensemble.get(1);
        NodeProcess intact = ensemble.get(2);
        BookieId damagedId = BookieId.parse(damaged.readDiskRecord().node());
        damaged.pause();
        damaged.backUpDisk();
        damaged.resume();
        lagging.kill();
        appendEntries(writer, 100, 200);
        damaged.waitForCounterIncrement();
        damaged.kill();
        intact.kill();
        Path recordFile = damaged.getDataDirectory().resolve("bookie/disk-record");
        String lastRecord = Files.readString(recordFile);
        switch (damage) {
            case EMPTY_DISK -> damaged.wipeDisk();
            case OLD_SNAPSHOT -> damaged.restoreBackupAsSnapshot();
            case COPY_WITH_CURRENT_COUNTER -> {
                damaged.restoreBackup();
                Files.writeString(recordFile, lastRecord);
            }
        }
        lagging.start();
        damaged.start().waitUntilReady();
        lagging.waitUntilReady();

        assertThatThrownBy(() -> ledgers.recover(ledgerId).join())
                .hasMessageContainingAll("Cannot recover", "tuvalu recover");

        intact.start().waitUntilReady();
        assertRecoversEntries(ledgers, ledgerId, 200);
        if (damage == Damage.EMPTY_DISK) {
            waitUntil(() -> assertThat(cluster.readEnsembleIds(ledgerId)).doesNotContain(damagedId));
        }
        // The damaged node, or its replacement, gets a whole copy. Until then a read may fail, but not return wrong
        // contents.
        Awaitility.await()
                .atMost(TestCluster.TIMEOUT)
                .dontCatchUncaughtExceptions()
                .ignoreException(CompletionException.class)
                .until(() -> {
                    lagging.pause();
                    intact.pause();
                    try {
                        assertHasEntries(ledgers, ledgerId, 200);
                        return true;
                    } finally {
                        lagging.resume();
                        intact.resume();
                        Thread.sleep(BookieMaintenance.INTERVAL);
                    }
                });
    }

    /** The entries after the first 100 are only on the two nodes whose disks are replaced by copies. */
    @Test
    void copiesMadeAfterACrashKeepTheirEntries() throws Exception {
        LedgerWriter writer = createLedger(ledgers, 100);
        List<NodeProcess> ensemble = cluster.readEnsemble(writer.getLedgerId());
        List<String> idsBefore = readBookieIds(ensemble);
        ensemble.getFirst().kill();
        appendEntries(writer, 100, 200);
        cluster.killAll();
        for (NodeProcess node : ensemble.subList(1, 3)) {
            node.backUpDisk();
            node.restoreBackup();
        }
        cluster.startAll();

        assertThat(readBookieIds(ensemble)).isEqualTo(idsBefore);
        assertRecoversEntries(ledgers, writer.getLedgerId(), 200);
    }

    @Test
    void diskWithoutItsRecordStillServesTheLastCopy() throws Exception {
        LedgerWriter writer = createLedger(ledgers, 100);
        writer.close().join();
        List<NodeProcess> ensemble = cluster.readEnsemble(writer.getLedgerId());
        for (NodeProcess node : cluster.getStorageNodes()) {
            node.stop();
        }
        Files.delete(ensemble.getFirst().getDataDirectory().resolve("bookie/disk-record"));
        ensemble.getFirst().start().waitUntilReady();

        assertHasEntries(ledgers, writer.getLedgerId(), 100);
    }

    @Test
    @Order(1) // It measures new disks.
    void startAllocatesLessThanTheSpaceThatARestartWaitsFor() throws Exception {
        NodeProcess node =
                cluster.readEnsemble(createLedger(ledgers, 100).getLedgerId()).getFirst();
        // RocksDB allocates a log at its first write, which is part of the first flush.
        File index = node.getDataDirectory()
                .resolve("bookie/ledgers/current/locations")
                .toFile();
        waitUntil(() ->
                assertThat(index).isDirectoryContaining(file -> file.getName().endsWith(".log") && file.length() > 0));

        Process du = new ProcessBuilder(
                        "du", "-sm", node.getDataDirectory().resolve("bookie").toString())
                .start();
        try (var output = new Scanner(du.getInputStream(), StandardCharsets.UTF_8)) {
            assertThat(output.nextInt()).as("allocated MiB").isLessThan(64);
        }
    }

    @Test
    void copyOfARunningNodeJoinsUnderANewId() throws Exception {
        NodeProcess original = cluster.getStorageNodes().getFirst();
        NodeProcess clone = cluster.getStorageNodes().getLast();
        clone.stop();
        clone.backUpDisk();
        clone.wipeDisk();
        original.pause();
        NodeProcess.runCommand(
                "cp",
                "-a",
                original.getDataDirectory().toString(),
                clone.getDataDirectory().toString());
        original.resume();

        clone.start().waitUntilReady();

        assertThat(original.isAlive()).isTrue();
        assertThat(readBookieIds(List.of(original, clone))).doesNotHaveDuplicates();
        clone.kill();
        clone.restoreBackup();
    }

    @Test
    @Order(Integer.MAX_VALUE) // It leaves the cluster unusable.
    void nodesStopInsteadOfDeletingLedgersThatTheCoordinatorsForgot() throws Exception {
        NodeProcess coordinator = cluster.getCoordinators().getFirst();
        NodeProcess node = cluster.getStorageNodes().getFirst();
        String bookieId = node.readDiskRecord().node();
        coordinator.pause();
        coordinator.backUpDisk();
        coordinator.resume();
        node.waitForCounterIncrement();
        node.waitForCounterIncrement();
        cluster.killAll();

        coordinator.restoreBackup();
        coordinator.start();
        assertThat(node.start().waitForExit()).isEqualTo(FatalErrors.EXIT_STATUS);
        assertThat(node.readLog()).contains("The coordinators' data is older");

        coordinator.kill();
        coordinator.wipeDisk();
        coordinator.start();
        assertThat(node.start().waitForExit()).isEqualTo(FatalErrors.EXIT_STATUS);
        assertThat(node.readLog()).contains("which the coordinators do not know");
        assertThat(node.readDiskRecord().node()).isEqualTo(bookieId);
    }

    private static List<String> readBookieIds(List<NodeProcess> nodes) throws Exception {
        List<String> bookieIds = new ArrayList<>();
        for (NodeProcess node : nodes) {
            bookieIds.add(node.readDiskRecord().node());
        }
        return bookieIds;
    }
}
