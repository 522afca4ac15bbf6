package dev.tuvalu.dataset.parser;

import java.math.BigDecimal;
import java.math.BigInteger;

/** The ways in which a program rounds a long integer. An exact ID has such a form by chance, with a known probability. */
enum RoundingKind {
    SPREADSHEET("have only zeros after 15 digits, as a spreadsheet writes them") {
        @Override
        double computeProbability(BigInteger id, String digits) {
            // An ID such as 10^18 is a constant.
            boolean isConstant = countSignificantDigits(digits) <= 3;
            return isConstant ? 1 : Math.pow(10, Math.clamp(SPREADSHEET_DIGIT_COUNT - digits.length(), -100, 0));
        }

        @Override
        boolean matchesId(BigInteger id, String digits) {
            return countSignificantDigits(digits) <= SPREADSHEET_DIGIT_COUNT;
        }
    },
    SHORTEST_DECIMAL("are the shortest decimals of float64s, as JavaScript writes them") {
        @Override
        boolean matchesId(BigInteger id, String digits) {
            return countSignificantDigits(digits) <= FLOAT64_DIGIT_COUNT
                    && BigDecimal.valueOf(id.doubleValue()).compareTo(new BigDecimal(id)) == 0;
        }
    },
    CAST("are the exact values of float64s, as after a cast to that type and back") {
        @Override
        boolean matchesId(BigInteger id, String digits) {
            return id.bitLength() - id.getLowestSetBit() <= Double.PRECISION;
        }
    };

    static final int SPREADSHEET_DIGIT_COUNT = 15;
    private static final int FLOAT64_DIGIT_COUNT = 17;

    /** A Snowflake ID with the sequence number 0 ends in this many zero bits. A float64 keeps all but 11 of 64. */
    private static final int SEQUENCE_BIT_COUNT = 12;

    private final String description;

    RoundingKind(String description) {
        this.description = description;
    }

    /** Returns the predicate of a sentence about several IDs. */
    String getDescription() {
        return description;
    }

    /** Returns the probability that a random ID of this magnitude matches, or 1 if {@code id} is no evidence. */
    double computeProbability(BigInteger id, String digits) {
        return id.getLowestSetBit() >= SEQUENCE_BIT_COUNT || id.bitLength() > Double.MAX_EXPONENT
                ? 1
                : Math.scalb(1.0, Math.min(0, Double.PRECISION - id.bitLength()));
    }

    /** @param digits is the decimal text of {@code id}, for which {@link #computeProbability} is below 1 */
    abstract boolean matchesId(BigInteger id, String digits);

    private static int countSignificantDigits(String digits) {
        int count = digits.length();
        while (count > 0 && digits.charAt(count - 1) == '0') {
            count--;
        }
        return count;
    }
}
