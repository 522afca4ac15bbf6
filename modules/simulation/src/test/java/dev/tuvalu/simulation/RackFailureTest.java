package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.proto.Role;
import dev.tuvalu.shard.ShardMethods;
import dev.tuvalu.testkit.CpuThrottle;
import dev.tuvalu.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ten of 60 replicas fail at once in a busy cluster. Its sparse and dense shards have the same relay tree. */
class RackFailureTest {
    private static final Duration MAX_EXTRA_DELAY = ofMillis(200);
    private static final Duration MAX_EXTRA_DELAY_ON_RETURN = ofMillis(25);

    /** The first level, the backup relays, and two followers from outside the tree. */
    private static final int MAX_OWNER_FOLLOWERS = 8 + 4 + 2;

    enum Fault {
        KILL,
        PAUSE,
        ISOLATION,
        SLOW_CPU,
        SEND_DELAY,
        LOW_BANDWIDTH
    }

    enum Rack {
        CONSECUTIVE_NAMES,
        FIRST_LEVEL
    }

    private final Scenario scenario =
            Scenario.startBusy(ClusterSpec.DEFAULT.withReplicas(60).withOverrides("cluster.shards=1"));
    private final List<SimulatedNode> replicas = scenario.cluster.listNodes(Role.REPLICA);
    private final long normalBytesPerSecond = measureReceiveRate();

    @ParameterizedTest
    @CsvSource({
        "FIRST_LEVEL, KILL, true",
        "FIRST_LEVEL, PAUSE, false",
        "FIRST_LEVEL, ISOLATION, false",
        "FIRST_LEVEL, SLOW_CPU, false",
        "FIRST_LEVEL, SEND_DELAY, false",
        "FIRST_LEVEL, LOW_BANDWIDTH, false",
        "CONSECUTIVE_NAMES, PAUSE, true"
    })
    void otherReplicasStayFreshDuringTheFaultAndAfterIt(Rack rack, Fault fault, boolean hasController) {
        List<SimulatedNode> failed = rack == Rack.FIRST_LEVEL ? selectFirstLevel() : replicas.subList(10, 20);
        List<SimulatedNode> others =
                replicas.stream().filter(replica -> !failed.contains(replica)).toList();
        Duration normal = scenario.measureMaxVisibility(others, ofSeconds(1));
        if (!hasController) {
            scenario.crashNodes(Role.COORDINATOR);
        }

        Set<String> ownerFollowers = collectOwnerFollowers();
        failed.forEach(replica -> injectFault(replica.getProcess(), fault));
        Duration atOnset = scenario.measureMaxVisibility(others, ofMillis(200));
        assertThat(ownerFollowers).hasSizeLessThanOrEqualTo(MAX_OWNER_FOLLOWERS + (hasController ? 8 : 0));
        Duration duringFault = scenario.measureMaxVisibility(others, ofSeconds(4));
        failed.forEach(replica -> removeFault(replica.getProcess()));
        scenario.network.heal();
        // The returning replicas need seconds to catch up.
        failed.forEach(replica -> limitBandwidth(replica.getProcess(), 3));
        Duration onReturn = scenario.measureMaxVisibility(others, ofSeconds(5));

        assertThat(List.of(atOnset, duringFault))
                .allSatisfy(visibility -> assertThat(visibility).isLessThan(normal.plus(MAX_EXTRA_DELAY)));
        assertThat(onReturn).isLessThan(normal.plus(MAX_EXTRA_DELAY_ON_RETURN));
    }

    @Test
    void pausedRelayDelaysItsFollowersOnlyUntilTheirDeadline() {
        SimulatedNode relay = selectFirstLevel().getFirst();
        List<SimulatedNode> others = scenario.listReplicasExcept(relay);
        scenario.crashNodes(Role.COORDINATOR);

        relay.getProcess().pause();

        assertThat(scenario.measureMaxVisibility(others, ofMillis(200))).isLessThan(ofMillis(60));
    }

    @Test
    void stalledOwnerChangesNoStream() {
        scenario.crashNodes(Role.COORDINATOR);
        SimulatedProcess owner = scenario.cluster
                .getNode(scenario.cluster.getView().getShard(0).getOwner())
                .getProcess();
        double changeCount = countSourceChanges();

        owner.pause();
        scenario.simulator.runFor(ofMillis(600));
        owner.resume();
        scenario.simulator.runFor(ofSeconds(1));

        assertThat(countSourceChanges()).isEqualTo(changeCount);
    }

    private double countSourceChanges() {
        return replicas.stream()
                .mapToDouble(replica -> replica.getProcess()
                        .getContext()
                        .metrics()
                        .counter("tuvalu.follower.source.changes")
                        .count())
                .sum();
    }

    /** Returns the first level and two further replicas. */
    private List<SimulatedNode> selectFirstLevel() {
        Set<String> firstLevel = collectOwnerFollowers();
        scenario.simulator.runFor(ofMillis(50));
        assertThat(firstLevel).hasSize(8);
        return replicas.stream()
                .sorted(Comparator.comparing(replica -> !firstLevel.contains(replica.getName())))
                .limit(10)
                .toList();
    }

    /** Returns a set that receives each replica to which a trainer sends a message of a stream of steps. */
    private Set<String> collectOwnerFollowers() {
        var followers = new HashSet<String>();
        scenario.network.setMessageListener((source, target, methodName, _) -> {
            if (source.startsWith("trainer")
                    && target.startsWith("replica")
                    && methodName.contains(ShardMethods.FOLLOW_STEPS.name())) {
                followers.add(target);
            }
        });
        return followers;
    }

    private long measureReceiveRate() {
        SimulatedProcess process = replicas.getLast().getProcess();
        long startBytes = scenario.network.getTraffic(process).receivedBytes();
        scenario.simulator.runFor(ofMillis(250));
        return 4 * (scenario.network.getTraffic(process).receivedBytes() - startBytes);
    }

    private void limitBandwidth(SimulatedProcess process, double ratioToNormal) {
        scenario.network.setReceiveBandwidth(process, (long) (ratioToNormal * normalBytesPerSecond));
    }

    private void injectFault(SimulatedProcess process, Fault fault) {
        switch (fault) {
            case KILL -> process.crash();
            case PAUSE -> process.pause();
            case ISOLATION -> scenario.network.setIsolated(process, true);
            case SLOW_CPU -> process.throttleCpu(new CpuThrottle(ofMillis(100), ofMillis(500)));
            case SEND_DELAY -> scenario.network.setSendDelay(process, ofMillis(400));
            case LOW_BANDWIDTH -> limitBandwidth(process, 0.5);
        }
    }

    private static void removeFault(SimulatedProcess process) {
        if (!process.isAlive()) {
            process.restart();
        }
        process.resume();
        process.throttleCpu(CpuThrottle.NONE);
    }
}
