package dev.tuvalu.kafka;

import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * Deserializes keys and values, and limits the decompressed bytes of one poll, which Kafka limits only by its record count.
 * When a deserializer throws, the poll returns the earlier records, and the next poll starts with the refused one. The
 * first record of a poll is never refused, so the exception does not leave Kafka's client. Confined to the polling thread.
 */
final class PollBudget extends ByteArrayDeserializer {
    static final int MAX_POLL_BYTES = 3 << 20;

    private long sizeBytes;

    /** The key and the value of one record share this instance. */
    private @Nullable Headers recordHeaders;

    void beginPoll() {
        sizeBytes = 0;
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Different records can have equal headers.
    public byte[] deserialize(String topic, Headers headers, byte[] data) {
        if (headers != recordHeaders) {
            if (sizeBytes >= MAX_POLL_BYTES) {
                throw new SerializationException("The poll has reached %d bytes".formatted(MAX_POLL_BYTES));
            }
            recordHeaders = headers;
            sizeBytes += BatchExecutor.estimateHeaderBytes(headers);
        }
        sizeBytes += data.length;
        return data;
    }
}
