package dev.tuvalu.shard.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadRowsCodecTest {
    private final Schema schema = Schema.fromConfig(ConfigFactory.defaultReference());

    @ParameterizedTest
    @CsvSource({"false, 34, 1001", "true, 19, 1004"})
    void quantizesEmbeddingsOnlyOnRequest(boolean quantized, int expectedRowBytes, short expectedWeight) {
        var read = new RowRead(schema);
        LongStream.range(0, 3).forEach(id -> read.getKeys().add(0, id));
        read.begin(quantized ? ReadOptions.QUANTIZED : ReadOptions.DEFAULT, false, 0);
        var shards = (BitSet) read.getSelectedShards().clone();
        int[] keyIndexes = ReadRowsCodec.selectKeys(read, shards);
        var served = new RowRead(schema);
        ReadRowsCodec.decodeRequest(
                ReadRowsCodec.encodeRequest(read, shards, keyIndexes, Duration.ZERO, true),
                served,
                schema.getDenseShard(),
                0);
        Arrays.fill(served.getRows().getWeights(), (short) 1001);
        Arrays.fill(served.getRows().getPresence(), 1, 3, true);
        shards.stream().forEach(shard -> served.resolveShard(shard, 1, 0, true));

        var response =
                ReadRowsCodec.encodeResponse(served, schema.getDenseShard()).build();
        ReadRowsCodec.decodeResponse(response, read, shards, keyIndexes);

        int rowLength = read.getRows().getRowLength();
        var expected = new short[3 * rowLength];
        Arrays.fill(expected, rowLength, expected.length, expectedWeight);
        expected[2 * rowLength - 1] = 1001;
        expected[3 * rowLength - 1] = 1001;
        assertThat(response.getWeights().size()).isEqualTo(2 * expectedRowBytes);
        assertThat(read.getRows().getPresence()).containsExactly(false, true, true);
        assertThat(read.getRows().getWeights())
                .isEqualTo(Arrays.copyOf(expected, expected.length + RowBatch.PADDING_WEIGHTS));
    }
}
