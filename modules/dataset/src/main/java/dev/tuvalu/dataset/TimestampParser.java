package dev.tuvalu.dataset;

import static dev.tuvalu.api.ErrorMessages.quoteValue;
import static java.time.temporal.ChronoField.OFFSET_SECONDS;

import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.TemporalAccessor;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Parses the timestamps of the whole input, and then determines their unit. The decision uses every value, so it does
 * not depend on the order of the rows.
 */
final class TimestampParser {
    private static final DateTimeFormatter DATE_TIME = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .append(DateTimeFormatter.ISO_LOCAL_DATE)
            .appendPattern("['T'][' ']")
            .append(DateTimeFormatter.ISO_LOCAL_TIME)
            .appendPattern("[' '][XXX][X]")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    private final @Nullable TimestampUnit declaredUnit;
    private final Notices notices;
    private final Map<TimestampUnit, String> firstValuesByUnit = new EnumMap<>(TimestampUnit.class);
    private @Nullable String firstValueWithoutUnit;

    TimestampParser(@Nullable TimestampUnit declaredUnit, Notices notices) {
        this.declaredUnit = declaredUnit;
        this.notices = notices;
    }

    /**
     * Returns a number unchanged, and a date as a Unix time in the declared unit or else in milliseconds.
     *
     * @throws IllegalArgumentException with a message that completes a sentence that begins with the value
     */
    double parseTimestamp(String text, Supplier<String> location) {
        double timestamp = DecimalNumbers.parseShortInteger(text);
        if (timestamp < 0) {
            if (!DecimalNumbers.isNumber(text)) {
                double millis = parseDateMillis(text, location);
                recordUnit(TimestampUnit.MS, text, location);
                return declaredUnit == null ? millis : declaredUnit.convertFromMillis(millis);
            }
            timestamp = DecimalNumbers.parseDecimal(text).doubleValue();
        }
        recordUnit(TimestampUnit.findUnit(timestamp), text, location);
        return timestamp;
    }

    /** Returns the unit of all parsed timestamps. A unit that is neither declared nor evident is a notice. */
    TimestampUnit resolveUnit() throws IOException {
        if (declaredUnit != null) {
            return declaredUnit;
        }
        if (firstValuesByUnit.size() > 1) {
            throw new IOException(firstValuesByUnit.entrySet().stream()
                    .map(entry -> entry.getValue() + " is in " + entry.getKey().getFullName())
                    .collect(Collectors.joining(
                            ", and ",
                            "the timestamps have different units: ",
                            "; convert them, or state one unit with --timestamp-unit")));
        }
        if (firstValueWithoutUnit != null) {
            notices.addStatement(("%s is not a Unix time from %s in any unit, so all timestamps are read as"
                            + " milliseconds; --timestamp-unit states their unit")
                    .formatted(firstValueWithoutUnit, TimestampUnit.DATE_RANGE));
            return TimestampUnit.MS;
        }
        TimestampUnit unit = firstValuesByUnit.keySet().stream().findAny().orElse(TimestampUnit.MS);
        if (unit != TimestampUnit.MS) {
            notices.addStatement(("the timestamps are read as %s, the only unit in which they are Unix times from %s;"
                            + " --timestamp-unit states their unit")
                    .formatted(unit.getFullName(), TimestampUnit.DATE_RANGE));
        }
        return unit;
    }

    private void recordUnit(@Nullable TimestampUnit unit, String text, Supplier<String> location) {
        if (unit == null) {
            firstValueWithoutUnit =
                    Objects.requireNonNullElseGet(firstValueWithoutUnit, () -> describeValue(text, location));
        } else if (!firstValuesByUnit.containsKey(unit)) {
            firstValuesByUnit.put(unit, describeValue(text, location));
        }
    }

    private double parseDateMillis(String text, Supplier<String> location) {
        try {
            TemporalAccessor fields = DATE_TIME.parse(text.replace(" UTC", "Z"));
            ZoneOffset offset = ZoneOffset.UTC;
            if (fields.isSupported(OFFSET_SECONDS)) {
                offset = ZoneOffset.from(fields);
            } else {
                notices.recordOccurrence("timestamps without an offset, which are read as UTC", location);
            }
            Instant instant = LocalDateTime.from(fields).toInstant(offset);
            return 1e3 * instant.getEpochSecond() + instant.getNano() / 1e6;
        } catch (DateTimeException error) {
            throw new IllegalArgumentException(
                    "is neither a number nor an ISO 8601 date and time, such as 2024-01-31T12:00:00Z; "
                            + EventParser.IGNORE_TIMESTAMPS_REMEDY,
                    error);
        }
    }

    private static String describeValue(String text, Supplier<String> location) {
        return location.get() + ": " + quoteValue(text);
    }
}
