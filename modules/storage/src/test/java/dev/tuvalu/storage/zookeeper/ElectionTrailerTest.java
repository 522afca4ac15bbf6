package dev.tuvalu.storage.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class ElectionTrailerTest {
    private static final ElectionTrailer TRAILER =
            new ElectionTrailer(new VotingGuard.Report(1, VotingGuard.State.STOPPED, 2, 3, 4), 5, 6, 7, 8, 9);

    private final ByteBuffer message = TRAILER.appendTo(ByteBuffer.allocate(10));

    @Test
    void decodesWhatItEncodes() {
        assertThat(ElectionTrailer.decodeTrailer(message)).contains(TRAILER);
    }

    @Test
    void laterFormatRevealsOnlyItsFinalizedVersion() {
        message.put(message.capacity() - 1, (byte) 200);

        assertThat(ElectionTrailer.decodeTrailer(message)).isEmpty();
        assertThat(ElectionTrailer.decodeFinalizedVersion(message)).isEqualTo(9);
    }

    @Test
    void earlierFormatHasNoFinalizedVersion() {
        message.put(message.capacity() - 1, (byte) 4);

        assertThat(ElectionTrailer.decodeTrailer(message)).isEmpty();
        assertThat(ElectionTrailer.decodeFinalizedVersion(message)).isZero();
    }

    @Test
    void ignoresAnUnknownState() {
        message.put(message.capacity() - ElectionTrailer.SIZE_BYTES + Integer.BYTES, (byte) 200);

        assertThat(ElectionTrailer.decodeTrailer(message)).isEmpty();
    }
}
