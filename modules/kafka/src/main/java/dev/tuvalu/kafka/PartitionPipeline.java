package dev.tuvalu.kafka;

import com.google.common.collect.Lists;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * Divides the offsets of one assigned partition into adjacent ranges, and submits a batch for each. The ranges include the
 * offsets without a record, such as those of transaction markers and compacted records. Once the cluster has refused a
 * batch, no later one is sent. Confined to the polling thread.
 */
final class PartitionPipeline {
    private record Batch(long endOffset, CompletableFuture<Optional<Source>> result) {}

    private final String sourceName;
    private final long stopOffset;
    private final BatchExecutor executor;
    private final Deque<Batch> pendingBatches = new ArrayDeque<>();
    private List<ConsumerRecord<byte[], byte[]>> bufferedRecords = new ArrayList<>();

    /** The source as the cluster stores it after the latest submitted batch, or nothing after a refusal. */
    private CompletableFuture<Optional<Source>> latestResult;

    private OffsetAndMetadata readPosition;
    private long submittedOffset;
    private long savedOffset;
    private boolean isRefused;

    /** Starts at the offset and the epoch of {@code source}, which the cluster has stored. */
    PartitionPipeline(Source source, long stopOffset, BatchExecutor executor) {
        this.sourceName = source.getName();
        this.stopOffset = stopOffset;
        this.executor = executor;
        latestResult = CompletableFuture.completedFuture(Optional.of(source));
        readPosition = new OffsetAndMetadata(
                source.getOffset(), source.hasEpoch() ? Optional.of(source.getEpoch()) : Optional.empty(), "");
        submittedOffset = source.getOffset();
        savedOffset = source.getOffset();
    }

    /** Buffers all records from the read position up to {@code nextPosition}, except those from the stop offset on. */
    void addRecords(List<ConsumerRecord<byte[], byte[]>> records, OffsetAndMetadata nextPosition) {
        if (nextPosition.offset() == readPosition.offset()) {
            // The position of an empty fetch has no epoch.
            return;
        }
        if (nextPosition.offset() <= stopOffset) {
            bufferedRecords.addAll(records);
            readPosition = nextPosition;
        } else if (!hasReachedStop()) {
            records.stream().takeWhile(record -> record.offset() < stopOffset).forEach(bufferedRecords::add);
            boolean endsAtRecord =
                    !bufferedRecords.isEmpty() && bufferedRecords.getLast().offset() == stopOffset - 1;
            readPosition = endsAtRecord
                    ? getPositionAfter(bufferedRecords)
                    : new OffsetAndMetadata(stopOffset, nextPosition.leaderEpoch(), "");
        }
    }

    /** Submits what is buffered. Blocks while two batches are pending. */
    void submitBatches(int maxBatchRecords) {
        for (var records : Lists.partition(bufferedRecords, maxBatchRecords)) {
            boolean isLast =
                    records.getLast().offset() == bufferedRecords.getLast().offset();
            submitBatch(List.copyOf(records), isLast ? readPosition : getPositionAfter(records));
        }
        bufferedRecords = new ArrayList<>();
        if (submittedOffset < readPosition.offset()) {
            submitEmptyBatch();
        }
    }

    /** Stores the read position in the cluster. No record may be buffered. */
    void submitEmptyBatch() {
        submitBatch(List.of(), readPosition);
    }

    /** Updates the state from the completed batches, and throws the failure of one. */
    void collectResults() {
        while (!pendingBatches.isEmpty() && pendingBatches.element().result().isDone()) {
            awaitBatches(pendingBatches.size() - 1);
        }
    }

    void awaitBatches(int maxPendingCount) {
        while (pendingBatches.size() > maxPendingCount) {
            Batch batch = pendingBatches.remove();
            if (batch.result().join().isPresent()) {
                savedOffset = batch.endOffset();
            } else {
                isRefused = true;
            }
        }
    }

    OffsetAndMetadata getReadPosition() {
        return readPosition;
    }

    long getSavedOffset() {
        return savedOffset;
    }

    boolean isIdle() {
        return pendingBatches.isEmpty();
    }

    boolean isRefused() {
        return isRefused;
    }

    boolean hasReachedStop() {
        return readPosition.offset() >= stopOffset;
    }

    private void submitBatch(List<ConsumerRecord<byte[], byte[]>> records, OffsetAndMetadata end) {
        awaitBatches(1);
        var range = SourceRange.newBuilder()
                .setName(sourceName)
                .setStartOffset(submittedOffset)
                .setEndOffset(end.offset());
        end.leaderEpoch().ifPresent(range::setEpoch);
        latestResult = executor.submitBatch(range.build(), records, latestResult);
        pendingBatches.add(new Batch(end.offset(), latestResult));
        submittedOffset = end.offset();
    }

    private static OffsetAndMetadata getPositionAfter(List<ConsumerRecord<byte[], byte[]>> records) {
        return new OffsetAndMetadata(
                records.getLast().offset() + 1, records.getLast().leaderEpoch(), "");
    }
}
