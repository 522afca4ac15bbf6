package dev.tuvalu.core.data;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.proto.StoredBatch;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EventBatchRangeTest {
    private final Schema schema = Schema.fromConfig(
            ConfigFactory.parseString("model.features = [user, tags, clip], features.tags.max_ids = 3")
                    .withFallback(ConfigFactory.defaultReference()));

    @Test
    void everyRangeEqualsThatPartOfTheWholeBatches() {
        StoredBatch stored = StoredBatch.newBuilder()
                .setIds(encodeValues(
                        88, bytes -> bytes.asLongBuffer().put(new long[] {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})))
                .setIdCounts(encodeValues(6, bytes -> bytes.asShortBuffer().put(new short[] {2, 0, 3})))
                .setLabels(ByteString.copyFrom(new byte[] {1, 0, 0}))
                .setOmittedLabels(ByteString.copyFrom(new byte[] {0, 1, 0}))
                .setWeights(encodeValues(12, bytes -> bytes.asFloatBuffer().put(new float[] {1, 2, 3})))
                .build();
        var whole = new EventBatch(schema);
        whole.addAll(stored);
        whole.addAll(stored);

        for (int fromIndex = 0; fromIndex <= whole.getSize(); fromIndex++) {
            for (int toIndex = fromIndex; toIndex <= whole.getSize(); toIndex++) {
                var part = new EventBatch(schema);
                part.addRange(List.of(stored, stored), fromIndex, toIndex);

                assertThat(describeEvents(part)).isEqualTo(describeEvents(whole).subList(fromIndex, toIndex));
            }
        }
    }

    private List<List<?>> describeEvents(EventBatch events) {
        EventLabels labels = events.getEventLabels();
        return IntStream.range(0, events.getSize())
                .<List<?>>mapToObj(event -> List.of(
                        listIds(events, event),
                        (int) labels.getLabel(event, 0),
                        labels.hasLabel(event, 0),
                        labels.getWeight(event, 0)))
                .toList();
    }

    private List<List<Long>> listIds(EventBatch events, int event) {
        return IntStream.range(0, schema.getFeatureCount())
                .mapToObj(feature -> Arrays.stream(
                                events.getColumn(feature),
                                events.getIdStart(feature, event),
                                events.getIdStart(feature, event + 1))
                        .boxed()
                        .toList())
                .toList();
    }

    private static ByteString encodeValues(int sizeBytes, Consumer<ByteBuffer> writeValues) {
        ByteBuffer bytes = ByteBuffer.allocate(sizeBytes).order(LITTLE_ENDIAN);
        writeValues.accept(bytes);
        return ByteString.copyFrom(bytes);
    }
}
