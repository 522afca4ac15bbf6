package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.cli.local.LocalNode;
import dev.tuvalu.cli.local.NodeRole;
import dev.tuvalu.client.NodeClient;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Every address here is on the loopback interface. */
@Timeout(600)
class AdvertisedAddressIT {
    private static final String OTHER_HOST = "127.0.0.2";

    @Test
    void nodesListenOnAllAddressesAndOneAdvertisesAnotherUrl(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        try (var cluster = TestCluster.startCluster(
                directory,
                "--set=node.listen_on_all_addresses=true",
                "--set=cluster.shards=1",
                "--set=node.max_warm_up=0s",
                "--trainers=1",
                "--replicas=1")) {
            for (LocalNode node : cluster.getLocalCluster().listNodes()) {
                for (int offset = 0; offset < (node.hasRole(NodeRole.STORAGE) ? 1 : 2); offset++) {
                    new Socket(OTHER_HOST, node.port() + offset).close();
                }
            }
            LocalNode replica = cluster.getNode("replica-0");
            String publicUrl = replica.url().replace("127.0.0.1", OTHER_HOST);
            cluster.killNode("replica-0");
            Files.writeString(
                    directory.resolve("tuvalu.conf"),
                    "node.public_url = \"%s\"".formatted(publicUrl),
                    StandardOpenOption.APPEND);

            cluster.runCommand("start", "replica-0").assertSuccess();

            try (NodeClient ingest = cluster.connectNode("ingest-0")) {
                await().atMost(Duration.ofMinutes(2))
                        .untilAsserted(
                                () -> assertThat(ingest.getTopology().join().getNodesList())
                                        .filteredOn(Topology.Node::getReady)
                                        .extracting(Topology.Node::getUrl)
                                        .contains(publicUrl));
            }
        }
    }
}
