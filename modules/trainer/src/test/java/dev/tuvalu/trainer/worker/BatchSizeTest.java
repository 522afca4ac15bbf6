package dev.tuvalu.trainer.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.proto.StoredBatch;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BatchSizeTest {
    /** The events have 3, 3, 12 | 2, 2 | 22 IDs. */
    private static final List<StoredBatch> ENTRY =
            List.of(createBatch(1, 1, 10), StoredBatch.getDefaultInstance(), createBatch(0, 0), createBatch(20));

    @ParameterizedTest
    @CsvSource({
        "100, 44, 0, 6",
        "100, 43, 0, 5",
        "100, 21, 0, 3",
        "100, 17, 0, 2",
        "100, 16, 2, 5",
        "100, 15, 2, 3",
        "100, 1, 2, 3",
        "100, 1, 5, 6",
        "2, 100, 0, 2",
        "4, 100, 0, 3",
        "1, 100, 3, 4"
    })
    void endsPartsByActualIdsAndBetweenBatches(int maxEvents, int maxIds, int fromIndex, int expectedEnd) {
        assertThat(new BatchSize(maxEvents, maxIds).findPartEnd(ENTRY, fromIndex))
                .isEqualTo(expectedEnd);
    }

    /** Each event has two single IDs and one list. */
    private static StoredBatch createBatch(int... listLengths) {
        ByteBuffer idCounts =
                ByteBuffer.allocate(listLengths.length * Short.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        IntStream.of(listLengths).forEach(length -> idCounts.putShort((short) length));
        int idCount = 2 * listLengths.length + IntStream.of(listLengths).sum();
        return StoredBatch.newBuilder()
                .setLabels(ByteString.copyFrom(new byte[listLengths.length]))
                .setIds(ByteString.copyFrom(new byte[idCount * Long.BYTES]))
                .setIdCounts(ByteString.copyFrom(idCounts.flip()))
                .build();
    }
}
