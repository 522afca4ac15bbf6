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
import java.util.ArrayList;
import java.util.List;
import org.apache.bookkeeper.net.BookieId;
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
        OLD_SNAPSHOT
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
        switch (damage) {
            case EMPTY_DISK -> damaged.wipeDisk();
            case OLD_SNAPSHOT -> damaged.restoreBackupAsSnapshot();
        }
        lagging.start();
        damaged.start().waitUntilReady();
        lagging.waitUntilReady();

        assertThat(damaged.readDiskRecord().node()).isNotEqualTo(damagedId.getId());
        assertThatThrownBy(() -> ledgers.recover(ledgerId).join()).hasMessageContaining("Cannot recover");

        intact.start().waitUntilReady();
        assertRecoversEntries(ledgers, ledgerId, 200);
        waitUntil(() -> assertThat(cluster.readEnsembleIds(ledgerId)).doesNotContain(damagedId));
        waitUntil(() -> assertThat(damaged.getDataDirectory()).isDirectoryNotContaining("glob:**/retired-*"));
        lagging.kill();
        intact.kill();
        assertHasEntries(ledgers, ledgerId, 200);
    }

    @Test
    void copyWithACurrentCounterIsTrustedOnlyAfterACleanShutdown() throws Exception {
        long ledgerId = createLedger(ledgers, 100).getLedgerId();
        List<NodeProcess> copiedNodes = cluster.readEnsemble(ledgerId).subList(0, 2);
        List<String> idsBefore = readBookieIds(copiedNodes);
        copiedNodes.getFirst().stop();
        copiedNodes.getLast().kill();
        for (NodeProcess node : copiedNodes) {
            node.backUpDisk();
            node.restoreBackup();
            node.start();
        }
        copiedNodes.forEach(NodeProcess::waitUntilReady);

        assertThat(readBookieIds(copiedNodes)).startsWith(idsBefore.getFirst()).doesNotContain(idsBefore.getLast());
        assertRecoversEntries(ledgers, ledgerId, 100);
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
