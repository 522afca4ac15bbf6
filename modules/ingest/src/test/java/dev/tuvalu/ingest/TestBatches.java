package dev.tuvalu.ingest;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.SendEventsRequest;
import java.util.List;

/** Builds valid requests for the default schema. */
final class TestBatches {
    private TestBatches() {}

    static SendEventsRequest createBatch(long number) {
        return createBatch(number, 1);
    }

    static SendEventsRequest createBatch(long number, int eventCount) {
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
    static SendEventsRequest findBatch(long firstNumber, int partition, int partitionCount) {
        for (long number = firstNumber; ; number++) {
            SendEventsRequest batch = createBatch(number);
            if (Fingerprint.compute(batch).selectPartition(partitionCount) == partition) {
                return batch;
            }
        }
    }
}
