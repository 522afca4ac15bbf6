package dev.tuvalu.shard.read;

import static java.time.Duration.ofMillis;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.shard.ShardMethods;
import dev.tuvalu.shard.TestNodes;
import dev.tuvalu.shard.proto.ReadRowsRequest;
import dev.tuvalu.shard.proto.ReadRowsResponse;
import dev.tuvalu.shard.read.PeerRowReader.Mode;
import dev.tuvalu.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PeerRowReaderTest {
    private static final Duration HEDGE_DELAY = ofMillis(10);

    private final Simulator simulator = new Simulator(1);
    private final NodeContext context = TestNodes.startNode(simulator, "reader");
    private final Cluster cluster = new Cluster(context.transport());
    private final List<String> peers = new ArrayList<>();
    private final List<String> calledPeers = new ArrayList<>();
    private final List<ErrorCode> outcomes = new ArrayList<>();
    private final PeerRowReader reader = new PeerRowReader(
            context.controlLoop(), cluster, _ -> peers, HEDGE_DELAY, ofMillis(500), ofMillis(1), ofMillis(1));

    @Test
    void readsEveryShardOfOnePeerInOneCall() {
        addPeer("first", Duration.ZERO, 7);
        addPeer("second", Duration.ZERO, 8);

        RowRead read = readShards(Mode.FRESH);

        assertThat(List.of(read.getVersion(0), read.getVersion(1))).containsExactly(7L, 7L);
        assertThat(calledPeers).containsExactly("first");
    }

    @Test
    void hedgesASlowPeerAndIgnoresItsLateResponse() {
        addPeer("slow", ofMillis(100), 7);
        addPeer("fast", Duration.ZERO, 8);

        RowRead read = readShards(Mode.FRESH);

        assertThat(read.getVersion(0)).isEqualTo(8);
        assertThat(outcomes).containsExactly(ErrorCode.UNAVAILABLE);
    }

    @Test
    void hedgesCallsToASlowNodeBeyondTheBudget() {
        addPeer("paused", _ -> new CompletableFuture<>());
        addPeer("healthy", Duration.ZERO, 8);
        markFirstPeerSlow();
        for (int index = 0; index < 1000; index++) {
            startRead(Mode.FRESH);
        }

        simulator.runFor(ofMillis(200));

        assertThat(outcomes).hasSize(1000);
    }

    @Test
    void repeatsARefusedHedgeOnceThePlacementMarksTheFirstPeerAsSlow() {
        var standbyVersion = new AtomicLong(ReadRowsCodec.NOT_SUPPLIED);
        addPeer("isolated", _ -> new CompletableFuture<>());
        addPeer("standby", request -> completedFuture(createResponse(request, standbyVersion.get())));
        RowRead read = readShards(Mode.ANY);
        assertThat(calledPeers).containsExactly("isolated", "standby");

        markFirstPeerSlow();
        simulator.runFor(ofMillis(100));
        standbyVersion.set(8);
        simulator.runFor(ofMillis(30));

        assertThat(read.isComplete()).isTrue();
        assertThat(outcomes).hasSize(1);
        assertThat(calledPeers).containsOnlyOnce("isolated");
    }

    @Test
    void prefersALatePeerUntilAHedgeRespondsBeforeIt() {
        addPeer("busy", ofMillis(18), 7);
        addPeer("paused", _ -> new CompletableFuture<>());

        startRead(Mode.ANY);
        simulator.runFor(ofMillis(14));
        startRead(Mode.ANY);
        simulator.runFor(ofMillis(4));

        assertThat(calledPeers).containsExactly("busy", "paused", "busy");
    }

    @Test
    void callsAPeerLastAfterItHasFailed() {
        addPeer("failing", _ -> failedFuture(new TuvaluException(ErrorCode.UNAVAILABLE, "No copy")));
        addPeer("healthy", Duration.ZERO, 8);

        readShards(Mode.FRESH);
        readShards(Mode.FRESH);

        assertThat(calledPeers).containsExactly("failing", "healthy", "healthy");
    }

    @Test
    void reportsALaggingCopyWhenNoPeerIsLeft() {
        addPeer(
                "lagging",
                request -> completedFuture(ReadRowsResponse.newBuilder()
                        .addAllVersions(Collections.nCopies(request.getShardsCount(), ReadRowsCodec.NOT_SUPPLIED))
                        .setPresence(ByteString.copyFrom(new byte[16]))
                        .setHasLaggingCopy(true)
                        .build()));

        assertThat(readShards(Mode.FRESH).isComplete()).isFalse();
        assertThat(outcomes).containsExactly(ErrorCode.STALE);
    }

    @Test
    void reportsAnOverloadedPeerWhenNoPeerIsLeft() {
        addPeer("overloaded", _ -> failedFuture(new TuvaluException(ErrorCode.OVERLOADED, "Too many reads")));
        addPeer("failing", _ -> failedFuture(new TuvaluException(ErrorCode.UNAVAILABLE, "No copy")));

        assertThat(readShards(Mode.FRESH).isComplete()).isFalse();
        assertThat(outcomes).containsExactly(ErrorCode.OVERLOADED);
    }

    @Test
    void readWithAFallbackSkipsPeersThatAreNotReady() {
        addPeer("starting", Duration.ZERO, 7);

        assertThat(readShards(Mode.FRESH_IF_HEALTHY).isComplete()).isFalse();
        assertThat(calledPeers).isEmpty();
    }

    @Test
    void largeReadOutlastsTheCallTimeoutUntilThePlacementMarksItsPeerAsSlow() {
        addPeer("paused", _ -> new CompletableFuture<>());
        startRead(Mode.FRESH, 10_000);
        simulator.runFor(Duration.ofSeconds(3));
        assertThat(outcomes).isEmpty();

        markFirstPeerSlow();
        simulator.runFor(ofMillis(500));

        assertThat(outcomes).containsExactly(ErrorCode.UNAVAILABLE);
    }

    private void markFirstPeerSlow() {
        var placement = cluster.getView().getPlacement().toBuilder();
        placement.setVersion(placement.getVersion() + 1).getMembersBuilder(0).setSlow(true);
        cluster.updateView(new ClusterView(placement.build()));
    }

    private static ReadRowsResponse createResponse(ReadRowsRequest request, long version) {
        return ReadRowsResponse.newBuilder()
                .addAllVersions(Collections.nCopies(request.getShardsCount(), version))
                .setPresence(ByteString.copyFrom(new byte[request.getFeatures().size()]))
                .build();
    }

    private RowRead readShards(Mode mode) {
        RowRead read = startRead(mode);
        simulator.runFor(ofMillis(200));
        return read;
    }

    private RowRead startRead(Mode mode) {
        return startRead(mode, 16);
    }

    private RowRead startRead(Mode mode, int keyCount) {
        var read = new RowRead(context.schema());
        LongStream.range(0, keyCount).forEach(id -> read.getKeys().add(0, id));
        read.begin(ReadOptions.DEFAULT, false, context.getNanos());
        reader.readShards(read, mode, outcomes::add);
        return read;
    }

    /** Adds a peer at which every row is absent. */
    private void addPeer(String name, Duration delay, long version) {
        addPeer(name, request -> {
            var response = new CompletableFuture<ReadRowsResponse>();
            simulator.schedule(delay, () -> response.complete(createResponse(request, version)));
            return response;
        });
    }

    private void addPeer(String name, Function<ReadRowsRequest, CompletableFuture<ReadRowsResponse>> handler) {
        TestNodes.startNode(simulator, name).transport().register(ShardMethods.READ_ROWS, request -> {
            calledPeers.add(name);
            return handler.apply(request);
        });
        peers.add(name);
        Member member = Member.newBuilder().setName(name).setAddress(name).build();
        cluster.updateView(new ClusterView(
                cluster.getView().getPlacement().toBuilder().addMembers(member).build()));
    }
}
