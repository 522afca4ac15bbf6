package dev.tuvalu.kafka;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Saves the batches of one assigned partition one at a time, and meanwhile decodes the next. The cluster accepts gaps
 * between offsets, so a batch that overtook its predecessor would make it drop that one. Confined to the polling thread.
 */
final class PartitionPipeline {
    private final String sourceName;
    private final RecordSink sink;
    private final Executor executor;

    // The results of RecordSink.saveRecords for the last two batches.
    private CompletableFuture<Long> previousBatch = CompletableFuture.completedFuture(0L);
    private CompletableFuture<Long> latestBatch = previousBatch;
    private long savedOffset;

    PartitionPipeline(String sourceName, RecordSink sink, Executor executor) {
        this.sourceName = sourceName;
        this.sink = sink;
        this.executor = executor;
    }

    /** Blocks while two batches are pending. The result completes when this batch is saved. */
    CompletableFuture<Long> submitBatch(Supplier<DecodedRecords> decodeRecords) {
        savedOffset = previousBatch.join();
        previousBatch = latestBatch;
        latestBatch = CompletableFuture.supplyAsync(decodeRecords, executor)
                .thenCombineAsync(
                        previousBatch, (records, offset) -> sink.saveRecords(sourceName, records, offset), executor);
        return latestBatch;
    }

    /** Returns an offset below which every record is saved, initially 0. Throws the failure of a batch. */
    long getSavedOffset() {
        return latestBatch.getNow(previousBatch.getNow(savedOffset));
    }

    void awaitBatches() {
        savedOffset = latestBatch.join();
    }
}
