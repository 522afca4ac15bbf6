package dev.tuvalu.kafka;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.kafka.proto.ConsumerState;
import dev.tuvalu.kafka.proto.ConsumerState.Span;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;

/**
 * Recognizes the dead letters of other clusters in a shared topic. This cluster has trained their originals, will read them, or has
 * dead letters of its own for them. An instance serves one batch, so that its offsets are later than the records. Not thread-safe.
 */
final class DeadLetterFilter {
    private final String clusterId;
    private final Supplier<ClusterOffsets> getOffsets;
    private final Supplier<Set<String>> getSourceNames;
    private final Map<String, ConsumerState> statesBySource = new HashMap<>();
    private final Map<String, Boolean> isOwnByGroup = new HashMap<>();

    DeadLetterFilter(String clusterId, Supplier<ClusterOffsets> fetchOffsets) {
        this.clusterId = clusterId;
        getOffsets = Suppliers.memoize(fetchOffsets::get);
        getSourceNames = Suppliers.memoize(() -> getOffsets.get().sources().values().stream()
                .map(Source::getName)
                .collect(toSet()));
    }

    /** Whoever produces a corrected record has selected it, for every cluster that reads its topic. */
    boolean isForeign(ConsumerRecord<byte[], byte[]> record, DeadLetterId id) {
        if (!id.origin().isOrdered()) {
            return false;
        }
        String sourceName = DeadLetterId.readLastHeader(record, DeadLetterId.SOURCE_HEADER);
        String group = DeadLetterId.readLastHeader(record, DeadLetterId.GROUP_HEADER);
        Long offset = Longs.tryParse(DeadLetterId.readLastHeader(record, DeadLetterId.OFFSET_HEADER));
        if (sourceName.isEmpty() || offset == null) {
            // An older release has written it, and has also passed on the dead letters of other groups.
            return !isOwnGroup(group) || !isOwnGroup(id.origin().group());
        }
        Source source = getOffsets.get().getSource(sourceName);
        ConsumerState state = getState(sourceName);
        if (source.getName().isEmpty() || offset < source.getOffset()) {
            return !isOwn(record, state.getSpansList(), offset);
        }
        if (state.getRewoundSpansCount() > 0 && isOwn(record, state.getRewoundSpansList(), offset)) {
            throw new KafkaException(
                    "Offset %d of %s-%d is the dead letter of offset %d of the source %s, which was set back to %d. It must be trained only if that record is not read again; first consume or skip that source past it"
                            .formatted(
                                    record.offset(),
                                    record.topic(),
                                    record.partition(),
                                    offset,
                                    ErrorMessages.quoteValue(sourceName),
                                    source.getOffset()));
        }
        return true;
    }

    long findRunStartOffset(String sourceName, long offset) {
        return ConsumerStates.findRunStartOffset(getState(sourceName).getSpansList(), offset);
    }

    private ConsumerState getState(String sourceName) {
        return statesBySource.computeIfAbsent(
                sourceName,
                _ -> ConsumerStates.parseState(
                        getOffsets.get().getSource(sourceName).getState()));
    }

    private boolean isOwn(ConsumerRecord<byte[], byte[]> record, List<Span> spans, long offset) {
        return ConsumerStates.findSpan(spans, offset)
                .map(span -> ConsumerStates.formatId(span.getId())
                        .equals(DeadLetterId.readLastHeader(record, DeadLetterId.SPAN_HEADER)))
                .orElseGet(() -> clusterId.equals(DeadLetterId.readLastHeader(record, DeadLetterId.CLUSTER_HEADER))
                        && isOwnGroup(DeadLetterId.readLastHeader(record, DeadLetterId.GROUP_HEADER)));
    }

    /** A placeholder may be a source of any group. */
    private boolean isOwnGroup(String group) {
        return group.isEmpty()
                || isOwnByGroup.computeIfAbsent(
                        group,
                        _ -> getSourceNames.get().stream()
                                .anyMatch(name ->
                                        SourceNames.isPlaceholder(name) || ConsumedTopic.isSourceOfGroup(name, group)));
    }
}
