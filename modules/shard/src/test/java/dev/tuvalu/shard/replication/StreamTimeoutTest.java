package dev.tuvalu.shard.replication;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.cluster.StreamClient;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.runtime.ClosedStream;
import dev.tuvalu.core.runtime.MessageStream;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.shard.ShardMethods;
import dev.tuvalu.shard.TestNodes;
import dev.tuvalu.shard.proto.FollowRequest;
import dev.tuvalu.shard.proto.StepMessage;
import dev.tuvalu.testkit.Simulator;
import org.junit.jupiter.api.Test;

/** The timeout of a {@link StreamClient} whose source of steps stalls. */
class StreamTimeoutTest {
    private final Simulator simulator = new Simulator(1);
    private final StreamClient<FollowRequest, StepMessage> client;
    private MessageStream<StepMessage> sourceStream = new ClosedStream<>();
    private int failureCount;

    StreamTimeoutTest() {
        TestNodes.startNode(simulator, "source").transport().registerStream(ShardMethods.FOLLOW_STEPS, (_, stream) -> {
            sourceStream = stream;
            return new ClosedStream<>();
        });
        NodeContext replica = TestNodes.startNode(simulator, "replica");
        var cluster = new Cluster(replica.transport());
        cluster.updateView(new ClusterView(Placement.newBuilder()
                .addMembers(Member.newBuilder().setName("source").setAddress("source"))
                .build()));
        client = new StreamClient<>(
                replica.dataLoops().getFirst(), cluster, ShardMethods.FOLLOW_STEPS, _ -> {}, () -> failureCount++);
    }

    @Test
    void timeoutDoublesWithJitterUpTo10Seconds() {
        assertThat(measureTimeoutMillis()).isEqualTo(1250);
        assertThat(measureTimeoutMillis()).isBetween(1251, 2500);
        assertThat(measureTimeoutMillis()).isBetween(2501, 5000);
        for (int stall = 0; stall < 5; stall++) {
            assertThat(measureTimeoutMillis()).isBetween(5001, 10_000);
        }
    }

    @Test
    void messageResetsTheBackoffOnly30SecondsAfterTheLatestTimeout() {
        assertThat(measureTimeoutMillis()).isEqualTo(1250);
        receiveMessages(29_900);
        assertThat(measureTimeoutMillis()).isBetween(1251, 2500);

        receiveMessages(30_100);

        assertThat(measureTimeoutMillis()).isEqualTo(1250);
        assertThat(measureTimeoutMillis()).isBetween(1251, 2500);
    }

    /** Opens a stream on which the source sends nothing, and returns the time until it fails. */
    private int measureTimeoutMillis() {
        openStream();
        // Covers the dispatch time of a simulated task.
        simulator.runFor(ofNanos(20_000));
        int elapsedMillis = 0;
        for (; failureCount == 0 && elapsedMillis < ofSeconds(60).toMillis(); elapsedMillis++) {
            simulator.runFor(ofMillis(1));
        }
        return elapsedMillis;
    }

    private void receiveMessages(int durationMillis) {
        openStream();
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            simulator.runFor(ofMillis(100));
            sourceStream.send(StepMessage.getDefaultInstance());
        }
        simulator.runFor(ofMillis(10));
        assertThat(failureCount).isZero();
    }

    private void openStream() {
        failureCount = 0;
        client.open("source", FollowRequest.getDefaultInstance());
    }
}
