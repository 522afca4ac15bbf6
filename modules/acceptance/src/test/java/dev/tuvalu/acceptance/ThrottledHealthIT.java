package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tuvalu.cli.local.LocalNode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The verdict while a node is starved of CPU. Such a node can count as slow for minutes afterwards, so no other test shares the cluster. */
class ThrottledHealthIT extends HealthFixture {
    @BeforeAll
    void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        // At the default timeout, two consecutive pauses let the followers replace the leader before it resigns.
        openCluster(directory, "--set=storage.election_timeout=20s");
    }

    @Test
    void throttledReplicaIsShownAsSlowAndStaysReady() throws IOException {
        try (Closeable _ = cluster.throttleNode("replica-1")) {
            awaitVerdict("slow-replica", "degraded", "slower than their peers", "replica-1");
            browser.awaitTexts(".replica .slow", texts -> texts.containsExactly("replica-1"));
            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThat(runRemoteStatus())
                            .containsPattern("replica-1 +slow")
                            .containsPattern("(\\d+) of \\1 nodes are ready"));
        }
    }

    @Test
    void slowZooKeeperLeaderResignsAndTheOthersCommitWithoutIt() throws IOException {
        LocalNode leader = waitForZooKeeperLeader();
        int logOffset = readLog(leader).length();
        try (Closeable _ = cluster.throttleNode(leader.name())) {
            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThat(readLog(leader).substring(logOffset))
                            .containsSubsequence("Resigning", "quorum as following"));
            cluster.pauseNode("replica-1");
            try {
                awaitVerdict("slow-coordinator", "degraded", leader.name(), "removed: replica-1");
            } finally {
                cluster.resumeNode("replica-1");
            }
        }
    }

    /** A deposed leader's log ends with its leadership until it has joined the next quorum. */
    private LocalNode waitForZooKeeperLeader() {
        return await().atMost(Duration.ofMinutes(1))
                .until(this::listLoggedLeaders, leaders -> leaders.size() == 1)
                .getFirst();
    }

    private List<LocalNode> listLoggedLeaders() throws IOException {
        List<LocalNode> leaders = new ArrayList<>();
        for (LocalNode node : cluster.getLocalCluster().listNodes()) {
            String log = readLog(node);
            if (log.lastIndexOf("quorum as leading") > log.lastIndexOf("quorum as following")) {
                leaders.add(node);
            }
        }
        return leaders;
    }

    private String readLog(LocalNode node) throws IOException {
        return Files.readString(cluster.getLocalCluster().getDirectory().resolve("logs/" + node.name() + ".log"));
    }
}
