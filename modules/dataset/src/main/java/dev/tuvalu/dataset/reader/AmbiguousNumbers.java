package dev.tuvalu.dataset.reader;

import dev.tuvalu.dataset.Notices;
import dev.tuvalu.dataset.parser.DecimalNumbers;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Notes the numbers of one file that have a second reading. It changes no value, so the identity of a replay stays. */
final class AmbiguousNumbers {
    /** The notations in one column of numbers. */
    private static final class Notations {
        final int column;
        boolean hasInteger;
        boolean hasDecimalPoint;

        /** The location and text of the first value such as 34.500. */
        @Nullable
        String firstGroupedValue;

        Notations(int column) {
            this.column = column;
        }
    }

    private final Columns columns;
    private final Notices notices;
    private final List<String> nullNumbers;
    private final List<Notations> numberColumns;

    AmbiguousNumbers(Columns columns, Set<String> nullTexts, Notices notices) {
        this.columns = columns;
        this.notices = notices;
        nullNumbers =
                nullTexts.stream().filter(DecimalNumbers::isNumber).sorted().toList();
        numberColumns = IntStream.range(0, columns.getCount())
                .filter(columns::holdsNumbers)
                .mapToObj(Notations::new)
                .toList();
    }

    /** {@code record} has empty values in place of the null texts. */
    void addRecord(RecordReader record) {
        for (Notations notations : numberColumns) {
            String value = notations.hasDecimalPoint ? null : record.getValue(notations.column);
            if (value == null || value.isBlank()) {
                continue;
            }
            if (value.indexOf('.') < 0) {
                notations.hasInteger = true;
            } else if (!DecimalNumbers.mayHaveThousandsSeparator(value.strip())) {
                notations.hasDecimalPoint = true;
            } else if (notations.firstGroupedValue == null) {
                notations.firstGroupedValue = describeValue(record, notations.column);
            }
        }
        for (int column = 0; !nullNumbers.isEmpty() && column < columns.getCount(); column++) {
            checkNullNumbers(record, column);
        }
    }

    /** A writer of three decimals omits none, so only semicolons or an integer suggest thousands separators. */
    void finishFile(boolean hasSemicolons) {
        for (Notations notations : numberColumns) {
            String first = notations.firstGroupedValue;
            if (first != null && !notations.hasDecimalPoint && (hasSemicolons || notations.hasInteger)) {
                notices.recordOccurrence(
                        "files in which each point of %s may be a thousands separator, but is read as a decimal point"
                                .formatted(columns.getName(notations.column)),
                        () -> first);
            }
        }
    }

    private void checkNullNumbers(RecordReader record, int column) {
        String value = record.getValue(column);
        String text = value == null ? "" : value.strip();
        double number = text.isEmpty() ? Double.NaN : DecimalNumbers.parseNumber(text);
        for (String nullNumber : nullNumbers) {
            // Long IDs can have equal doubles.
            if (number == DecimalNumbers.parseNumber(nullNumber)
                    && DecimalNumbers.isNumber(text)
                    && new BigDecimal(text).compareTo(new BigDecimal(nullNumber)) == 0) {
                notices.recordOccurrence(
                        "values that equal %s, but are not missing, because --null compares texts"
                                .formatted(nullNumber),
                        () -> "%s, which needs --null %s".formatted(describeValue(record, column), value));
            }
        }
    }

    private String describeValue(RecordReader record, int column) {
        return "%s (%s): \"%s\""
                .formatted(record.describeLocation(column), columns.getName(column), record.getValue(column));
    }
}
