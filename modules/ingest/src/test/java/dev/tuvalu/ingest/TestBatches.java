package dev.tuvalu.ingest;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.RoutingHash;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.SendEventsRequest;
import java.math.BigInteger;
import java.util.List;

/** Builds valid requests for the default schema. */
public final class TestBatches {
    private TestBatches() {}

    public static SendEventsRequest createBatch(long number) {
        return createBatch(number, 1);
    }

    public static SendEventsRequest createBatch(long number, int eventCount) {
        var request = SendEventsRequest.newBuilder()
                .setBatchId("batch-" + number)
                .addActionNames("view")
                .setActions(ByteString.copyFrom(new byte[eventCount]));
        for (String feature : List.of("user", "clip", "author", "category")) {
            var column = Column.newBuilder().setFeature(feature);
            for (int event = 0; event < eventCount; event++) {
                column.addIds(number + event);
            }
            request.addColumns(column);
        }
        return request.build();
    }

    /** Returns the first batch from {@code firstNumber} on that belongs to {@code partition}. */
    public static SendEventsRequest findBatch(long firstNumber, int partition, int partitionCount) {
        for (long number = firstNumber; ; number++) {
            SendEventsRequest batch = createBatch(number);
            if (RoutingHash.compute(batch).selectPartition(partitionCount) == partition) {
                return batch;
            }
        }
    }

    /**
     * Returns two batches that differ in three IDs and have equal MurmurHash3 values. Bit 36 of the first mixed word
     * becomes the top bit of the hash state, from which the differences in the next two words remove it.
     */
    public static List<SendEventsRequest> createCollidingBatches() {
        // With this batch_id the first sorted column, that of the authors, starts at a 16-byte block.
        SendEventsRequest original =
                createBatch(0, 3).toBuilder().setBatchId("ten-bytes.").build();
        var changed = original.toBuilder();
        Column.Builder authors = changed.getColumnsBuilder(2);
        long firstFactor = 0x87c37b91114253d5L;
        long secondFactor = 0x4cf5ad432745937fL;
        authors.setIds(0, flipMixedBit(authors.getIds(0), firstFactor, 31, secondFactor, 36));
        authors.setIds(1, flipMixedBit(authors.getIds(1), secondFactor, 33, firstFactor, 32));
        authors.setIds(2, flipMixedBit(authors.getIds(2), firstFactor, 31, secondFactor, 63));
        return List.of(original, changed.build());
    }

    private static long flipMixedBit(long id, long innerFactor, int rotation, long outerFactor, int bit) {
        long mixed = (Long.rotateLeft(id * innerFactor, rotation) * outerFactor) ^ (1L << bit);
        return Long.rotateRight(mixed * invertFactor(outerFactor), rotation) * invertFactor(innerFactor);
    }

    private static long invertFactor(long factor) {
        return BigInteger.valueOf(factor)
                .modInverse(BigInteger.ONE.shiftLeft(Long.SIZE))
                .longValue();
    }
}
