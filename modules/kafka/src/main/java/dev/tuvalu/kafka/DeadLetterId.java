package dev.tuvalu.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * The identity of a dead letter, which all of its copies share.
 *
 * @param version distinguishes the records with one offset: the original's timestamp, which is later after a truncation, or 0 if
 *     that is unknown. For an unordered origin it is a checksum, so that each correction of a record is a new one.
 */
record DeadLetterId(Origin origin, long offset, long version) {
    static final String TOPIC_HEADER = "tuvalu.topic";
    static final String PARTITION_HEADER = "tuvalu.partition";
    static final String OFFSET_HEADER = "tuvalu.offset";
    static final String GROUP_HEADER = "tuvalu.group";
    static final String SOURCE_HEADER = "tuvalu.source";
    static final String CLUSTER_HEADER = "tuvalu.cluster";
    static final String SPAN_HEADER = "tuvalu.span";
    static final String RUN_HEADER = "tuvalu.run";

    /** That of the copy's value, so that a correction with the same headers is no copy. */
    static final String CHECKSUM_HEADER = "tuvalu.checksum";

    static final String DESTINATION_HEADER = "tuvalu.dead_letter_topic";

    /** The copy's own timestamp is new, because retention would delete a copy with an old one early. */
    static final String TIMESTAMP_HEADER = "tuvalu.timestamp";

    private static final String DEFAULT_TOPIC_SUFFIX = ".invalid";

    /**
     * One sequence of dead letters. Each group passes a partition at its own time.
     *
     * @param group empty for an unordered origin
     * @param depth counts the {@link DeadLetterWriter}s between that partition and the consumed one; 0 if another producer follows them
     * @param runId the run of that partition's source, within which first copies are in order; 0 if it has none or is unordered
     */
    record Origin(String topic, int partition, String group, int depth, long runId) {
        boolean isOrdered() {
            return depth > 0;
        }
    }

    /** Returns nothing unless {@code record} has the headers of a dead letter. Each writer appends its own. */
    static Optional<DeadLetterId> findId(ConsumerRecord<byte[], byte[]> record) {
        if (record.headers().lastHeader(OFFSET_HEADER) == null) {
            return Optional.empty();
        }
        List<String> topics = listHeadersFromLast(record, TOPIC_HEADER);
        List<String> partitions = listHeadersFromLast(record, PARTITION_HEADER);
        List<String> offsets = listHeadersFromLast(record, OFFSET_HEADER);
        int writerCount = Ints.min(topics.size(), partitions.size(), offsets.size());
        if (writerCount == 0) {
            return Optional.empty();
        }
        // An older release has passed each copy on, so only the earliest writer's headers are common to them.
        int index = 0;
        while (index + 1 < writerCount && topics.get(index).equals(topics.get(index + 1) + DEFAULT_TOPIC_SUFFIX)) {
            index++;
        }
        Integer partition = Ints.tryParse(partitions.get(index));
        Long offset = Longs.tryParse(offsets.get(index));
        if (partition == null || offset == null || offset < 0) {
            return Optional.empty();
        }
        // An older release has not named the destination.
        boolean isOrdered = record.topic()
                        .equals(Iterables.getFirst(
                                listHeadersFromLast(record, DESTINATION_HEADER),
                                topics.getFirst() + DEFAULT_TOPIC_SUFFIX))
                && hasWrittenValue(record);
        long timestamp = findOriginalTimestamp(record).orElse(0L);
        List<String> groups = listHeadersFromLast(record, GROUP_HEADER);
        String group = isOrdered && index < groups.size() ? groups.get(index) : "";
        List<String> runs = listHeadersFromLast(record, RUN_HEADER);
        Long runId = isOrdered && index < runs.size() ? Longs.tryParse(runs.get(index)) : null;
        return Optional.of(new DeadLetterId(
                new Origin(
                        topics.get(index),
                        partition,
                        group,
                        isOrdered ? index + 1 : 0,
                        Objects.requireNonNullElse(runId, 0L)),
                offset,
                isOrdered ? timestamp : RejectedRecords.computeChecksum(timestamp, record.value())));
    }

    /** Returns nothing unless {@code record} has the timestamp header of a dead letter. */
    static Optional<Long> findOriginalTimestamp(ConsumerRecord<byte[], byte[]> record) {
        return Optional.ofNullable(record.headers().lastHeader(TIMESTAMP_HEADER))
                .map(DeadLetterId::decodeText)
                .map(Longs::tryParse);
    }

    /** Returns the empty string for an absent header. */
    static String readLastHeader(ConsumerRecord<byte[], byte[]> record, String name) {
        Header header = record.headers().lastHeader(name);
        return header == null ? "" : decodeText(header);
    }

    static String formatChecksum(byte @Nullable [] value) {
        return Integer.toHexString(RejectedRecords.computeChecksum(0, value));
    }

    /** An older release has written no checksum. */
    private static boolean hasWrittenValue(ConsumerRecord<byte[], byte[]> record) {
        String checksum = readLastHeader(record, CHECKSUM_HEADER);
        return checksum.isEmpty() || checksum.equals(formatChecksum(record.value()));
    }

    private static List<String> listHeadersFromLast(ConsumerRecord<byte[], byte[]> record, String name) {
        return Streams.stream(record.headers().headers(name))
                .map(DeadLetterId::decodeText)
                .toList()
                .reversed();
    }

    private static String decodeText(Header header) {
        return header.value() == null ? "" : new String(header.value(), UTF_8);
    }
}
