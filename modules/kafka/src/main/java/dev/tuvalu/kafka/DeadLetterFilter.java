package dev.tuvalu.kafka;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.kafka.UncertainDeadLetters.Cause;
import dev.tuvalu.kafka.proto.ConsumerState;
import dev.tuvalu.kafka.proto.ConsumerState.Span;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Recognizes the dead letters of other clusters in a shared topic. This cluster has trained their originals, will read them, or has
 * dead letters of its own for them. An instance serves one batch, so that its offsets are later than the records. Not thread-safe.
 */
final class DeadLetterFilter {
    private final String clusterId;
    private final UncertainDeadLetters uncertain;
    private final Supplier<ClusterOffsets> getOffsets;
    private final Supplier<Set<String>> getSourceNames;
    private final Map<String, ConsumerState> statesBySource = new HashMap<>();
    private final Map<String, Boolean> isOwnByGroup = new HashMap<>();

    DeadLetterFilter(String clusterId, Supplier<ClusterOffsets> fetchOffsets, UncertainDeadLetters uncertain) {
        this.uncertain = uncertain;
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
        if (source.getName().isEmpty()) {
            return getOffsets.get().isExhaustive() || !isOwnWithoutSpan(record);
        }
        if (offset < source.getOffset()) {
            return !isOwn(record, state.getSpansList(), offset);
        }
        // Cluster version 1 stores no rewound spans.
        boolean mayBeOwn = state.getRewoundSpansCount() > 0
                ? ConsumerStates.findSpan(state.getRewoundSpansList(), offset)
                        .map(span -> hasSpan(record, span))
                        .orElseGet(() -> namesThisCluster(record))
                : namesThisCluster(record) && DeadLetterId.readLastRunId(record) == 0;
        return !mayBeOwn || !uncertain.shouldTrain(record, Cause.REWOUND);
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
        long runId = DeadLetterId.readLastRunId(record);
        Optional<Span> span = ConsumerStates.findSpan(spans, offset);
        if (span.isEmpty()) {
            // No rewind has interrupted a run that the oldest span continues. One that a move has attached has no
            // incarnation.
            boolean continuesRun = runId != 0
                    && !spans.isEmpty()
                    && spans.getFirst().getRunId() == runId
                    && spans.getFirst().getIncarnationHash() != 0;
            return continuesRun || isOwnWithoutSpan(record);
        }
        // At cluster version 1, a span also covers the offsets that were skipped after a backfill.
        boolean mayBeSkipped = runId == 0 && span.get().getRunId() == 0 && namesThisCluster(record);
        return hasSpan(record, span.get()) || (mayBeSkipped && uncertain.shouldTrain(record, Cause.REWOUND));
    }

    private boolean isOwnWithoutSpan(ConsumerRecord<byte[], byte[]> record) {
        return namesThisCluster(record) && uncertain.shouldTrain(record, Cause.UNLISTED);
    }

    private boolean namesThisCluster(ConsumerRecord<byte[], byte[]> record) {
        return clusterId.equals(DeadLetterId.readLastHeader(record, DeadLetterId.CLUSTER_HEADER));
    }

    private static boolean hasSpan(ConsumerRecord<byte[], byte[]> record, Span span) {
        return ConsumerStates.formatId(span.getId())
                .equals(DeadLetterId.readLastHeader(record, DeadLetterId.SPAN_HEADER));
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
