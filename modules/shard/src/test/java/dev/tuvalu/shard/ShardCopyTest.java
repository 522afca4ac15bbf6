package dev.tuvalu.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.shard.proto.SegmentChunk;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.table.memory.TableMemory;
import dev.tuvalu.testkit.Simulator;
import org.junit.jupiter.api.Test;

/** The window of each copy holds one step. */
class ShardCopyTest {
    private final Simulator simulator = new Simulator(1);
    private final ShardCopy donor = createCopy("donor");
    private final ShardCopy receiver = createCopy("receiver");

    ShardCopyTest() {
        donor.beginEmpty();
        addSteps(donor, 10);
        receiver.beginLoading(9);
        addSteps(receiver, 10);
    }

    @Test
    void isCompleteOnlyWithEverySegment() {
        assertThat(transferSegment(0)).isTrue();
        assertThat(receiver.getReadView()).isNull();

        assertThat(transferSegment(1)).isTrue();
        assertThat(receiver.getReadView().version()).isEqualTo(10);
    }

    @Test
    void waitsForTheStreamToReachASegmentThatIsAhead() {
        transferSegment(0);
        addSteps(donor, 12);
        transferSegment(1);

        addSteps(receiver, 11);
        assertThat(receiver.getReadView()).isNull();

        addSteps(receiver, 12);
        assertThat(receiver.getReadView().version()).isEqualTo(12);
    }

    @Test
    void bringsAChunkForwardWithTheStepsThatArrivedInTransit() {
        ShardCopy.Transfer transfer = receiver.beginTransfer();
        SegmentChunk chunk = donor.exportChunk(0, 2, false);

        addSteps(receiver, 50);

        assertThat(transfer.importChunk(chunk)).isTrue();
        assertThat(receiver.getReadView().version()).isEqualTo(50);
    }

    @Test
    void rejectsAChunkThatIsOlderThanTheWindowAtItsRequest() {
        addSteps(receiver, 12);

        assertThat(transferSegment(0)).isFalse();
        assertThat(transferSegment(1)).isFalse();
        assertThat(receiver.getReadView()).isNull();
    }

    @Test
    void refusesAStepOutOfOrder() {
        assertThatThrownBy(() -> donor.addStep(Step.newBuilder()
                        .setFormatVersion(ShardFormat.VERSION)
                        .setVersion(12)
                        .build()))
                .hasMessageContaining("stepVersion=12, copyVersion=10");
    }

    private ShardCopy createCopy(String name) {
        return new ShardStore(TestNodes.startNode(simulator, name), new TableMemory(), false).addCopy(0);
    }

    private boolean transferSegment(int segment) {
        ShardCopy.Transfer transfer = receiver.beginTransfer();
        transfer.close();
        return transfer.importChunk(donor.exportChunk(segment, segment + 1, false));
    }

    private static void addSteps(ShardCopy copy, long lastVersion) {
        while (copy.getVersion() < lastVersion) {
            copy.addStep(Step.newBuilder()
                    .setFormatVersion(ShardFormat.VERSION)
                    .setVersion(copy.getVersion() + 1)
                    .addWatermarks(0)
                    .build());
        }
    }
}
