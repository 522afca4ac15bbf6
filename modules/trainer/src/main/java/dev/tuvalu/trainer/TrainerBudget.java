package dev.tuvalu.trainer;

import dev.tuvalu.core.data.RequestLimits;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.dense.DenseGradient;

/**
 * Divides a trainer's heap among its workers and owners, so that no schema, backlog or placement exhausts it. The
 * configured sizes apply where they are lower. Of the rest, a quarter of the heap holds recent steps.
 *
 * @param maxBatchEvents the events of one batch of a worker
 * @param maxBatchIds the IDs of those events, unless the batch has one event
 * @param maxBatchesInFlight the batches that a worker computes at once. It falls first, because smaller batches split those of callers.
 * @param eventWindowBytes the entries that a worker has received and not yet taken into a batch, beside one further entry
 * @param resendBufferBytes the uncommitted gradients at which a worker pauses
 * @param stallBufferBytes the gradients that a worker keeps for stalled shards
 * @param maxStepRows the changed rows at which a step takes no further gradients
 */
public record TrainerBudget(
        int maxBatchEvents,
        int maxBatchIds,
        int maxBatchesInFlight,
        int eventWindowBytes,
        long resendBufferBytes,
        long stallBufferBytes,
        long maxStepRows) {
    private static final int MAX_BATCHES_IN_FLIGHT = 4;

    private static final int MAX_BATCH_EVENTS = 8192;

    private static final int MIN_EVENT_WINDOW_BYTES = 64 << 10;
    private static final int MAX_EVENT_WINDOW_BYTES = 4 << 20;

    /** Every batch has a whole dense gradient. With fewer uncommitted ones, small batches cannot drain a backlog. */
    private static final int MIN_RESEND_DENSE_GRADIENTS = 2 * MAX_BATCHES_IN_FLIGHT;

    /** A row's keys, weights and float gradients, in arrays that grow by doubling, relative to its size in a step. */
    private static final int BUFFER_BYTES_PER_STEP_BYTE = 10;

    // The divisors of the heap. The owners' queues mirror the resend buffers, so those count twice.
    private static final int HEAP_PER_BATCH_BUFFERS = 6;
    private static final int HEAP_PER_EVENT_WINDOWS = 16;
    private static final int HEAP_PER_RESEND_BUFFERS = 24;
    private static final int HEAP_PER_STALL_BUFFERS = 8;
    private static final int HEAP_PER_STEP_BUFFERS = 12;

    static TrainerBudget divideHeap(
            long heapBytes,
            TrainerSettings settings,
            ModelSettings modelSettings,
            Schema schema,
            long workerCount,
            long ownerCount) {
        long workerHeapBytes = heapBytes / Math.max(1, workerCount);
        long stepBytes = Math.min(
                settings.stepBytes(),
                heapBytes / Math.max(1, ownerCount) / HEAP_PER_STEP_BUFFERS / BUFFER_BYTES_PER_STEP_BYTE);
        long inFlightStepBytes = workerHeapBytes / HEAP_PER_BATCH_BUFFERS / BUFFER_BYTES_PER_STEP_BYTE;
        int rowBytes = RequestLimits.computeMaxStepRowBytes(schema);
        int batchIdCount = Math.clamp(
                Math.min(settings.stepBytes() / 2, inFlightStepBytes) / rowBytes,
                schema.getScalarIdsPerEvent(),
                MAX_BATCH_EVENTS * schema.getMaxIdsPerEvent());
        long resendBufferBytes = Math.max(
                settings.resendBufferBytes(),
                MIN_RESEND_DENSE_GRADIENTS * DenseGradient.computeMinEncodedBytes(schema, modelSettings));
        return new TrainerBudget(
                Math.min(MAX_BATCH_EVENTS, batchIdCount / schema.getScalarIdsPerEvent()),
                batchIdCount,
                Math.clamp(inFlightStepBytes / rowBytes / batchIdCount, 1, MAX_BATCHES_IN_FLIGHT),
                Math.clamp(workerHeapBytes / HEAP_PER_EVENT_WINDOWS, MIN_EVENT_WINDOW_BYTES, MAX_EVENT_WINDOW_BYTES),
                Math.min(resendBufferBytes, workerHeapBytes / HEAP_PER_RESEND_BUFFERS),
                workerHeapBytes / HEAP_PER_STALL_BUFFERS,
                Math.max(1, stepBytes / rowBytes));
    }
}
