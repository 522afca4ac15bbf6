package dev.tuvalu.table.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VarintsTest {
    @ParameterizedTest
    @ValueSource(
            ints = {0, 127, 128, 16_383, 16_384, (1 << 21) - 1, 1 << 21, (1 << 28) - 1, 1 << 28, Integer.MAX_VALUE})
    void matchesProtobufEncodingAndIgnoresFollowingBytes(int value) throws IOException {
        byte[] expected = new byte[CodedOutputStream.computeUInt32SizeNoTag(value)];
        CodedOutputStream.newInstance(expected).writeUInt32NoTag(value);
        byte[] bytes = new byte[Long.BYTES];

        int length = Varints.writeVarint(bytes, 0, value);
        Arrays.fill(bytes, length, bytes.length, (byte) 0x55);

        assertThat(Arrays.copyOf(bytes, length)).isEqualTo(expected);
        assertThat(Varints.getLength(Bytes.getLong(bytes, 0))).isEqualTo(length);
        assertThat(Varints.getValue(Bytes.getLong(bytes, 0))).isEqualTo(value);
    }

    @Test
    void reportsValueWithoutLastByteAsMalformed() {
        assertThat(Varints.getValue(-1)).isNegative();
    }
}
