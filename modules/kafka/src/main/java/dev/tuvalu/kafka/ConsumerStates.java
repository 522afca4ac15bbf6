package dev.tuvalu.kafka;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.kafka.proto.ConsumerState;
import dev.tuvalu.kafka.proto.ConsumerState.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.KafkaException;

/**
 * Parses a source's state, and maintains its spans. A snapshot or a copy of the cluster has the spans until its own time, so they
 * tell which decisions of other clusters this one has inherited.
 */
public final class ConsumerStates {
    static final int FORMAT_VERSION = 2;

    /** Permits format version 2. */
    static final int MIN_CLUSTER_VERSION = 2;

    static final int MAX_SPAN_COUNT = 64;
    static final int MAX_SPANS_BYTES = 2 * MAX_SPAN_COUNT * 48;

    /** Marks a source that the cluster does not have, and is never stored. */
    private static final ConsumerState ABSENT_SOURCE_STATE =
            ConsumerState.newBuilder().addSpans(Span.getDefaultInstance()).build();

    private ConsumerStates() {}

    static ConsumerState parseState(ByteString bytes) {
        try {
            ConsumerState state = ConsumerState.parseFrom(bytes);
            if (state.getFormatVersion() > FORMAT_VERSION) {
                throw new KafkaException("The source's state has format version %d; expected at most %d"
                        .formatted(state.getFormatVersion(), FORMAT_VERSION));
            }
            return state;
        } catch (InvalidProtocolBufferException error) {
            throw new KafkaException("The source's state is not that of \"tuvalu consume\"", error);
        }
    }

    /**
     * Returns the state with which {@code source} continues at {@code offset}. The spans keep telling which dead letters belong to
     * offsets that are not read again. A lower offset of a dead-letter topic trains its records again.
     */
    public static ByteString moveOffset(Source source, long offset, int clusterVersion) {
        boolean isLower = offset < source.getOffset();
        if (!ConsumedTopic.isKafkaSource(source.getName()) || clusterVersion < MIN_CLUSTER_VERSION) {
            return isLower ? ByteString.EMPTY : source.getState();
        }
        ConsumerState.Builder state = parseState(source.getState()).toBuilder();
        return moveSpans(isLower ? state.clearOrigins() : state, source.getOffset(), offset)
                .toByteString();
    }

    /**
     * Returns the source {@code name} for a batch that skips records. {@code stored} has no name if the cluster lacks that source. A
     * consumer of dead letters starts a run, because the {@link DeadLetterIndex} of the next topic assumes that a run has no gap.
     */
    static Source prepareSkip(Source stored, String name) {
        Source.Builder source = stored.toBuilder().setName(name);
        if (stored.getName().isEmpty()) {
            source.setState(ABSENT_SOURCE_STATE.toByteString());
        } else if (parseState(stored.getState()).getOriginsCount() > 0) {
            source.setIsStateUpdated(true);
        }
        return source.build();
    }

    /**
     * Returns {@code state} after a batch of {@code source} that ends at {@code endOffset}. After a rewind that batch starts a span with
     * a new ID, so a dead letter whose original is read again never matches a span again.
     */
    static ConsumerState advanceSpans(
            ConsumerState state, Source source, long endOffset, boolean hasRecords, ClusterIncarnation incarnation) {
        if (endOffset == source.getOffset()) {
            // The cluster saves every such batch, so those of several consumers would replace each other's spans.
            return state;
        }
        if (!hasRecords && state.equals(ABSENT_SOURCE_STATE)) {
            // A removed source may have read these offsets. Without a span, the cluster's ID selects their dead
            // letters.
            return state;
        }
        if (!hasRecords && state.getRewoundSpansCount() > 0) {
            return moveSpans(state.toBuilder(), source.getOffset(), endOffset);
        }
        List<Span> spans = new ArrayList<>(state.getSpansList());
        Span last = spans.isEmpty() ? Span.getDefaultInstance() : spans.getLast();
        boolean hasRuns = incarnation.clusterVersion() >= MIN_CLUSTER_VERSION;
        // A span that a move has attached has no incarnation.
        boolean startsRun =
                source.getIsStateUpdated() || last.getIncarnationHash() == 0 || (hasRuns && last.getRunId() == 0);
        if (startsRun || last.getIncarnationHash() != incarnation.computeHash()) {
            spans.removeIf(span -> span.getStartOffset() >= source.getOffset());
            Span.Builder span = createSpan(source.getOffset()).setIncarnationHash(incarnation.computeHash());
            spans.add(span.setRunId(!startsRun ? last.getRunId() : hasRuns ? span.getId() : 0)
                    .build());
        }
        ConsumerState.Builder advanced = state.toBuilder().clearSpans().addAllSpans(selectLatestSpans(spans));
        if (state.getRewoundSpansCount() > 0
                && state.getRewoundSpansList().getLast().getStartOffset() <= endOffset) {
            advanced.clearRewoundSpans();
        }
        return advanced.setFormatVersion(Math.max(state.getFormatVersion(), hasRuns ? FORMAT_VERSION : 1))
                .build();
    }

    static List<Span> listSpans(Source source) {
        return parseState(source.getState()).getSpansList();
    }

    /** Returns the span that has {@code offset}, unless that is unknown. */
    static Optional<Span> findSpan(List<Span> spans, long offset) {
        return spans.reversed().stream()
                .filter(span -> span.getStartOffset() <= offset)
                .findFirst()
                .filter(span -> span.getId() != 0);
    }

    /** Returns the start of the adjacent spans of one run that have {@code offset}, or 0. A second read of a range divides a run. */
    static long findRunStartOffset(List<Span> spans, long offset) {
        Span first = Span.getDefaultInstance();
        for (Span span : spans) {
            if (span.getStartOffset() <= offset && span.getRunId() != first.getRunId()) {
                first = span;
            }
        }
        return first.getStartOffset();
    }

    static String formatId(long id) {
        return Long.toHexString(id);
    }

    /** Divides all known spans at {@code offset}. Those that were never read get a span that matches no dead letter. */
    private static ConsumerState moveSpans(ConsumerState.Builder state, long previousOffset, long offset) {
        NavigableMap<Long, Span> spans = new TreeMap<>(Map.of(0L, Span.getDefaultInstance()));
        state.getSpansList().forEach(span -> spans.put(span.getStartOffset(), span));
        spans.tailMap(previousOffset).clear();
        selectSpansFrom(state.getRewoundSpansList(), previousOffset)
                .forEach(span -> spans.put(span.getStartOffset(), span));
        spans.putIfAbsent(previousOffset, createSpan(previousOffset).build());
        List<Span> all = List.copyOf(spans.values());
        return state.setFormatVersion(FORMAT_VERSION)
                .clearSpans()
                .addAllSpans(selectLatestSpans(List.copyOf(spans.headMap(offset).values())))
                .clearRewoundSpans()
                .addAllRewoundSpans(
                        spans.lastKey() > offset ? selectLatestSpans(selectSpansFrom(all, offset)) : List.of())
                .build();
    }

    /** Returns the parts of {@code spans} from {@code offset} on, without their incarnations, so that no batch continues one. */
    private static List<Span> selectSpansFrom(List<Span> spans, long offset) {
        Map<Long, Span> selected = new TreeMap<>();
        for (Span span : spans) {
            long startOffset = Math.max(offset, span.getStartOffset());
            selected.put(
                    startOffset,
                    span.toBuilder()
                            .setStartOffset(startOffset)
                            .clearIncarnationHash()
                            .build());
        }
        return List.copyOf(selected.values());
    }

    private static List<Span> selectLatestSpans(List<Span> spans) {
        return spans.subList(Math.max(0, spans.size() - MAX_SPAN_COUNT), spans.size());
    }

    private static Span.Builder createSpan(long startOffset) {
        return Span.newBuilder()
                .setStartOffset(startOffset)
                .setId(ThreadLocalRandom.current().nextLong() | 1);
    }
}
