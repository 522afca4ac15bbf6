package dev.tuvalu.dataset.parser;

import com.google.common.base.CharMatcher;
import java.math.BigDecimal;
import java.util.regex.Pattern;

/** Parses the numbers of a file. An {@link IllegalArgumentException} completes a sentence that begins with the value. */
public final class DecimalNumbers {
    /** The bounds on the lengths keep the arithmetic cheap. */
    private static final Pattern DECIMAL = Pattern.compile("[+-]?\\d{1,30}(\\.\\d{0,30})?([eE][+-]?\\d{1,3})?");

    private static final Pattern THOUSANDS_GROUP = Pattern.compile("[+-]?[1-9]\\d{0,2}\\.\\d{3}");
    private static final CharMatcher DECIMAL_CHARACTERS =
            CharMatcher.anyOf("0123456789+-.eE").precomputed();
    private static final int MAX_SAFE_DIGIT_COUNT = 18;
    private static final BigDecimal MAX_EXACT_DOUBLE = BigDecimal.valueOf((1L << 53) - 1);
    private static final String NOT_AN_ID = "is not an integer from -2^63 to 2^64-1";
    private static final String LOST_DIGITS = "may have lost digits, so export the column as text";

    private DecimalNumbers() {}

    /** Returns the 64 bits of an unsigned integer, a signed integer, or a floating-point number that is exact. */
    public static long parseId(String text) {
        long shortInteger = parseShortInteger(text);
        if (shortInteger >= 0) {
            return shortInteger;
        }
        try {
            if (text.indexOf('.') < 0 && text.indexOf('e') < 0 && text.indexOf('E') < 0) {
                return text.startsWith("-") ? Long.parseLong(text) : Long.parseUnsignedLong(text);
            }
            if (isNumber(text)) {
                BigDecimal number = parseDecimal(text);
                if (number.abs().compareTo(MAX_EXACT_DOUBLE) > 0) {
                    throw new IllegalArgumentException(LOST_DIGITS);
                }
                if (number.scale() == 3 && mayHaveThousandsSeparator(text)) {
                    throw new IllegalArgumentException("may have a thousands separator, so export the column as text");
                }
                return number.longValueExact();
            }
        } catch (NumberFormatException | ArithmeticException error) {
            throw new IllegalArgumentException(NOT_AN_ID, error);
        }
        throw new IllegalArgumentException(NOT_AN_ID);
    }

    /** Returns the nearest double of a decimal number. */
    static double parseFiniteNumber(String text) {
        double number = parseNumber(text);
        if (!Double.isFinite(number)) {
            throw new IllegalArgumentException("is not a finite number");
        }
        return number;
    }

    /** Returns NaN unless {@code text} is a decimal number. */
    public static double parseNumber(String text) {
        long shortInteger = parseShortInteger(text);
        if (shortInteger >= 0) {
            return (double) shortInteger;
        }
        try {
            // The JDK also accepts Java's literals, such as 0x1p3 and 2d.
            return DECIMAL_CHARACTERS.matchesAllOf(text) ? Double.parseDouble(text) : Double.NaN;
        } catch (NumberFormatException _) {
            return Double.NaN;
        }
    }

    public static boolean isNumber(String text) {
        return DECIMAL.matcher(text).matches();
    }

    /** Tests for a number such as 34.500, which is 34500 in many locales. */
    public static boolean mayHaveThousandsSeparator(String text) {
        return THOUSANDS_GROUP.matcher(text).matches();
    }

    /** Refuses a number whose exponent replaces digits, as in 1.23457E+11, to which a spreadsheet rounds. */
    static BigDecimal parseDecimal(String text) {
        var number = new BigDecimal(text);
        if (number.scale() < 0) {
            throw new IllegalArgumentException(LOST_DIGITS);
        }
        return number;
    }

    /** The fast path of most values: returns the value of 1 to 18 ASCII digits, or -1 for any other text. */
    public static long parseShortInteger(String text) {
        if (text.isEmpty() || text.length() > MAX_SAFE_DIGIT_COUNT) {
            return -1;
        }
        long value = 0;
        for (int index = 0; index < text.length(); index++) {
            int digit = text.charAt(index) - '0';
            if (digit < 0 || digit > 9) {
                return -1;
            }
            value = 10 * value + digit;
        }
        return value;
    }
}
