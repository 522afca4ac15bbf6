package dev.tuvalu.table.memory;

import java.util.Arrays;

/** A growable, reusable list of {@code int} values. */
public final class IntList {
    private int[] values = new int[16];
    private int size;

    public void addValue(int value) {
        if (size == values.length) {
            values = Arrays.copyOf(values, 2 * size);
        }
        values[size++] = value;
    }

    /** Sets the size, and returns the backing array for the caller to fill. */
    public int[] resetValues(int newSize) {
        if (newSize > values.length) {
            values = new int[newSize + newSize / 4];
        }
        size = newSize;
        return values;
    }

    public int getValue(int index) {
        return values[index];
    }

    public int getSize() {
        return size;
    }

    public void sortValues() {
        Arrays.sort(values, 0, size);
    }

    /** Searches a list that is sorted. */
    public boolean containsSorted(int value) {
        return Arrays.binarySearch(values, 0, size, value) >= 0;
    }

    public void clear() {
        size = 0;
    }
}
