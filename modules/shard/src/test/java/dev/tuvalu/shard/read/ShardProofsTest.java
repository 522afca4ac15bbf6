package dev.tuvalu.shard.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.Token;
import dev.tuvalu.shard.ShardReadView;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardProofsTest {
    private static final long SECOND_NANOS = 1_000_000_000L;

    private final ShardProofs proofs = new ShardProofs(0);

    @Test
    void copyWithoutAProofCountsAsBehind() {
        proofs.checkReadView(createReadView(100, 100), SECOND_NANOS);

        assertThat(proofs.getProof().lagProvedNanos())
                .isLessThan(-Duration.ofDays(1).toNanos());
        assertThat(proofs.getProof().ageProvedNanos())
                .isLessThan(-Duration.ofDays(1).toNanos());
    }

    @Test
    void barrierProvesAgeAndLagAsOfItsRequestOnceTheWatermarksReachIt() {
        proofs.addBarrier(Token.of(0, 7), SECOND_NANOS);

        proofs.checkReadView(createReadView(3, 6), 41 * SECOND_NANOS);
        assertThat(proofs.getProof().ageProvedNanos()).isNegative();
        proofs.checkReadView(createReadView(4, 7), 42 * SECOND_NANOS);

        assertThat(proofs.getProof()).isEqualTo(new FreshnessProof(4, SECOND_NANOS, SECOND_NANOS));
    }

    @Test
    void headProvesLagButNotAgeOnceAStartingNodeHasWaitedForABarrier() {
        proofs.addHead(5, SECOND_NANOS);

        proofs.checkReadView(createReadView(5, 0), 10 * SECOND_NANOS - 1);
        assertThat(proofs.getProof().lagProvedNanos()).isNegative();
        proofs.checkReadView(createReadView(5, 0), 10 * SECOND_NANOS);

        assertThat(proofs.getProof().lagProvedNanos()).isEqualTo(SECOND_NANOS);
        assertThat(proofs.getProof().ageProvedNanos()).isNegative();
    }

    @Test
    void lateResponseToAnEarlierRequestDoesNotWeakenTheProof() {
        proofs.addHead(5, 2 * SECOND_NANOS);
        proofs.checkReadView(createReadView(5, 0), 12 * SECOND_NANOS);
        proofs.addHead(4, SECOND_NANOS);
        proofs.checkReadView(createReadView(5, 0), 13 * SECOND_NANOS);

        assertThat(proofs.getProof().lagProvedNanos()).isEqualTo(2 * SECOND_NANOS);
    }

    @Test
    void longBacklogOfBarriersNeverProvesMoreThanWasReached() {
        for (long offset = 1; offset <= 1000; offset++) {
            proofs.addBarrier(Token.of(0, offset), offset * SECOND_NANOS);
        }

        for (long offset = 1; offset <= 1000; offset++) {
            proofs.checkReadView(createReadView(offset, offset), 1000 * SECOND_NANOS);
            assertThat(proofs.getProof().ageProvedNanos()).isBetween(SECOND_NANOS, offset * SECOND_NANOS);
        }
        assertThat(proofs.getProof().ageProvedNanos()).isEqualTo(1000 * SECOND_NANOS);
    }

    private static ShardReadView createReadView(long version, long watermark) {
        long[] watermarks = {watermark};
        return new ShardReadView(
                version, watermarks, watermarks, 0, 0, List.of(), null, null, ByteString.EMPTY, false, List.of());
    }
}
