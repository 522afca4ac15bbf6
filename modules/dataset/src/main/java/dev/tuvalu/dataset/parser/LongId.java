package dev.tuvalu.dataset.parser;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.hash.Hashing;
import java.math.BigInteger;

/**
 * The properties of a positive integer by which a {@link RoundingKind} is recognized.
 *
 * @param digits its decimal text, without a leading zero
 * @param key its value if that has at most 64 bits, and otherwise a hash
 */
record LongId(String digits, long key, int bitLength, int trailingZeroBitCount) {
    private static final String MAX_UNSIGNED_LONG = Long.toUnsignedString(-1);

    static LongId parseDigits(String digits) {
        if (digits.length() < MAX_UNSIGNED_LONG.length()
                || (digits.length() == MAX_UNSIGNED_LONG.length() && digits.compareTo(MAX_UNSIGNED_LONG) <= 0)) {
            long value = 0;
            for (int index = 0; index < digits.length(); index++) {
                value = 10 * value + (digits.charAt(index) - '0');
            }
            return new LongId(
                    digits, value, Long.SIZE - Long.numberOfLeadingZeros(value), Long.numberOfTrailingZeros(value));
        }
        var value = new BigInteger(digits);
        long hash = Hashing.farmHashFingerprint64().hashString(digits, US_ASCII).asLong();
        return new LongId(digits, hash, value.bitLength(), value.getLowestSetBit());
    }

    int countSignificantDigits() {
        int count = digits.length();
        while (digits.charAt(count - 1) == '0') {
            count--;
        }
        return count;
    }
}
