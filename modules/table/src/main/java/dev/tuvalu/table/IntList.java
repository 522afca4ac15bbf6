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

    int getValue(int index) {
        return values[index];
    }

    int getSize() {
        return size;
    }

    void sortValues() {
        Arrays.sort(values, 0, size);
    }

    void clear() {
        size = 0;
    }
}
