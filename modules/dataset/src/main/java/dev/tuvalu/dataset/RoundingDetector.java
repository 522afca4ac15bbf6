package dev.tuvalu.dataset;

import static dev.tuvalu.api.ErrorMessages.quoteValue;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Detects a column of long integers that a spreadsheet has rounded to 15 digits, or JavaScript to the shortest decimal of a
 * float64. One value cannot show that, so the evidence is that every ID in the file's column has such a form.
 */
final class RoundingDetector {
    private static final int SPREADSHEET_DIGIT_COUNT = 15;
    private static final int FLOAT64_DIGIT_COUNT = 17;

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
        int keptCount = significantCount > SPREADSHEET_DIGIT_COUNT ? FLOAT64_DIGIT_COUNT : SPREADSHEET_DIGIT_COUNT;
        hasExactId = significantCount > SPREADSHEET_DIGIT_COUNT && !isRoundedToFloat64(digits);
        if (digits.length() > keptCount
                && significantCount > CONSTANT_DIGIT_COUNT
                && zeroCount < REFUSED_ZERO_COUNT
                && roundedIds.add(digits)) {
            firstOccurrence = zeroCount == 0 ? location.get() + ": " + quoteValue(text) : firstOccurrence;
            zeroCount += digits.length() - keptCount;
        }
    }

    void finishFile(Notices notices) throws IOException {
        if (!hasExactId && zeroCount >= REFUSED_ZERO_COUNT) {
            throw new IOException(
                    firstOccurrence
                            + " may have lost digits: like the numbers of a spreadsheet or of JavaScript, all IDs of the column have"
                            + " only zeros after 15 digits or after those of a float64; export the column as text, or pass --verbatim-ids if the IDs are exact");
        }
        if (!hasExactId && zeroCount > 0) {
            notices.recordOccurrence(
                    "columns whose IDs have only zeros after 15 digits or after those of a float64, as if they were rounded",
                    () -> firstOccurrence);
        }
        roundedIds.clear();
        zeroCount = 0;
        hasExactId = false;
    }

    /** The exact value of a float64 is no evidence, because IDs with a sequence number of 0 in their low bits have one too. */
    private static boolean isRoundedToFloat64(String digits) {
        double value = Double.parseDouble(digits);
        return value > 0x1p53
                && Double.isFinite(value)
                && BigDecimal.valueOf(value).compareTo(new BigDecimal(digits)) == 0;
    }
}
