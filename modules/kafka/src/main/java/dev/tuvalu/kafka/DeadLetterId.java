package dev.tuvalu.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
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

    /** Clusters store both prefixes. */
    private static final String VALUE_GROUP_PREFIX = "#value/";

    private static final String SPAN_GROUP_PREFIX = "#span/";

    /**
     * One sequence of dead letters. Each group passes a partition at its own time.
     *
     * @param group empty for an unordered origin and for corrections
     * @param depth counts the {@link DeadLetterWriter}s between that partition and the consumed one; 0 if another producer follows them
     * @param runId the run of that partition's source, within which first copies are in order; 0 if it has none or is unordered
     * @param laterRunsHash identifies the runs of the consumers that have copied the records from dead-letter topics; 0 if none has
     *     a run. It divides the sequence into ascending ones without gaps, and copies of one record can differ in it.
     */
    record Origin(String topic, int partition, String group, int depth, long runId, long laterRunsHash) {
        boolean isOrdered() {
            return depth > 0;
        }

        Origin clearLaterRuns() {
            return new Origin(topic, partition, group, depth, runId, 0);
        }
    }

    interface RunLookup {
        /** See {@link ConsumerStates#findRunStartOffset}. */
        long findRunStartOffset(String sourceName, long offset);
    }

    /** Returns nothing unless {@code record} has the headers of a dead letter. Each writer appends its own. */
    static Optional<DeadLetterId> findId(ConsumerRecord<byte[], byte[]> record, RunLookup lookup) {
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
        // A correction is another record than the one that the earlier writers have copied.
        int valueWriterCount = countWritersOfValue(record);
        boolean isCopyOfCorrection = valueWriterCount > 0 && valueWriterCount <= index;
        if (isCopyOfCorrection) {
            index = valueWriterCount - 1;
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
                && valueWriterCount > 0;
        long timestamp = findOriginalTimestamp(record).orElse(0L);
        String topic = topics.get(index);
        if (!isOrdered) {
            return Optional.of(new DeadLetterId(
                    new Origin(topic, partition, "", 0, 0, 0),
                    offset,
                    RejectedRecords.computeChecksum(timestamp, record.value())));
        }
        List<String> groups = listHeadersFromLast(record, GROUP_HEADER);
        String group = index < groups.size() ? groups.get(index) : "";
        List<String> runs = listHeadersFromLast(record, RUN_HEADER);
        long runId = index < runs.size() ? parseRunId(runs.get(index)) : 0;
        int depth = index + 1;
        // The earliest writer of a correction has read a dead-letter topic, so it counts as a later writer.
        Origin origin = isCopyOfCorrection
                ? new Origin(topic, partition, "", depth, 0, computeRunsHash(record, depth, lookup))
                : new Origin(topic, partition, group, depth, runId, computeRunsHash(record, index, lookup));
        return Optional.of(new DeadLetterId(origin, offset, timestamp));
    }

    /** Identifies the value of an ordered dead letter without a checksum, whose corrections have this identity too. */
    Optional<DeadLetterId> findValueId(ConsumerRecord<byte[], byte[]> record) {
        return listHeadersFromLast(record, CHECKSUM_HEADER).size() >= origin.depth()
                ? Optional.empty()
                : Optional.of(new DeadLetterId(
                        new Origin(origin.topic(), origin.partition(), VALUE_GROUP_PREFIX + origin.group(), 0, 0, 0),
                        offset,
                        RejectedRecords.computeChecksum(0, record.value())));
    }

    /** Identifies an ordered dead letter within the span of each writer that has no run. Only within that are its first copies in order. */
    List<DeadLetterId> listSpanIds(ConsumerRecord<byte[], byte[]> record) {
        List<String> runs = listHeadersFromLast(record, RUN_HEADER);
        var ids = new ArrayList<DeadLetterId>();
        for (int index = 0; index < origin.depth(); index++) {
            if (index >= runs.size() || parseRunId(runs.get(index)) == 0) {
                String span = Iterables.get(listHeadersFromLast(record, SPAN_HEADER), index, "");
                ids.add(new DeadLetterId(
                        new Origin(origin.topic(), origin.partition(), SPAN_GROUP_PREFIX + span, index + 1, 0, 0),
                        Objects.requireNonNullElse(
                                Longs.tryParse(listHeadersFromLast(record, OFFSET_HEADER)
                                        .get(index)),
                                0L),
                        0));
            }
        }
        return ids;
    }

    /** Returns the run of the latest writer, or 0. */
    static long readLastRunId(ConsumerRecord<byte[], byte[]> record) {
        return parseRunId(readLastHeader(record, RUN_HEADER));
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

    /** Counts the writers since the value's last change; MAX_VALUE if it has none. An older release has written no checksum. */
    private static int countWritersOfValue(ConsumerRecord<byte[], byte[]> record) {
        String expected = formatChecksum(record.value());
        int index = Iterables.indexOf(
                listHeadersFromLast(record, CHECKSUM_HEADER),
                checksum -> !checksum.isEmpty() && !checksum.equals(expected));
        return index < 0 ? Integer.MAX_VALUE : index;
    }

    /** Clusters store the result. It is 0 if every run is 0, as it is at cluster version 1. */
    private static long computeRunsHash(ConsumerRecord<byte[], byte[]> record, int writerCount, RunLookup lookup) {
        List<String> runs = listHeadersFromLast(record, RUN_HEADER);
        List<String> sources = listHeadersFromLast(record, SOURCE_HEADER);
        List<String> offsets = listHeadersFromLast(record, OFFSET_HEADER);
        long hash = 0;
        for (int index = 0; index < Ints.min(writerCount, runs.size(), sources.size()); index++) {
            long runId = parseRunId(runs.get(index));
            Long offset = Longs.tryParse(offsets.get(index));
            if (runId != 0 && offset != null) {
                hash = 31 * hash + runId + lookup.findRunStartOffset(sources.get(index), offset);
            }
        }
        return hash;
    }

    private static long parseRunId(String header) {
        return Objects.requireNonNullElse(Longs.tryParse(header), 0L);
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
