package dev.tuvalu.trainer;

import com.google.protobuf.MessageLite;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.PartitionAssignment;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.ShardAssignment;
import dev.tuvalu.core.runtime.ClosedStream;
import dev.tuvalu.core.runtime.MessageStream;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.core.runtime.StreamListener;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.shard.read.FreshnessProof;
import dev.tuvalu.testkit.SimulatedProcess;
import dev.tuvalu.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** One simulated trainer of one sparse shard and one partition, and a scripted peer that plays the other roles. */
public final class TrainerFixture {
    public static final String TRAINER = "trainer";
    public static final String PEER = "peer";

    public final Simulator simulator = new Simulator(1);
    public final SimulatedProcess process;
    public final NodeContext peer;
    public final TrainerContext context;

    /** Both ends of one stream, as its test sees them. */
    public static final class RecordedStream<S, R> implements StreamListener<R> {
        public final List<R> messages = new ArrayList<>();
        public MessageStream<S> stream = new ClosedStream<>();
        public boolean closed;

        @Override
        public void handleMessage(R message) {
            messages.add(message);
        }

        @Override
        public void handleClose(String reason) {
            closed = true;
        }
    }

    public TrainerFixture(String owner, String overrides) {
        Config config = ConfigFactory.parseString(
                        "cluster { shards = 1, partitions = 1 }, table.segments = 1\n" + overrides)
                .withFallback(ConfigFactory.defaultReference());
        process = simulator.startProcess(TRAINER, config, 2, _ -> {});
        peer = simulator.startProcess(PEER, config, 2, _ -> {}).getContext();
        NodeContext node = process.getContext();
        var cluster = new Cluster(node.transport());
        var shard = ShardAssignment.newBuilder().setOwner(owner).setEpoch(1).build();
        cluster.updateView(new ClusterView(Placement.newBuilder()
                .addMembers(Member.newBuilder().setName(TRAINER).setAddress(TRAINER))
                .addMembers(Member.newBuilder().setName(PEER).setAddress(PEER))
                .addPartitions(PartitionAssignment.newBuilder().setLeader(PEER).setWorker(TRAINER))
                .addAllShards(List.of(shard, shard))
                .build()));
        context = new TrainerContext(
                node,
                cluster,
                process.getStorage(),
                TrainerSettings.fromConfig(config),
                new BacklogMonitor(node.getNanos()),
                node.liveConfig().followConfig(ModelSettings::fromConfig),
                _ -> new FreshnessProof(0, node.getNanos(), node.getNanos()),
                _ -> null);
    }

    /** Makes the peer accept the streams of {@code method}, and returns the growing list of them. */
    public <Q extends MessageLite, R extends MessageLite> List<RecordedStream<R, Q>> acceptStreams(
            RpcMethod<Q, R> method) {
        var accepted = new ArrayList<RecordedStream<R, Q>>();
        peer.transport().registerStream(method, (first, stream) -> {
            var recorded = new RecordedStream<R, Q>();
            recorded.stream = stream;
            recorded.handleMessage(first);
            accepted.add(recorded);
            return recorded;
        });
        return accepted;
    }

    public void runForMillis(int millis) {
        simulator.runFor(Duration.ofMillis(millis));
    }
}
