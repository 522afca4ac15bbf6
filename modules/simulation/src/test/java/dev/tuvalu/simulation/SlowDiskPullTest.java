package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.Token;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.table.memory.CacheLimits;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SlowDiskPullTest {
    private static final int EVENT_COUNT = 8000;

    @Test
    void batchIsTrainedAlthoughItsDormantRowsTakeSecondsToRead() {
        var scenario = Scenario.startIdle(new ClusterSpec(2, 2, 1, ClusterSpec.DEFAULT.overrides())
                .withOverrides("cluster.shards=1", "table.max_memory=400000", "table.max_disk=64MiB"));
        for (int firstId = 0; firstId < EVENT_COUNT + 2000; firstId += 1000) {
            scenario.trainRange(firstId, firstId + 1000);
        }
        scenario.simulator.runFor(ofSeconds(5));
        // The caches have the least size of a real node's, and are empty.
        scenario.cluster
                .listNodes(Role.TRAINER)
                .forEach(node -> node.getDisk().setCacheBytes(CacheLimits.DEFAULT_MIN_BYTES));
        scenario.restartNodes(Role.TRAINER);
        scenario.simulator.runFor(ofSeconds(10));
        // A pull then reads about 1,300 rows per second.
        scenario.cluster.listNodes(Role.TRAINER).forEach(node -> node.getDisk().setMaxDelay(ofMillis(200)));

        Token token = scenario.sendBatch(LongStream.range(0, EVENT_COUNT).toArray());

        scenario.cluster.runUntil(
                "the batch is trained", () -> scenario.cluster.getHistory().isTrained(token), Scenario.TIMEOUT);
        assertThat(scenario.readClip(scenario.cluster.getNode("trainer-0"), 0, token)
                        .getEventCounts(0))
                .isEqualTo(2);
    }
}
