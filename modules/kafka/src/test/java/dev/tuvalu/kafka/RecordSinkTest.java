package dev.tuvalu.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMap;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.request.JsonEventDecoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

/** Each record's user is its offset, and the record at {@link #INVALID_OFFSET} is invalid. */
class RecordSinkTest {
    private static final long INVALID_OFFSET = 7;

    private final JsonEventDecoder decoder = new JsonEventDecoder(
            Schema.fromConfig(ConfigFactory.load()).buildTopology().build());
    private final MockProducer<byte[], byte[]> producer =
            new MockProducer<>(true, null, new ByteArraySerializer(), new ByteArraySerializer());
    private final Queue<CompletableFuture<TokenResponse>> responses = new ArrayDeque<>();
    private final List<String> sentBatches = new ArrayList<>();
    private final RecordSink sink = new RecordSink(
            this::recordRequest,
            new DeadLetterWriter(producer, new ConsumerSettings("", "events", "feed", "invalid", ImmutableMap.of())));

    @Test
    void resendsOnlyTheRecordsThatAnotherConsumerHasNotSaved() {
        addResponse(6);
        addResponse(9);

        assertThat(sink.saveRecords("source", createRecords(3, 9), 4)).isEqualTo(9);

        assertThat(sentBatches).containsExactly("4-9 [4, 5, 6, 8]", "6-9 [6, 8]");
        assertThat(sink.getCounts()).isEqualTo(new RecordCounts(2, 1));
    }

    @Test
    void advancesPastBatchWithoutValidRecords() {
        assertThat(sink.saveRecords("source", createRecords(7, 8), 0)).isEqualTo(8);

        assertThat(producer.history()).hasSize(1);
        assertThat(sentBatches).isEmpty();
    }

    @Test
    void sendsNoEventsUnlessTheInvalidRecordsAreWritten() {
        producer.sendException = new KafkaException("refused");

        assertThatThrownBy(() -> sink.saveRecords("source", createRecords(6, 9), 0))
                .hasMessage("refused");
        assertThat(sentBatches).isEmpty();
    }

    @Test
    void retriesOnlyTemporaryErrors() {
        addFailure(ErrorCode.UNAVAILABLE);
        addFailure(ErrorCode.OVERLOADED);
        addFailure(ErrorCode.UNAUTHENTICATED);

        assertThatThrownBy(() -> sink.saveRecords("source", createRecords(0, 1), 0))
                .hasRootCauseMessage("UNAUTHENTICATED");
        assertThat(sentBatches).hasSize(3);
    }

    @Test
    void pipelineSendsBatchOnlyAfterItsPredecessorIsSaved() {
        addResponse(1);
        addResponse(2);
        var tasks = new ArrayDeque<Runnable>();
        var pipeline = new PartitionPipeline("source", sink, tasks::add);
        var _ = pipeline.submitBatch(() -> createRecords(0, 1));
        var _ = pipeline.submitBatch(() -> createRecords(1, 2));
        assertThat(pipeline.getSavedOffset()).isZero();

        while (!tasks.isEmpty()) {
            tasks.removeLast().run();
        }

        assertThat(sentBatches).containsExactly("0-1 [0]", "1-2 [1]");
        assertThat(pipeline.getSavedOffset()).isEqualTo(2);
    }

    private void addResponse(long sourceOffset) {
        responses.add(CompletableFuture.completedFuture(
                TokenResponse.newBuilder().setSourceOffset(sourceOffset).build()));
    }

    private void addFailure(ErrorCode code) {
        responses.add(CompletableFuture.failedFuture(new TuvaluException(code, code.name())));
    }

    private CompletableFuture<TokenResponse> recordRequest(SendEventsRequest request) {
        sentBatches.add("%d-%d %s"
                .formatted(
                        request.getSource().getStartOffset(),
                        request.getSource().getEndOffset(),
                        request.getColumns(0).getIdsList()));
        return responses.remove();
    }

    private DecodedRecords createRecords(long startOffset, long endOffset) {
        return new DecodedRecords(
                LongStream.range(startOffset, endOffset)
                        .mapToObj(RecordSinkTest::createRecord)
                        .toList(),
                decoder);
    }

    private static ConsumerRecord<byte[], byte[]> createRecord(long offset) {
        String value = offset == INVALID_OFFSET
                ? "{}"
                : "{\"user\": %d, \"clip\": 2, \"author\": 3, \"category\": 4, \"action\": \"like\"}".formatted(offset);
        return new ConsumerRecord<>("events", 0, offset, null, value.getBytes(UTF_8));
    }
}
