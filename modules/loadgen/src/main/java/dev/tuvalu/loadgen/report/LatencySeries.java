package dev.tuvalu.loadgen.report;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * One generator's latencies of one kind of operation.
 *
 * @param histograms for each second, the latencies in microseconds of the operations that were due in it, as a
 *     compressed HdrHistogram in Base64; a failed operation has the value {@link #INFINITE_MICROS}
 * @param successCount the operations that succeeded within the timed interval, whenever they were due
 */
public record LatencySeries(List<String> histograms, long successCount, Outcomes outcomes) {
    /** One hour, which exceeds every timeout. */
    static final long INFINITE_MICROS = 3_600_000_000L;

    private static final int SIGNIFICANT_DIGITS = 2;

    static Histogram createHistogram() {
        return new Histogram(SIGNIFICANT_DIGITS);
    }

    static String encodeHistogram(Histogram histogram) {
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        int length = histogram.encodeIntoCompressedByteBuffer(buffer);
        return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
    }

    static Histogram decodeHistogram(String encodedHistogram) {
        try {
            return Histogram.fromString(encodedHistogram);
        } catch (DataFormatException error) {
            throw new IllegalArgumentException("A histogram of the partial report is corrupt", error);
        }
    }

    static Histogram addHistograms(List<Histogram> histograms) {
        Histogram sum = createHistogram();
        histograms.forEach(sum::add);
        return sum;
    }
}
