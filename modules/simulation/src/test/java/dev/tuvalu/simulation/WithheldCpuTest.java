package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.ShardAssignment;
import dev.tuvalu.testkit.CpuThrottle;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Hosts withhold CPU from some writers, whose probes still return within about a tick. */
class WithheldCpuTest {
    private static final ClusterSpec SPEC = new ClusterSpec(3, 6, 3, 3, ClusterSpec.DEFAULT.overrides())
            .withOverrides("cluster.shards=6", "cluster.partitions=3");
    private static final CpuThrottle SHORT_STALLS = new CpuThrottle(ofMillis(8), ofMillis(43));
    private static final Duration HEALTHY_VISIBILITY = ofMillis(80);

    private final Scenario scenario = Scenario.startIdle(Long.getLong("seed", 1), SPEC);
    private final Set<String> everSlowNames = new TreeSet<>();

    @Test
    void ownerAndItsStandbyLoseTheirWorkAndRegainItAfterTheirRecovery() {
        startTraffic();
        ShardAssignment shard = scenario.cluster.getView().getShard(0);
        List<String> names = List.of(shard.getOwner(), shard.getStandbys(0));

        throttleCpus(names, SHORT_STALLS);
        scenario.simulator.runFor(ofSeconds(7));

        assertThat(names).noneMatch(scenario.cluster.getView()::isWriterOrWorker);
        assertThat(measureVisibility(ofSeconds(3))).isLessThan(HEALTHY_VISIBILITY);
        throttleCpus(names, CpuThrottle.NONE);
        scenario.simulator.runFor(ofSeconds(20));
        assertThat(names).allMatch(scenario.cluster.getView()::isWriterOrWorker);
        assertThat(everSlowNames).hasSameElementsAs(names);
        scenario.verifyConvergence();
    }

    @Test
    void trainerAndIngestNodeLoseTheirWorkWhileAZoneIsMissing() {
        String lostZone = scenario.cluster.getNode("trainer-2").getZone();
        scenario.cluster.listNodes().stream()
                .filter(node -> node.getZone().equals(lostZone))
                .forEach(node -> node.getProcess().crash());
        startTraffic();
        List<String> names = List.of("ingest-0", "trainer-1");

        throttleCpus(names, SHORT_STALLS);
        scenario.simulator.runFor(ofSeconds(5));

        assertThat(names).noneMatch(scenario.cluster.getView()::isWriterOrWorker);
        assertThat(measureVisibility(ofSeconds(3))).isLessThan(HEALTHY_VISIBILITY);
        assertThat(everSlowNames).hasSameElementsAs(names);
    }

    @Test
    void nothingMovesWhenAllHostsWithholdEqually() {
        startTraffic();
        Placement before = scenario.cluster.getView().getPlacement();
        List<String> names = scenario.cluster.listNodes().stream()
                .map(SimulatedNode::getName)
                .toList();

        throttleCpus(names, SHORT_STALLS);
        scenario.simulator.runFor(ofSeconds(8));
        throttleCpus(names, CpuThrottle.NONE);
        scenario.simulator.runFor(ofSeconds(4));

        assertThat(everSlowNames).isEmpty();
        assertThat(scenario.cluster.getView().getPlacement().getShardsList()).isEqualTo(before.getShardsList());
    }

    /** Starts once the nodes are past their warm-up, and a missing trainer's copies have been replaced. */
    private void startTraffic() {
        scenario.simulator.runFor(ofSeconds(22));
        scenario.network.setDelayRange(ofMillis(1), Duration.ofNanos(1_500_000));
        scenario.traffic.enableBatchRouting();
        scenario.traffic.repeatAction(ofMillis(20), () -> {
            var _ = scenario.traffic.sendBatch(scenario.requests.drawBatch(1).build());
            scenario.cluster.getView().getPlacement().getMembersList().stream()
                    .filter(Member::getSlow)
                    .forEach(member -> everSlowNames.add(member.getName()));
        });
        scenario.simulator.runFor(ofSeconds(2));
    }

    private void throttleCpus(List<String> names, CpuThrottle throttle) {
        names.forEach(name -> scenario.cluster.getNode(name).getProcess().throttleCpu(throttle));
    }

    private Duration measureVisibility(Duration duration) {
        return scenario.measureMaxVisibility(
                scenario.cluster.listNodes(Role.REPLICA).stream()
                        .filter(replica -> replica.getProcess().isAlive())
                        .toList(),
                duration);
    }
}
