package dev.tuvalu.dataset;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** The unit of numeric timestamps. */
public enum TimestampUnit {
    S("seconds", 1),
    MS("milliseconds", 1e3),
    US("microseconds", 1e6),
    NS("nanoseconds", 1e9);

    public static final String DATE_RANGE = "1990 to 2099";
    private static final double MIN_EPOCH_SECONDS = 631_152_000;
    private static final double MAX_EPOCH_SECONDS = 4_102_444_800L;
    private static final TimestampUnit[] UNITS = values();

    private final String fullName;
    private final double countPerSecond;

    TimestampUnit(String fullName, double countPerSecond) {
        this.fullName = fullName;
        this.countPerSecond = countPerSecond;
    }

    /** Returns the only unit in which {@code timestamp} is a Unix time within {@link #DATE_RANGE}, or null. */
    public static @Nullable TimestampUnit findUnit(double timestamp) {
        for (TimestampUnit unit : UNITS) {
            if (timestamp >= MIN_EPOCH_SECONDS * unit.countPerSecond
                    && timestamp < MAX_EPOCH_SECONDS * unit.countPerSecond) {
                return unit;
            }
        }
        return null;
    }

    public String getFullName() {
        return fullName;
    }

    public double convertFromMillis(double millis) {
        return millis * (countPerSecond / 1e3);
    }

    public BigDecimal convertFromSeconds(BigDecimal seconds) {
        return seconds.scaleByPowerOfTen((int) Math.log10(countPerSecond));
    }

    /** Rounds to microseconds first, because a decimal fraction of a second is inexact in binary. */
    public long convertToMillis(double timestamp) {
        return Math.floorDiv(convertToMicros(timestamp), 1000);
    }

    /** Exact for the years 1678 to 2261. */
    public long convertToNanos(EventTimestamp timestamp) {
        long nanosPerUnit = (long) (1e9 / countPerSecond);
        return timestamp.wholePart() * nanosPerUnit + timestamp.fractionDigits() / (long) countPerSecond;
    }

    public long convertToMicros(double timestamp) {
        return Math.round(timestamp * (1e6 / countPerSecond));
    }
}
