package dev.tuvalu.trainer.owner;

import static dev.tuvalu.shard.LogPosition.decodePosition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.log.Log;
import dev.tuvalu.log.LogEditor;
import dev.tuvalu.log.LogSettings;
import dev.tuvalu.log.StoredNames;
import dev.tuvalu.shard.LogPosition;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.ShardMethods;
import dev.tuvalu.shard.ShardStore;
import dev.tuvalu.shard.proto.ReadStepsRequest;
import dev.tuvalu.table.memory.TableMemory;
import dev.tuvalu.testkit.StoreConditions;
import dev.tuvalu.trainer.TrainerContext;
import dev.tuvalu.trainer.TrainerFixture;
import dev.tuvalu.trainer.TrainerFixture.RecordedStream;
import dev.tuvalu.trainer.proto.Push;
import dev.tuvalu.trainer.proto.PushProgress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShardOwnerTest {
    private final TrainerFixture fixture = new TrainerFixture(TrainerFixture.TRAINER, "");
    private final NodeContext node = fixture.context.node();
    private final ShardCopy copy = new ShardStore(node, new TableMemory(), true).addCopy(0);

    @BeforeEach
    void startOwner() {
        new TrainerShard(fixture.context, copy, new DeltaLogServer(node.transport()))
                .updateAssignment(fixture.context.cluster().getView().getShard(0));
        fixture.runForMillis(200);
    }

    @Test
    void commitsARangeThatStartsAtTheWatermarkAndReportsIt() {
        RecordedStream<Push, PushProgress> worker = openStream();

        pushRange(worker, 0, 2);

        assertThat(copy.getLastStep().getWatermarksList()).containsExactly(2L);
        fixture.runForMillis(700);
        assertThat(decodePosition(worker.messages.getLast().getCommittedPosition())
                        .offset())
                .isEqualTo(2);
    }

    @Test
    void closesTheStreamOfAWorkerWhoseRangeOverlaps() {
        RecordedStream<Push, PushProgress> first = openStream();
        RecordedStream<Push, PushProgress> second = openStream();

        pushRange(first, 0, 2);
        pushRange(second, 0, 3);

        assertThat(first.closed).isFalse();
        assertThat(second.closed).isTrue();
        assertThat(copy.getLastStep().getWatermarksList()).containsExactly(2L);
        assertThat(decodePosition(openStream().messages.getFirst().getAcceptedPosition())
                        .offset())
                .isEqualTo(2);
    }

    @Test
    void forgetsAcceptedPushesAfterAFailedAppend() {
        RecordedStream<Push, PushProgress> worker = openStream();
        StoreConditions storage = fixture.simulator.getLedgerStore().getConditions();
        storage.setDisconnected(fixture.process, true);

        pushRange(worker, 0, 2);
        pushRange(worker, 2, 5);
        fixture.runForMillis(10_000);
        storage.heal();
        fixture.runForMillis(10_000);

        assertThat(worker.closed).isTrue();
        // The failed append may have committed the first range.
        assertThat(decodePosition(openStream().messages.getFirst().getAcceptedPosition())
                        .offset())
                .isIn(0L, 2L);
    }

    @Test
    void reportsARepairThatHasNotChangedItsShard() {
        long timestampBefore = openStream().messages.getFirst().getRepairTimestamp();
        EventLoop loop = node.controlLoop();
        String logName = StoredNames.getDeltaLogName(0);
        var editor = new LogEditor(logName, fixture.process.getStorage(), loop);
        var log = new Log(logName, fixture.process.getStorage(), loop, LogSettings.fromConfig(node.config()));

        var repair = CompletableFuture.completedFuture(log)
                .thenComposeAsync(_ -> log.seal(1), loop)
                .thenComposeAsync(_ -> editor.setLocked(true), loop)
                .thenComposeAsync(_ -> editor.setLocked(false), loop);
        fixture.runForMillis(10_000);

        assertThat(repair).isCompleted();
        assertThat(openStream().messages.getFirst().getRepairTimestamp()).isNotEqualTo(timestampBefore);
    }

    /** A follower discards its copy after repeated refusals, although that copy may be the last. */
    @Test
    void refusesNoReplayAsOverloadedWhileItsHeadIsUnknown() {
        fixture.simulator.getLedgerStore().getConditions().setUnavailable(true);
        fixture.runForMillis(15_000);

        var replays = Stream.generate(() -> fixture.peer
                        .transport()
                        .call(
                                TrainerFixture.TRAINER,
                                ShardMethods.READ_STEPS,
                                ReadStepsRequest.getDefaultInstance(),
                                Duration.ofSeconds(1))
                        .handle((_, error) -> ((TuvaluException) EventLoop.unwrapFailure(error)).getCode()))
                .limit(5)
                .toList();
        fixture.runForMillis(2000);

        assertThat(replays).map(CompletableFuture::resultNow).containsOnly(ErrorCode.UNAVAILABLE);
    }

    private RecordedStream<Push, PushProgress> openStream() {
        var worker = new RecordedStream<Push, PushProgress>();
        worker.stream = fixture.peer
                .transport()
                .openStream(TrainerFixture.TRAINER, TrainerContext.PUSH, Push.getDefaultInstance(), worker);
        fixture.runForMillis(10);
        return worker;
    }

    private void pushRange(RecordedStream<Push, PushProgress> worker, long fromOffset, long toOffset) {
        worker.stream.send(Push.newBuilder()
                .setFromPosition(LogPosition.fromOffset(fromOffset).encodePosition())
                .setToPosition(LogPosition.fromOffset(toOffset).encodePosition())
                .setBatchBytes(1)
                .build());
        fixture.runForMillis(50);
    }
}
