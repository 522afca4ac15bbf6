package dev.tuvalu.dataset.parser;

import java.math.BigDecimal;
import java.util.stream.IntStream;

/** The ways in which a program rounds a long integer. An exact ID has such a form by chance, with a known probability. */
enum RoundingKind {
    SPREADSHEET("have only zeros after 15 digits, as a spreadsheet writes them") {
        @Override
        double computeProbability(LongId id) {
            // An ID such as 10^18 is a constant.
            boolean isConstant = id.countSignificantDigits() <= 3;
            return isConstant
                    ? 1
                    : NEGATIVE_POWERS_OF_TEN[
                            Math.min(
                                    id.digits().length() - SPREADSHEET_DIGIT_COUNT, NEGATIVE_POWERS_OF_TEN.length - 1)];
        }

        @Override
        boolean matchesId(LongId id) {
            return id.countSignificantDigits() <= SPREADSHEET_DIGIT_COUNT;
        }
    },
    SHORTEST_DECIMAL("are the shortest decimals of float64s, as JavaScript writes them") {
        @Override
        boolean matchesId(LongId id) {
            return id.countSignificantDigits() <= FLOAT64_DIGIT_COUNT
                    && BigDecimal.valueOf(Double.parseDouble(id.digits())).compareTo(new BigDecimal(id.digits())) == 0;
        }
    },
    CAST("are the exact values of float64s, as after a cast to that type and back") {
        @Override
        boolean matchesId(LongId id) {
            return id.bitLength() - id.trailingZeroBitCount() <= Double.PRECISION;
        }
    };

    static final int SPREADSHEET_DIGIT_COUNT = 15;
    private static final int FLOAT64_DIGIT_COUNT = 17;

    /** A Snowflake ID with the sequence number 0 ends in this many zero bits. A float64 keeps all but 11 of 64. */
    private static final int SEQUENCE_BIT_COUNT = 12;

    private static final double[] NEGATIVE_POWERS_OF_TEN = IntStream.rangeClosed(0, 100)
            .mapToDouble(exponent -> Math.pow(10, -exponent))
            .toArray();

    private final String description;

    RoundingKind(String description) {
        this.description = description;
    }

    /** Returns the predicate of a sentence about several IDs. */
    String getDescription() {
        return description;
    }

    /** Returns the probability that a random ID of this magnitude matches, or 1 if {@code id} is no evidence. */
    double computeProbability(LongId id) {
        return id.trailingZeroBitCount() >= SEQUENCE_BIT_COUNT || id.bitLength() > Double.MAX_EXPONENT
                ? 1
                : Math.scalb(1.0, Math.min(0, Double.PRECISION - id.bitLength()));
    }

    /** Requires that {@link #computeProbability} is below 1. */
    abstract boolean matchesId(LongId id);
}
