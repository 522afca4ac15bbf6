package dev.tuvalu.dataset.parser;

import static dev.tuvalu.api.ErrorMessages.quoteValue;

import com.google.common.base.CharMatcher;
import dev.tuvalu.dataset.Notices;
import java.io.IOException;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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

    private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
    private static final Pattern INTEGER = Pattern.compile("-?(?:\\d+|\\d{1,3}(?:[,.'\\h]\\d{3})++)");

    /** Divides IDs into consecutive samples, and keeps the most significant one. */
    private static final class SampleSeries {
        private final Set<String> sample = new HashSet<>();
        private List<RoundingEvidence> evidence = List.of();
        private long sampleCount;
        private double minPValue = 1;
        private String description = "";

        void addId(BigInteger id, String digits, Supplier<String> occurrence) {
            if (sample.isEmpty()) {
                sampleCount++;
                evidence = Arrays.stream(RoundingKind.values())
                        .map(RoundingEvidence::new)
                        .toList();
            }
            if (sample.add(digits)) {
                evidence.forEach(counts -> counts.addId(id, digits, occurrence));
            }
            if (sample.size() == MAX_SAMPLE_SIZE) {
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
            sample.clear();
        }

        /** Among many samples, some match by chance, so this has the Bonferroni correction. */
        double computePValue() {
            return minPValue * Math.max(1, sampleCount);
        }
    }

    private final SampleSeries withinFiles = new SampleSeries();
    private final SampleSeries acrossFiles = new SampleSeries();

    void addId(String text, Supplier<String> location) {
        if (text.length() <= RoundingKind.SPREADSHEET_DIGIT_COUNT
                || !INTEGER.matcher(text.strip()).matches()) {
            return;
        }
        String digits = CharMatcher.is('0').trimLeadingFrom(DIGITS.retainFrom(text));
        if (digits.length() > RoundingKind.SPREADSHEET_DIGIT_COUNT) {
            var id = new BigInteger(digits);
            Supplier<String> occurrence = () -> location.get() + ": " + quoteValue(text);
            withinFiles.addId(id, digits, occurrence);
            acrossFiles.addId(id, digits, occurrence);
        }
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
