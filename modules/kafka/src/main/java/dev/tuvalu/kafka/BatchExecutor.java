package dev.tuvalu.kafka;

import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceRange;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Headers;

/** Decodes batches concurrently, and saves each after its predecessor. Thread-safe. */
final class BatchExecutor {
    static final int MAX_PENDING_BYTES = 128 << 20;

    /** Bounds the threads of a consumer with many partitions. */
    private static final int MIN_BATCH_BYTES = MAX_PENDING_BYTES / 64;

    /** The heap of a record or a header, apart from its content. */
    private static final int OVERHEAD_BYTES = 200;

    private final DecodedRecords.Decoder decoder;
    private final Consumer<String> onFenced;
    private final RecordSink sink;
    private final Executor executor;
    private final Semaphore freeBytes = new Semaphore(MAX_PENDING_BYTES);

    /** {@code onFenced} gets the observed token of a fenced batch, and returns once {@code decoder} uses a later one. */
    BatchExecutor(DecodedRecords.Decoder decoder, Consumer<String> onFenced, RecordSink sink, Executor executor) {
        this.decoder = decoder;
        this.onFenced = onFenced;
        this.sink = sink;
        this.executor = executor;
    }

    static long estimateBytes(Iterable<ConsumerRecord<byte[], byte[]>> records) {
        long sizeBytes = 0;
        for (ConsumerRecord<byte[], byte[]> record : records) {
            sizeBytes += OVERHEAD_BYTES
                    + record.serializedKeySize()
                    + record.serializedValueSize()
                    + estimateHeaderBytes(record.headers());
        }
        return sizeBytes;
    }

    static long estimateHeaderBytes(Headers headers) {
        long sizeBytes = 0;
        for (var header : headers) {
            sizeBytes += OVERHEAD_BYTES + header.key().length() + (header.value() == null ? 0 : header.value().length);
        }
        return sizeBytes;
    }

    /** Blocks while the pending batches have {@link #MAX_PENDING_BYTES}. The result is that of {@link RecordSink#saveRecords}. */
    CompletableFuture<Optional<Source>> submitBatch(
            SourceRange range,
            List<ConsumerRecord<byte[], byte[]>> records,
            CompletableFuture<Optional<Source>> predecessor) {
        int sizeBytes = Math.clamp(estimateBytes(records), MIN_BATCH_BYTES, MAX_PENDING_BYTES);
        freeBytes.acquireUninterruptibly(sizeBytes);
        return CompletableFuture.supplyAsync(() -> decoder.decodeRecords(range, records), executor)
                .thenCombineAsync(
                        predecessor,
                        (decoded, stored) ->
                                stored.flatMap(source -> sink.saveRecords(source, records, decoded, decoder, onFenced)),
                        executor)
                .whenComplete((_, _) -> freeBytes.release(sizeBytes));
    }
}
