package dev.tuvalu.kafka;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.EventOutcomes;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.client.CallListener;
import dev.tuvalu.client.ResendDetector;
import dev.tuvalu.kafka.DeadLetterWriter.InvalidRecord;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves valid records in the cluster and invalid ones in the dead-letter topic. Thread-safe; calls block.
 *
 * <p>One log entry decides about every record of a batch: it has the events, and lists the rejected records. Their dead letters are
 * written after its commit, and before the source's next batch, which removes that list. So a dead letter exists only for a record
 * that is not trained, and a successor writes any that is missing.
 */
final class RecordSink {
    /** The consumer fails once consecutive batches have this many more invalid records than valid ones. */
    static final int MAX_INVALID_EXCESS = 100;

    private static final Logger LOGGER = LoggerFactory.getLogger(RecordSink.class);
    private static final double WARNINGS_PER_SECOND = 0.1;

    private static final Duration DECODE_INTERVAL = Duration.ofMillis(250);

    private final BiFunction<SendEventsRequest, CallListener, CompletableFuture<TokenResponse>> sendEvents;
    private final Supplier<ClusterOffsets> fetchOffsets;
    private final Supplier<ClusterIncarnation> getIncarnation;
    private final DeadLetterWriter deadLetters;
    private final Function<Source, List<InvalidRecord>> readUnreportedRecords;
    private final ConsumerSettings settings;
    private final ConsumerMetrics metrics;
    private final RateLimiter warnings = RateLimiter.create(WARNINGS_PER_SECOND);
    private final AtomicLong invalidExcess = new AtomicLong();

    RecordSink(
            BiFunction<SendEventsRequest, CallListener, CompletableFuture<TokenResponse>> sendEvents,
            Supplier<ClusterOffsets> fetchOffsets,
            Supplier<ClusterIncarnation> getIncarnation,
            DeadLetterWriter deadLetters,
            Function<Source, List<InvalidRecord>> readUnreportedRecords,
            ConsumerSettings settings,
            ConsumerMetrics metrics) {
        this.sendEvents = sendEvents;
        this.fetchOffsets = fetchOffsets;
        this.getIncarnation = getIncarnation;
        this.deadLetters = deadLetters;
        this.readUnreportedRecords = readUnreportedRecords;
        this.settings = settings;
        this.metrics = metrics;
    }

    /**
     * Returns the source as it is stored at the end of the range, or nothing if its offset has moved by another cause.
     *
     * @param stored the source at the start of the range
     * @param decoded the first result of {@code decoder} for {@code records}
     * @param onFenced gets the observed token of a fenced batch, and returns once {@code decoder} uses a later one
     */
    Optional<Source> saveRecords(
            Source stored,
            List<ConsumerRecord<byte[], byte[]>> records,
            DecodedRecords decoded,
            DecodedRecords.Decoder decoder,
            Consumer<String> onFenced) {
        return metrics.timeBatch(() -> {
            writeUnreportedRecords(stored);
            ClusterIncarnation incarnation = getIncarnation.get();
            BatchRecords batch = BatchRecords.classifyRecords(
                    stored,
                    records,
                    decoded.request().getSource().getEndOffset(),
                    incarnation,
                    new DeadLetterFilter(incarnation.clusterId(), fetchOffsets, settings.uncertainDeadLetters()),
                    settings.uncertainDeadLetters());
            return saveWithRetries(
                    stored,
                    batch,
                    batch.candidates().size() == records.size()
                            ? decoded
                            : decoder.decodeRecords(decoded.request().getSource(), batch.candidates()),
                    decoder,
                    onFenced);
        });
    }

    private Optional<Source> saveWithRetries(
            Source stored,
            BatchRecords batch,
            DecodedRecords decoded,
            DecodedRecords.Decoder decoder,
            Consumer<String> onFenced) {
        var resends = new ResendDetector();
        while (true) {
            SourceRange range = decoded.request().getSource();
            int eventCount = EventOutcomes.countEvents(decoded.request());
            checkInvalidRecords(decoded.invalidRecords(), eventCount);
            List<InvalidRecord> rejected = batch.listRejectedRecords(decoded);
            SendEventsRequest.Builder request = decoded.request().toBuilder();
            rejected.forEach(invalid ->
                    request.getSourceBuilder().addRejectedRecords(RejectedRecords.createRejection(invalid.original())));
            batch.state().ifPresent(request.getSourceBuilder()::setState);
            request.getSourceBuilder().setStateSurvivesRewind(batch.state().isPresent() && !batch.hasDeadLetters());
            TokenResponse response;
            try {
                response = sendBatch(request.build(), resends);
            } catch (TuvaluException error) {
                awaitActionChange(error);
                decoded = decoder.decodeRecords(range, batch.candidates());
                continue;
            }
            if (response != null && response.getFenced()) {
                onFenced.accept(range.getObservedToken());
                decoded = decoder.decodeRecords(range, batch.candidates());
                continue;
            }
            if (response == null || response.getSourceOffset() != range.getEndOffset()) {
                return Optional.empty();
            }
            invalidExcess.accumulateAndGet(
                    decoded.invalidRecords().size() - eventCount, (excess, change) -> Math.max(0, excess + change));
            if (resends.mayHaveSaved(response)) {
                metrics.savedEvents.increment(eventCount);
                metrics.droppedRecords.increment(decoded.droppedCount());
                metrics.repeatedRecords.increment(batch.copyCount());
                metrics.foreignRecords.increment(batch.foreignCount());
            }
            if (response.getDuplicate()) {
                return finishDuplicate(range, decoder);
            }
            Source advanced = stored.toBuilder()
                    .setOffset(range.getEndOffset())
                    .setState(batch.state().orElse(stored.getState()))
                    .setIsStateUpdated(
                            stored.getIsStateUpdated() && batch.state().isEmpty())
                    .build();
            writeDeadLetters(advanced, rejected);
            return rejected.isEmpty()
                    ? Optional.of(removeReportedRecords(advanced))
                    : confirmDeadLetters(advanced, decoder);
        }
    }

    /** The saved batch may be that of another consumer, which has rejected other records. */
    private Optional<Source> finishDuplicate(SourceRange range, DecodedRecords.Decoder decoder) {
        Source saved = fetchOffsets.get().getSource(range.getName());
        if (saved.getOffset() != range.getEndOffset()) {
            return Optional.empty();
        }
        return writeUnreportedRecords(saved) ? confirmDeadLetters(saved, decoder) : Optional.of(saved);
    }

    /** Returns false if {@code source} has none. */
    private boolean writeUnreportedRecords(Source source) {
        if (RejectedRecords.listUnreported(source).isEmpty()) {
            return false;
        }
        writeDeadLetters(source, readUnreportedRecords.apply(source));
        return true;
    }

    /** Sends an empty batch, because a quiet partition has no next one. */
    private Optional<Source> confirmDeadLetters(Source source, DecodedRecords.Decoder decoder) {
        var range = SourceRange.newBuilder()
                .setName(source.getName())
                .setStartOffset(source.getOffset())
                .setEndOffset(source.getOffset())
                .build();
        // Without the decoder's observed token, the batch is not fenced.
        TokenResponse response = sendBatch(
                decoder.decodeRecords(range, List.of()).request().toBuilder()
                        .setSource(range)
                        .build(),
                new ResendDetector());
        return response != null && response.getSourceOffset() == source.getOffset()
                ? Optional.of(removeReportedRecords(source))
                : Optional.empty();
    }

    private static Source removeReportedRecords(Source source) {
        return source.toBuilder()
                .clearRejectedRecords()
                .addAllRejectedRecords(source.getRejectedRecordsList().stream()
                        .filter(rejection -> rejection.getOffset() >= source.getOffset())
                        .toList())
                .build();
    }

    private void writeDeadLetters(Source source, List<InvalidRecord> records) {
        deadLetters.writeRecords(getIncarnation.get().clusterId(), source, records);
        metrics.invalidRecords.increment(records.size());
    }

    /** The client and the ingest nodes learn of an added or removed action at different times. Throws any other {@code error}. */
    private void awaitActionChange(TuvaluException error) {
        if (!ErrorMessages.isUnknownActionError(error)) {
            throw error;
        }
        if (warnings.tryAcquire()) {
            LOGGER.warn(
                    "Retrying a batch until the ingest nodes and this consumer have the same actions: {}",
                    error.getMessage());
        }
        Uninterruptibles.sleepUninterruptibly(DECODE_INTERVAL);
    }

    private void checkInvalidRecords(List<InvalidRecord> records, int eventCount) {

        if (records.isEmpty()) {
            return;
        }
        if (invalidExcess.get() + records.size() - eventCount >= MAX_INVALID_EXCESS
                && !settings.skipsInvalidRecords()) {
            throw new KafkaException(
                    "Most records are invalid, such as that in %s; correct the cause, or pass --skip-invalid to continue without them"
                            .formatted(records.getFirst().describeError()));
        }
        if (warnings.tryAcquire()) {
            LOGGER.warn("Invalid record in {}", records.getFirst().describeError());
        }
    }

    /** Returns null if the source's offset is no longer the start of the range. */
    private @Nullable TokenResponse sendBatch(SendEventsRequest request, ResendDetector resends) {
        SourceRange range = request.getSource();
        try {
            return ClusterCalls.retryCall(() -> resends.observeCall(listener -> sendEvents.apply(request, listener)));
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
