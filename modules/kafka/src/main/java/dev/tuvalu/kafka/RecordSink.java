package dev.tuvalu.kafka;

import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.EventOutcomes;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.client.CallListener;
import dev.tuvalu.client.ResendDetector;
import dev.tuvalu.core.data.Exclusion;
import dev.tuvalu.kafka.DeadLetterWriter.InvalidRecord;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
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

    private static final Duration DECODE_INTERVAL = Duration.ofMillis(250);

    private final BiFunction<SendEventsRequest, CallListener, CompletableFuture<TokenResponse>> sendEvents;
    private final Supplier<ClusterOffsets> fetchOffsets;
    private final DeadLetterWriter deadLetters;
    private final ConsumerSettings settings;
    private final ConsumerMetrics metrics;
    private final RateLimiter warnings = RateLimiter.create(WARNINGS_PER_SECOND);
    private final AtomicLong invalidExcess = new AtomicLong();

    RecordSink(
            BiFunction<SendEventsRequest, CallListener, CompletableFuture<TokenResponse>> sendEvents,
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
     * <p>The cluster excludes a record before its dead letter is written, and the dead letter is written before the source passes it.
     * So no consumer trains that record, whichever actions it knows, and none omits its dead letter.
     *
     * @param decoded the first result of {@code decoder} for {@code records}
     * @param onFenced gets the observed token of a fenced batch, and returns once {@code decoder} uses a later one
     */
    boolean saveRecords(
            List<ConsumerRecord<byte[], byte[]>> records,
            DecodedRecords decoded,
            DecodedRecords.Decoder decoder,
            Consumer<String> onFenced) {
        return metrics.timeBatch(() -> saveWithRetries(records, decoded, decoder, onFenced));
    }

    private boolean saveWithRetries(
            List<ConsumerRecord<byte[], byte[]>> records,
            DecodedRecords decoded,
            DecodedRecords.Decoder decoder,
            Consumer<String> onFenced) {
        var exclusions = new LinkedHashSet<Exclusion>();
        var resends = new ResendDetector();
        while (true) {
            SourceRange range = decoded.request().getSource();
            int eventCount = EventOutcomes.countEvents(decoded.request());
            List<InvalidRecord> invalidRecords = decoded.invalidRecords();
            checkInvalidRecords(invalidRecords, eventCount);
            if (!invalidRecords.isEmpty()) {
                invalidRecords.forEach(invalid -> exclusions.add(createExclusion(invalid.original())));
                if (!tryExcludeOffsets(range, exclusions, decoder)) {
                    return false;
                }
                writeDeadLetters(invalidRecords);
            }
            SendEventsRequest request = decoded.request().toBuilder()
                    .setSource(addExclusions(range, exclusions))
                    .build();
            try {
                TokenResponse response = sendBatch(request, resends);
                if (response == null) {
                    return false;
                }
                if (!response.getFenced()) {
                    boolean isSaved = response.getSourceOffset() == range.getEndOffset();
                    if (isSaved && resends.mayHaveSaved(response)) {
                        metrics.savedEvents.increment(eventCount);
                        metrics.droppedRecords.increment(decoded.droppedCount());
                    }
                    return isSaved;
                }
                List<Exclusion> stored = Exclusion.zipLists(
                        response.getExclusions().getOffsetsList(),
                        response.getExclusions().getChecksumsList());
                if (exclusions.addAll(stored)) {
                    // The consumer that excluded them may have ended before it wrote their dead letters.
                    writeDeadLetters(selectExcludedRecords(records, Set.copyOf(stored)));
                } else {
                    onFenced.accept(range.getObservedToken());
                }
            } catch (TuvaluException error) {
                awaitActionChange(error);
            }
            decoded = decoder.decodeRecords(
                    range,
                    records.stream()
                            .filter(record -> !createExclusion(record).isCoveredBy(exclusions))
                            .toList());
        }
    }

    /** Returns false if the source's offset is no longer the start of {@code range}. */
    private boolean tryExcludeOffsets(SourceRange range, Set<Exclusion> exclusions, DecodedRecords.Decoder decoder) {
        TokenResponse response = sendBatch(
                decoder.decodeRecords(range, List.of()).request().toBuilder()
                        .setSource(addExclusions(range, exclusions)
                                .setEndOffset(range.getStartOffset())
                                .clearEpoch()
                                .clearObservedToken())
                        .build(),
                new ResendDetector());
        return response != null && response.getSourceOffset() == range.getStartOffset();
    }

    private static SourceRange.Builder addExclusions(SourceRange range, Set<Exclusion> exclusions) {
        return range.toBuilder()
                .addAllExcludedOffsets(Exclusion.listOffsets(exclusions))
                .addAllExcludedChecksums(Exclusion.listChecksums(exclusions));
    }

    /** The checksum distinguishes the records that have one offset before and after a truncation. Clusters store it, so it must never change. */
    private static Exclusion createExclusion(ConsumerRecord<byte[], byte[]> record) {
        int checksum = Hashing.crc32c()
                .newHasher()
                .putLong(record.timestamp())
                .putBytes(Objects.requireNonNullElse(record.value(), new byte[0]))
                .hash()
                .asInt();
        return new Exclusion(record.offset(), checksum);
    }

    private static List<InvalidRecord> selectExcludedRecords(
            List<ConsumerRecord<byte[], byte[]>> records, Set<Exclusion> exclusions) {
        return records.stream()
                .filter(record -> createExclusion(record).isCoveredBy(exclusions))
                .map(record -> new InvalidRecord(
                        record, "was invalid at an earlier read, such as before its action was added"))
                .toList();
    }

    private void writeDeadLetters(List<InvalidRecord> records) {
        deadLetters.writeRecords(records);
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
