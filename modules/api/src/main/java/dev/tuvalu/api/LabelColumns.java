package dev.tuvalu.api;

import dev.tuvalu.api.v1.LabelColumn;

/** Reads a {@link LabelColumn}, whose labels are bytes, numbers or both. */
public final class LabelColumns {
    /** The value of an event whose label is in {@code numbers}. */
    public static final byte NUMERIC_LABEL = 3;

    private LabelColumns() {}

    public static int countEvents(LabelColumn column) {
        return column.getValues().isEmpty()
                ? column.getNumbersCount()
                : column.getValues().size();
    }

    public static boolean hasLabel(LabelColumn column, int event) {
        return getValue(column, event) != EventOutcomes.OMITTED_LABEL;
    }

    /** Requires {@link #hasLabel}. */
    public static float getLabel(LabelColumn column, int event) {
        byte value = getValue(column, event);
        return value == NUMERIC_LABEL ? column.getNumbers(event) : value;
    }

    /** Returns each event's byte of {@code values}, with {@link #NUMERIC_LABEL} exactly for the labels other than 0 and 1. */
    public static byte[] computeCanonicalValues(LabelColumn column) {
        if (column.getNumbersCount() == 0) {
            return column.getValues().toByteArray();
        }
        var values = new byte[column.getNumbersCount()];
        for (int event = 0; event < values.length; event++) {
            values[event] =
                    hasLabel(column, event) ? encodeLabel(getLabel(column, event)) : EventOutcomes.OMITTED_LABEL;
        }
        return values;
    }

    public static boolean isBinary(float label) {
        return label == 0 || label == 1;
    }

    static byte encodeLabel(float label) {
        return isBinary(label) ? (byte) label : NUMERIC_LABEL;
    }

    private static byte getValue(LabelColumn column, int event) {
        return column.getValues().isEmpty() ? NUMERIC_LABEL : column.getValues().byteAt(event);
    }
}
