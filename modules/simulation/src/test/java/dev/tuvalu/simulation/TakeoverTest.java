package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.v1.ClusterHealth;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.shard.proto.FollowRequest;
import dev.tuvalu.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The time from a placement that moves a node's work until that work is done again. */
class TakeoverTest {
    private static final Duration MAX_TAKEOVER_DURATION = ofMillis(150);
    private static final ClusterSpec SPEC = new ClusterSpec(3, 3, 3, ClusterSpec.DEFAULT.overrides())
            .withOverrides("cluster.partitions=3", "serving.relay_fanout=2");

    enum Fault {
        KILL,
        PAUSE,
        ISOLATION
    }

    @ParameterizedTest
    @CsvSource({
        "trainer-0, KILL", "trainer-0, PAUSE", "trainer-0, ISOLATION",
        "ingest-0, KILL", "ingest-0, PAUSE", "ingest-0, ISOLATION"
    })
    void waitingBatchesAreVisibleSoonAfterThePlacementAndTheReturnCostsNoMore(String nodeName, Fault fault) {
        var scenario = Scenario.startBusy(SPEC);
        // A real operation of these stores takes up to three round trips and an fsync.
        scenario.simulator.getMetadataStore().getConditions().setDelayRange(ofMillis(3), ofMillis(5));
        scenario.simulator.getLedgerStore().getConditions().setDelayRange(ofMillis(3), ofMillis(5));
        // One successor receives each placement later than the nodes that call it.
        SimulatedNode node = scenario.cluster.getNode(nodeName);
        scenario.delayMessages(
                scenario.cluster.listNodes(Role.COORDINATOR),
                scenario.cluster.listNodes(node.getRole()).get(1),
                ofMillis(10));
        List<SimulatedNode> replicas = scenario.cluster.listNodes(Role.REPLICA);
        SimulatedProcess process = node.getProcess();

        switch (fault) {
            case KILL -> process.crash();
            case PAUSE -> process.pause();
            case ISOLATION -> scenario.network.setIsolated(process, true);
        }
        var visibilities = new ArrayList<CompletableFuture<Duration>>();
        scenario.cluster.runUntil(
                "the work has moved",
                () -> {
                    visibilities.addAll(scenario.measureVisibilities(replicas));
                    return !scenario.cluster.getView().isWriterOrWorker(nodeName);
                },
                Scenario.TIMEOUT);
        long placementNanos = scenario.simulator.getNanos();
        scenario.simulator.runUntil(() -> visibilities.stream().allMatch(CompletableFuture::isDone), Scenario.TIMEOUT);
        Duration takeover = Duration.ofNanos(scenario.simulator.getNanos() - placementNanos);

        if (fault == Fault.KILL) {
            process.restart();
        }
        process.resume();
        scenario.network.heal();
        var returnVisibilities = new ArrayList<Duration>();
        while (!scenario.cluster.getView().isWriterOrWorker(nodeName) && returnVisibilities.size() < 60) {
            returnVisibilities.add(scenario.measureMaxVisibility(replicas, ofSeconds(1)));
        }
        returnVisibilities.add(scenario.measureMaxVisibility(replicas, ofSeconds(2)));

        assertThat(takeover).isLessThan(MAX_TAKEOVER_DURATION);
        assertThat(scenario.cluster.getView().isWriterOrWorker(nodeName)).isTrue();
        assertThat(returnVisibilities)
                .allSatisfy(visibility -> assertThat(visibility).isLessThan(MAX_TAKEOVER_DURATION));
    }

    /** A machine's links do not fail at one instant, so workers may know of a step that the standby has not received. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void trainerWhoseLinksFailInRandomOrderDelaysNoBatchByOverHalfASecond(long seed) {
        var scenario = Scenario.startBusy(seed, SPEC);
        RandomGenerator random = scenario.simulator.getRandom();
        List<SimulatedNode> trainers = scenario.cluster.listNodes(Role.TRAINER);
        SimulatedProcess process = trainers.get(random.nextInt(trainers.size())).getProcess();
        for (SimulatedNode peer : scenario.cluster.listNodes()) {
            scenario.simulator.schedule(
                    ofMillis(random.nextInt(100, 130)),
                    () -> scenario.network.setPartitioned(process, peer.getProcess(), true));
        }
        scenario.simulator.schedule(ofMillis(130), () -> scenario.network.setIsolated(process, true));

        assertThat(scenario.measureMaxVisibility(scenario.cluster.listNodes(Role.REPLICA), ofSeconds(1)))
                .isLessThan(ofMillis(500));
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 12));
    }

    @Test
    void trainerGetsNoWorkBackWhileItsStandbysAreBehind() {
        var scenario = Scenario.startWithTraffic(SPEC);
        SimulatedProcess trainer = scenario.cluster.getNode("trainer-0").getProcess();
        BooleanSupplier hasWork = () -> scenario.cluster.getView().isWriterOrWorker(trainer.getName());
        trainer.pause();
        scenario.cluster.runUntil("the work has moved", () -> !hasWork.getAsBoolean(), Scenario.TIMEOUT);
        scenario.simulator.runFor(ofSeconds(1));

        scenario.network.dropRequests(trainer, FollowRequest.class::isInstance);
        trainer.resume();
        scenario.simulator.runFor(ofSeconds(25));
        assertThat(hasWork.getAsBoolean()).isFalse();

        scenario.network.heal();
        scenario.cluster.runUntil("the work has returned", hasWork, Scenario.TIMEOUT);
    }

    @ParameterizedTest
    @CsvSource({"ingest-0", "trainer-0"})
    void restartedNodeGetsNoWorkUntilItIsWarm(String name) {
        var scenario = Scenario.startIdle(SPEC);
        SimulatedNode node = scenario.cluster.getNode(name);
        BooleanSupplier hasWork = () -> scenario.cluster.getView().isWriterOrWorker(node.getName());
        node.getProcess().crash();
        scenario.cluster.runUntil("the work has moved", () -> !hasWork.getAsBoolean(), Scenario.TIMEOUT);

        node.setWarm(false);
        node.getProcess().restart();
        scenario.simulator.runFor(ofSeconds(25));
        assertThat(hasWork.getAsBoolean()).isFalse();

        node.setWarm(true);
        scenario.cluster.runUntil("the work has returned", hasWork, ofSeconds(5));
    }

    @Test
    void drainOfTheLastTrainerHasNoEffectAfterItsCallerHasGivenUp() {
        var scenario = Scenario.startIdle(new ClusterSpec(2, 1, 3, ClusterSpec.DEFAULT.overrides()));
        assertThat(scenario.cluster.getNode("trainer-0").getAdmin().drainNode().getDrained())
                .isFalse();
        scenario.simulator.runFor(ofSeconds(2));

        scenario.cluster.addNode(Role.TRAINER);
        scenario.simulator.runFor(ofSeconds(20));

        assertThat(scenario.cluster.getView().isWriterOrWorker("trainer-0")).isTrue();
    }

    @Test
    void verdictNamesTheTrainersWhoseDrainsBlockEachOther() {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT);

        scenario.cluster
                .listNodes(Role.TRAINER)
                .forEach(trainer -> trainer.getAdmin().drainNode());
        scenario.simulator.runFor(ofSeconds(10));

        assertThat(scenario.cluster.getNode("replica-0").getAdmin().getVerdict().getReasonsList())
                .extracting(ClusterHealth.Reason::getCause)
                .containsExactly("drain_blocked");
    }
}
