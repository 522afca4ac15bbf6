package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import dev.tuvalu.client.EventBatchBuilder;
import dev.tuvalu.client.TuvaluClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** A real cluster whose verdict a test reads on the status page and in the commands. Each state is saved as target/health-STATE.png. */
@Timeout(900)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class HealthFixture {
    @AutoClose
    TestCluster cluster;

    @AutoClose
    Browser browser;

    void openCluster(Path directory, String... options) throws IOException {
        browser = new Browser();
        cluster = TestCluster.startCluster(
                directory.resolve("cluster"),
                Stream.concat(
                                Stream.of(
                                        "--set=cluster.shards=4",
                                        "--replicas=3",
                                        "--set=serving.scorers=replica-2",
                                        "--set=cluster.partitions=2",
                                        "--set=table.segments=4",
                                        "--set=table.max_memory=8MiB",
                                        "--set=table.max_disk=0",
                                        "--set=node.max_warm_up=0s",
                                        "--set=storage.repair_delay=2s"),
                                Stream.of(options))
                        .toArray());
        sendEvents(0, 1000);
    }

    /** Waits for the verdict on a newly opened page, and then in {@code tuvalu status}. */
    void awaitVerdict(String stateName, String verdict, String... reasons) throws IOException {
        List<String> expectedTexts = Lists.asList("The cluster is " + verdict, reasons);
        reopenPage();
        browser.awaitTexts("#verdict", texts -> texts.singleElement().asString().contains(expectedTexts));
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(
                        () -> assertThat(cluster.runCommand("status").output()).contains(expectedTexts));
        browser.saveScreenshot("health-" + stateName);
    }

    void awaitRecovery() throws IOException {
        reopenPage();
        browser.awaitHealthyVerdict();
    }

    private void reopenPage() throws IOException {
        browser.openPage("about:blank");
        browser.openPage(cluster.getNode("replica-0").url() + "/#token="
                + cluster.getLocalCluster().getEndpoint().apiToken());
    }

    String runRemoteStatus() throws IOException {
        CommandResult result = CommandResult.runTuvalu(
                "status",
                "--url=" + cluster.getNode("replica-0").url(),
                "--api-token-file=" + cluster.getLocalCluster().getDirectory().resolve("api-token"));
        result.assertSuccess();
        return result.output();
    }

    /** Sends one event per ID, in which every feature has that ID. */
    void sendEvents(int firstId, int eventCount) throws IOException {
        var batch = new EventBatchBuilder(List.of("user", "clip", "author", "category"));
        for (int id = firstId; id < firstId + eventCount; id++) {
            batch.addEvent(id % 2 == 0 ? "like" : "skip", id, id, id, id);
        }
        try (TuvaluClient client = cluster.connectClient()) {
            client.sendEvents(batch.build(UUID.randomUUID().toString())).join();
        }
    }
}
