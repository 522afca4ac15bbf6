package dev.tuvalu.model.row;

import dev.tuvalu.core.data.NumberKnots;
import java.util.Arrays;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/** The rows that the values of one numeric feature select, with their shares. The buffers are reused. */
final class NumberRows {
    private static final int UNKNOWN_ROW = -1;

    private int[] starts = new int[1];
    private float[] shares = new float[0];
    private int[] knots = new int[0];
    private int[] rowsByKnot = new int[0];
    private int idCount;
    private int minKnot;
    private int maxKnot;

    /** Replaces the contents, and returns the number of row IDs. {@link RowIndexes#addNumbers} describes the parameters. */
    int encodeNumbers(long[] numbers, int @Nullable [] numberStarts, int eventCount) {
        if (starts.length <= eventCount) {
            starts = new int[eventCount + 1];
            shares = new float[2 * eventCount];
            knots = new int[2 * eventCount];
        }
        int count = 0;
        int lowest = NumberKnots.MAX_KNOT;
        int highest = -NumberKnots.MAX_KNOT;
        for (int event = 0; event < eventCount; event++) {
            if (numberStarts == null || numberStarts[event + 1] > numberStarts[event]) {
                long number = numbers[numberStarts == null ? event : numberStarts[event]];
                int innerKnot = NumberKnots.getInnerKnot(number);
                float outerShare = NumberKnots.getOuterShare(number);
                knots[count] = innerKnot;
                knots[count + 1] = NumberKnots.getOuterKnot(number);
                shares[count] = 1 - outerShare;
                shares[count + 1] = outerShare;
                count += outerShare == 0 ? 1 : 2;
                lowest = Math.min(lowest, innerKnot - 1);
                highest = Math.max(highest, innerKnot + 1);
            }
            starts[event + 1] = count;
        }
        idCount = count;
        minKnot = lowest;
        maxKnot = highest;
        return count;
    }

    /** Writes the row index of each ID from {@code offset} on. It calls {@code findRow} once per distinct ID. */
    void writeRowIndexes(LongToIntFunction findRow, int[] indexes, int offset) {
        int knotCount = Math.max(0, maxKnot - minKnot + 1);
        if (rowsByKnot.length < knotCount) {
            rowsByKnot = new int[knotCount];
        }
        Arrays.fill(rowsByKnot, 0, knotCount, UNKNOWN_ROW);
        for (int index = 0; index < idCount; index++) {
            int slot = knots[index] - minKnot;
            if (rowsByKnot[slot] == UNKNOWN_ROW) {
                rowsByKnot[slot] = findRow.applyAsInt(NumberKnots.getRowId(knots[index]));
            }
            indexes[offset + index] = rowsByKnot[slot];
        }
    }

    int[] getStarts() {
        return starts;
    }

    float[] getShares() {
        return shares;
    }
}
