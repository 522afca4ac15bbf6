package dev.tuvalu.core.data;

import dev.tuvalu.core.proto.StoredBatch;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growable list of the labels and weights of events. In a mask, bit {@code i} stands for objective {@code i}. */
public final class EventLabels {
    private byte[] positiveMasks = new byte[0];
    private byte[] omittedMasks = new byte[0];
    private float[] weights = new float[0];
    private int size;

    /** Adds an event of weight 1 in which no objective is omitted, and only the first can be positive. */
    public void add(boolean positive) {
        add(positive ? 1 : 0, 0, 1);
    }

    public void add(int positiveMask, int omittedMask, float weight) {
        reserveEvents(size + 1);
        positiveMasks[size] = (byte) positiveMask;
        omittedMasks[size] = (byte) omittedMask;
        weights[size++] = weight;
    }

    /** Replaces the contents by those of {@code source}. */
    public void copyFrom(EventLabels source) {
        reserveEvents(source.size);
        size = source.size;
        System.arraycopy(source.positiveMasks, 0, positiveMasks, 0, size);
        System.arraycopy(source.omittedMasks, 0, omittedMasks, 0, size);
        System.arraycopy(source.weights, 0, weights, 0, size);
    }

    void addRange(StoredBatch batch, int fromIndex, int toIndex) {
        int count = toIndex - fromIndex;
        reserveEvents(size + count);
        batch.getLabels().substring(fromIndex, toIndex).copyTo(positiveMasks, size);
        if (batch.getOmittedLabels().isEmpty()) {
            Arrays.fill(omittedMasks, size, size + count, (byte) 0);
        } else {
            batch.getOmittedLabels().substring(fromIndex, toIndex).copyTo(omittedMasks, size);
        }
        if (batch.getWeights().isEmpty()) {
            Arrays.fill(weights, size, size + count, 1);
        } else {
            batch.getWeights()
                    .asReadOnlyByteBuffer()
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .asFloatBuffer()
                    .get(fromIndex, weights, size, count);
        }
        size += count;
    }

    public void clear() {
        size = 0;
    }

    public int getSize() {
        return size;
    }

    public boolean hasLabel(int event, int objective) {
        return (omittedMasks[event] >> objective & 1) == 0;
    }

    /** Returns 1 for a positive label, and 0 for a negative or omitted one. */
    public int getLabel(int event, int objective) {
        return positiveMasks[event] >> objective & 1;
    }

    public float getWeight(int event) {
        return weights[event];
    }

    /** Returns whether any weight differs from 1. */
    public boolean hasWeights() {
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
        }
    }
}
