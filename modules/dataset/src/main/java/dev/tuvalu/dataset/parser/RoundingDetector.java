package dev.tuvalu.dataset.parser;

import static dev.tuvalu.api.ErrorMessages.quoteValue;

import com.google.common.base.CharMatcher;
import dev.tuvalu.dataset.Notices;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Detects a column of long integers that a program has rounded. One value cannot show that, so the evidence is that
 * more distinct IDs have a {@link RoundingKind}'s form than chance explains, in one file or across consecutive ones.
 */
final class RoundingDetector {
    /** An input whose only long ID has four zeros after 15 digits is refused. */
    private static final double REFUSED_P_VALUE = 1.5e-4;

    private static final double NOTED_P_VALUE = 0.15;
    private static final int MAX_SAMPLE_SIZE = 4096;
    private static final long FIBONACCI_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
    private static final Pattern INTEGER = Pattern.compile("-?(?:\\d+|\\d{1,3}(?:[,.'\\h]\\d{3})++)");

    /** Divides IDs into consecutive samples, and keeps the most significant one. */
    private static final class SampleSeries {
        /** The sample's keys, with linear probing; 0 is a free slot. A set of boxed keys took half of the time of reading a file. */
        private final long[] slots = new long[2 * MAX_SAMPLE_SIZE];

        private int sampleSize;
        private List<RoundingEvidence> evidence = List.of();
        private long sampleCount;
        private double minPValue = 1;
        private String description = "";

        void addId(LongId id, Supplier<String> occurrence) {
            if (sampleSize == 0) {
                sampleCount++;
                evidence = Arrays.stream(RoundingKind.values())
                        .map(RoundingEvidence::new)
                        .toList();
            }
            if (addKey(id.key())) {
                for (RoundingEvidence counts : evidence) {
                    counts.addId(id, occurrence);
                }
            }
            if (sampleSize == MAX_SAMPLE_SIZE) {
                finishSample();
            }
        }

        void finishSample() {
            for (RoundingEvidence counts : evidence) {
                if (counts.computePValue() < minPValue) {
                    minPValue = counts.computePValue();
                    description = counts.describeMatches();
                }
            }
            if (sampleSize > 0) {
                Arrays.fill(slots, 0);
                sampleSize = 0;
            }
        }

        /** Returns false if the sample has {@code key} already. */
        private boolean addKey(long key) {
            int slot = (int) ((key * FIBONACCI_MULTIPLIER) >>> Long.numberOfLeadingZeros(slots.length - 1));
            for (; slots[slot] != 0; slot = (slot + 1) % slots.length) {
                if (slots[slot] == key) {
                    return false;
                }
            }
            slots[slot] = key;
            sampleSize++;
            return true;
        }

        /** Among many samples, some match by chance, so this has the Bonferroni correction. */
        double computePValue() {
            return minPValue * Math.max(1, sampleCount);
        }
    }

    private final SampleSeries withinFiles = new SampleSeries();
    private final SampleSeries acrossFiles = new SampleSeries();

    void addId(String text, Supplier<String> location) {
        if (text.length() <= RoundingKind.SPREADSHEET_DIGIT_COUNT) {
            return;
        }
        String digits = extractDigits(text);
        if (digits.length() > RoundingKind.SPREADSHEET_DIGIT_COUNT) {
            LongId id = LongId.parseDigits(digits);
            Supplier<String> occurrence = () -> location.get() + ": " + quoteValue(text);
            withinFiles.addId(id, occurrence);
            acrossFiles.addId(id, occurrence);
        }
    }

    /** Returns the digits from the first that is not 0, or none if {@code text} is not an integer. */
    private static String extractDigits(String text) {
        if (text.charAt(0) != '0' && DecimalNumbers.hasOnlyDigits(text)) {
            return text;
        }
        return INTEGER.matcher(text.strip()).matches()
                ? CharMatcher.is('0').trimLeadingFrom(DIGITS.retainFrom(text))
                : "";
    }

    void finishFile() {
        withinFiles.finishSample();
    }

    void finishInput(Notices notices) throws IOException {
        acrossFiles.finishSample();
        for (SampleSeries series : List.of(withinFiles, acrossFiles)) {
            if (series.computePValue() < REFUSED_P_VALUE) {
                throw new IOException(series.description
                        + "; export the column as text, or pass --verbatim-ids if the IDs are exact");
            }
        }
        SampleSeries series = withinFiles.computePValue() < NOTED_P_VALUE ? withinFiles : acrossFiles;
        if (series.computePValue() < NOTED_P_VALUE) {
            notices.addStatement(series.description);
        }
    }
}
