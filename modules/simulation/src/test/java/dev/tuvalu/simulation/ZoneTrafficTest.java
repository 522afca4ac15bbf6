package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The bytes that cross zones, and the relay trees that limit them, with 60 replicas in three zones. */
class ZoneTrafficTest {
    private static final ClusterSpec SPEC = new ClusterSpec(3, 6, 60, ClusterSpec.DEFAULT.overrides());
    private static final Duration MAX_EXTRA_DELAY = ofMillis(200);

    /** In either placement, two of an entry's three copies are outside the writer's zone on average. */
    private static final int REMOTE_COPY_COUNT = 2;

    @Test
    void zonesHalveTheBytesThatCrossThem() {
        ClusterSpec spec = SPEC.withOverrides("cluster.shards=6", "cluster.partitions=3", "model.dimension=16");
        Multiset<String> blindBytes = measureCrossZoneBytes(Scenario.startIdle(spec));
        var scenario = Scenario.startIdle(spec.withZones(3));
        long initialCount = sumMetric(scenario);

        Multiset<String> awareBytes = measureCrossZoneBytes(scenario);

        assertThat(awareBytes.size()).isLessThan(blindBytes.size() / 2);
        assertThat(awareBytes.count("FollowSteps")).isLessThan(blindBytes.count("FollowSteps") / 8);
        assertThat(sumMetric(scenario) - initialCount)
                .isCloseTo(
                        awareBytes.size() - awareBytes.count("storage") - awareBytes.count("Heartbeat"),
                        withinPercentage(5));
    }

    @ParameterizedTest
    @CsvSource({"KILL, 1", "PAUSE, 1", "PAUSE, 3", "KILL, 3"})
    void treeRepairsItselfWithoutTheControllerWhenGatewaysFail(ZoneOutage.Kind kind, int gatewayCount) {
        var scenario = Scenario.startBusy(SPEC.withZones(3).withOverrides("cluster.shards=1"));
        Set<String> gateways = new TreeSet<>();
        scenario.network.setMessageListener((source, target, methodName, _) -> {
            if (source.startsWith("trainer") && target.startsWith("replica") && methodName.startsWith("FollowSteps")) {
                gateways.add(target);
            }
        });
        Duration normal = scenario.measureMaxVisibility(scenario.cluster.listNodes(Role.REPLICA), ofMillis(300));
        assertThat(gateways.stream().map(scenario.cluster.getView()::getZone))
                .containsExactlyInAnyOrder("zone-0", "zone-1", "zone-2");
        List<SimulatedNode> failed = gateways.stream()
                .limit(gatewayCount)
                .map(scenario.cluster::getNode)
                .toList();
        List<SimulatedNode> others = new ArrayList<>(scenario.cluster.listNodes(Role.REPLICA));
        others.removeAll(failed);

        scenario.crashNodes(Role.COORDINATOR);
        failed.stream()
                .map(SimulatedNode::getProcess)
                .forEach(kind == ZoneOutage.Kind.KILL ? SimulatedProcess::crash : SimulatedProcess::pause);

        assertThat(scenario.measureMaxVisibility(others, ofSeconds(2))).isLessThan(normal.plus(MAX_EXTRA_DELAY));
    }

    @Test
    void otherZonesStayFreshWithoutTheControllerWhenAZoneLosesItsReplicas() {
        var scenario = Scenario.startBusy(SPEC.withZones(3).withOverrides("cluster.shards=1"));
        Map<Boolean, List<SimulatedNode>> replicas = scenario.cluster.listNodes(Role.REPLICA).stream()
                .collect(Collectors.partitioningBy(replica -> replica.getZone().equals("zone-0")));
        List<SimulatedNode> others = requireNonNull(replicas.get(false));
        Duration normal = scenario.measureMaxVisibility(others, ofMillis(500));

        scenario.crashNodes(Role.COORDINATOR);
        requireNonNull(replicas.get(true))
                .forEach(replica -> replica.getProcess().pause());

        assertThat(scenario.measureMaxVisibility(others, ofSeconds(1))).isLessThan(normal.plusMillis(25));
    }

    /** Returns the bytes by method. A node's zone is its index modulo 3, whether or not it knows that. */
    private static Multiset<String> measureCrossZoneBytes(Scenario scenario) {
        Multiset<String> bytes = TreeMultiset.create();
        scenario.network.setMessageListener((source, target, methodName, sizeBytes) -> {
            if (parseIndex(source) % 3 != parseIndex(target) % 3) {
                bytes.add(methodName.replaceFirst("@.*", ""), sizeBytes);
            }
        });
        scenario.traffic.enableBatchRouting();
        long initialBytes = scenario.simulator.getLedgerStore().getStoredBytes();
        var random = new SplittableRandom(1);
        for (int tick = 0; tick < 40; tick++) {
            for (int index = 0; index < 3; index++) {
                long[] ids = random.doubles(100)
                        .mapToLong(value -> (long) Math.pow(2000, value))
                        .toArray();
                var _ = scenario.traffic.sendBatch(
                        scenario.requests.createBatch(ids).build());
            }
            scenario.simulator.runFor(ofMillis(20));
        }
        long storedBytes = scenario.simulator.getLedgerStore().getStoredBytes() - initialBytes;
        bytes.add("storage", Math.toIntExact(REMOTE_COPY_COUNT * storedBytes));
        return bytes;
    }

    private static int parseIndex(String name) {
        return Integer.parseInt(name.substring(name.indexOf('-') + 1));
    }

    private static long sumMetric(Scenario scenario) {
        return scenario.cluster.listNodes().stream()
                .mapToLong(node -> node.getCount("tuvalu.cross.zone"))
                .sum();
    }
}
