package dev.tuvalu.trainer.worker;

import dev.tuvalu.core.proto.StoredBatch;
import java.nio.ByteOrder;
import java.nio.ShortBuffer;
import java.util.List;

/** The numbers of events and of their actual IDs, as a size or as a limit of a worker's batch. */
record BatchSize(long eventCount, long idCount) {
    static final BatchSize ZERO = new BatchSize(0, 0);

    static BatchSize measureBatch(StoredBatch batch) {
        return new BatchSize(batch.getLabels().size(), batch.getIds().size() / Long.BYTES);
    }

    BatchSize addSize(BatchSize other) {
        return new BatchSize(eventCount + other.eventCount, idCount + other.idCount);
    }

    BatchSize subtractSize(BatchSize other) {
        return new BatchSize(eventCount - other.eventCount, idCount - other.idCount);
    }

    boolean exceedsLimit(BatchSize limit) {
        return eventCount > limit.eventCount || idCount > limit.idCount;
    }

    boolean reachesLimit(BatchSize limit) {
        return eventCount >= limit.eventCount || idCount >= limit.idCount;
    }

    /**
     * Returns the end of the longest part of an entry from the event at {@code fromIndex} that is within this limit. It ends between two of
     * the callers' {@code batches}, unless the rest of the first one alone exceeds the limit. It has at least one event.
     */
    int findPartEnd(List<StoredBatch> batches, int fromIndex) {
        BatchSize size = ZERO;
        int startIndex = 0;
        for (StoredBatch batch : batches) {
            BatchSize batchSize = measureBatch(batch);
            int endIndex = startIndex + (int) batchSize.eventCount;
            if (startIndex >= fromIndex && !size.addSize(batchSize).exceedsLimit(this)) {
                size = size.addSize(batchSize);
            } else if (startIndex > fromIndex) {
                return startIndex;
            } else if (endIndex > fromIndex) {
                int[] idCounts = listIdCounts(batch);
                for (int index = fromIndex; index < endIndex; index++) {
                    size = size.addSize(new BatchSize(1, idCounts[index - startIndex]));
                    if (index > fromIndex && size.exceedsLimit(this)) {
                        return index;
                    }
                }
            }
            startIndex = endIndex;
        }
        return startIndex;
    }

    /** Returns the number of IDs of each event of a batch that is not empty. */
    private static int[] listIdCounts(StoredBatch batch) {
        var idCounts = new int[batch.getLabels().size()];
        ShortBuffer listLengths = batch.getIdCounts()
                .asReadOnlyByteBuffer()
                .order(ByteOrder.LITTLE_ENDIAN)
                .asShortBuffer();
        int fixedIdCount = batch.getIds().size() / Long.BYTES;
        for (int index = 0; index < listLengths.limit(); index++) {
            idCounts[index % idCounts.length] += listLengths.get(index);
            fixedIdCount -= listLengths.get(index);
        }
        for (int event = 0; event < idCounts.length; event++) {
            idCounts[event] += fixedIdCount / idCounts.length;
        }
        return idCounts;
    }
}
