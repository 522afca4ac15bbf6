package dev.tuvalu.table.step;

import java.util.Arrays;

/** A radix sort of words by their upper half, which is a row's position and is never negative. Reusable. */
final class PositionSorter {
    /** Below this count, a comparison sort is faster. */
    private static final int MIN_RADIX_COUNT = 256;

    private static final int DIGIT_BITS = 8;
    private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

    private final int[] offsets = new int[DIGIT_MASK + 1];
    private long[] buffer = new long[0];

    /** Sorts the first {@code count} {@code words}. The order of equal positions is unspecified. */
    void sortWords(long[] words, int count) {
        if (count < MIN_RADIX_COUNT) {
            Arrays.sort(words, 0, count);
            return;
        }
        if (buffer.length < count) {
            buffer = new long[words.length];
        }
        for (int shift = Integer.SIZE; shift < Long.SIZE; shift += 2 * DIGIT_BITS) {
            sortByDigit(words, buffer, count, shift);
            sortByDigit(buffer, words, count, shift + DIGIT_BITS);
        }
    }

    private void sortByDigit(long[] source, long[] target, int count, int shift) {
        Arrays.fill(offsets, 0);
        for (int index = 0; index < count; index++) {
            offsets[(int) (source[index] >>> shift) & DIGIT_MASK]++;
        }
        for (int digit = 0, start = 0; digit <= DIGIT_MASK; digit++) {
            int digitCount = offsets[digit];
            offsets[digit] = start;
            start += digitCount;
        }
        for (int index = 0; index < count; index++) {
            target[offsets[(int) (source[index] >>> shift) & DIGIT_MASK]++] = source[index];
        }
    }
}
