package dev.tuvalu.trainer.worker;

import static dev.tuvalu.shard.LogPosition.decodePosition;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.cluster.IngestMethods;
import dev.tuvalu.core.proto.EventMessage;
import dev.tuvalu.core.proto.EventRequest;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.runtime.LiveConfig;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.shard.LogPosition;
import dev.tuvalu.shard.ShardMethods;
import dev.tuvalu.shard.proto.ReadRowsResponse;
import dev.tuvalu.trainer.TrainerContext;
import dev.tuvalu.trainer.TrainerFixture;
import dev.tuvalu.trainer.TrainerFixture.RecordedStream;
import dev.tuvalu.trainer.proto.Push;
import dev.tuvalu.trainer.proto.PushProgress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Tests a worker with its {@link BatchPipeline} and {@link GradientPusher}. Most entries have no events. */
class WorkerTest {
    private static final ByteString ENTRY = EventEntryCodec.encodeEntry(List.of());

    private final TrainerFixture fixture = new TrainerFixture(TrainerFixture.PEER, "");
    private final List<RecordedStream<PushProgress, Push>> owners = fixture.acceptStreams(TrainerContext.PUSH);
    private final List<RecordedStream<EventMessage, EventRequest>> leaders =
            fixture.acceptStreams(IngestMethods.FOLLOW_EVENTS);
    private final List<Worker> replaced = new ArrayList<>();
    private final Worker worker = new Worker(
            fixture.context,
            0,
            fixture.context.node().getModelLoops().getFirst(),
            new QualityMetrics(fixture.context.getSchema()),
            replaced::add);

    @BeforeEach
    void startWorker() {
        worker.applyPlacement();
        fixture.runForMillis(10);
        owners.sort(Comparator.comparingInt(owner -> owner.messages.getFirst().getShard()));
    }

    @Test
    void startsAtTheLowestWatermarkAndCutsAtTheOthers() {
        reportProgress(0, 3, 3);
        assertThat(leaders).isEmpty();
        reportProgress(1, 5, 5);
        assertThat(leaders.getFirst().messages.getFirst().getFromOffset()).isEqualTo(3);

        sendEntries(4, 7);

        assertThat(listRanges(0)).containsExactly("3-5", "5-7");
        assertThat(listRanges(1)).containsExactly("5-7");
    }

    @Test
    void pushesProvisionalEntriesOnlyAfterTheirCommit() {
        startAtZero();

        sendEntries(2, 1);
        assertThat(listRanges(0)).isEmpty();
        sendEntries(0, 2);
        assertThat(listRanges(0)).containsExactly("0-2");
    }

    @Test
    void discardsProvisionalEntriesWhenTheirStreamEnds() {
        startAtZero();
        sendEntries(2, 0);

        leaders.getFirst().stream.close("the leadership has ended");
        fixture.runForMillis(20);
        assertThat(leaders.getLast().messages.getFirst().getFromOffset()).isZero();
        sendEntries(1, 2);

        assertThat(listRanges(0)).containsExactly("0-1");
    }

    @Test
    void resendsUncommittedRangesToTheNextOwner() {
        startAtZero();
        sendEntries(1, 1);
        sendEntries(1, 2);
        reportProgress(0, 2, 1);

        owners.getFirst().stream.close("the ownership has ended");
        fixture.runForMillis(20);
        reportProgress(2, 1, 1);

        assertThat(listRanges(2)).containsExactly("1-2");
        assertThat(replaced).isEmpty();
    }

    @Test
    void discardsUncommittedRangesAfterARepair() {
        startAtZero();
        sendEntries(1, 1);

        owners.getFirst().stream.close("the ownership has ended");
        fixture.runForMillis(20);
        owners.getLast()
                .stream
                .send(PushProgress.newBuilder().setRepairTimestamp(1).build());
        fixture.runForMillis(10);

        assertThat(listRanges(2)).isEmpty();
        assertThat(replaced).containsExactly(worker);
    }

    @Test
    void requestsItsReplacementWhenAWatermarkIsInsideARange() {
        startAtZero();
        sendEntries(2, 2);

        owners.getFirst().stream.close("another worker has pushed");
        fixture.runForMillis(20);
        reportProgress(2, 1, 1);

        assertThat(replaced).containsExactly(worker);
    }

    @Test
    void reportsTheOffsetThatEveryShardHasCommitted() {
        startAtZero();
        sendEntries(1, 1);
        sendEntries(1, 2);

        reportProgress(0, 2, 2);
        reportProgress(1, 2, 1);

        assertThat(leaders.getFirst().messages.getLast().getTrainedOffset()).isEqualTo(1);
    }

    @Test
    void computesWithChangedModelSettings() {
        serveAbsentRows();
        startAtZero();
        ByteString initialGradients = trainEvent(1);
        assertThat(trainEvent(2)).isEqualTo(initialGradients);

        LiveConfig config = fixture.context.node().liveConfig();
        config.updateConfig(
                ConfigFactory.parseString("features.category.initial_norm = 2").withFallback(config.getConfig()));

        assertThat(trainEvent(3)).isNotEqualTo(initialGradients);
    }

    private void serveAbsentRows() {
        ByteString network = DenseNetwork.createInitial(fixture.context.getSchema(), fixture.context.modelSettings())
                .encode();
        fixture.peer
                .transport()
                .register(
                        ShardMethods.READ_ROWS,
                        request -> CompletableFuture.completedFuture(ReadRowsResponse.newBuilder()
                                .addAllVersions(Collections.nCopies(request.getShardsCount(), 100L))
                                .setPresence(ByteString.copyFrom(
                                        new byte[request.getFeatures().size()]))
                                .setDenseNetwork(network)
                                .build()));
    }

    /** Sends an entry with one event, and returns its gradients for the sparse shard. */
    private ByteString trainEvent(long committedOffset) {
        var batch = StoredBatch.newBuilder()
                .setIds(ByteString.copyFrom(new byte[fixture.context.getSchema().getFeatureCount() * Long.BYTES]))
                .setLabels(ByteString.copyFrom(new byte[1]))
                .build();
        leaders.getLast()
                .stream
                .send(EventMessage.newBuilder()
                        .addEntries(EventEntryCodec.encodeEntry(List.of(batch)))
                        .setCommittedOffset(committedOffset)
                        .build());
        fixture.runForMillis(50);
        return owners.getFirst().messages.getLast().getGradients();
    }

    private void startAtZero() {
        reportProgress(0, 0, 0);
        reportProgress(1, 0, 0);
    }

    private void reportProgress(int streamIndex, long acceptedOffset, long committedOffset) {
        owners.get(streamIndex)
                .stream
                .send(PushProgress.newBuilder()
                        .setAcceptedPosition(
                                LogPosition.fromOffset(acceptedOffset).encodePosition())
                        .setCommittedPosition(
                                LogPosition.fromOffset(committedOffset).encodePosition())
                        .setVersion(committedOffset)
                        .build());
        fixture.runForMillis(10);
    }

    private void sendEntries(int entryCount, long committedOffset) {
        leaders.getLast()
                .stream
                .send(EventMessage.newBuilder()
                        .addAllEntries(Collections.nCopies(entryCount, ENTRY))
                        .setCommittedOffset(committedOffset)
                        .build());
        fixture.runForMillis(10);
    }

    private List<String> listRanges(int streamIndex) {
        return owners.get(streamIndex).messages.stream()
                .skip(1)
                .map(push -> decodePosition(push.getFromPosition()).offset() + "-"
                        + decodePosition(push.getToPosition()).offset())
                .toList();
    }
}
