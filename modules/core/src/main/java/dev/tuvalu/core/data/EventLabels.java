package dev.tuvalu.core.data;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.EventOutcomes;
import dev.tuvalu.core.proto.StoredBatch;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A growable list of the labels and weights of events. A label is from 0 to 1, so an amount has been divided by its {@code max_value}. In a mask,
 * bit {@code i} stands for objective {@code i}.
 */
public final class EventLabels {
    private byte[] positiveMasks = new byte[0];
    private byte[] omittedMasks = new byte[0];
    private float[] weights = new float[0];
    private byte[] actionKinds = new byte[0];
    private byte[] skipFlags = new byte[0];
    private long[] appendTimes = new long[0];
    /** Where present, a value replaces the bit of {@link #positiveMasks}. */
    private final ObjectiveValues fractions = new ObjectiveValues();

    private final ObjectiveValues weightFactors = new ObjectiveValues();
    private final BitSet lateEvents = new BitSet();
    private int size;

    /** Converts a label in its objective's unit to the range 0 to 1. */
    public static float normalizeLabel(float label, float maxValue) {
        return label < maxValue ? label / maxValue : 1;
    }

    /** Adds an event of weight 1 in which no objective is omitted, and only the first can be positive. */
    public void add(boolean positive) {
        add(positive ? 1 : 0, 0, 1);
    }

    public void add(int positiveMask, int omittedMask, float weight) {
        reserveEvents(size + 1);
        positiveMasks[size] = (byte) positiveMask;
        omittedMasks[size] = (byte) omittedMask;
        actionKinds[size] = ActionKind.NONE.getCode();
        skipFlags[size] = EventOutcomes.OMITTED_LABEL;
        appendTimes[size] = 0;
        weights[size++] = weight;
    }

    /** Replaces the contents by those of {@code source}. */
    public void copyFrom(EventLabels source) {
        reserveEvents(source.size);
        size = source.size;
        System.arraycopy(source.positiveMasks, 0, positiveMasks, 0, size);
        System.arraycopy(source.omittedMasks, 0, omittedMasks, 0, size);
        System.arraycopy(source.weights, 0, weights, 0, size);
        System.arraycopy(source.actionKinds, 0, actionKinds, 0, size);
        System.arraycopy(source.skipFlags, 0, skipFlags, 0, size);
        System.arraycopy(source.appendTimes, 0, appendTimes, 0, size);
        fractions.copyFrom(source.fractions);
        weightFactors.copyFrom(source.weightFactors);
        lateEvents.clear();
        lateEvents.or(source.lateEvents);
    }

    void addRange(StoredBatch batch, int fromIndex, int toIndex) {
        int count = toIndex - fromIndex;
        reserveEvents(size + count);
        batch.getLabels().substring(fromIndex, toIndex).copyTo(positiveMasks, size);
        copyColumn(batch.getOmittedLabels(), fromIndex, toIndex, omittedMasks, (byte) 0);
        copyColumn(batch.getActionKinds(), fromIndex, toIndex, actionKinds, ActionKind.NONE.getCode());
        copyColumn(batch.getSkips(), fromIndex, toIndex, skipFlags, EventOutcomes.OMITTED_LABEL);
        if (batch.getWeights().isEmpty()) {
            Arrays.fill(weights, size, size + count, 1);
        } else {
            ObjectiveValues.copyFloats(batch.getWeights(), fromIndex, weights, size, count);
        }
        fractions.setRange(size, batch.getFractionsList(), fromIndex, count);
        weightFactors.setRange(size, batch.getObjectiveWeightsList(), fromIndex, count);
        for (int index = 0; index < count && !batch.getLate().isEmpty(); index++) {
            lateEvents.set(size + index, batch.getLate().byteAt(fromIndex + index) == 1);
        }
        Arrays.fill(appendTimes, size, size + count, batch.getAppendTime());
        size += count;
    }

    /** An empty {@code column} has {@code defaultValue} for every event. */
    private void copyColumn(ByteString column, int fromIndex, int toIndex, byte[] target, byte defaultValue) {
        if (column.isEmpty()) {
            Arrays.fill(target, size, size + toIndex - fromIndex, defaultValue);
        } else {
            column.substring(fromIndex, toIndex).copyTo(target, size);
        }
    }

    public void clear() {
        size = 0;
        fractions.clear();
        weightFactors.clear();
        lateEvents.clear();
    }

    public int getSize() {
        return size;
    }

    public boolean hasLabel(int event, int objective) {
        return (omittedMasks[event] >> objective & 1) == 0;
    }

    /** Requires {@link #hasLabel}. */
    public float getLabel(int event, int objective) {
        return fractions.getValue(event, objective, positiveMasks[event] >> objective & 1);
    }

    /** Writes the labels and the weights of {@code count} events from index {@code first}. An omitted label has the weight 0. */
    public void readLabels(int objective, int first, int count, float[] targetLabels, float[] targetWeights) {
        for (int index = 0; index < count; index++) {
            targetLabels[index] = positiveMasks[first + index] >> objective & 1;
            targetWeights[index] = weights[first + index] * (~omittedMasks[first + index] >> objective & 1);
        }
        if (((fractions.getObjectiveMask() | weightFactors.getObjectiveMask()) >> objective & 1) == 1) {
            for (int index = 0; index < count; index++) {
                targetLabels[index] = getLabel(first + index, objective);
                targetWeights[index] *= weightFactors.getValue(first + index, objective, 1);
            }
        }
    }

    /** Takes a result of {@link #normalizeLabel}. */
    public void setLabel(int event, int objective, float label) {
        omittedMasks[event] &= (byte) ~(1 << objective);
        fractions.setValue(event, objective, label);
    }

    public void omitLabels(int event) {
        omittedMasks[event] = -1;
    }

    public float getWeight(int event, int objective) {
        return weights[event] * weightFactors.getValue(event, objective, 1);
    }

    /** Multiplies the event's weight for one objective. */
    public void setWeightFactor(int event, int objective, float factor) {
        weightFactors.setValue(event, objective, factor);
    }

    /** Returns whether the event's labels are added to the zeros of an earlier event. */
    public boolean isLate(int event) {
        return lateEvents.get(event);
    }

    /** Returns a bit for each late event among at most 64 from index {@code first}. */
    public long getLateMask(int first, int count) {
        long mask = 0;
        for (int event = lateEvents.nextSetBit(first);
                event >= 0 && event < first + count;
                event = lateEvents.nextSetBit(event + 1)) {
            mask |= 1L << (event - first);
        }
        return mask;
    }

    public int countLateEvents() {
        return lateEvents.cardinality();
    }

    public void markAsLate(int event) {
        lateEvents.set(event);
    }

    /** Returns the objectives whose label is at least their element of {@code thresholds}, each of which is above 0 and at most 1. */
    int computePositiveMask(int event, float[] thresholds) {
        int mask = positiveMasks[event] & 0xFF;
        for (int objective = 0; fractions.getObjectiveMask() >> objective != 0; objective++) {
            mask = getLabel(event, objective) >= thresholds[objective]
                    ? mask | 1 << objective
                    : mask & ~(1 << objective);
        }
        return mask;
    }

    public ActionKind getActionKind(int event) {
        return ActionKind.fromCode(actionKinds[event]);
    }

    public void setActionKind(int event, ActionKind kind) {
        actionKinds[event] = kind.getCode();
    }

    /** Returns the event's field {@code skip}, or {@code defaultValue} if it has none. */
    public boolean getSkipFlag(int event, boolean defaultValue) {
        return skipFlags[event] == EventOutcomes.OMITTED_LABEL ? defaultValue : skipFlags[event] == 1;
    }

    public void setSkipFlag(int event, boolean skip) {
        skipFlags[event] = (byte) (skip ? 1 : 0);
    }

    /** Returns the {@code append_time} of the event's batch, or 0 if the event is not from an event log. */
    public long getAppendTime(int event) {
        return appendTimes[event];
    }

    /** Returns whether any event can count with a weight other than 1. A late one counts with 0. */
    public boolean hasWeights() {
        if (weightFactors.getObjectiveMask() != 0 || !lateEvents.isEmpty()) {
            return true;
        }
        for (int event = 0; event < size; event++) {
            if (weights[event] != 1) {
                return true;
            }
        }
        return false;
    }

    byte[] getPositiveMasks() {
        return positiveMasks;
    }

    private void reserveEvents(int count) {
        if (count > weights.length) {
            int capacity = Math.max(count, weights.length * 2);
            positiveMasks = Arrays.copyOf(positiveMasks, capacity);
            omittedMasks = Arrays.copyOf(omittedMasks, capacity);
            weights = Arrays.copyOf(weights, capacity);
            actionKinds = Arrays.copyOf(actionKinds, capacity);
            skipFlags = Arrays.copyOf(skipFlags, capacity);
            appendTimes = Arrays.copyOf(appendTimes, capacity);
        }
    }
}
