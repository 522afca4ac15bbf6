package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestCluster.waitUntil;
import static dev.tuvalu.storage.TestLedgers.appendEntries;
import static dev.tuvalu.storage.TestLedgers.assertRecoversEntries;
import static dev.tuvalu.storage.TestLedgers.createLedger;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import dev.tuvalu.storage.common.StorageSettings;
import dev.tuvalu.storage.zookeeper.FailoverZooKeeper;
import dev.tuvalu.storage.zookeeper.ZooKeeperSecurity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that respond, but much later than their peers. {@link SlowNodeBenchmark} measures the effect. */
class SlowNodeIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void ledgersLeaveASlowStorageNodeAndReturnAfterItsRecovery() throws Exception {
        try (var cluster = new TestCluster(directory, 1, 4)) {
            LedgerStore ledgers = cluster.startAll().connect().ledgers();
            LedgerWriter writer = createLedger(ledgers, 0);
            NodeProcess slowNode = cluster.readEnsemble(writer.getLedgerId()).getFirst();
            var entryCount = new AtomicInteger();
            try (var _ = slowNode.limitCpu()) {
                waitUntil(() -> {
                    appendEntries(writer, entryCount.get(), entryCount.incrementAndGet());
                    assertThat(writer.isDegraded()).isTrue();
                    assertThat(ledgers.getStatus().getNodesList())
                            .filteredOn(StorageStatus.Node::getSlow)
                            .extracting(StorageStatus.Node::getAddress)
                            .containsExactly(TestCluster.HOST + ":" + slowNode.getPort());
                });
                assertThat(cluster.readEnsemble(createLedger(ledgers, 1).getLedgerId()))
                        .doesNotContain(slowNode);
                assertRecoversEntries(ledgers, writer.getLedgerId(), entryCount.get());
            }
            waitUntil(() -> assertThat(
                            cluster.readEnsemble(createLedger(ledgers, 1).getLedgerId()))
                    .contains(slowNode));
        }
    }

    @Test
    void clientLeavesASlowServer() throws Exception {
        try (var cluster = new TestCluster(directory, 1, 0);
                var first = createProxy(cluster);
                var second = createProxy(cluster);
                var third = createProxy(cluster)) {
            cluster.startAll();
            List<String> servers = Stream.of(first, second, third)
                    .map(proxy -> TestCluster.HOST + ":" + proxy.getPort())
                    .toList();
            StorageSettings settings = StorageSettings.fromConfig(cluster.getConfig());
            ZooKeeperSecurity.configureProcess(settings);
            try (var client = FailoverZooKeeper.open(new StorageSettings(
                    settings.coordinators(),
                    servers,
                    settings.ledgerRoot(),
                    settings.metadataRoot(),
                    settings.security()))) {
                waitUntil(() -> assertThat(client.findServer()).isPresent());
                String slowServer = client.findServer().orElseThrow();
                client.setSlowServers(List.of(slowServer));
                waitUntil(
                        () -> assertThat(client.findServer()).isPresent().get().isNotEqualTo(slowServer));
            }
        }
    }

    /** Gives the single coordinator another address. */
    private static DelayingProxy createProxy(TestCluster cluster) throws IOException {
        return new DelayingProxy(
                0, cluster.getCoordinators().getFirst().getPort() + StorageSettings.CLIENT_PORT_OFFSET);
    }
}
