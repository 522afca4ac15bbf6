package dev.tuvalu.loadgen.report;

import static dev.tuvalu.loadgen.report.LatencySeries.addHistograms;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The latencies of one kind of operation over all generators.
 *
 * @param refusals the attempts that were refused as overloaded
 * @param worstWindow the 10 consecutive seconds with the highest p99
 * @param worstSuccessWindow those with the highest p99 of the successful operations, which differ once errors make a p99 infinite
 */
public record LatencySummary(
        @JsonUnwrapped Percentiles overall,
        long refusals,
        @JsonUnwrapped Outcomes outcomes,
        @JsonProperty("worst_10s_window") Window worstWindow,
        @JsonProperty("worst_10s_success_window") Window worstSuccessWindow,
        List<Window> perSecond) {
    private static final int WINDOW_SECONDS = 10;

    /** Latencies in milliseconds: null without samples, and infinite when an error or a timeout has that rank. {@code successP99} omits those. */
    public record Percentiles(
            long count,
            long errors,
            @Nullable Double p50,
            @Nullable Double p99,
            @Nullable Double p999,
            @Nullable Double max,
            @Nullable Double successP99) {
        static Percentiles fromHistogram(Histogram histogram) {
            long infiniteMicros = histogram.lowestEquivalentValue(LatencySeries.INFINITE_MICROS);
            long count = histogram.getTotalCount();
            long errorCount = histogram.getMaxValue() < infiniteMicros ? 0 : histogram.getCountAtValue(infiniteMicros);
            return new Percentiles(
                    count,
                    errorCount,
                    getMillis(histogram, 50),
                    getMillis(histogram, 99),
                    getMillis(histogram, 99.9),
                    getMillis(histogram, 100),
                    errorCount == count ? null : getMillis(histogram, 99.0 * (count - errorCount) / count));
        }

        private static @Nullable Double getMillis(Histogram histogram, double percentile) {
            if (histogram.getTotalCount() == 0) {
                return null;
            }
            long micros = histogram.getValueAtPercentile(percentile);
            return micros >= LatencySeries.INFINITE_MICROS ? Double.POSITIVE_INFINITY : micros / 1000.0;
        }
    }

    /** The operations that were due from {@code second} of the timed interval on. */
    public record Window(int second, @JsonUnwrapped Percentiles percentiles) {}

    static LatencySummary mergeSeries(List<LatencySeries> series) {
        int secondCount = series.getFirst().histograms().size();
        List<Histogram> seconds = IntStream.range(0, secondCount)
                .mapToObj(second -> addHistograms(series.stream()
                        .map(generator -> LatencySeries.decodeHistogram(
                                generator.histograms().get(second)))
                        .toList()))
                .toList();
        List<Window> windows = listWindows(seconds, Math.min(WINDOW_SECONDS, secondCount));
        Outcomes outcomes = Outcomes.mergeOutcomes(
                series.stream().map(LatencySeries::outcomes).toList());
        return new LatencySummary(
                Percentiles.fromHistogram(addHistograms(seconds)),
                outcomes.countRefusals(),
                outcomes,
                findWorstWindow(windows, Percentiles::p99),
                findWorstWindow(windows, Percentiles::successP99),
                listWindows(seconds, 1));
    }

    private static Window findWorstWindow(List<Window> windows, Function<Percentiles, @Nullable Double> getMillis) {
        return windows.stream()
                .max(Comparator.comparing(
                        window -> getMillis.apply(window.percentiles()), Comparator.nullsFirst(Double::compare)))
                .orElseThrow();
    }

    private static List<Window> listWindows(List<Histogram> seconds, int length) {
        return IntStream.rangeClosed(0, seconds.size() - length)
                .mapToObj(start -> new Window(
                        start, Percentiles.fromHistogram(addHistograms(seconds.subList(start, start + length)))))
                .toList();
    }
}
