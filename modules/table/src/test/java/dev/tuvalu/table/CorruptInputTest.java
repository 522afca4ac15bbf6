package dev.tuvalu.table;

import static dev.tuvalu.table.TestShard.createKeys;
import static dev.tuvalu.table.TestShard.digestTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.table.codec.FrameFormat;
import dev.tuvalu.table.codec.SegmentDigest;
import dev.tuvalu.table.codec.UpdateEncoding;
import dev.tuvalu.table.step.EncodedStep;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CorruptInputTest {
    @AutoClose
    private final TestShard shard = new TestShard(UpdateEncoding.INT4);

    private ByteString rows;
    private ByteString optimizer;
    private ByteString segment;

    @BeforeEach
    void encodeInputs() {
        shard.commitStep(createKeys(0, 0, 12));
        shard.clockMillis = 2 * TestShard.SHORT_TTL_MILLIS;
        EncodedStep step = shard.encodeStep(createKeys(0, 8, 16), _ -> 2).columns();
        rows = step.rows();
        optimizer = step.optimizer();
        segment = shard.owner.exportSegment(1, true);
    }

    @Test
    void rejectsEveryFlippedByte() {
        for (int index = 0; index < rows.size(); index++) {
            verifyStepRejected(flipByte(rows, index), optimizer, "checksum");
        }
        for (int index = 0; index < optimizer.size(); index++) {
            verifyStepRejected(rows, flipByte(optimizer, index), "checksum");
        }
        for (int index = 0; index < segment.size(); index++) {
            verifySegmentRejected(flipByte(segment, index), "checksum");
        }
    }

    @Test
    void rejectsEveryTruncationEvenWithAValidChecksum() {
        for (int size = Integer.BYTES; size < rows.size(); size++) {
            verifyStepRejected(replaceChecksum(rows.substring(0, size)), optimizer, "row column");
        }
        for (int size = Integer.BYTES; size < optimizer.size(); size++) {
            verifyStepRejected(rows, replaceChecksum(optimizer.substring(0, size)), "optimizer column");
        }
        for (int size = Integer.BYTES; size < segment.size(); size++) {
            verifySegmentRejected(replaceChecksum(segment.substring(0, size)), "segment");
        }
    }

    @Test
    void rejectsNewerFormatVersions() {
        verifyStepRejected(
                replaceChecksum(ByteString.copyFrom(new byte[] {4}).concat(rows.substring(1))),
                optimizer,
                "format version is 4; expected 1 to 3");
        verifySegmentRejected(
                replaceChecksum(ByteString.copyFrom(new byte[] {3}).concat(segment.substring(1))),
                "format version is 3; expected 1 to 2");
    }

    @Test
    void rejectsAMissingOrMismatchedOptimizerColumn() {
        verifyStepRejected(rows, ByteString.EMPTY, "optimizer column");
        ByteString mismatched =
                shard.encodeStep(createKeys(0, 0, 8), _ -> 1).columns().optimizer();
        verifyStepRejected(rows, mismatched, "row column checksum");
        verifySegmentRejected(shard.replica.exportSegment(0, false), "no optimizer state");
    }

    @Test
    void rejectsAStepOfAnotherVersion() {
        shard.owner.applyStep(2, 0, ByteString.EMPTY, ByteString.EMPTY);
        verifyRejected(() -> shard.owner.applyStep(3, 0, rows, optimizer), "version is 2; expected 3");
    }

    @Test
    void closesACopyThatHasDivergedFromItsLog() {
        try (var other = new TestShard(UpdateEncoding.INT4)) {
            other.commitStep(createKeys(0, 0, 500));
            EncodedStep step = other.commitStep(createKeys(0, 0, 500)).columns();
            assertThatThrownBy(() -> shard.owner.applyStep(2, 0, step.rows(), step.optimizer()))
                    .isInstanceOf(IllegalStateException.class)
                    .hasMessageContaining("diverged");
            assertThat(shard.owner.getMinVersion()).isEqualTo(ShardTable.NO_VERSION);
        }
    }

    @Test
    void rejectsAnotherLayout() {
        try (var other = new TestShard(8, shard.settings)) {
            verifySegmentRejected(other.owner.exportSegment(0, true), "dimension is 8; expected 16");
        }
    }

    @Test
    void acceptsInputsThatAreSplitOverSeveralBuffers() {
        shard.commitStep(createKeys(1, 0, 1000));
        ByteString bytes = shard.owner.exportSegment(0, true);
        ShardTable copy = shard.createUnloadedCopy(true);
        copy.importSegment(bytes.substring(0, 999).concat(bytes.substring(999)));

        assertThat(copy.digestSegment(0)).isEqualTo(shard.owner.digestSegment(0));
    }

    private void verifyStepRejected(ByteString rowColumn, ByteString optimizerColumn, String reason) {
        verifyRejected(() -> shard.owner.applyStep(2, 0, rowColumn, optimizerColumn), reason);
    }

    private void verifySegmentRejected(ByteString bytes, String reason) {
        verifyRejected(() -> shard.owner.importSegment(bytes), reason);
    }

    private void verifyRejected(ThrowingCallable call, String reason) {
        List<SegmentDigest> digests = digestTable(shard.owner);
        long version = shard.owner.getMinVersion();
        assertThatThrownBy(call).isInstanceOf(TuvaluException.class).hasMessageContaining(reason);
        assertThat(digestTable(shard.owner)).isEqualTo(digests);
        assertThat(shard.owner.getMinVersion()).isEqualTo(version);
    }

    private static ByteString flipByte(ByteString bytes, int index) {
        byte[] copy = bytes.toByteArray();
        copy[index] ^= 2;
        return ByteString.copyFrom(copy);
    }

    private static ByteString replaceChecksum(ByteString bytes) {
        ByteBuffer frame = ByteBuffer.wrap(bytes.toByteArray()).order(ByteOrder.LITTLE_ENDIAN);
        FrameFormat.finishFrame(frame.position(bytes.size() - Integer.BYTES));
        return ByteString.copyFrom(frame);
    }
}
