package dev.tuvalu.table.step;

import dev.tuvalu.table.memory.IntList;
import dev.tuvalu.table.memory.KeyLookup;
import dev.tuvalu.table.memory.RowStore;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;

/**
 * Chooses the activations of one shard's next step: each dormant row that the step trains exchanges its position with an
 * idle row of its segment's {@code ActiveRegion}. Any choice is correct, and affects only how often scorers call holders.
 * A new row becomes a candidate at its second update. See journal/active-set.md.
 */
final class ActivationSelector {
    /** Over all shards. An activation is six times the size of an update, so traffic without locality needs a limit. */
    private static final int MAX_ACTIVATIONS_PER_MILLI = 500;

    private static final int MAX_BURST_MILLIS = 250;
    private static final int SAMPLES_PER_ACTIVATION = 16;

    private final double activationsPerMilli;
    private final IntList candidateChanges = new IntList();
    private final IntList candidatePositions = new IntList();
    private final KeyLookup lookup = new KeyLookup();
    private final int[] samplePositions = new int[SAMPLES_PER_ACTIVATION];
    private final long[] sampleRows = new long[SAMPLES_PER_ACTIVATION];
    private int rowLimit;
    private long positionLimit;
    private double credit;
    private long creditMillis;

    ActivationSelector(int shardCount) {
        this.activationsPerMilli = (double) MAX_ACTIVATIONS_PER_MILLI / shardCount;
    }

    void startStep(int activeRowLimit, int segmentCount, long clockMillis) {
        rowLimit = activeRowLimit;
        positionLimit = (long) activeRowLimit * segmentCount;
        credit = Math.min(
                credit + (clockMillis - creditMillis) * activationsPerMilli, MAX_BURST_MILLIS * activationsPerMilli);
        creditMillis = clockMillis;
        candidateChanges.clear();
        candidatePositions.clear();
    }

    void recordUpdate(int change, int position) {
        if (position >= positionLimit) {
            candidateChanges.addValue(change);
            candidatePositions.addValue(position);
        }
    }

    /** Writes the activations. A row that {@code isExpired} stays at its position, where the expiry scan will find it. */
    void writeActivations(RowStore store, LongPredicate isExpired, RandomGenerator random, StepWriter writer) {
        int candidateCount = candidatePositions.getSize();
        int selectedCount = Math.clamp((long) credit, 0, candidateCount);
        int firstCandidate = selectedCount < candidateCount ? random.nextInt(candidateCount) : 0;
        credit -= selectedCount;
        for (int offset = 0; offset < selectedCount; offset++) {
            int candidate = (firstCandidate + offset) % candidateCount;
            int position = candidatePositions.getValue(candidate);
            int target = selectTarget(store, store.getPages().getSegment(position), isExpired, random);
            if (target != RowStore.NO_POSITION) {
                writer.writeActivation(
                        candidateChanges.getValue(candidate), target, store.getFormat(), store.getAddress(position));
            }
        }
    }

    /** Returns the longest-idle position of a sample. A free row has the update time 0. */
    private int selectTarget(RowStore store, int segment, LongPredicate isExpired, RandomGenerator random) {
        for (int sample = 0; sample < SAMPLES_PER_ACTIVATION; sample++) {
            samplePositions[sample] = store.getPages().getPosition(segment, random.nextInt(rowLimit));
            sampleRows[sample] = store.getAddress(samplePositions[sample]);
        }
        lookup.prefetchRows(sampleRows, SAMPLES_PER_ACTIVATION, store.getFormat());
        int target = RowStore.NO_POSITION;
        long oldestMillis = Long.MAX_VALUE;
        for (int sample = 0; sample < SAMPLES_PER_ACTIVATION; sample++) {
            long updateMillis = store.getFormat().getUpdateMillis(sampleRows[sample]);
            if (updateMillis < oldestMillis && !isExpired.test(sampleRows[sample])) {
                oldestMillis = updateMillis;
                target = samplePositions[sample];
            }
        }
        return target;
    }
}
