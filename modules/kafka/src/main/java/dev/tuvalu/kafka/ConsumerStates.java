package dev.tuvalu.kafka;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.kafka.proto.ConsumerState;
import dev.tuvalu.kafka.proto.ConsumerState.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.KafkaException;

/**
 * Parses a source's state, and maintains its spans. A snapshot or a copy of the cluster has the spans until its own time, so they
 * tell which decisions of other clusters this one has inherited.
 */
final class ConsumerStates {
    static final int FORMAT_VERSION = 1;
    static final int MAX_SPAN_COUNT = 64;
    static final int MAX_SPANS_BYTES = MAX_SPAN_COUNT * 40;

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
     * Returns {@code state} for the next batch of {@code source}. After a rewind that batch starts a span with a new ID, so a dead
     * letter that was beyond the source's offset never matches a span again.
     */
    static ConsumerState addSpan(ConsumerState state, Source source, ClusterIncarnation incarnation) {
        List<Span> spans = new ArrayList<>(state.getSpansList());
        long hash = incarnation.computeHash();
        if (spans.isEmpty() || spans.getLast().getIncarnationHash() != hash || source.getIsStateUpdated()) {
            spans.removeIf(span -> span.getStartOffset() >= source.getOffset());
            spans.add(Span.newBuilder()
                    .setStartOffset(source.getOffset())
                    .setIncarnationHash(hash)
                    .setId(ThreadLocalRandom.current().nextLong())
                    .build());
        }
        return state.toBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .clearSpans()
                .addAllSpans(spans.subList(Math.max(0, spans.size() - MAX_SPAN_COUNT), spans.size()))
                .build();
    }

    static List<Span> listSpans(Source source) {
        return parseState(source.getState()).getSpansList();
    }

    /** Returns the ID of the span that has {@code offset}, in hexadecimal. Requires an offset below the source's. */
    static Optional<String> findSpanId(List<Span> spans, long offset) {
        return spans.reversed().stream()
                .filter(span -> span.getStartOffset() <= offset)
                .findFirst()
                .map(span -> Long.toHexString(span.getId()));
    }
}
