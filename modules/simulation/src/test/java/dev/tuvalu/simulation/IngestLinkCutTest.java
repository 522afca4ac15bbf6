package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.Token;
import dev.tuvalu.core.proto.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A new leader needs every other leader's confirmation, which must not prolong a failover between ingest nodes. */
class IngestLinkCutTest {
    private static final ClusterSpec SPEC =
            new ClusterSpec(3, 3, 3, ClusterSpec.DEFAULT.overrides()).withOverrides("cluster.partitions=6");

    @ParameterizedTest
    @CsvSource({"0, 1, 1", "1, 2, 1", "2, 0, 1", "0, 1, 2", "2, 0, 2"})
    void everyRemainingLeaderAcknowledgesWithin3Seconds(int sourceIndex, int firstTargetIndex, int targetCount) {
        var scenario = Scenario.startIdle(SPEC);
        List<SimulatedNode> nodes = scenario.cluster.listNodes(Role.INGEST);
        List<List<CompletableFuture<Token>>> tokensByNode =
                List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (int index = 0; index < targetCount; index++) {
            scenario.network.setBlocked(
                    nodes.get(sourceIndex).getProcess(),
                    nodes.get(firstTargetIndex + index).getProcess(),
                    true);
        }

        for (int round = 0; round < 20; round++) {
            for (int index = 0; index < nodes.size(); index++) {
                var batch = scenario.requests.drawBatch(1).build();
                tokensByNode.get(index).add(scenario.cluster.getClient().sendEvents(nodes.get(index), batch));
            }
            scenario.simulator.runFor(ofMillis(50));
        }
        scenario.simulator.runFor(ofSeconds(2));

        List<CompletableFuture<Token>> tokens = IntStream.range(0, nodes.size())
                .filter(index -> !scenario.cluster
                        .getView()
                        .isSlow(nodes.get(index).getProcess().getName()))
                .mapToObj(tokensByNode::get)
                .flatMap(List::stream)
                .toList();
        assertThat(tokens).hasSize(40).allSatisfy(token -> assertThat(token).isCompleted());
    }
}
