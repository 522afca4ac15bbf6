package dev.tuvalu.dataset.parser;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.tuvalu.api.ErrorMessages.quoteValue;

import com.google.common.math.IntMath;
import dev.tuvalu.dataset.EventTimestamp;
import dev.tuvalu.dataset.Notices;
import dev.tuvalu.dataset.TimestampUnit;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Parses the timestamps of the whole input, and then determines their unit. The decision uses every value, so it does
 * not depend on the order of the rows.
 */
public final class TimestampParser {
    /** A DateTimeFormatter with these optional parts is several times slower; see journal/event-files.md. */
    private static final Pattern DATE_TIME = Pattern.compile("(\\d{4})[-/](\\d\\d)[-/](\\d\\d)(?:[T ](\\d\\d):(\\d\\d)"
            + "(?::(\\d\\d)(?:\\.(\\d{1,9}))?)? ?(Z|UTC|[+-][\\d:]{2,5})?)?");

    private static final String NOT_A_TIMESTAMP =
            "is neither a number nor an ISO 8601 date, such as 2024-01-31T12:00:00Z; "
                    + EventParser.IGNORE_TIMESTAMPS_REMEDY;

    private final @Nullable TimestampUnit declaredUnit;
    private final Notices notices;
    private final Map<TimestampUnit, String> firstValuesByUnit = new EnumMap<>(TimestampUnit.class);
    private @Nullable String firstValueWithoutUnit;

    public TimestampParser(@Nullable TimestampUnit declaredUnit, Notices notices) {
        this.declaredUnit = declaredUnit;
        this.notices = notices;
    }

    /**
     * Returns a number unchanged, and a date as a Unix time in the declared unit or else in milliseconds.
     *
     * @throws IllegalArgumentException with a message that completes a sentence that begins with the value
     */
    EventTimestamp parseTimestamp(String text, Supplier<String> location) {
        long integer = DecimalNumbers.parseShortInteger(text);
        if (integer >= 0) {
            recordUnit(TimestampUnit.findUnit((double) integer), text, location);
            return EventTimestamp.fromLong(integer);
        }
        if (text.indexOf(':') >= 0 || !DecimalNumbers.isNumber(text)) {
            EventTimestamp date = parseDate(text, location);
            recordUnit(TimestampUnit.MS, text, location);
            return date;
        }
        BigDecimal exact = DecimalNumbers.parseDecimal(text);
        double timestamp = exact.doubleValue();
        // A spreadsheet's date is a fractional number of days.
        checkArgument(
                declaredUnit != null || timestamp == Math.rint(timestamp) || TimestampUnit.findUnit(timestamp) != null,
                "is a fraction of an unknown unit; state it with --timestamp-unit, or write dates in ISO 8601");
        recordUnit(TimestampUnit.findUnit(timestamp), text, location);
        return EventTimestamp.fromDecimal(timestamp, exact);
    }

    /** Returns the unit of all parsed timestamps. A unit that is neither declared nor evident is a notice. */
    public TimestampUnit resolveUnit() throws IOException {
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

    private EventTimestamp parseDate(String text, Supplier<String> location) {
        Matcher fields = DATE_TIME.matcher(text);
        checkArgument(fields.matches(), NOT_A_TIMESTAMP);
        String offset = fields.group(8);
        long epochSeconds;
        try {
            epochSeconds = LocalDateTime.of(
                            parseField(fields, 1),
                            parseField(fields, 2),
                            parseField(fields, 3),
                            parseField(fields, 4),
                            parseField(fields, 5),
                            parseField(fields, 6))
                    .toEpochSecond(offset == null || offset.equals("UTC") ? ZoneOffset.UTC : ZoneOffset.of(offset));
        } catch (DateTimeException error) {
            throw new IllegalArgumentException(NOT_A_TIMESTAMP, error);
        }
        if (offset == null) {
            notices.recordOccurrence("timestamps without an offset, which are read as UTC", location);
        }
        int fraction = parseField(fields, 7);
        int digitCount = fields.end(7) - fields.start(7);
        TimestampUnit unit = Objects.requireNonNullElse(declaredUnit, TimestampUnit.MS);
        // The identity of a replay depends on this rounding.
        return EventTimestamp.fromDecimal(
                unit.convertFromMillis(1e3 * epochSeconds + 1e3 * fraction / IntMath.pow(10, digitCount)),
                unit.convertFromSeconds(
                        BigDecimal.valueOf(epochSeconds).add(BigDecimal.valueOf(fraction, digitCount))));
    }

    private static int parseField(Matcher fields, int group) {
        String digits = fields.group(group);
        return digits == null ? 0 : Integer.parseInt(digits);
    }

    private static String describeValue(String text, Supplier<String> location) {
        return location.get() + ": " + quoteValue(text);
    }
}
