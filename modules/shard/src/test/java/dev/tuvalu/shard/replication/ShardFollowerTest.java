package dev.tuvalu.shard.replication;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.runtime.ClosedStream;
import dev.tuvalu.core.runtime.MessageStream;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.ShardFormat;
import dev.tuvalu.shard.ShardMethods;
import dev.tuvalu.shard.ShardStore;
import dev.tuvalu.shard.TestNodes;
import dev.tuvalu.shard.proto.LagReport;
import dev.tuvalu.shard.proto.SegmentChunk;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.shard.proto.StepMessage;
import dev.tuvalu.table.memory.TableMemory;
import dev.tuvalu.testkit.CpuThrottle;
import dev.tuvalu.testkit.SimulatedProcess;
import dev.tuvalu.testkit.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardFollowerTest {
    private static final Step FIRST_STEP = Step.newBuilder()
            .setFormatVersion(ShardFormat.VERSION)
            .setVersion(1)
            .addWatermarks(0)
            .build();

    private final Simulator simulator = new Simulator(1);
    private final SimulatedProcess ownerProcess = TestNodes.startProcess(simulator, "owner");
    private final NodeContext owner = ownerProcess.getContext();
    private final SimulatedProcess replicaProcess = TestNodes.startProcess(simulator, "replica");
    private final NodeContext replica = replicaProcess.getContext();

    @Test
    void ignoresSegmentsThatArriveAfterItsCompleteCopyWasRemoved() {
        ShardCopy ownerCopy = new ShardStore(owner, new TableMemory(), false).addCopy(0);
        ownerCopy.beginEmpty();
        ownerCopy.addStep(FIRST_STEP);
        SegmentChunk chunk = ownerCopy.exportChunk(0, 2, false);
        var lateResponse = new CompletableFuture<SegmentChunk>();
        owner.transport().register(ShardMethods.FETCH_SEGMENTS, _ -> lateResponse);
        ShardCopy copy = new ShardStore(replica, new TableMemory(), false).addCopy(0);
        ShardFollower follower = startFollower(copy);
        assertThat(copy.beginTransfer().importChunk(chunk)).isTrue();
        assertThat(copy.isComplete()).isTrue();

        follower.stop();
        copy.discardState();
        lateResponse.complete(chunk);
        simulator.runFor(ofMillis(500));

        assertThat(copy.isUnset()).isTrue();
    }

    @Test
    void stepAgeIsItsAgeAtTheSourcePlusHalfOfTheRoundTrip() {
        ShardCopy copy = new ShardStore(replica, new TableMemory(), false).addCopy(0);
        copy.beginEmpty();
        CompletableFuture<MessageStream<StepMessage>> stream = acceptFollower();
        long requestNanos = replica.getNanos();
        followOwner(copy);

        long responseNanos = replica.getNanos();
        stream.join()
                .send(StepMessage.newBuilder()
                        .setEchoNanos(requestNanos)
                        .addSteps(FIRST_STEP)
                        .addStepAgeMicros(30_000)
                        .build());
        simulator.runFor(ofMillis(10));
        long firstCommitNanos = copy.getWindow().readEntries(0, 1).getFirst().commitNanos();
        assertThat((responseNanos - firstCommitNanos) / 1e6)
                .as("the first round trip includes the stream's opening, and is not added")
                .isCloseTo(30, within(2.0));

        responseNanos = replica.getNanos();
        stream.join()
                .send(StepMessage.newBuilder()
                        .addSteps(FIRST_STEP.toBuilder().setVersion(2))
                        .addStepAgeMicros(7_000)
                        .setEchoNanos(requestNanos + 70_000_000)
                        .build());
        simulator.runFor(ofMillis(50));

        long commitNanos = copy.getWindow().readEntries(1, 1).getFirst().commitNanos();
        assertThat((responseNanos - commitNanos) / 1e6).isCloseTo(7 + (110 - 70) / 2.0, within(2.0));
    }

    @Test
    void stepAgeExcludesASlowSubscriptionAfterAFewSmallSteps() {
        ShardCopy source = new ShardStore(owner, new TableMemory(), false).addCopy(0);
        source.beginEmpty();
        StepServer.registerAcceptor(owner.transport(), _ -> source);
        ShardCopy copy = new ShardStore(replica, new TableMemory(), false).addCopy(0);
        copy.beginEmpty();
        ownerProcess.pause();
        followOwner(copy);
        ownerProcess.resume();

        long commitNanos = 0;
        for (int version = 1; version <= 3; version++) {
            commitNanos = replica.getNanos();
            source.addStep(FIRST_STEP.toBuilder().setVersion(version).build());
            simulator.runFor(ofMillis(50));
        }

        long estimatedNanos = copy.getWindow().readEntries(2, 1).getFirst().commitNanos();
        assertThat((commitNanos - estimatedNanos) / 1e6).isCloseTo(0, within(2.0));
    }

    @ParameterizedTest
    // A simulated task starts up to 10,000 ns late.
    @CsvSource({"0, 0", "10000, 1", "800000000, 1"})
    void reportsAConfirmedStepOnceIfItTakesOver200Milliseconds(long excessNanos, int expectedReportCount) {
        var reports = new ArrayList<LagReport>();
        owner.transport().register(ShardMethods.REPORT_LAG, report -> {
            reports.add(report);
            return new CompletableFuture<>();
        });
        ShardCopy copy = new ShardStore(replica, new TableMemory(), false).addCopy(0);
        copy.beginEmpty();
        copy.addStep(FIRST_STEP);
        var _ = acceptFollower();
        ShardFollower follower = followOwner(copy);

        follower.expectVersion(2);
        simulator.runFor(ofMillis(200).plusNanos(excessNanos));
        copy.addStep(FIRST_STEP.toBuilder().setVersion(2).build());
        simulator.runFor(ofMillis(100));

        assertThat(reports).hasSize(expectedReportCount).allMatch(report -> report.getVersion() == 1);
    }

    @Test
    void leavesALateSourceOnlyOnceItsOwnLoopIsResponsive() {
        TestNodes.startNode(simulator, "relay")
                .transport()
                .registerStream(ShardMethods.FOLLOW_STEPS, (_, _) -> new ClosedStream<>());
        CompletableFuture<MessageStream<StepMessage>> ownerStream = acceptFollower();
        ShardCopy copy = new ShardStore(replica, new TableMemory(), false).addCopy(0);
        copy.beginEmpty();
        copy.addStep(FIRST_STEP);
        ShardFollower follower =
                followRoute(copy, new FollowRoute("owner", List.of("relay", "owner"), false, List.of(), false));

        replicaProcess.throttleCpu(new CpuThrottle(ofMillis(5), ofMillis(50)));
        follower.expectVersion(2);
        simulator.runFor(ofMillis(700));
        assertThat(ownerStream).isNotDone();

        replicaProcess.throttleCpu(CpuThrottle.NONE);
        simulator.runFor(ofMillis(150));
        assertThat(ownerStream).isDone();
    }

    /** Follows an owner that has one step, until the follower has requested its segments. */
    private ShardFollower startFollower(ShardCopy copy) {
        var _ = acceptFollower()
                .thenAccept(stream -> stream.send(StepMessage.newBuilder()
                        .addSteps(FIRST_STEP)
                        .addStepAgeMicros(0)
                        .build()));
        return followOwner(copy);
    }

    private CompletableFuture<MessageStream<StepMessage>> acceptFollower() {
        var accepted = new CompletableFuture<MessageStream<StepMessage>>();
        owner.transport().registerStream(ShardMethods.FOLLOW_STEPS, (_, stream) -> {
            accepted.complete(stream);
            return new ClosedStream<>();
        });
        return accepted;
    }

    private ShardFollower followOwner(ShardCopy copy) {
        return followRoute(copy, FollowRoute.createDirectRoute("owner"));
    }

    /** Starts a follower and runs it for 100 ms. */
    private ShardFollower followRoute(ShardCopy copy, FollowRoute route) {
        var cluster = new Cluster(replica.transport());
        var placement = Placement.newBuilder();
        route.sources()
                .forEach(name ->
                        placement.addMembers(Member.newBuilder().setName(name).setAddress(name)));
        cluster.updateView(new ClusterView(placement.build()));
        var follower = new ShardFollower(replica, cluster, copy);
        follower.updateRoute(route);
        simulator.runFor(ofMillis(100));
        return follower;
    }
}
