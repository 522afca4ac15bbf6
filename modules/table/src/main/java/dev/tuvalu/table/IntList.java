package dev.tuvalu.table;

import java.util.Arrays;

/** A growable, reusable list of {@code int} values. */
final class IntList {
    private int[] values = new int[16];
    private int size;

    void addValue(int value) {
        if (size == values.length) {
            values = Arrays.copyOf(values, 2 * size);
        }
        values[size++] = value;
    }

    /** Sets the size, and returns the backing array for the caller to fill. */
    int[] resetValues(int newSize) {
        if (newSize > values.length) {
            values = new int[newSize + newSize / 4];
        }
        size = newSize;
        return values;
    }

    int getValue(int index) {
        return values[index];
    }

    int getSize() {
        return size;
    }

    void sortValues() {
        Arrays.sort(values, 0, size);
    }

    /** Searches a list that is sorted. */
    boolean containsSorted(int value) {
        return Arrays.binarySearch(values, 0, size, value) >= 0;
    }

    void clear() {
        size = 0;
    }
}
