package dev.tuvalu.kafka;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableSet;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tuvalu.api.Backoff;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.kafka.DeadLetterWriter.InvalidRecord;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Saves valid records in the cluster and invalid ones in the dead-letter topic. Thread-safe; calls block. */
final class RecordSink {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecordSink.class);
    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(100);
    private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(2);
    private static final double WARNINGS_PER_SECOND = 0.1;
    private static final ImmutableSet<ErrorCode> PERMANENT_ERRORS =
            ImmutableSet.of(ErrorCode.INVALID_ARGUMENT, ErrorCode.UNAUTHENTICATED, ErrorCode.TOO_LARGE);

    private final Function<SendEventsRequest, CompletableFuture<TokenResponse>> sendEvents;
    private final DeadLetterWriter deadLetters;
    private final RateLimiter invalidRecordWarnings = RateLimiter.create(WARNINGS_PER_SECOND);
    private final RateLimiter retryWarnings = RateLimiter.create(WARNINGS_PER_SECOND);
    private final LongAdder eventCount = new LongAdder();
    private final LongAdder invalidCount = new LongAdder();

    RecordSink(Function<SendEventsRequest, CompletableFuture<TokenResponse>> sendEvents, DeadLetterWriter deadLetters) {
        this.sendEvents = sendEvents;
        this.deadLetters = deadLetters;
    }

    /**
     * Saves the records that no consumer has saved yet.
     *
     * @param savedOffset an offset below which every record of the partition is known to be saved
     * @return such an offset, at or above the end of {@code records}
     */
    long saveRecords(String sourceName, DecodedRecords records, long savedOffset) {
        if (savedOffset >= records.getEndOffset()) {
            return savedOffset;
        }
        DecodedRecords unsaved = records.dropRecordsBelow(savedOffset);
        // This comes first, because no consumer reads a record again once the source's offset has passed it.
        writeDeadLetters(unsaved.listInvalidRecords());
        while (unsaved.getEventCount() > 0) {
            long sourceOffset = sendUntilAcknowledged(unsaved.buildRequest(sourceName));
            if (sourceOffset == unsaved.getEndOffset()) {
                eventCount.add(unsaved.getEventCount());
            }
            if (sourceOffset >= unsaved.getEndOffset()) {
                return sourceOffset;
            }
            unsaved = unsaved.dropRecordsBelow(sourceOffset);
        }
        return unsaved.getEndOffset();
    }

    RecordCounts getCounts() {
        return new RecordCounts(eventCount.sum(), invalidCount.sum());
    }

    private void writeDeadLetters(List<InvalidRecord> records) {
        if (!records.isEmpty() && invalidRecordWarnings.tryAcquire()) {
            LOGGER.warn("Invalid record in {}", records.getFirst().describeError());
        }
        deadLetters.writeRecords(records);
        invalidCount.add(records.size());
    }

    private long sendUntilAcknowledged(SendEventsRequest request) {
        var backoff = new Backoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY, ThreadLocalRandom.current());
        while (true) {
            try {
                long sourceOffset = sendEvents.apply(request).join().getSourceOffset();
                long startOffset = request.getSource().getStartOffset();
                checkState(
                        sourceOffset > startOffset,
                        "source_offset is %s; expected more than start_offset=%s",
                        sourceOffset,
                        startOffset);
                return sourceOffset;
            } catch (CompletionException error) {
                if (!(error.getCause() instanceof TuvaluException cause)
                        || PERMANENT_ERRORS.contains(cause.getCode())) {
                    throw error;
                }
                if (retryWarnings.tryAcquire()) {
                    LOGGER.warn("Retrying a batch after {}: {}", cause.getCode(), cause.getMessage());
                }
                Uninterruptibles.sleepUninterruptibly(backoff.nextDelay());
            }
        }
    }
}
