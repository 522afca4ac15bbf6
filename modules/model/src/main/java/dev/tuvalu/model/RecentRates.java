package dev.tuvalu.model;

import java.util.Arrays;

/**
 * The learning rates of the latest <i>ordinary</i> and the latest <i>late</i> step, by the key of a row or a network. A late step has only late
 * events. Not thread-safe.
 *
 * <p>A late label cancels a part of the gradient of its earlier 0, so both need the same rate. But a step is damped by the curvature of its own
 * events. If late events arrive in separate batches, one kind of step would outweigh the other, and the predictions could rise to 1. So each kind
 * limits the rate of the other. This is a cache of the owner: a lost entry only makes one step longer. See journal/labels.md.
 */
public final class RecentRates {
    /** By this factor, each ordinary step relaxes the limits and the claim to the slot that earlier steps have left. */
    private static final float RELAXATION = 1.02f;

    /** An ordinary step with a smaller part of the recent event count is not recorded. */
    private static final float MIN_COUNT_RATIO = 0.5f;

    private final int rateCount;
    private final long[] keys;
    /** By slot, the largest recent event count of its key. */
    private final float[] eventCounts;

    private final float[] ordinaryRates;
    private final float[] lateRates;

    /** The index of the current step's first rate, or -1. */
    private int offset = -1;

    private boolean isLate;
    private boolean isRecorded;

    /** {@code slotCount} is a power of two. Of two keys with one slot, that with the larger steps keeps it. */
    public RecentRates(int slotCount, int rateCount) {
        this.rateCount = rateCount;
        keys = new long[slotCount];
        eventCounts = new float[slotCount];
        ordinaryRates = new float[slotCount * rateCount];
        lateRates = new float[slotCount * rateCount];
    }

    /** Begins a step of the parameters with the hash {@code key}. */
    public void startStep(long key, float eventCount, boolean isLateStep) {
        int slot = (int) key & (keys.length - 1);
        offset = slot * rateCount;
        isLate = isLateStep;
        if (keys[slot] != key || eventCounts[slot] == 0) {
            eventCounts[slot] /= eventCount > 1 ? RELAXATION : 1;
            if (eventCount <= Math.max(1, eventCounts[slot])) {
                skipStep();
                return;
            }
            keys[slot] = key;
            eventCounts[slot] = isLate ? 1 : eventCount;
            Arrays.fill(ordinaryRates, offset, offset + rateCount, Float.POSITIVE_INFINITY);
            Arrays.fill(lateRates, offset, offset + rateCount, Float.POSITIVE_INFINITY);
        }
        isRecorded = eventCount >= MIN_COUNT_RATIO * eventCounts[slot];
        if (!isLate) {
            eventCounts[slot] = Math.max(eventCount, eventCounts[slot] / RELAXATION);
        }
    }

    /** Begins a step that neither uses nor changes the recent rates. */
    public void skipStep() {
        offset = -1;
    }

    /** Returns the rate to use in place of {@code rate}, for the step's parameter group {@code group}. */
    public float limitRate(int group, float rate) {
        if (offset < 0 || !(rate > 0)) {
            return rate;
        }
        int index = offset + group;
        if (isLate) {
            lateRates[index] = rate;
        } else {
            ordinaryRates[index] = isRecorded ? rate : ordinaryRates[index];
            lateRates[index] *= RELAXATION;
        }
        return Math.min(rate, Math.min(ordinaryRates[index], lateRates[index]));
    }
}
