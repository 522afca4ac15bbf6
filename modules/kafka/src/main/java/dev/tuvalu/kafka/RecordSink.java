package dev.tuvalu.kafka;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.EventOutcomes;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.kafka.DeadLetterWriter.InvalidRecord;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Saves valid records in the cluster and invalid ones in the dead-letter topic. Thread-safe; calls block. */
final class RecordSink {
    /** The consumer fails once consecutive batches have this many more invalid records than valid ones. */
    static final int MAX_INVALID_EXCESS = 100;

    private static final Logger LOGGER = LoggerFactory.getLogger(RecordSink.class);
    private static final double WARNINGS_PER_SECOND = 0.1;

    // Together, several refreshes of the client's topology.
    private static final int MAX_DECODE_ATTEMPTS = 20;
    private static final Duration DECODE_INTERVAL = Duration.ofMillis(250);

    private final Function<SendEventsRequest, CompletableFuture<TokenResponse>> sendEvents;
    private final Supplier<ClusterOffsets> fetchOffsets;
    private final DeadLetterWriter deadLetters;
    private final ConsumerSettings settings;
    private final ConsumerMetrics metrics;
    private final RateLimiter warnings = RateLimiter.create(WARNINGS_PER_SECOND);
    private final AtomicLong invalidExcess = new AtomicLong();

    RecordSink(
            Function<SendEventsRequest, CompletableFuture<TokenResponse>> sendEvents,
            Supplier<ClusterOffsets> fetchOffsets,
            DeadLetterWriter deadLetters,
            ConsumerSettings settings,
            ConsumerMetrics metrics) {
        this.sendEvents = sendEvents;
        this.fetchOffsets = fetchOffsets;
        this.deadLetters = deadLetters;
        this.settings = settings;
        this.metrics = metrics;
    }

    /**
     * Returns whether the source's offset is now the end of the range. If not, it has moved by another cause.
     *
     * @param decodeWithout decodes the same records, except those at the given offsets, with the latest actions and record of deletions
     * @param onFenced gets the observed token of a fenced batch, and returns once {@code decodeWithout} uses a later one
     */
    boolean saveRecords(
            DecodedRecords records, Function<Set<Long>, DecodedRecords> decodeWithout, Consumer<String> onFenced) {
        var writtenOffsets = new HashSet<Long>();
        // A change of the actions must not train a record that is already a dead letter.
        Supplier<DecodedRecords> decodeAgain = () -> decodeWithout.apply(writtenOffsets);
        while (true) {
            int eventCount = EventOutcomes.countEvents(records.request());
            List<InvalidRecord> invalidRecords = records.invalidRecords();
            invalidRecords.forEach(
                    invalid -> writtenOffsets.add(invalid.original().offset()));
            checkInvalidRecords(invalidRecords, eventCount);
            // This comes first, because no consumer reads a record again once the source's offset has passed it.
            deadLetters.writeRecords(invalidRecords);
            metrics.invalidRecords.increment(invalidRecords.size());
            SourceRange range = records.request().getSource();
            TokenResponse response;
            try {
                response = sendBatch(records.request());
            } catch (TuvaluException error) {
                records = awaitRemovedAction(decodeAgain, error);
                continue;
            }
            if (response == null || !response.getFenced()) {
                boolean isSaved = response != null && response.getSourceOffset() == range.getEndOffset();
                if (isSaved) {
                    metrics.savedEvents.increment(eventCount);
                    metrics.droppedRecords.increment(records.droppedCount());
                }
                return isSaved;
            }
            onFenced.accept(range.getObservedToken());
            records = decodeAgain.get();
        }
    }

    /** An ingest node refuses a removed action before the client knows of it. Throws {@code error} if no further record becomes invalid. */
    private static DecodedRecords awaitRemovedAction(Supplier<DecodedRecords> decodeAgain, TuvaluException error) {
        for (int attempt = 0;
                error.getCode() == ErrorCode.INVALID_ARGUMENT && attempt < MAX_DECODE_ATTEMPTS;
                attempt++) {
            Uninterruptibles.sleepUninterruptibly(DECODE_INTERVAL);
            DecodedRecords decoded = decodeAgain.get();
            if (!decoded.invalidRecords().isEmpty()) {
                return decoded;
            }
        }
        throw error;
    }

    private void checkInvalidRecords(List<InvalidRecord> records, int eventCount) {
        long excess = invalidExcess.updateAndGet(previous -> Math.max(0, previous + records.size() - eventCount));
        if (records.isEmpty()) {
            return;
        }
        if (excess >= MAX_INVALID_EXCESS && !settings.skipsInvalidRecords()) {
            throw new KafkaException(
                    "Most records are invalid, such as that in %s; correct the cause, or pass --skip-invalid to continue without them"
                            .formatted(records.getFirst().describeError()));
        }
        if (warnings.tryAcquire()) {
            LOGGER.warn("Invalid record in {}", records.getFirst().describeError());
        }
    }

    /** Returns null if the source's offset is no longer the start of the range. */
    private @Nullable TokenResponse sendBatch(SendEventsRequest request) {
        SourceRange range = request.getSource();
        try {
            return ClusterCalls.retryCall(() -> sendEvents.apply(request));
        } catch (TuvaluException error) {
            // After a rewind or a recovery, the cluster refuses the batch for its gap.
            if (error.getCode() == ErrorCode.INVALID_ARGUMENT
                    && fetchOffsets.get().getSource(range.getName()).getOffset() != range.getStartOffset()) {
                return null;
            }
            throw error;
        }
    }
}
