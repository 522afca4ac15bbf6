package dev.tuvalu.dataset;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * A timestamp in the input's unit, which is known only after the last row.
 *
 * @param rounded the value as a float64, which resolves a current Unix time to only 256 ns
 * @param wholePart the floor of the exact value, saturated at the limits of int64
 * @param fractionDigits the first nine decimal digits of the remainder
 */
public record EventTimestamp(double rounded, long wholePart, int fractionDigits) implements Comparable<EventTimestamp> {
    /** Sorts before every timestamp. */
    public static final EventTimestamp NONE = new EventTimestamp(Double.NEGATIVE_INFINITY, Long.MIN_VALUE, 0);

    private static final BigDecimal MIN_VALUE = BigDecimal.valueOf(Long.MIN_VALUE);
    private static final BigDecimal MAX_VALUE = BigDecimal.valueOf(Long.MAX_VALUE);

    public static EventTimestamp fromLong(long value) {
        return new EventTimestamp((double) value, value, 0);
    }

    public static EventTimestamp fromDecimal(double rounded, BigDecimal exact) {
        BigDecimal value = exact.max(MIN_VALUE).min(MAX_VALUE);
        BigDecimal wholePart = value.setScale(0, RoundingMode.FLOOR);
        return new EventTimestamp(
                rounded,
                wholePart.longValue(),
                value.subtract(wholePart).movePointRight(9).intValue());
    }

    static EventTimestamp readTimestamp(CodedInputStream input) throws IOException {
        double rounded = input.readDouble();
        return new EventTimestamp(rounded, (long) rounded + input.readSInt64(), input.readUInt32());
    }

    void writeTimestamp(CodedOutputStream output) throws IOException {
        output.writeDoubleNoTag(rounded);
        output.writeSInt64NoTag(wholePart - (long) rounded);
        output.writeUInt32NoTag(fractionDigits);
    }

    @Override
    public int compareTo(EventTimestamp other) {
        if (wholePart != other.wholePart) {
            return Long.compare(wholePart, other.wholePart);
        }
        return fractionDigits != other.fractionDigits
                ? Integer.compare(fractionDigits, other.fractionDigits)
                : Double.compare(rounded, other.rounded);
    }
}
