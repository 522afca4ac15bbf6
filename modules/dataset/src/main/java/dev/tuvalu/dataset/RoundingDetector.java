package dev.tuvalu.dataset;

import static dev.tuvalu.api.ErrorMessages.quoteValue;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Detects a column of long integers that a spreadsheet has rounded to 15 digits. One value cannot show that, so the
 * evidence is that no ID in the file's column has a nonzero digit after the 15th.
 */
final class RoundingDetector {
    private static final int SPREADSHEET_DIGIT_COUNT = 15;

    /** Random IDs end in this many zeros with the probability 10^-4. Fewer are a notice. */
    private static final int REFUSED_ZERO_COUNT = 4;

    /** An ID with at most this many digits before its zeros, such as 10^18, is a constant rather than a rounded ID. */
    private static final int CONSTANT_DIGIT_COUNT = 3;

    private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
    private static final Pattern INTEGER = Pattern.compile("-?(?:\\d+|\\d{1,3}(?:[,.'\\h]\\d{3})++)");

    private final Set<String> roundedIds = new HashSet<>();
    private int zeroCount;
    private boolean hasExactId;
    private String firstOccurrence = "";

    void addId(String text, Supplier<String> location) {
        if (hasExactId
                || text.length() <= SPREADSHEET_DIGIT_COUNT
                || !INTEGER.matcher(text.strip()).matches()) {
            return;
        }
        String digits = CharMatcher.is('0').trimLeadingFrom(DIGITS.retainFrom(text));
        int significantCount = CharMatcher.is('0').trimTrailingFrom(digits).length();
        hasExactId = significantCount > SPREADSHEET_DIGIT_COUNT;
        if (digits.length() > SPREADSHEET_DIGIT_COUNT
                && significantCount > CONSTANT_DIGIT_COUNT
                && zeroCount < REFUSED_ZERO_COUNT
                && roundedIds.add(digits)) {
            firstOccurrence = zeroCount == 0 ? location.get() + ": " + quoteValue(text) : firstOccurrence;
            zeroCount += digits.length() - SPREADSHEET_DIGIT_COUNT;
        }
    }

    void finishFile(Notices notices) throws IOException {
        if (!hasExactId && zeroCount >= REFUSED_ZERO_COUNT) {
            throw new IOException(firstOccurrence
                    + " may have lost digits: like a spreadsheet's numbers, all IDs of the column have only zeros after"
                    + " 15 digits; export the column as text, or pass --verbatim-ids if the IDs are exact");
        }
        if (!hasExactId && zeroCount > 0) {
            notices.recordOccurrence(
                    "columns whose IDs have only zeros after 15 digits, as if a spreadsheet had rounded them",
                    () -> firstOccurrence);
        }
        roundedIds.clear();
        zeroCount = 0;
        hasExactId = false;
    }
}
