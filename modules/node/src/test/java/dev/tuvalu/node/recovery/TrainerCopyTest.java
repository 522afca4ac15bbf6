package dev.tuvalu.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.shard.proto.SegmentChunk;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TrainerCopyTest {
    private static final Member DAMAGED_TRAINER =
            Member.newBuilder().setName("trainer-0").build();
    private static final Member INTACT_TRAINER =
            Member.newBuilder().setName("trainer-1").build();
    private static final SegmentChunk CHUNK =
            SegmentChunk.newBuilder().setFirstSegment(3).build();

    @Test
    void fetchesAnUnreadableChunkFromTheNextTrainer() throws Exception {
        assertThat(TrainerCopy.fetchFromAnyTrainer(
                        List.of(DAMAGED_TRAINER, INTACT_TRAINER), TrainerCopyTest::fetchChunk))
                .isEqualTo(CHUNK);
    }

    @Test
    void fetchesOneSegmentIfEveryTrainerHasACorruptOneInTheRange() throws Exception {
        assertThat(TrainerCopy.fetchPrefix(
                        List.of(DAMAGED_TRAINER, INTACT_TRAINER),
                        4,
                        segmentCount -> trainer -> fetchChunk(segmentCount > 1 ? DAMAGED_TRAINER : trainer)))
                .isEqualTo(CHUNK);
    }

    @Test
    void failureNamesTheTrainer() {
        assertThatThrownBy(() -> TrainerCopy.fetchFromAnyTrainer(List.of(DAMAGED_TRAINER), TrainerCopyTest::fetchChunk))
                .hasMessage("trainer-0: Page 1 has a wrong checksum");
    }

    private static SegmentChunk fetchChunk(Member trainer) {
        if (trainer.equals(DAMAGED_TRAINER)) {
            throw new TuvaluException(ErrorCode.UNAVAILABLE, "Page 1 has a wrong checksum");
        }
        return CHUNK;
    }
}
