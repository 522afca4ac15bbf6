package dev.tuvalu.ingest.partition;

import dev.tuvalu.ingest.proto.EventPosition;
import dev.tuvalu.ingest.proto.PartitionHeader;
import java.util.ArrayDeque;

/**
 * Measures the committed, untrained batches of one partition, from sampled positions of its log.
 *
 * <p>The size is never too low. It is exact while at most {@link #EXACT_POSITION_COUNT} entries are untrained, and
 * otherwise too high by at most one entry and that fraction of the budget.
 */
public final class Backlog {
    private static final int EXACT_POSITION_COUNT = 256;

    private final long sampleBytes;
    private final ArrayDeque<EventPosition> untrainedPositions;
    private EventPosition trained;
    private EventPosition end;

    Backlog(long budgetBytes, PartitionHeader header) {
        sampleBytes = budgetBytes / EXACT_POSITION_COUNT;
        untrainedPositions = new ArrayDeque<>(header.getPositionsList());
        end = untrainedPositions.isEmpty() ? EventPosition.getDefaultInstance() : untrainedPositions.removeLast();
        trained = untrainedPositions.isEmpty() ? end : untrainedPositions.removeFirst();
    }

    public EventPosition getEnd() {
        return end;
    }

    /** Returns an offset below which every shard has committed the events. */
    long getTrainedOffset() {
        return trained.getOffset();
    }

    long getSizeBytes() {
        return end.getSizeBytes() - trained.getSizeBytes();
    }

    void addEntry(long batchBytes) {
        EventPosition lastSample = untrainedPositions.isEmpty() ? trained : untrainedPositions.getLast();
        if (untrainedPositions.size() < EXACT_POSITION_COUNT
                || end.getSizeBytes() - lastSample.getSizeBytes() > sampleBytes) {
            untrainedPositions.add(end);
        }
        end = EventPosition.newBuilder()
                .setOffset(end.getOffset() + 1)
                .setSizeBytes(end.getSizeBytes() + batchBytes)
                .build();
    }

    void recordTrainedOffset(long offset) {
        while (!untrainedPositions.isEmpty() && untrainedPositions.getFirst().getOffset() <= offset) {
            trained = untrainedPositions.removeFirst();
        }
        if (end.getOffset() <= offset) {
            trained = end;
        }
    }

    public void writeHeader(PartitionHeader.Builder header) {
        header.addPositions(trained).addAllPositions(untrainedPositions).addPositions(end);
    }
}
